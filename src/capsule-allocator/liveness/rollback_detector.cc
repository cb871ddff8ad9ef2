#include "liveness/rollback_detector.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "liveness/report_barrier.h"

namespace capsule::allocator {
namespace {

using Head = proto::LedgerHead;
using Vote = VoterConfig::Vote;

LedgerPosition TakeMaxima(LedgerPosition left, LedgerPosition right) {
  return {std::max(left.term, right.term), std::max(left.sequence, right.sequence),
          std::max(left.renewal, right.renewal)};
}

}  // namespace

RollbackDetector::RollbackDetector(Context& context, Ledger& ledger, LedgerState& state)
    : context_(context),
      ledger_(ledger),
      state_(state),
      is_pending_(ledger.head().confirmation() != Head::CONFIRMATION_GIVEN) {}

void RollbackDetector::Tick() {
  if (context_.now < probe_time_) return;
  probe_time_ = context_.now + kHeartbeatInterval;
  ++probe_round_count_;
  // The counter stays 0, so the SwitchMonitor ignores the answers.
  proto::NodeMessage message;
  message.mutable_probe()->set_term(ledger_.head().term());
  for (const SwitchId switch_id : ListSilentSwitches()) {
    message.mutable_probe()->set_switch_id(switch_id);
    context_.Send(state_.FindSwitch(switch_id)->spec().node_address(), message);
  }
  ConfirmIfAnswered();
}

void RollbackDetector::FinishElectionCheck() {
  if (is_checking_) ConfirmIfAnswered();
}

void RollbackDetector::HandleHeartbeat(const proto::Heartbeat& heartbeat) {
  const SwitchId switch_id = heartbeat.switch_id();
  if (state_.FindSwitch(switch_id) == nullptr) return;
  HaltIfAhead(switch_id, {heartbeat.term(), heartbeat.sequence(), heartbeat.max_renewal()},
              heartbeat.max_probe_sequence());
  if (state_.IsHalted() || heartbeat.probe().term() != ledger_.head().term()) return;
  ClearColdStartSequence(*state_.FindSwitch(switch_id));
  if (!is_checking_) return;
  // Any other process may have started after the lost writes.
  const bool has_full_history =
      heartbeat.incarnation() == state_.FindSwitch(switch_id)->incarnation() &&
      heartbeat.max_renewal() != 0;
  votes_[switch_id] = has_full_history ? Vote::kGiven : Vote::kAbstained;
  // With fewer than all, the others get the rest of the round.
  if (votes_.size() >= state_.switches().size()) ConfirmIfAnswered();
}

void RollbackDetector::HandleReport(const proto::Report& report) {
  if (state_.FindSwitch(report.switch_id()) == nullptr) return;
  HaltIfAhead(report.switch_id(), {report.term(), report.sequence()});
}

Head::Confirmation RollbackDetector::GetConfirmation() const {
  if (state_.IsHalted()) return Head::CONFIRMATION_DENIED;
  return is_pending_ ? Head::CONFIRMATION_PENDING : Head::CONFIRMATION_GIVEN;
}

std::string RollbackDetector::DescribeWait() const {
  if (!IsWaiting()) return "";
  return fmt::format(
      "after a cold start of the store, half of the switches and the voters {} must confirm that "
      "it is "
      "current: a majority that has not restarted, or else every voter. These switches are silent: "
      "{}. Start them. If one is powered off for good, run `capsule switch remove ID --force`",
      fmt::join(GetVoterConfig(state_).ListVoters(), ", "), fmt::join(ListSilentSwitches(), ", "));
}

LedgerPosition RollbackDetector::Recover(LedgerPosition minimum) {
  const Head& head = ledger_.head();
  const auto [term, sequence, renewal] =
      TakeMaxima(TakeMaxima(minimum, max_seen_), {head.term(), head.sequence(), head.renewal()});
  recovery_term_ = term + 1;
  const LedgerPosition position{recovery_term_, sequence + 1, renewal + 1};
  ledger_.RaiseHead(position);
  for (const auto& [switch_id, record] : state_.switches()) ClearColdStartSequence(record);
  EndWait();
  return position;
}

std::vector<SwitchId> RollbackDetector::ListSilentSwitches() const {
  std::vector<SwitchId> silent_ids;
  for (const auto& [switch_id, record] : state_.switches()) {
    if (!votes_.contains(switch_id)) silent_ids.push_back(switch_id);
  }
  return silent_ids;
}

Vote RollbackDetector::GetVote(SwitchId switch_id) const {
  if (const auto vote = votes_.find(switch_id); vote != votes_.end()) return vote->second;
  return state_.FindSwitch(switch_id) == nullptr ? Vote::kAbstained : Vote::kMissing;
}

bool RollbackDetector::HasEnoughAnswers() const {
  // An empty store has no voters, and other switches may know more than restarted voters.
  return 2 * ListSilentSwitches().size() <= state_.switches().size() &&
         GetVoterConfig(state_).HasQuorum([this](SwitchId id) { return GetVote(id); });
}

void RollbackDetector::ConfirmIfAnswered() {
  if (is_commit_awaited_ || state_.IsHalted() || (is_pending_ && !HasEnoughAnswers())) return;
  const Head& head = ledger_.head();
  bool is_committed = true;
  for (const SwitchId switch_id : ListSilentSwitches()) {
    if (proto::SwitchRecord record = *state_.FindSwitch(switch_id);
        !record.has_cold_start_sequence()) {
      record.set_cold_start_sequence(is_pending_ ? head.cold_start_sequence()
                                                 : head.unchecked_sequence());
      state_.StoreSwitch(std::move(record));
    }
    is_committed &= state_.FindCommittedSession(switch_id) != nullptr;
  }
  // The records can take several transactions, and the confirmation must not precede any of them.
  if (!is_committed) {
    is_commit_awaited_ = true;
    return ledger_.RunAfterCommit([this] {
      is_commit_awaited_ = false;
      if (is_checking_) ConfirmIfAnswered();
    });
  }
  EndWait();
  // Starts a transaction, from which the followers learn of it.
  ledger_.Append({});
}

void RollbackDetector::ClearColdStartSequence(const proto::SwitchRecord& record) {
  if (!record.has_cold_start_sequence()) return;
  proto::SwitchRecord next = record;
  next.clear_cold_start_sequence();
  state_.StoreSwitch(std::move(next));
}

void RollbackDetector::EndWait() {
  is_pending_ = is_checking_ = false;
  ledger_.SetChecked();
  votes_.clear();
}

void RollbackDetector::HaltIfAhead(SwitchId switch_id, LedgerPosition seen,
                                   uint64_t probe_sequence) {
  const Head& head = ledger_.head();
  uint64_t max_sequence = seen.term == head.term() ? head.sequence() : ledger_.first_sequence() - 1;
  // The sequence of a probe may be of any term.
  if (seen.sequence <= max_sequence) max_sequence = head.sequence();
  seen.sequence = std::max(seen.sequence, probe_sequence);
  max_seen_ = TakeMaxima(max_seen_, seen);
  uint64_t max_renewal = head.renewal();
  if (!ledger_.is_checked()) max_sequence = head.unchecked_sequence();
  // The transactions since a cold start would hide a rollback.
  if (!ledger_.is_confirmed()) {
    max_sequence = head.cold_start_sequence();
    max_renewal = head.cold_start_renewal();
  }
  const proto::SwitchRecord& record = *state_.FindSwitch(switch_id);
  if (record.has_cold_start_sequence()) max_sequence = record.cold_start_sequence();
  const bool is_ahead =
      seen.term > head.term() || seen.sequence > max_sequence || seen.renewal > max_renewal;
  if (!is_ahead || state_.IsHalted() || head.term() < recovery_term_) return;
  // If the explanation is a newer leader, this write fails and nothing is halted.
  proto::FleetRecord fleet = state_.fleet();
  fleet.set_halt_reason(fmt::format(
      "the store has lost writes: switch {} is at term {}, sequence {}, renewal {}, ahead of the "
      "store at term {}, "
      "sequence {}, renewal {}. Bring back its newest data, or run `capsule recover`, which "
      "empties every allocation and revokes every tenant's credential",
      switch_id, seen.term, seen.sequence, seen.renewal, head.term(), max_sequence, max_renewal));
  Mutation mutation;
  mutation.commit_callbacks.emplace_back(
      [this, reason = fleet.halt_reason()] { context_.AppendEvent("halted", reason); });
  state_.StoreFleet(std::move(fleet), std::move(mutation));
}

}  // namespace capsule::allocator
