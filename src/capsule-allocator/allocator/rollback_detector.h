// Notices that the store has lost writes, by comparing it with what the switches remember.
//
// A switch remembers the term and sequence of its last Configure, and the highest renewal count in
// a probe. One switch has a change's sequence before the change is answered (see ReportBarrier),
// and every switch has a later count after 200 ms. If a switch is ahead of the store, the cell
// halts.
//
// A replica that has seen the ledger advance remembers the count too, so its elections need no
// switch. Any other campaign is a cold start: it marks the head CONFIRMATION_PENDING, and the
// leaders of that head do nothing but ask the switches until half of them have answered. The
// record of each other switch keeps the cold start's sequence until that switch answers.
#pragma once

#include <absl/container/btree_set.h>

#include <string>
#include <vector>

#include "allocator/cell_state.h"

namespace capsule::allocator {

class RollbackDetector {
 public:
  RollbackDetector(Context& context, Ledger& ledger, CellState& state);

  // Requires IsWaiting(). Probes the switches.
  void Tick();

  // Both halt the cell if the switch is ahead, and ignore a switch that is not registered.
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);
  void HandleReport(const proto::Report& report);

  // What the next transaction writes to the head.
  proto::LedgerHead::Confirmation GetConfirmation() const;
  bool IsWaiting() const { return GetConfirmation() == proto::LedgerHead::CONFIRMATION_PENDING; }
  // The switches have had time to answer one probe.
  bool HasFinishedFirstProbeRound() const { return probe_round_count_ > 1; }
  // The wait has lasted so long that another replica might reach the switches better.
  bool IsIsolated() const { return IsWaiting() && probe_round_count_ > kIsolationRoundCount; }
  bool HasAnswered(SwitchId switch_id) const { return answered_ids_.contains(switch_id); }
  // For the operator. Empty unless IsWaiting().
  std::string DescribeWait() const;

  // Ends the wait, and moves the head past `minimum` and past everything that a switch has
  // reported.
  void Recover(LedgerPosition minimum);

 private:
  static constexpr uint32_t kIsolationRoundCount = 14;

  void HaltIfAhead(SwitchId switch_id, LedgerPosition seen);
  std::vector<SwitchId> ListSilentSwitches() const;
  void ConfirmIfAnswered();
  void ClearColdStartSequence(const proto::SwitchRecord& record);
  void EndWait();

  Context& context_;
  Ledger& ledger_;
  CellState& state_;
  bool is_pending_;
  uint32_t probe_round_count_ = 0;
  TimePoint probe_time_;
  // Empty unless `is_pending_`.
  absl::btree_set<SwitchId> answered_ids_;
  // The highest value of each field that any switch has reported.
  LedgerPosition max_seen_;
  // Until a head with this term is committed, the switches are known to be ahead.
  uint64_t recovery_term_ = 0;
};

}  // namespace capsule::allocator
