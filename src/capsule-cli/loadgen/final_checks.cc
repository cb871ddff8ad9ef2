#include "loadgen/final_checks.h"

#include "base/status.h"
#include "loadgen/ledger_check.h"

namespace capsule::loadgen {
namespace {

// P4's limit.
constexpr double kMaxBystanderIncreaseUs = 1000;
// One pair of windows for each block of the comparison.
constexpr double kMinComparisonDurationS = 2 * kBlockCount * kWindowNs / 1e9;
// Without faults, an origin declines only the few requests that meet a stall or a dropped datagram.
constexpr double kMaxDeclinedRatio = 0.001;

bool CheckStatus(RunState& state, const absl::Status& status, const char* description) {
  if (!status.ok()) state.violations.Add(fmt::format("{}: {}", description, GetMessage(status)));
  return status.ok();
}

void CheckBystanders(RunState& state, const BystanderVerdict& bystanders,
                     const std::string& period) {
  if (bystanders.proven_p99_increase_us >= kMaxBystanderIncreaseUs) {
    state.violations.Add(fmt::format("P4: churn raised a bystander's p99 by at least {:.0f} us {}",
                                     bystanders.proven_p99_increase_us, period));
  }
  if (bystanders.proven_loss_increase > 0) {
    state.violations.Add(
        fmt::format("P4: churn raised a bystander's loss ratio by at least {:.2g} {}",
                    bystanders.proven_loss_increase, period));
  }
}

void CheckComparisonCoverage(RunState& state, const BystanderVerdict& bystanders) {
  double duration_s = 0;
  for (const Phase& phase : state.workload.phases) {
    if (phase.ComparesBystanders()) duration_s += phase.end_s - phase.start_s;
  }
  if (duration_s == 0 || bystanders.compared_count > 0) return;
  const bool is_required = duration_s >= kMinComparisonDurationS && state.workload.faults.empty();
  (is_required ? state.violations : state.warnings)
      .Add(
          "P4 was not checked, because too few capsules were answered outside faults: raise "
          "rate_per_switch or duration_s, or set churn.interleave = false");
}

}  // namespace

bool CheckFleet(RunState& state, const LocalCluster* cluster, Client& client) {
  if (cluster) {
    for (const NodeStatus& status : cluster->ListNodes()) {
      if (!status.unexpected_exit_code) continue;
      state.violations.Add(fmt::format("{} exited with code {}; --state-directory keeps its log",
                                       status.node.ToString(), *status.unexpected_exit_code));
      return false;
    }
    if (!CheckStatus(state, cluster->WaitUntilReady(kControlTimeout),
                     "the fleet did not recover")) {
      return false;
    }
  }
  const absl::StatusOr<VerifyReport> report = client.VerifyFleet();
  if (CheckStatus(state, report.status(), "cannot verify the fleet")) {
    for (const std::string& problem : report->problems) state.violations.Add("verify: " + problem);
  }
  return true;
}

void CheckAgents(RunState& state, const HostNetwork* network) {
  if (network == nullptr) return;
  for (const auto& agent : network->GetAgents()) {
    if (const std::optional<int> exit_code = agent->WaitForExit({})) {
      state.violations.Add(
          fmt::format("an agent exited with code {}; --state-directory keeps its log", *exit_code));
    }
  }
}

void CheckAllocations(RunState& state, Client& client, const std::string& tenant_prefix,
                      const std::map<AllocationId, std::vector<TableSpec>>& expected) {
  const auto ledger = client.ListAllocations(
      {.include_layout = tenant_prefix.empty(), .tenant_prefix = tenant_prefix});
  if (!CheckStatus(state, ledger.status(), "cannot list the allocations")) return;
  for (const std::string& line : CheckLedger(expected, *ledger)) state.violations.Add(line);
}

void CheckMeasurements(RunState& state, const Measurements& measurements,
                       bool has_external_faults) {
  for (const std::string& line : measurements.notices.violations) state.violations.Add(line);
  TrafficStats total;
  for (const TrafficStats& stats : measurements.phase_traffic) total.Add(stats);
  if (total.GetOfferedCount() > 0 && total[CapsuleResult::kVerified] == 0) {
    state.violations.Add("no capsule was answered");
  }
  if (has_external_faults) return;
  if (total[CapsuleResult::kRejected] > 0 && state.workload.faults.empty()) {
    state.violations.Add(fmt::format("{} capsules of live allocations were rejected",
                                     total[CapsuleResult::kRejected]));
  }
  if (total[CapsuleResult::kDeclined] > kMaxDeclinedRatio * total.GetOfferedCount() &&
      state.workload.faults.empty()) {
    state.violations.Add(fmt::format("the services declined {} of {} capsules without a fault",
                                     total[CapsuleResult::kDeclined], total.GetOfferedCount()));
  }
  CheckComparisonCoverage(state, measurements.bystanders.back());
  CheckBystanders(state, measurements.bystanders.back(), "over the whole run");
  const std::vector<Phase>& phases = state.workload.phases;
  for (size_t index = 0; index < phases.size() && phases.size() > 1; ++index) {
    CheckBystanders(state, measurements.bystanders[index],
                    fmt::format("in the phase at {} s", phases[index].start_s));
  }
}

}  // namespace capsule::loadgen
