#include "liveness/report_barrier.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/status.h"

namespace capsule::allocator {

VoterConfig GetVoterConfig(const LedgerState& state) {
  if (state.fleet().has_voters()) return VoterConfig(state.fleet().voters());
  proto::Voters voters;
  for (const auto& [switch_id, record] : state.switches()) {
    if (record.state() == proto::SWITCH_STATE_UP) voters.add_switch_ids(switch_id);
  }
  return VoterConfig(voters);
}

void ReportBarrier::Respond(RequestHandle handle, proto::LedgerResponse response) {
  const bool is_exempt = exempt_handles_.contains(handle);
  if (is_exempt && !CanSendSequence()) return context_.Respond(handle, std::move(response));
  AddWaiter([this, handle, is_exempt, response = std::move(response)](bool has_quorum) mutable {
    context_.Respond(handle, has_quorum || is_exempt ? std::move(response)
                                                     : MakeResponse(DescribeMissingQuorum()));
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
  if (HasResponsiveQuorum(GetVoterConfig(state_))) {
    quorum_loss_time_.reset();
  } else if (!quorum_loss_time_) {
    quorum_loss_time_ = context_.now;
  }
  FinishRoundIfReported();
  RunCallbacks();
  absl::erase_if(exempt_handles_, [this](RequestHandle handle) {
    return !context_.unanswered_handles.contains(handle);
  });
  if (std::exchange(previous_tick_round_sequence_, round_sequence_) == round_sequence_ &&
      IsRoundInFlight() && CanSendSequence()) {
    SendProbes(/*is_repetition=*/true);
  }
}

void ReportBarrier::Flush() {
  if (required_sequence_ <= round_sequence_ || IsRoundInFlight() || !CanSendSequence()) return;
  round_sequence_ = ledger_.head().sequence();
  SendProbes(/*is_repetition=*/false);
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

bool ReportBarrier::IsQuorum(const VoterConfig& config, SwitchPredicate is_member) const {
  return config.HasQuorum([&](SwitchId id) {
    if (state_.FindSwitch(id) == nullptr) return VoterConfig::Vote::kAbstained;
    return is_member(id) ? VoterConfig::Vote::kGiven : VoterConfig::Vote::kMissing;
  });
}

bool ReportBarrier::HasResponsiveQuorum(const VoterConfig& config) const {
  return IsQuorum(config, [this](SwitchId id) { return monitor_.IsResponsive(id); });
}

void ReportBarrier::FinishRoundIfReported() {
  if (IsRoundInFlight() && CanSendSequence() && state_.fleet().has_voters() &&
      IsQuorum(GetVoterConfig(state_), [this](SwitchId id) { return HasReported(id); })) {
    quorum_sequence_ = round_sequence_;
    RunCallbacks();
  }
}

void ReportBarrier::SendProbes(bool is_repetition) {
  proto::NodeMessage message;
  proto::Probe& probe = *message.mutable_probe();
  // The replica takes an answer with term 0 for one to its own reachability probe.
  probe.set_term(ledger_.head().term());
  probe.set_counter(GetTermId());
  probe.set_renewal(ledger_.head().renewal());
  probe.set_sequence(ledger_.head().sequence());
  const VoterConfig config = GetVoterConfig(state_);
  const VoterConfig::SwitchIds voter_ids = config.ListVoters();
  absl::flat_hash_set<SwitchId> expected_ids;
  const auto is_expected = [&](SwitchId id) { return expected_ids.contains(id); };
  // Half of a list is no majority, and the first list has every switch.
  const size_t min_count =
      std::max(config.ids().size(), voter_ids.size() - config.ids().size()) / 2;
  for (size_t count = 0; count < voter_ids.size(); ++count) {
    if (!is_repetition && expected_ids.size() > min_count && IsQuorum(config, is_expected)) return;
    const SwitchId switch_id = voter_ids[next_voter_index_++ % voter_ids.size()];
    const SwitchSession* session = publisher_.FindSession(switch_id);
    if (session == nullptr || session->record().has_cold_start_sequence() ||
        !monitor_.IsResponsive(switch_id) || HasReported(switch_id)) {
      continue;
    }
    SwitchProgress& progress = progress_[switch_id];
    // A switch that owes an answer may have failed, so another is asked as well.
    if (progress.reported_sequence >= progress.sent_sequence) expected_ids.insert(switch_id);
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
  for (const SwitchId id : GetVoterConfig(state_).ListVoters()) {
    if (state_.FindSwitch(id) == nullptr) continue;
    if (!monitor_.IsResponsive(id) || (IsRoundInFlight() && !HasReported(id))) {
      silent_ids.push_back(id);
    }
  }
  return fmt::format(
      "most voters must confirm each change, and these switches are silent: {}. Start "
      "them. If one is powered off for good, run `capsule switch remove ID --force`",
      fmt::join(silent_ids, ", "));
}

}  // namespace capsule::allocator
