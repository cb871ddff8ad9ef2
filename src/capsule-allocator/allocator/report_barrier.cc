#include "allocator/report_barrier.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/status.h"

namespace capsule::allocator {

void ReportBarrier::Respond(RequestHandle handle, proto::CellResponse response) {
  const bool is_exempt = exempt_handles_.contains(handle);
  if (is_exempt && !CanSendSequence()) return context_.Respond(handle, std::move(response));
  if (is_exempt && exempt_handles_.at(handle) && !CanReachQuorum()) {
    RequireSequence(ledger_.head().sequence());
    return context_.Respond(handle, std::move(response));
  }
  AddWaiter([this, handle, is_exempt, response = std::move(response)](bool has_quorum) mutable {
    context_.Respond(handle, has_quorum || is_exempt ? std::move(response)
                                                     : MakeResponse(DescribeMissingQuorum()));
  });
}

void ReportBarrier::Send(proto::CellMessage message) {
  AddWaiter([this, message = std::move(message)](bool has_quorum) mutable {
    if (has_quorum) context_.effects.cell_messages.push_back(std::move(message));
  });
}

bool ReportBarrier::RequireSequence(uint64_t sequence) {
  required_sequence_ = std::max(required_sequence_, sequence);
  return quorum_sequence_ >= sequence;
}

void ReportBarrier::HandleHeartbeat(const proto::Heartbeat& heartbeat) {
  const auto entry = progress_.find(heartbeat.switch_id());
  if (entry == progress_.end() || heartbeat.probe().counter() != GetTermId()) return;
  uint64_t& sequence = entry->second.reported_sequence;
  sequence = std::max(sequence, heartbeat.probe().sequence());
  FinishRoundIfReported();
}

void ReportBarrier::Tick() {
  if (IsVoterQuorum([this](SwitchId id) { return monitor_.IsResponsive(id); })) {
    voter_quorum_time_ = context_.now;
  }
  if (HasResponsiveQuorum()) {
    quorum_loss_time_.reset();
  } else if (!quorum_loss_time_) {
    quorum_loss_time_ = context_.now;
  }
  FinishRoundIfReported();
  RunCallbacks();
  absl::erase_if(exempt_handles_, [this](const auto& entry) {
    return !context_.unanswered_handles.contains(entry.first);
  });
  if (std::exchange(previous_tick_round_sequence_, round_sequence_) == round_sequence_ &&
      IsRoundInFlight() && CanSendSequence()) {
    SendProbes(ListSwitchIds(), true);
  }
}

void ReportBarrier::Flush() {
  if (required_sequence_ <= round_sequence_ || IsRoundInFlight() || !CanSendSequence()) return;
  round_sequence_ = ledger_.head().sequence();
  SendProbes(state_.cell().voters().switch_ids(), false);
  SendProbes(state_.cell().voters().previous_switch_ids(), false);
  FinishRoundIfReported();
}

void ReportBarrier::AddWaiter(std::function<void(bool has_quorum)> callback) {
  const uint64_t sequence = ledger_.head().sequence();
  if (RequireSequence(sequence)) return callback(true);
  waiters_.push_back({sequence, context_.now + kQuorumTimeout, std::move(callback)});
}

void ReportBarrier::RunCallbacks() {
  for (; !waiters_.empty(); waiters_.pop_front()) {
    const bool has_quorum = waiters_.front().sequence <= quorum_sequence_;
    if (!has_quorum && context_.now < waiters_.front().deadline) return;
    waiters_.front().callback(has_quorum);
  }
}

bool ReportBarrier::HasReported(SwitchId switch_id) const {
  const auto entry = progress_.find(switch_id);
  return entry != progress_.end() && entry->second.reported_sequence >= round_sequence_;
}

ReportBarrier::SwitchIds ReportBarrier::ListSwitchIds() const {
  SwitchIds switch_ids;
  for (const auto& [switch_id, record] : state_.switches()) switch_ids.Add(switch_id);
  return switch_ids;
}

bool ReportBarrier::IsQuorumOf(const SwitchIds& voter_ids, SwitchPredicate is_member) const {
  const auto member_count = std::ranges::count_if(voter_ids, is_member);
  if (2 * member_count != voter_ids.size()) return 2 * member_count > voter_ids.size();
  return std::ranges::all_of(
      voter_ids, [&](SwitchId id) { return is_member(id) || !monitor_.IsResponsive(id); });
}

bool ReportBarrier::IsVoterQuorum(SwitchPredicate is_member) const {
  const proto::Voters& voters = state_.cell().voters();
  return IsQuorumOf(voters.switch_ids(), is_member) &&
         IsQuorumOf(voters.previous_switch_ids(), is_member);
}

bool ReportBarrier::IsQuorum(SwitchPredicate is_member) const {
  if (IsVoterQuorum(is_member)) return true;
  const SwitchIds switch_ids = ListSwitchIds();
  const bool has_restarted_member = std::ranges::any_of(switch_ids, [&](SwitchId id) {
    return is_member(id) && monitor_.HasRestartedAfter(id, voter_quorum_time_);
  });
  return has_restarted_member
             ? IsQuorumOf(switch_ids, is_member)
             : 2 * std::ranges::count_if(switch_ids, is_member) > switch_ids.size();
}

bool ReportBarrier::HasResponsiveQuorum() const {
  return IsQuorum([this](SwitchId id) { return monitor_.IsResponsive(id); });
}

void ReportBarrier::FinishRoundIfReported() {
  if (IsRoundInFlight() && CanSendSequence() && state_.cell().has_voters() &&
      IsQuorum([this](SwitchId id) { return HasReported(id); })) {
    quorum_sequence_ = round_sequence_;
    RunCallbacks();
  }
}

void ReportBarrier::SendProbes(const SwitchIds& voter_ids, bool is_repetition) {
  proto::NodeMessage message;
  proto::Probe& probe = *message.mutable_probe();
  // A switch of release 0.2.0 keeps one probe for each term, and remembers only the renewal.
  probe.set_term(UINT64_MAX);
  probe.set_counter(GetTermId());
  probe.set_renewal(ledger_.head().renewal());
  probe.set_sequence(ledger_.head().sequence());
  int remaining_count = is_repetition ? voter_ids.size() : voter_ids.size() / 2 + 1;
  for (int count = 0; count < voter_ids.size() && remaining_count > 0; ++count) {
    const SwitchId switch_id = voter_ids[static_cast<int>(next_voter_index_++ % voter_ids.size())];
    const SwitchSession* session = publisher_.FindSession(switch_id);
    if (session == nullptr || session->record().has_cold_start_sequence() ||
        !monitor_.IsResponsive(switch_id) || HasReported(switch_id)) {
      continue;
    }
    SwitchProgress& progress = progress_[switch_id];
    // A switch that owes an answer may have failed, so another is asked as well.
    if (progress.reported_sequence >= progress.sent_sequence) --remaining_count;
    progress.sent_sequence = probe.sequence();
    context_.Send(session->record().spec().node_address(), message);
  }
}

absl::Status ReportBarrier::DescribeMissingQuorum() const {
  if (!CanSendSequence()) {
    return absl::UnavailableError(
        "the change is stored, but the store may have lost writes; see `capsule status`");
  }
  return absl::UnavailableError("the change is stored, but " + DescribeQuorumLoss());
}

std::string ReportBarrier::DescribeQuorumLoss() const {
  std::vector<SwitchId> silent_ids;
  for (const SwitchId id : ListSwitchIds()) {
    if (!monitor_.IsResponsive(id) || (IsRoundInFlight() && !HasReported(id))) {
      silent_ids.push_back(id);
    }
  }
  return fmt::format(
      "half of the switches of cell {} must confirm each change, and these are silent: {}. Start "
      "them. If one is powered off for good, run `capsule switch remove ID --force`",
      context_.options.cell, fmt::join(silent_ids, ", "));
}

}  // namespace capsule::allocator
