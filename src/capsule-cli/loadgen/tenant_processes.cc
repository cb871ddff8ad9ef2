#include "loadgen/tenant_processes.h"

#include <csignal>
#include <thread>

#include "base/temporary_directory.h"
#include "fleet/profile.h"
#include "loadgen/final_checks.h"
#include "loadgen/process_exchange.h"
#include "loadgen/residence.h"

namespace capsule::loadgen {
namespace {

// Tenants that are created together are placed in any order, so they must be a small part of all.
constexpr size_t kMaxStartingProcessCount = 32;
// For every process to learn the start time.
constexpr double kStartDelayS = 0.5;
constexpr std::chrono::milliseconds kPollInterval{5};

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
    for (const auto& [index, process] : processes_) {
      CAPSULE_RETURN_IF_ERROR(WaitForProcess(index, &ProcessExchange::HasResult));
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
    for (const auto& [index, process] : processes_) process->SendSignal(SIGINT);
    const TimePoint deadline = Clock::now() + 2 * kControlTimeout;
    for (const auto& [index, process] : processes_) {
      if (process->WaitForExit(std::max(deadline - Clock::now(), Duration::zero()))) continue;
      options_.on_progress(fmt::format("The tenants of process {} may remain in the fleet", index));
    }
  }

 private:
  std::filesystem::path GetLogPath(uint32_t index) const {
    return directory_.path() / fmt::format("log-{}", index);
  }

  absl::Status StartProcess(uint32_t index) {
    const EnvironmentOptions& shard = options_.environment;
    ProcessOptions options;
    options.arguments = {
        GetProgramDirectory() / "capsule",
        "bench",
        options_.workload_path,
        "--profile=" + (environment_.cluster
                            ? (environment_.cluster->state_directory() / kProfileFileName).string()
                            : options_.profile_path),
        fmt::format("--shard={}/{}", shard.shard_index, shard.shard_count),
        fmt::format("--process-index={}", index),
        "--exchange-directory=" + directory_.path().string()};
    if (options_.has_external_faults) options.arguments.emplace_back("--external-faults");
    if (shard.uses_all_racks) options.arguments.emplace_back("--all-racks");
    options.log_path = GetLogPath(index);
    CAPSULE_ASSIGN_OR_RETURN(auto process, ChildProcess::Start(options));
    processes_[index] = std::move(process);
    return absl::OkStatus();
  }

  absl::Status WaitForProcess(uint32_t index, bool (ProcessExchange::*is_done)(uint32_t) const) {
    while (!(exchange_.*is_done)(index)) {
      const std::optional<int> exit_code = processes_[index]->WaitForExit(kPollInterval);
      if (state_.is_cancelled()) return absl::CancelledError("the run was interrupted");
      if (!exit_code) continue;
      return MakeError(absl::StatusCode::kAborted, "tenant process {} exited with code {}: {}",
                       index, *exit_code, ReadLogTail(GetLogPath(index), 1));
    }
    return absl::OkStatus();
  }

  absl::Status StartProcesses() {
    const TimePoint start = Clock::now();
    const Workload& workload = state_.workload;
    Random random(workload.seed, kSizeStream);
    const TenantSizer sizer(workload, state_.tenant_count, state_.switch_count, random);
    // The index of a process is the rank of its first tenant.
    CAPSULE_ASSIGN_OR_RETURN(std::vector<uint32_t> indexes,
                             sizer.OrderForPlacement(state_.switch_count));
    std::erase_if(indexes, [&](uint32_t rank) { return rank >= workload.generator.process_count; });
    options_.on_progress(
        fmt::format("Creating {} tenants in {} processes", state_.tenant_count, indexes.size()));
    for (size_t ready_count = 0; ready_count < indexes.size(); ++ready_count) {
      while (processes_.size() < std::min(ready_count + kMaxStartingProcessCount, indexes.size())) {
        CAPSULE_RETURN_IF_ERROR(StartProcess(indexes[processes_.size()]));
      }
      CAPSULE_RETURN_IF_ERROR(WaitForProcess(indexes[ready_count], &ProcessExchange::IsReady));
    }
    measurements_.setup_s = std::chrono::duration<double>(Clock::now() - start).count();
    return absl::OkStatus();
  }

  absl::Status RunTraffic(Client& client) {
    if (!environment_.core_warning.empty()) state_.warnings.Add(environment_.core_warning);
    measurements_.cluster_cores = environment_.threads.cluster;
    measurements_.start_unix_s = state_.ScheduleStart(options_.start_unix_s, kStartDelayS);
    CAPSULE_RETURN_IF_ERROR(exchange_.AnnounceStart(measurements_.start_unix_s));
    options_.on_progress(fmt::format("Sending for {} s", state_.workload.duration_s));
    std::vector<pid_t> pids;
    pids.reserve(processes_.size());
    for (const auto& [index, process] : processes_) pids.push_back(process->pid());
    const std::jthread residence_thread([&] {
      measurements_.residence_p99s_us =
          MeasureResidenceP99Us(state_, client, environment_.share.switches);
    });
    state_.SleepUntil(0);
    const double stolen_s = ReadStolenCpuSeconds();
    for (size_t index = 0; index < measurements_.resources.size(); ++index) {
      state_.SleepUntil(state_.GetEndNs() * index / 2);
      measurements_.resources[index] = environment_.SampleResources(pids);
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
  std::map<uint32_t, std::unique_ptr<ChildProcess>> processes_;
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
