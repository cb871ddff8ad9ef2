// Holds the answer to a change until a quorum of switches has reported the change's sequence.
//
// The RollbackDetector notices a lost write only if it hears a switch that remembers the write. It
// hears more than half of the voters (see VoterSet), so at least half must remember. A quorum is
// more than half, or exactly half while the others are silent.
//
// The detector also hears half of all registered switches, so most of those are a quorum too. That
// replaces voters that stay off after a power loss. Exactly half does if one of them has restarted
// since the voters fell silent.
//
// The sequence travels in a probe of its own. One round of those is in flight at a time, and the
// changes that commit meanwhile share the next.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "allocator/switch_monitor.h"

namespace capsule::allocator {

class ReportBarrier {
 public:
  ReportBarrier(Context& context, const Ledger& ledger, Publisher& publisher,
                const CellState& state, const SwitchMonitor& monitor)
      : context_(context),
        ledger_(ledger),
        publisher_(publisher),
        state_(state),
        monitor_(monitor) {}

  // Answers once a quorum knows the sequence that is committed now, or with UNAVAILABLE after
  // kQuorumTimeout.
  void Respond(RequestHandle handle, proto::CellResponse response);
  // Sends `message` under the same condition, or drops it.
  void Send(proto::CellMessage message);
  // Makes Respond answer `handle` even without a quorum. For the requests that restore one.
  void Exempt(RequestHandle handle) { exempt_handles_[handle] = false; }
  // The same, and Respond does not wait for a quorum that is known to be missing.
  void ExemptWithoutWait(RequestHandle handle) { exempt_handles_[handle] = true; }

  // Whether a quorum knows the committed `sequence`. If not, the switches are told.
  bool RequireSequence(uint64_t sequence);

  // Whether the switches that answer the leader are a quorum.
  bool CanReachQuorum() const { return !quorum_loss_time_ || HasResponsiveQuorum(); }
  // Requires !CanReachQuorum().
  Duration GetQuorumLossDuration() const {
    return context_.now - quorum_loss_time_.value_or(context_.now);
  }
  // Names the silent switches and the remedy.
  std::string DescribeQuorumLoss() const;

  // `heartbeat` answers a probe that has a sequence.
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);
  // Applies the timeout, and repeats for all switches a round that began before the previous tick.
  void Tick();
  // Starts a round if one is due.
  void Flush();

 private:
  using SwitchIds = google::protobuf::RepeatedField<SwitchId>;
  using SwitchPredicate = absl::FunctionRef<bool(SwitchId)>;

  struct Waiter {
    uint64_t sequence = 0;
    TimePoint deadline;
    std::function<void(bool has_quorum)> callback;
  };

  struct SwitchProgress {
    uint64_t sent_sequence = 0;
    uint64_t reported_sequence = 0;
  };

  void AddWaiter(std::function<void(bool has_quorum)> callback);
  void RunCallbacks();
  bool CanSendSequence() const { return ledger_.is_checked() && !state_.IsHalted(); }
  bool IsRoundInFlight() const { return round_sequence_ > quorum_sequence_; }
  bool HasReported(SwitchId switch_id) const;
  SwitchIds ListSwitchIds() const;
  // Whether the switches that satisfy `is_member` are a quorum: of `voter_ids`, and of the cell.
  bool IsQuorumOf(const SwitchIds& voter_ids, SwitchPredicate is_member) const;
  bool IsQuorum(SwitchPredicate is_member) const;
  bool IsVoterQuorum(SwitchPredicate is_member) const;
  bool HasResponsiveQuorum() const;
  void FinishRoundIfReported();
  // To as many voters as a quorum needs, or with `is_repetition` to all that have not reported.
  void SendProbes(const SwitchIds& voter_ids, bool is_repetition);
  // Differs between any two terms, also if a rollback repeats a term's number.
  uint64_t GetTermId() const { return ledger_.head().nonce() + ledger_.head().term(); }
  absl::Status DescribeMissingQuorum() const;

  Context& context_;
  const Ledger& ledger_;
  Publisher& publisher_;
  const CellState& state_;
  const SwitchMonitor& monitor_;
  // In ascending order of sequence and deadline.
  std::deque<Waiter> waiters_;
  // True for ExemptWithoutWait.
  absl::flat_hash_map<RequestHandle, bool> exempt_handles_;
  absl::flat_hash_map<SwitchId, SwitchProgress> progress_;
  uint64_t required_sequence_ = 0;
  uint64_t round_sequence_ = 0;
  uint64_t quorum_sequence_ = 0;
  uint64_t previous_tick_round_sequence_ = 0;
  // The first of the consecutive ticks without a responsive quorum.
  std::optional<TimePoint> quorum_loss_time_ = context_.now;
  // The last tick at which a quorum of the voters was responsive.
  TimePoint voter_quorum_time_;
  // Spreads the probes over the voters.
  size_t next_voter_index_ = 0;
};

}  // namespace capsule::allocator
