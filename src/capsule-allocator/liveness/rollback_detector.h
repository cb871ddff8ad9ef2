// Notices that the store has lost writes, by comparing it with what the switches remember.
//
// A switch remembers the term and sequence of its last Configure, and the highest renewal count and
// sequence in a probe. A quorum of voters has a change's sequence before the change is answered
// (see ReportBarrier), and every switch has a later count after 200 ms. If a switch is ahead of the
// store, the ledger halts.
//
// A replica that has seen the ledger advance remembers the count too, so its elections need no
// switch. Any other campaign is a cold start: it marks the head CONFIRMATION_PENDING, and the
// leaders of that head do nothing but ask the switches until half of them, and a quorum of the
// voters, have answered. A voter that has restarted abstains: see VoterConfig.
//
// After any election, the record of each silent switch keeps the sequence from before it until that
// switch answers, so that later changes hide no loss.
#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "ledger/ledger_state.h"
#include "liveness/voter_config.h"

namespace capsule::allocator {

class RollbackDetector {
 public:
  RollbackDetector(Context& context, Ledger& ledger, LedgerState& state);

  // Requires IsWaiting(). Probes the switches.
  void Tick();

  // Requires !IsWaiting(). Call it once the switches have had time to answer this leader.
  void FinishElectionCheck();

  // Both halt the ledger if the switch is ahead, and ignore a switch that is not registered.
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);
  void HandleReport(const proto::Report& report);

  // What the next transaction writes to the head.
  proto::LedgerHead::Confirmation GetConfirmation() const;
  bool IsWaiting() const { return GetConfirmation() == proto::LedgerHead::CONFIRMATION_PENDING; }
  // The switches have had time to answer one probe.
  bool HasFinishedFirstProbeRound() const { return probe_round_count_ > 1; }
  // The wait has lasted so long that another replica might reach the switches better.
  bool IsIsolated() const { return IsWaiting() && probe_round_count_ > kIsolationRoundCount; }
  // False outside a cold start.
  bool HasAnswered(SwitchId switch_id) const { return is_pending_ && votes_.contains(switch_id); }
  // For the operator. Empty unless IsWaiting().
  std::string DescribeWait() const;

  // Ends the wait, and moves the head past `minimum` and past everything that a switch has
  // reported. Returns the position of the next transaction.
  LedgerPosition Recover(LedgerPosition minimum);

  const LedgerPosition& max_seen() const { return max_seen_; }

 private:
  static constexpr uint32_t kIsolationRoundCount = 14;

  void HaltIfAhead(SwitchId switch_id, LedgerPosition seen, uint64_t probe_sequence = 0);
  std::vector<SwitchId> ListSilentSwitches() const;
  VoterConfig::Vote GetVote(SwitchId switch_id) const;
  bool HasEnoughAnswers() const;
  void ConfirmIfAnswered();
  void ClearColdStartSequence(const proto::SwitchRecord& record);
  void EndWait();

  Context& context_;
  Ledger& ledger_;
  LedgerState& state_;
  bool is_pending_;
  // Until each switch has answered or has its sequence in its record.
  bool is_checking_ = true;
  bool is_commit_awaited_ = false;
  uint32_t probe_round_count_ = 0;
  TimePoint probe_time_;
  // Of each switch that has answered. Empty unless `is_checking_`.
  absl::btree_map<SwitchId, VoterConfig::Vote> votes_;
  // The highest value of each field that any switch has reported.
  LedgerPosition max_seen_;
  // Until a head with this term is committed, the switches are known to be ahead.
  uint64_t recovery_term_ = 0;
};

}  // namespace capsule::allocator
