#include "loadgen/tenant_processes.h"

#include <absl/functional/function_ref.h>

#include <csignal>
#include <thread>

#include "base/temporary_directory.h"
#include "fleet/profile.h"
#include "loadgen/final_checks.h"
#include "loadgen/process_exchange.h"
#include "loadgen/residence.h"
#include "loadgen/tenant_session.h"

namespace capsule::loadgen {
namespace {

// For every process to learn the start time.
constexpr double kStartDelayS = 0.5;

class TenantProcesses {
 public:
  TenantProcesses(const Workload& workload, const BenchmarkOptions& options,
                  const Environment& environment)
      : options_(options),
        environment_(environment),
        state_(workload, environment.share.switches.size(), environment.CountTenants(workload),
               options.is_cancelled),
        exchange_(directory_.path()) {}

  absl::Status Run() {
    ClientOptions client_options = environment_.client_options;
    client_options.timeout = kControlTimeout;
    CAPSULE_ASSIGN_OR_RETURN(const auto client, Client::Connect(client_options));
    CAPSULE_RETURN_IF_ERROR(StartProcesses());
    CAPSULE_RETURN_IF_ERROR(RunTraffic(*client));
    BystanderComparison bystanders(state_.workload.phases);
    for (uint32_t index = 0; index < pids_.size(); ++index) {
      CAPSULE_RETURN_IF_ERROR(WaitUntil([&] { return exchange_.HasResult(index); }));
      CAPSULE_RETURN_IF_ERROR(exchange_.MergeResult(index, state_, measurements_, bystanders));
    }
    measurements_.bystanders = bystanders.ComputeVerdicts();
    options_.on_progress("Verifying the fleet");
    if (options_.environment.shard_index == 0 &&
        CheckFleet(state_, environment_.cluster.get(), *client)) {
      CheckAllocations(state_, *client, "", {});
    }
    CheckMeasurements(state_, measurements_, options_.has_external_faults);
    options_.on_report(BuildReport(state_, measurements_));
    return absl::OkStatus();
  }

  // Each process deletes its tenants when it is interrupted.
  void DeleteTenants() {
    options_.on_progress("Deleting the tenants");
    if (session_ == nullptr) return;
    session_->SendSignal(SIGINT);
    if (!session_->WaitForExit(2 * kControlTimeout)) {
      options_.on_progress("Tenants named bench-* may remain in the fleet");
    }
  }

 private:
  std::filesystem::path GetLogPath() const { return directory_.path() / "log"; }

  absl::Status WaitUntil(absl::FunctionRef<bool()> is_done) {
    while (!is_done()) {
      const bool has_exited = session_->WaitForExit(kParentPollInterval).has_value();
      if (state_.is_cancelled()) return absl::CancelledError("the run was interrupted");
      if (has_exited) {
        return absl::AbortedError("the tenant processes ended: " + ReadLogTail(GetLogPath(), 1));
      }
    }
    return absl::OkStatus();
  }

  absl::Status StartProcesses() {
    const TimePoint start = Clock::now();
    options_.on_progress(
        fmt::format("Creating {} tenants in {} processes", state_.tenant_count,
                    std::min(state_.tenant_count, state_.workload.generator.process_count)));
    ProcessOptions options;
    options.arguments = MakeTenantSessionCommand(
        options_,
        environment_.cluster ? (environment_.cluster->state_directory() / kProfileFileName).string()
                             : options_.profile_path,
        directory_.path());
    options.log_path = GetLogPath();
    options.new_process_group = options.new_session = true;
    CAPSULE_ASSIGN_OR_RETURN(session_, ChildProcess::Start(options));
    CAPSULE_RETURN_IF_ERROR(WaitUntil([&] { return exchange_.HasProcesses(); }));
    CAPSULE_ASSIGN_OR_RETURN(pids_, exchange_.ReadProcessIds(state_));
    PlaceProcesses();
    measurements_.setup_s = std::chrono::duration<double>(Clock::now() - start).count();
    return absl::OkStatus();
  }

  // The kernel does not balance processes that are always runnable by what they do, so each gets
  // the core with the least traffic, the busiest process first.
  void PlaceProcesses() const {
    if (environment_.threads.worker_core_count == 0) return;
    const std::vector<int>& cores = environment_.reservation->cores;
    if (pids_.size() < cores.size()) {
      for (const pid_t pid : pids_) ConfineProcess(pid, cores);
      return;
    }
    const double exponent = state_.workload.phases[0].traffic.tenant_zipf;
    // A turn costs about as much as the traffic of the median tenant.
    const double turn_load = GetZipfWeight(state_.tenant_count / 2.0, exponent);
    std::vector<double> loads(cores.size());
    for (uint32_t index = 0; index < pids_.size(); ++index) {
      const auto load = std::ranges::min_element(loads);
      *load += turn_load;
      for (uint32_t rank = index; rank < state_.tenant_count; rank += pids_.size()) {
        *load += GetZipfWeight(rank, exponent);
      }
      ConfineProcess(pids_[index], {&cores[load - loads.begin()], 1});
    }
  }

  absl::Status RunTraffic(Client& client) {
    if (!environment_.core_warning.empty()) state_.warnings.Add(environment_.core_warning);
    measurements_.cluster_cores = environment_.threads.cluster;
    measurements_.start_unix_s = state_.ScheduleStart(options_.start_unix_s, kStartDelayS);
    CAPSULE_RETURN_IF_ERROR(exchange_.AnnounceStart(measurements_.start_unix_s));
    options_.on_progress(fmt::format("Sending for {} s", state_.workload.duration_s));
    const std::jthread residence_thread([&] {
      measurements_.residence_p99s_us =
          MeasureResidenceP99Us(state_, client, environment_.share.switches);
    });
    state_.SleepUntil(0);
    const double stolen_s = ReadStolenCpuSeconds();
    for (size_t index = 0; index < measurements_.resources.size(); ++index) {
      state_.SleepUntil(state_.GetEndNs() * index / 2);
      measurements_.resources[index] = environment_.SampleResources(pids_);
    }
    measurements_.cpu_steal_ratio = GetStealRatio(stolen_s, state_.workload.duration_s);
    return absl::OkStatus();
  }

  const BenchmarkOptions& options_;
  const Environment& environment_;
  RunState state_;
  Measurements measurements_;
  TemporaryDirectory directory_;
  ProcessExchange exchange_;
  // Runs RunTenantSession.
  std::unique_ptr<ChildProcess> session_;
  // Of the tenant processes.
  std::vector<pid_t> pids_;
};

}  // namespace

absl::Status RunTenantProcesses(const Workload& workload, const BenchmarkOptions& options,
                                const Environment& environment) {
  TenantProcesses processes(workload, options, environment);
  absl::Status status = processes.Run();
  if (!environment.cluster) processes.DeleteTenants();
  return status;
}

}  // namespace capsule::loadgen
