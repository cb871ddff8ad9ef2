// The operator's changes to the fleet: adding, draining and removing switches, and recovery after
// the store was restored from a backup.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "liveness/retired_switches.h"
#include "liveness/rollback_detector.h"
#include "liveness/switch_monitor.h"
#include "liveness/voter_set.h"
#include "scheduling/lifecycle.h"

namespace capsule::allocator {

inline constexpr char kRecoveryHaltReason[] = "a recovery was interrupted; run it again";

class Administration {
 public:
  Administration(Context& context, Ledger& ledger, LedgerState& state, RequestLog& requests,
                 SwitchMonitor& monitor, RollbackDetector& detector, VoterSet& voters,
                 Lifecycle& lifecycle);

  // Registers those switches of the fleet file whose cells are above every cell that has ever had
  // a switch.
  void Bootstrap();

  // These finish the request `key`, which has begun in the RequestLog.
  // An operator ends a drain right after restarting the switch, when the leader may know only the
  // old process. So that addition waits until the switch answers a later probe, or is silent.
  void ChangeSwitch(const std::string& key, const proto::ChangeSwitchRequest& request);
  // The ledger may lack anything that happened after the backup, so nothing on the switches can be
  // trusted. Every allocation gets a new epoch, and terms, sequences, IDs, epochs, revisions and
  // metadata versions jump to values derived from the wall clock, which no earlier leader can have
  // reached by counting. The switches of `request` replace the registered ones.
  void Recover(const std::string& key, const proto::RecoveryStep& request);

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
  // Why a recovery would be refused. Empty if it would not.
  std::string DescribeRecoveryRefusal() const { return GetMessage(GetRecoveryTimeUs(0).status()); }

  RetiredSwitches& retired_switches() { return retired_; }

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
  bool HasRecoveredSince(const proto::RecoveryStep& request) const;
  void RecoverSwitches(const proto::RecoveryStep& request);
  void RecoverSwitch(const proto::SwitchSpec& spec);
  // The time from which a recovery derives its IDs and epochs. Fails if that has passed before.
  absl::StatusOr<uint64_t> GetRecoveryTimeUs(int64_t remembered_time_ms) const;
  void RecoverAllocation(Record record, uint64_t unix_us);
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
  Lifecycle& lifecycle_;
  std::vector<PendingAddition> pending_additions_;
  RecoveryProgress recovery_{context_.now};
  RetiredSwitches retired_{context_, ledger_, state_};
};

}  // namespace capsule::allocator
