#include "history/fault_injector.h"

#include <absl/strings/str_split.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "base/status.h"
#include "history/packet_filter.h"

namespace capsule::history {
namespace {

constexpr auto kTimeout = std::chrono::seconds(30);
constexpr Micros kMovePollInterval = kMillisecond;

// Stops the thread named "packet" of the child process `pid`, and returns its ID.
absl::StatusOr<pid_t> StopPacketThread(pid_t pid) {
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name != "packet") continue;
    const pid_t thread_id = std::stoi(task.path().filename());
    if (ptrace(PTRACE_SEIZE, thread_id, 0, 0) != 0 ||
        ptrace(PTRACE_INTERRUPT, thread_id, 0, 0) != 0 || waitpid(thread_id, nullptr, __WALL) < 0) {
      return MakeError(absl::StatusCode::kUnimplemented, "ptrace is refused: errno {}", errno);
    }
    return thread_id;
  }
  return MakeError(absl::StatusCode::kNotFound, "process {} has no packet thread", pid);
}

// A disk is saved while its allocator is paused.
absl::StatusOr<FaultKind> GetLauncherFault(const std::string& kind) {
  return kind == "save_disk" ? FaultKind::kPause : ParseFaultKind(kind);
}

}  // namespace

FaultInjector::FaultInjector(Recording& recording, LocalCluster& cluster)
    : recording_(recording), cluster_(cluster), random_(recording.MakeRandom()) {}

// Reads the leader's records, because a watch skips a move that ends within one tick of the leader.
absl::StatusOr<AllocationInfo> FaultInjector::WaitForMove() {
  const std::unique_ptr<Client> client = ConnectClient(recording_.operator_options());
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    for (AllocationInfo& info : client->ListAllocations().value_or(std::vector<AllocationInfo>{})) {
      if (info.tenant.starts_with(recording_.tenant_prefix()) &&
          info.state == AllocationState::kMoving && info.move_destination_switch_id != 0) {
        return std::move(info);
      }
    }
    recording_.SleepUntil(recording_.GetTime() + kMovePollInterval);
  }
  return absl::DeadlineExceededError("no move started");
}

absl::StatusOr<std::vector<NodeId>> FaultInjector::ResolveTarget(const std::string& target) {
  const uint64_t random_value = random_();
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  // While the disk stalls, no leader answers.
  absl::StatusOr<std::vector<NodeId>> nodes = cluster_.ResolveTarget(target, random_value);
  while (!nodes.ok() && std::chrono::steady_clock::now() < deadline) {
    cluster_.WaitUntilReady(kTimeout).IgnoreError();
    nodes = cluster_.ResolveTarget(target, random_value);
  }
  return nodes;
}

absl::StatusOr<std::vector<FaultInjector::ActiveStep>> FaultInjector::ResolveTargets(
    const Episode& episode) {
  std::vector<ActiveStep> steps;
  for (const FaultStep& step : episode) {
    steps.push_back({step});
    if (step.target.starts_with("move:")) continue;
    for (const absl::string_view target : absl::StrSplit(step.target, '+')) {
      CAPSULE_ASSIGN_OR_RETURN(const std::vector<NodeId> nodes, ResolveTarget(std::string(target)));
      steps.back().nodes.insert(steps.back().nodes.end(), nodes.begin(), nodes.end());
    }
  }
  std::set<NodeId> used_nodes;
  for (ActiveStep& active : steps) {
    if (active.step.target.starts_with("move:")) {
      CAPSULE_ASSIGN_OR_RETURN(const AllocationInfo move, WaitForMove());
      const bool is_source = active.step.target == "move:source";
      active.nodes = {
          {NodeRole::kSwitch, is_source ? move.switch_id : move.move_destination_switch_id}};
    }
    // A node has one fault at a time.
    std::erase_if(active.nodes, [&](NodeId node) { return !used_nodes.insert(node).second; });
  }
  std::erase_if(steps, [](const ActiveStep& active) { return active.nodes.empty(); });
  return steps;
}

absl::Status FaultInjector::Inject(ActiveStep& active) {
  active.times.started = recording_.GetTime();
  if (active.step.kind == "hang") {
    for (const NodeStatus& status : cluster_.ListNodes()) {
      if (std::ranges::count(active.nodes, status.node) == 0) continue;
      CAPSULE_ASSIGN_OR_RETURN(const pid_t thread_id, StopPacketThread(status.pid));
      active.thread_ids.push_back(thread_id);
    }
  } else if (active.step.kind.starts_with("reject")) {
    CAPSULE_RETURN_IF_ERROR(AddRejectRules(cluster_.GetFleet(), active.nodes,
                                           /*connects_targets=*/active.step.kind == "reject"));
  } else if (active.step.kind == "one_way_partition") {
    CAPSULE_RETURN_IF_ERROR(AddInboundDropRules(cluster_.GetFleet(), active.nodes));
  } else {
    CAPSULE_ASSIGN_OR_RETURN(const FaultKind kind, GetLauncherFault(active.step.kind));
    CAPSULE_RETURN_IF_ERROR(cluster_.InjectFault(kind, active.nodes));
  }
  active.times.injected = recording_.GetTime();
  if (active.step.kind == "save_disk") return cluster_.SaveDisk(active.nodes.front());
  return absl::OkStatus();
}

absl::Status FaultInjector::Recover(ActiveStep& active) {
  active.times.recovery_started = recording_.GetTime();
  for (const pid_t thread_id : active.thread_ids) ptrace(PTRACE_DETACH, thread_id, 0, 0);
  if (active.step.UsesFirewall()) CAPSULE_RETURN_IF_ERROR(RemoveFirewallRules());
  if (const absl::StatusOr<FaultKind> kind = GetLauncherFault(active.step.kind); kind.ok()) {
    CAPSULE_RETURN_IF_ERROR(cluster_.RecoverFromFault(*kind, active.nodes));
  }
  active.times.recovered = recording_.GetTime();
  return absl::OkStatus();
}

absl::Status FaultInjector::RunEpisode(const Episode& episode) {
  CAPSULE_ASSIGN_OR_RETURN(std::vector<ActiveStep> steps, ResolveTargets(episode));
  // Each step appears twice: for its injection and then for its recovery.
  std::multimap<uint32_t, ActiveStep*> schedule;
  for (ActiveStep& active : steps) {
    schedule.emplace(active.step.start_ms, &active);
    schedule.emplace(active.step.end_ms, &active);
  }
  const Micros start_time = recording_.GetTime();
  for (const auto& [offset_ms, active] : schedule) {
    recording_.SleepUntil(start_time + offset_ms * kMillisecond);
    CAPSULE_RETURN_IF_ERROR(active->times.injected == 0 ? Inject(*active) : Recover(*active));
  }
  const absl::Status readiness = cluster_.WaitUntilReady(kTimeout);
  for (const ActiveStep& active : steps) {
    for (const NodeId node : active.nodes) {
      recording_.Append(&History::faults,
                        {active.step.kind, node.role == NodeRole::kSwitch, node.id,
                         active.times.started, active.times.injected, active.times.recovered,
                         recording_.GetTime(), active.times.recovery_started});
    }
  }
  return readiness;
}

}  // namespace capsule::history
