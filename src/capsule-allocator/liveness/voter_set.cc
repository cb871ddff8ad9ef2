#include "liveness/voter_set.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace capsule::allocator {

void VoterSet::Tick() {
  const uint64_t change_count = state_.switch_change_count();
  if (std::exchange(seen_change_count_, change_count) != change_count) selection_time_ = {};
}

void VoterSet::Flush() {
  VoterConfig config = GetVoterConfig(state_);
  if (config.GetState() == VoterConfig::State::kJoint) {
    if (!change_sequence_ || !barrier_.RequireSequence(*change_sequence_)) return;
    config.FinishChange();
    StoreVoters(config);
  }
  if (!state_.fleet().has_voters()) StoreVoters(config);
  if (context_.now < selection_time_) return;
  selection_time_ = context_.now + kHeartbeatInterval;
  BeginChangeIfDue(std::move(config));
}

absl::Status VoterSet::Retire(SwitchId switch_id) {
  if (!GetVoterConfig(state_).IsVoter(switch_id)) return absl::OkStatus();
  selection_time_ = {};
  return MakeError(absl::StatusCode::kUnavailable,
                   "most of the old and of the new voters must confirm the removal of "
                   "switch {}. If they are silent, start them, or power the switch off and force "
                   "the removal",
                   switch_id);
}

std::vector<VoterConfig::Candidate> VoterSet::ListCandidates(const VoterConfig& config) const {
  using Health = VoterConfig::Candidate::Health;
  std::vector<VoterConfig::Candidate> candidates;
  for (const auto& [id, record] : state_.switches()) {
    if (record.state() == proto::SWITCH_STATE_JOINING || monitor_.IsBeingRemoved(id)) {
      continue;
    }
    Health health = record.draining() ? Health::kDraining : Health::kAvailable;
    // A silent voter is replaced only once it is declared down.
    if (!monitor_.IsResponsive(id) &&
        (record.state() != proto::SWITCH_STATE_UP || !config.IsVoter(id))) {
      health = Health::kUnavailable;
    }
    candidates.push_back({id, record.spec().rack(), health, record.spec().cell()});
  }
  return candidates;
}

void VoterSet::BeginChangeIfDue(VoterConfig config) {
  VoterConfig::SwitchIds best_ids = config.ChooseVoters(ListCandidates(config));
  if (best_ids == config.ids()) return;
  const bool has_registered_voter = std::ranges::any_of(
      config.ids(), [this](SwitchId id) { return state_.FindSwitch(id) != nullptr; });
  config.BeginChange(std::move(best_ids));
  // A change that cannot finish would block all acknowledgements.
  if (has_registered_voter && !barrier_.HasResponsiveQuorum(config)) return;
  change_sequence_.reset();
  Mutation mutation;
  mutation.commit_callbacks.emplace_back([this] { change_sequence_ = ledger_.head().sequence(); });
  StoreVoters(config, std::move(mutation));
}

void VoterSet::StoreVoters(const VoterConfig& config, Mutation mutation) {
  proto::FleetRecord fleet = state_.fleet();
  *fleet.mutable_voters() = config.ToProto();
  state_.StoreFleet(std::move(fleet), std::move(mutation));
}

}  // namespace capsule::allocator
