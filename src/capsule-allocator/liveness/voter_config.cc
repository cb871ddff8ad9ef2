#include "liveness/voter_config.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

#include "base/check.h"

namespace capsule::allocator {
namespace {

// A zone is a range of consecutive racks, which are the likeliest to fail together. There are at
// most kMaxVoterCount, of about equal size.
absl::flat_hash_map<uint32_t, uint32_t> DivideRacksIntoZones(
    const std::vector<VoterConfig::Candidate>& candidates) {
  absl::btree_set<uint32_t> racks;
  for (const VoterConfig::Candidate& candidate : candidates) racks.insert(candidate.rack);
  absl::flat_hash_map<uint32_t, uint32_t> zones;
  for (size_t index = 0; const uint32_t rack : racks)
    zones[rack] = index++ * kMaxVoterCount / racks.size();
  return zones;
}

// The least is the best next voter. The counts are of the voters that are already chosen.
struct VoterRank {
  VoterConfig::Candidate::Health health;
  uint32_t zone_voter_count = 0;
  uint32_t cell_voter_count = 0;
  uint32_t cell = 0;
  bool is_new = false;
  SwitchId id = 0;
  uint32_t zone = 0;

  auto operator<=>(const VoterRank&) const = default;
};

}  // namespace

VoterConfig::VoterConfig(const proto::Voters& record)
    : ids_(record.switch_ids().begin(), record.switch_ids().end()),
      previous_ids_(record.previous_switch_ids().begin(), record.previous_switch_ids().end()) {
  std::ranges::sort(ids_);
  std::ranges::sort(previous_ids_);
  CheckOrder();
}

proto::Voters VoterConfig::ToProto() const {
  proto::Voters record;
  record.mutable_switch_ids()->Assign(ids_.begin(), ids_.end());
  record.mutable_previous_switch_ids()->Assign(previous_ids_.begin(), previous_ids_.end());
  return record;
}

VoterConfig::SwitchIds VoterConfig::ListVoters() const {
  SwitchIds voter_ids;
  std::ranges::set_union(ids_, previous_ids_, std::back_inserter(voter_ids));
  return voter_ids;
}

bool VoterConfig::IsVoter(SwitchId switch_id) const {
  return std::ranges::binary_search(ids_, switch_id) ||
         std::ranges::binary_search(previous_ids_, switch_id);
}

bool VoterConfig::HasQuorum(absl::FunctionRef<Vote(SwitchId)> get_vote) const {
  const auto has_quorum = [&](const SwitchIds& ids) {
    return 2 * std::ranges::count(ids, Vote::kGiven, get_vote) > std::ssize(ids) ||
           std::ranges::count(ids, Vote::kMissing, get_vote) == 0;
  };
  return has_quorum(ids_) && has_quorum(previous_ids_);
}

VoterConfig::SwitchIds VoterConfig::ChooseVoters(const std::vector<Candidate>& candidates) const {
  if (candidates.empty()) return {};
  const size_t voter_count = std::min(kMaxVoterCount, (candidates.size() - 1) | 1);
  const absl::flat_hash_map<uint32_t, uint32_t> zones_by_rack = DivideRacksIntoZones(candidates);
  std::vector<VoterRank> ranks;
  ranks.reserve(candidates.size());
  for (const Candidate& candidate : candidates) {
    ranks.push_back({.health = candidate.health,
                     .cell = candidate.cell,
                     .is_new = !IsVoter(candidate.id),
                     .id = candidate.id,
                     .zone = zones_by_rack.at(candidate.rack)});
  }
  SwitchIds ids;
  while (ids.size() < voter_count) {
    const VoterRank best = std::exchange(*std::ranges::min_element(ranks), ranks.back());
    ranks.pop_back();
    ids.push_back(best.id);
    for (VoterRank& rank : ranks) {
      rank.zone_voter_count += rank.zone == best.zone ? 1 : 0;
      rank.cell_voter_count += rank.cell == best.cell ? 1 : 0;
    }
  }
  std::ranges::sort(ids);
  return ids;
}

void VoterConfig::BeginChange(SwitchIds ids) {
  CAPSULE_CHECK(GetState() == State::kStable, "the change from the voters {} has not finished",
                fmt::join(previous_ids_, ", "));
  CAPSULE_CHECK(ids.empty() || (ids.size() % 2 == 1 && ids.size() <= kMaxVoterCount),
                "the voter count {} is even or above {}", ids.size(), kMaxVoterCount);
  previous_ids_ = std::exchange(ids_, std::move(ids));
  CheckOrder();
}

void VoterConfig::FinishChange() {
  CAPSULE_CHECK(GetState() == State::kJoint, "no change to the voters {} has begun",
                fmt::join(ids_, ", "));
  previous_ids_.clear();
}

void VoterConfig::CheckOrder() const {
  for (const SwitchIds* ids : {&ids_, &previous_ids_}) {
    CAPSULE_CHECK(std::ranges::adjacent_find(*ids, std::greater_equal()) == ids->end(),
                  "the voters {} are not in strictly ascending order", fmt::join(*ids, ", "));
  }
}

}  // namespace capsule::allocator
