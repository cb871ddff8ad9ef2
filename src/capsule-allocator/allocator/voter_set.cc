#include "allocator/voter_set.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace capsule::allocator {
namespace {

bool Contains(const google::protobuf::RepeatedField<SwitchId>& ids, SwitchId switch_id) {
  return std::binary_search(ids.begin(), ids.end(), switch_id);
}

}  // namespace

void VoterSet::Tick() {
  std::erase_if(retirement_end_times_,
                [this](const auto& entry) { return context_.now >= entry.second; });
  seen_change_count_.reset();
}

void VoterSet::Flush() {
  const bool is_change_known = change_sequence_ &&
                               !state_.cell().voters().previous_switch_ids().empty() &&
                               barrier_.RequireSequence(*change_sequence_);
  if (seen_change_count_ == state_.switch_change_count() && !is_change_known) return;
  seen_change_count_ = state_.switch_change_count();

  proto::Voters voters = ListRemainingVoters();
  if (is_change_known) voters.clear_previous_switch_ids();
  Mutation mutation;
  if (const std::vector<SwitchId> best_ids = ChooseVoters(voters);
      change_sequence_ && voters.previous_switch_ids().empty() &&
      !std::ranges::equal(best_ids, voters.switch_ids())) {
    *voters.mutable_previous_switch_ids() = voters.switch_ids();
    voters.mutable_switch_ids()->Assign(best_ids.begin(), best_ids.end());
    change_sequence_.reset();
    mutation.commit_callbacks.emplace_back(
        [this] { change_sequence_ = ledger_.head().sequence(); });
  }
  if (state_.cell().has_voters() &&
      voters.SerializeAsString() == state_.cell().voters().SerializeAsString()) {
    return;
  }
  proto::CellRecord cell = state_.cell();
  *cell.mutable_voters() = std::move(voters);
  state_.StoreCell(std::move(cell), std::move(mutation));
}

absl::Status VoterSet::Retire(SwitchId switch_id) {
  const proto::Voters voters = ListRemainingVoters();
  if (!Contains(voters.switch_ids(), switch_id) &&
      !Contains(voters.previous_switch_ids(), switch_id)) {
    retirement_end_times_.erase(switch_id);
    return absl::OkStatus();
  }
  retirement_end_times_[switch_id] = context_.now + kVoterRetirementDuration;
  seen_change_count_.reset();
  return MakeError(absl::StatusCode::kUnavailable,
                   "half of the switches of cell {} must confirm the removal of switch {}. If they "
                   "are silent, start them, or power the switch off and force the removal",
                   context_.options.cell, switch_id);
}

proto::Voters VoterSet::ListRemainingVoters() const {
  const proto::CellRecord& cell = state_.cell();
  proto::Voters voters;
  for (const auto& [switch_id, record] : state_.switches()) {
    if (monitor_.HasExited(switch_id)) continue;
    if (cell.has_voters() ? Contains(cell.voters().switch_ids(), switch_id)
                          : record.state() != proto::SWITCH_STATE_DOWN) {
      voters.add_switch_ids(switch_id);
    }
    if (Contains(cell.voters().previous_switch_ids(), switch_id)) {
      voters.add_previous_switch_ids(switch_id);
    }
  }
  return voters;
}

std::vector<SwitchId> VoterSet::ChooseVoters(const proto::Voters& current) const {
  std::vector<SwitchId> voter_ids;
  for (const auto& [switch_id, record] : state_.switches()) {
    if (retirement_end_times_.contains(switch_id)) continue;
    if (monitor_.IsResponsive(switch_id) ||
        (record.state() == proto::SWITCH_STATE_UP && Contains(current.switch_ids(), switch_id))) {
      voter_ids.push_back(switch_id);
    }
  }
  std::ranges::sort(voter_ids);
  return voter_ids;
}

}  // namespace capsule::allocator
