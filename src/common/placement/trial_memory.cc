#include "placement/trial_memory.h"

#include <algorithm>
#include <ranges>

#include "placement/stage_fit.h"
#include "placement/switch_choice.h"

namespace capsule::placement {
namespace {

// Later movers of a plan follow the previous one, because ChooseSwitch does not see the trial.
constexpr size_t kMaxChosenDestinations = 16;
constexpr uint64_t kChoiceWork = 8;
constexpr uint64_t kFitWork = 3;

}  // namespace

TrialSwitch::TrialSwitch(const FleetMemory& memory, SwitchId id, const TrialOptions& options)
    : id_(id), memory_(&memory.switches().at(id)), may_shrink_(options.may_shrink) {
  Release(memory_->free_blocks.CountUngrantedBlocks());
  if (options.outlook >= Outlook::kCurrent) Release(memory_->shrinking_counts);
  Take(memory.GetLostCounts(id));
  if (options.outlook >= Outlook::kSettled) Release(memory_->releasing_counts);
  if (options.outlook <= Outlook::kSettled) Take(memory_->reserved_counts);
  if (options.outlook == Outlook::kOnlySeriesReserved) Take(memory_->series_counts);
  if (may_shrink_) surplus_counts_ = memory_->surplus_counts;
  initial_room_count_ = SumCounts(GetRoom());
}

StageCounts TrialSwitch::GetRoom(uint32_t surplus_share) const {
  StageCounts counts;
  for (uint32_t stage = 0; stage < kStageCount; ++stage) {
    const auto share = static_cast<int32_t>(surplus_counts_[stage] * surplus_share / kWholeShare);
    counts[stage] = std::max(0, free_counts_[stage] + share);
  }
  return counts;
}

StageCounts TrialSwitch::FitWithLeastSurplus(std::span<const uint32_t> block_counts,
                                             const BlockLayout& current) const {
  const auto is_too_small = [&](uint32_t share) {
    return !CanFit(GetRoom(share), block_counts, current);
  };
  const uint32_t share = is_too_small(0) ? *std::ranges::partition_point(
                                               std::views::iota(1U, kWholeShare + 1), is_too_small)
                                         : 0;
  return FitStageCounts(GetRoom(share), block_counts, current);
}

Step TrialSwitch::FitMover(const Mover& mover) const {
  Step step{mover.id, mover.source, id_, mover.demand.block_counts};
  if (!mover.min_block_counts.empty()) {
    const auto get_counts = [&](uint32_t lost_share) {
      return ScaleSurplus(mover.demand.block_counts, mover.min_block_counts,
                          kWholeShare - lost_share, kWholeShare);
    };
    step.block_counts = get_counts(*std::ranges::partition_point(
        std::views::iota(0U, kWholeShare + 1),
        [&](uint32_t share) { return !CanFit(GetRoom(share), get_counts(share), {}); }));
  }
  step.stage_counts = FitWithLeastSurplus(step.block_counts, {});
  return step;
}

void TrialSwitch::Take(const StageCounts& counts) {
  for (uint32_t stage = 0; stage < kStageCount; ++stage)
    free_counts_[stage] -= static_cast<int32_t>(counts[stage]);
}

void TrialSwitch::Release(const StageCounts& counts) {
  for (uint32_t stage = 0; stage < kStageCount; ++stage)
    free_counts_[stage] += static_cast<int32_t>(counts[stage]);
}

void TrialSwitch::SetDeparted(const Resident& resident, bool is_departed) {
  is_departed ? Release(resident.stage_counts) : Take(resident.stage_counts);
  if (!may_shrink_ || resident.min_block_counts.empty()) return;
  const StageCounts counts = resident.CountBlocksBeyond(resident.min_block_counts);
  surplus_counts_ =
      is_departed ? SubtractCounts(surplus_counts_, counts) : AddCounts(surplus_counts_, counts);
}

void TrialSwitch::LimitFreeBlocks(const TrialSwitch& other) {
  for (uint32_t stage = 0; stage < kStageCount; ++stage)
    free_counts_[stage] = std::min(free_counts_[stage], other.free_counts_[stage]);
}

TrialMemory::TrialMemory(const FleetMemory& memory, const TrialOptions& options, SearchWork& work)
    : memory_(memory), options_(options), work_(work) {
  std::vector<SwitchId> ids;
  for (const auto& [used_count, id] : memory.accepting_switches()) {
    if (ids.size() == options.max_switch_count) break;
    ids.push_back(id);
  }
  std::ranges::sort(ids);
  switches_.reserve(ids.size());
  for (const SwitchId id : ids) {
    order_.push_back(&switches_.emplace_back(memory, id, options));
    total_room_count_ += switches_.back().initial_room_count();
  }
  std::ranges::stable_sort(order_, std::greater(), &TrialSwitch::initial_room_count);
  work_.count += switches_.size();
}

uint32_t TrialMemory::FindMaxRoomCount(SwitchId excluded) const {
  for (const TrialSwitch* host : order_) {
    if (host->id() != excluded) return host->initial_room_count();
  }
  return 0;
}

TrialSwitch* TrialMemory::FindSwitch(SwitchId id) {
  const auto found = std::ranges::lower_bound(switches_, id, {}, &TrialSwitch::id);
  return found != switches_.end() && found->id() == id ? &*found : nullptr;
}

TrialSwitch* TrialMemory::ChooseFirstDestination(const Mover& mover,
                                                 const std::vector<Step>& moves) {
  if (moves.size() >= kMaxChosenDestinations) return FindSwitch(moves.back().switch_id);
  work_.count += kChoiceWork;
  const std::optional<SwitchId> id = ChooseSwitch(memory_, mover.demand, mover.source);
  return id ? FindSwitch(*id) : nullptr;
}

bool TrialMemory::CanReceive(const TrialSwitch& host, const Mover& mover,
                             const std::vector<Step>& moves) {
  if (host.id() == mover.source || !IsEligible(host.id(), host.memory(), mover.demand) ||
      !CanFit(host.GetRoom(), mover.GetSmallestCounts(), {})) {
    return false;
  }
  if (const AllocationId set_id = mover.demand.racks.shard_set_id; set_id != 0) {
    work_.count += moves.size() / 64;
    for (size_t index = 0; index < moves.size(); ++index) {
      if (moved_shard_set_ids_[index] == set_id && moves[index].switch_id == host.id())
        return false;
    }
  }
  const bool is_avoided =
      options_.avoids_risks &&
      (memory_.HasMoveFailed(mover.source, host.id()) || memory_.IsAvoided(host.id()));
  has_avoided_risk_ |= is_avoided;
  return !is_avoided;
}

bool TrialMemory::AppendMove(const Mover& mover, size_t& cursor, std::vector<Step>& moves) {
  const std::vector<uint32_t>& block_counts = mover.GetSmallestCounts();
  const uint32_t block_count = SumCounts(block_counts);
  const size_t candidate_count =
      std::ranges::partition_point(
          order_,
          [&](const TrialSwitch* host) { return host->initial_room_count() >= block_count; }) -
      order_.begin();
  if (candidate_count == 0) return false;
  TrialSwitch* const first = ChooseFirstDestination(mover, moves);
  for (; cursor <= candidate_count; ++cursor) {
    TrialSwitch* host = first;
    if (cursor > 0) {
      // Packing keeps large gaps, while the emptiest switches need the smallest shrinks.
      host = order_[options_.may_shrink ? cursor - 1 : candidate_count - cursor];
      work_.count += cursor % 4 == 0 ? 1 : 0;
    }
    if (host == nullptr || (cursor > 0 && host == first) || !CanReceive(*host, mover, moves))
      continue;
    work_.count += kFitWork;
    moved_shard_set_ids_.resize(moves.size());
    moved_shard_set_ids_.push_back(mover.demand.racks.shard_set_id);
    moves.push_back({mover.id, mover.source, host->id(), block_counts,
                     host->FitWithLeastSurplus(block_counts, {})});
    host->Take(moves.back().stage_counts);
    ++cursor;
    return true;
  }
  return false;
}

void TrialMemory::UndoMoves(std::vector<Step>& moves, size_t kept_count) {
  for (; moves.size() > kept_count; moves.pop_back())
    FindSwitch(moves.back().switch_id)->Release(moves.back().stage_counts);
}

std::optional<std::vector<Step>> TrialMemory::AssignMovers(std::span<const Mover> movers,
                                                           bool backtracks) {
  std::vector<Step> moves;
  std::vector<size_t> cursors(movers.size());
  while (moves.size() < movers.size()) {
    const size_t index = moves.size();
    if (AppendMove(movers[index], cursors[index], moves)) continue;
    if (index == 0 || !backtracks || work_.IsOver()) {
      UndoMoves(moves);
      return std::nullopt;
    }
    cursors[index] = 0;
    UndoMoves(moves, index - 1);
  }
  // The elastic movers share the room that is left.
  for (size_t index = 0; index < moves.size(); ++index) {
    if (movers[index].min_block_counts.empty()) continue;
    TrialSwitch& host = *FindSwitch(moves[index].switch_id);
    host.Release(moves[index].stage_counts);
    moves[index] = host.FitMover(movers[index]);
    host.Take(moves[index].stage_counts);
    work_.count += kFitWork;
  }
  return moves;
}

}  // namespace capsule::placement
