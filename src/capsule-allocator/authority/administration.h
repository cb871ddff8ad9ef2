// The operator's changes to the fleet: adding, draining and removing switches, and recovery after
// the store was restored from a backup.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "authority/recovery_job.h"
#include "base/status.h"
#include "liveness/retired_switches.h"
#include "liveness/rollback_detector.h"
#include "liveness/switch_monitor.h"
#include "liveness/voter_set.h"
#include "scheduling/lifecycle.h"

namespace capsule::allocator {

class Administration {
 public:
  Administration(Context& context, Ledger& ledger, LedgerState& state, RequestLog& requests,
                 SwitchMonitor& monitor, RollbackDetector& detector, VoterSet& voters,
                 Lifecycle& lifecycle, JobQueue& jobs);

  // Registers those switches of the fleet file whose cells are above every cell that has ever had
  // a switch.
  void Bootstrap();

  // Finishes the request `key`, which has begun in the RequestLog.
  // An operator ends a drain right after restarting the switch, when the leader may know only the
  // old process. So that addition waits until the switch answers a later probe, or is silent.
  void ChangeSwitch(const std::string& key, const proto::ChangeSwitchRequest& request);

  // Applies the additions that waited, and ends a recovery once every switch of the fleet has
  // removed what it held: an allocation may have moved to any of them since the backup.
  void Tick();
  // Whether a recovery waits for a switch.
  bool HasUnclearedSwitch() const {
    return state_.fleet().recovering() &&
           (!ListUnclearedSwitches().empty() || !retired_.specs().empty());
  }
  // For the operator. Empty unless a recovery is overdue.
  std::string DescribeRecoveryWait() const;

  RetiredSwitches& retired_switches() { return retired_; }
  RecoveryJob& recovery_job() { return recovery_job_; }

 private:
  struct PendingAddition {
    std::string key;
    proto::ChangeSwitchRequest request;
    // The monitor's, when the request arrived.
    uint64_t probe_counter = 0;
  };

  // In memory only. A new leader starts again.
  struct RecoveryProgress {
    TimePoint start_time;
    // Since when no switch has been uncleared.
    std::optional<TimePoint> cleared_time{};
  };

  void ApplySwitchChange(const std::string& key, const proto::ChangeSwitchRequest& request);
  void ApplyPendingAdditions();
  void RecordFinishedDrains();
  void AdvanceRecovery();
  // Those that may still hold something from before the recovery.
  std::vector<SwitchId> ListUnclearedSwitches() const;
  bool IsFenced() const;
  absl::StatusOr<proto::SwitchRecord> PrepareAddition(const proto::SwitchSpec& spec) const;
  absl::Status CheckRemoval(const proto::SwitchRecord& record, bool force) const;

  Context& context_;
  Ledger& ledger_;
  LedgerState& state_;
  RequestLog& requests_;
  SwitchMonitor& monitor_;
  RollbackDetector& detector_;
  VoterSet& voters_;
  std::vector<PendingAddition> pending_additions_;
  // The draining switches that held an allocation at the last tick.
  std::vector<SwitchId> unfinished_drain_ids_;
  RecoveryProgress recovery_{context_.now};
  RetiredSwitches retired_{context_, ledger_, state_};
  RecoveryJob recovery_job_;
};

}  // namespace capsule::allocator
