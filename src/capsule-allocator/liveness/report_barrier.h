// Holds the answer to a change until a quorum of the voters has recorded the change's sequence, so
// that the RollbackDetector notices its loss. See VoterConfig.
//
// The sequence travels in a probe of its own. One round of those is in flight at a time, and the
// changes that commit meanwhile share the next.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "liveness/switch_monitor.h"
#include "liveness/voter_config.h"

namespace capsule::allocator {

// Without FleetRecord.voters, the switches that are up are the voters.
VoterConfig GetVoterConfig(const LedgerState& state);

class ReportBarrier {
 public:
  ReportBarrier(Context& context, const Ledger& ledger, Publisher& publisher,
                const LedgerState& state, const SwitchMonitor& monitor)
      : context_(context),
        ledger_(ledger),
        publisher_(publisher),
        state_(state),
        monitor_(monitor) {}

  // Answers once a quorum knows the sequence that is committed now, or with UNAVAILABLE after
  // kQuorumTimeout.
  void Respond(RequestHandle handle, proto::LedgerResponse response);
  // Makes Respond answer `handle` even without a quorum. For the requests that restore one.
  void Exempt(RequestHandle handle) { exempt_handles_.insert(handle); }

  // Whether a quorum knows the committed `sequence`. If not, the switches are told.
  bool RequireSequence(uint64_t sequence);

  // Whether the switches that answer the leader are a quorum.
  bool HasResponsiveQuorum(const VoterConfig& config) const;
  // The same for the stored voters, now or at the last tick.
  bool CanReachQuorum() const {
    return !quorum_loss_time_ || HasResponsiveQuorum(GetVoterConfig(state_));
  }
  // Requires !CanReachQuorum().
  Duration GetQuorumLossDuration() const {
    return context_.now - quorum_loss_time_.value_or(context_.now);
  }
  // Names the silent voters and the remedy.
  std::string DescribeQuorumLoss() const;

  // `heartbeat` answers a probe that has a sequence.
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);
  // Applies the timeout, and repeats for all voters a round that began before the previous tick.
  void Tick();
  // Starts a round if one is due.
  void Flush();

 private:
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
  bool IsQuorum(const VoterConfig& config, SwitchPredicate is_member) const;
  void FinishRoundIfReported();
  // To as many voters as a quorum needs, or with `is_repetition` to all that have not reported.
  void SendProbes(bool is_repetition);
  // Differs between any two terms, also if a rollback repeats a term's number.
  uint64_t GetTermId() const { return ledger_.head().nonce() + ledger_.head().term(); }
  absl::Status DescribeMissingQuorum() const;

  Context& context_;
  const Ledger& ledger_;
  Publisher& publisher_;
  const LedgerState& state_;
  const SwitchMonitor& monitor_;
  // In ascending order of sequence and deadline.
  std::deque<Waiter> waiters_;
  absl::flat_hash_set<RequestHandle> exempt_handles_;
  absl::flat_hash_map<SwitchId, SwitchProgress> progress_;
  uint64_t required_sequence_ = 0;
  uint64_t round_sequence_ = 0;
  uint64_t quorum_sequence_ = 0;
  uint64_t previous_tick_round_sequence_ = 0;
  // The first of the consecutive ticks without a responsive quorum.
  std::optional<TimePoint> quorum_loss_time_ = context_.now;
  // Spreads the probes over the voters.
  size_t next_voter_index_ = 0;
};

}  // namespace capsule::allocator
