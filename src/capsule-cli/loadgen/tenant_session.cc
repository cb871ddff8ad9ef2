#include "loadgen/tenant_session.h"

#include <csignal>
#include <thread>

#include "cli_limits/limits.h"
#include "loadgen/process_exchange.h"

namespace capsule::loadgen {
namespace {

// Tenants that are created together are placed in any order, so they must be a small part of all.
constexpr size_t kProcessesPerStartingProcess = 22;
constexpr size_t kMinStartingProcessCount = 4;
constexpr size_t kMaxStartingProcessCount = 32;

class TenantSession {
 public:
  explicit TenantSession(const BenchmarkOptions& options)
      : options_(options), exchange_(options.exchange_directory) {}

  absl::Status Run(const Workload& workload, uint32_t tenant_count, uint32_t switch_count) {
    Random random(workload.seed, kSizeStream);
    const TenantSizer sizer(workload, tenant_count, switch_count, random);
    // The index of a process is the rank of its first tenant.
    CAPSULE_ASSIGN_OR_RETURN(std::vector<uint32_t> indexes, sizer.OrderForPlacement(switch_count));
    std::erase_if(indexes, [&](uint32_t rank) { return rank >= workload.generator.process_count; });
    std::vector<pid_t> pids(indexes.size());
    const size_t starting_count = std::clamp(indexes.size() / kProcessesPerStartingProcess,
                                             kMinStartingProcessCount, kMaxStartingProcessCount);
    for (size_t ready_count = 0; const uint32_t index : indexes) {
      while (processes_.size() < std::min(ready_count + starting_count, indexes.size())) {
        CAPSULE_RETURN_IF_ERROR(StartProcess(indexes[processes_.size()]));
      }
      while (!exchange_.IsReady(index)) {
        CAPSULE_RETURN_IF_ERROR(CheckProcess(index, kParentPollInterval));
      }
      pids[index] = processes_[index]->pid();
      ++ready_count;
    }
    CAPSULE_RETURN_IF_ERROR(exchange_.AnnounceProcesses(pids));
    while (true) {
      std::this_thread::sleep_for(kExitCheckInterval);
      for (const uint32_t index : indexes) CAPSULE_RETURN_IF_ERROR(CheckProcess(index, {}));
    }
  }

  // Each process deletes its tenants when it is interrupted. The benchmark limits the time.
  void StopProcesses() {
    for (const auto& [index, process] : processes_) process->SendSignal(SIGINT);
    for (const auto& [index, process] : processes_) process->WaitForExit(Duration::max());
  }

 private:
  std::filesystem::path GetLogPath(uint32_t index) const {
    return fmt::format("{}/log-{}", options_.exchange_directory, index);
  }

  absl::Status StartProcess(uint32_t index) {
    ProcessOptions options;
    options.arguments =
        MakeTenantSessionCommand(options_, options_.profile_path, options_.exchange_directory);
    options.arguments.push_back(fmt::format("--process-index={}", index));
    options.log_path = GetLogPath(index);
    CAPSULE_ASSIGN_OR_RETURN(auto process, ChildProcess::Start(options));
    processes_[index] = std::move(process);
    return absl::OkStatus();
  }

  // Fails if the process exits within `timeout`.
  absl::Status CheckProcess(uint32_t index, Duration timeout) {
    const std::optional<int> exit_code = processes_[index]->WaitForExit(timeout);
    if (options_.is_cancelled()) return absl::CancelledError("the run was interrupted");
    if (!exit_code) return absl::OkStatus();
    return MakeError(absl::StatusCode::kAborted, "tenant process {} exited with code {}: {}", index,
                     *exit_code, ReadLogTail(GetLogPath(index), 1));
  }

  const BenchmarkOptions& options_;
  const ProcessExchange exchange_;
  std::map<uint32_t, std::unique_ptr<ChildProcess>> processes_;
};

}  // namespace

std::vector<std::string> MakeTenantSessionCommand(const BenchmarkOptions& options,
                                                  const std::string& profile_path,
                                                  const std::string& exchange_directory) {
  const EnvironmentOptions& shard = options.environment;
  std::vector<std::string> arguments = {
      GetProgramDirectory() / "capsule",
      "bench",
      options.workload_path,
      "--profile=" + profile_path,
      fmt::format("--shard={}/{}", shard.shard_index, shard.shard_count),
      "--exchange-directory=" + exchange_directory};
  if (options.has_external_faults) arguments.emplace_back("--external-faults");
  if (shard.uses_all_racks) arguments.emplace_back("--all-racks");
  return arguments;
}

absl::Status RunTenantSession(const Workload& workload, const BenchmarkOptions& options,
                              const Environment& environment) {
  TenantSession session(options);
  absl::Status status =
      session.Run(workload, environment.CountTenants(workload), environment.share.switches.size());
  session.StopProcesses();
  return status;
}

}  // namespace capsule::loadgen
