#include "placement/displacement.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <tuple>

#include "placement/stage_fit.h"

namespace capsule::placement {
namespace {

// Every subset of so many neighbors is tried.
constexpr size_t kMaxEnumeratedNeighbors = 8;

}  // namespace

Mover MakeMover(const TrialMemory& trial, SwitchId source, const Neighbor& neighbor) {
  Mover mover{neighbor.id, source, GetCurrentDemand(*neighbor.resident)};
  if (trial.options().may_shrink) mover.min_block_counts = neighbor.resident->min_block_counts;
  return mover;
}

StageCounts CountOwnFreedBlocks(const Resident& requester, const Goal& goal) {
  std::vector<uint32_t> kept_counts = CountByArray(requester.layout);
  for (size_t array = 0; array < kept_counts.size(); ++array)
    kept_counts[array] = std::min(kept_counts[array], goal.in_place_block_counts[array]);
  return requester.CountBlocksBeyond(kept_counts);
}

std::optional<StageCounts> FitResizeAfterMove(const Goal& goal, const StageCounts& room,
                                              const StageCounts& interim_counts) {
  if (goal.interim_block_counts.empty()) return std::nullopt;
  // The stage of each block depends only on the counts, so the move gets these on any switch.
  const std::optional<BlockLayout> layout =
      FitLayout(FreeBlocks().Restrict(interim_counts), goal.interim_block_counts, {});
  if (!layout) return std::nullopt;
  const StageCounts held_counts = CountByStage(layout->blocks());
  const StageCounts freed_counts =
      CountOwnFreedBlocks({.layout = *layout, .retired_blocks = {}, .racks = {}}, goal);
  const StageCounts free_counts = AddCounts(SubtractCounts(room, held_counts), freed_counts);
  if (!CanFit(free_counts, goal.in_place_block_counts, *layout)) return std::nullopt;
  const StageCounts added_counts = FitStageCounts(free_counts, goal.in_place_block_counts, *layout);
  return AddCounts(held_counts, SubtractCounts(added_counts, freed_counts));
}

Target::Target(TrialMemory& trial, const Goal& goal, TrialSwitch& host)
    : trial_(&trial), goal_(&goal), host_(&host) {
  if (goal.requester && goal.requester->switch_id == host.id()) {
    const Resident& requester = host.memory().residents.at(goal.requester->allocation_id);
    current_ = &requester.layout;
    own_freed_counts_ = CountOwnFreedBlocks(requester, goal);
  } else if (goal.demand.racks.shard_set_id != 0) {
    sibling_count_ =
        std::ranges::count(host.memory().shard_set_ids, goal.demand.racks.shard_set_id);
  }
  const uint32_t block_count =
      is_in_place() || goal.interim_block_counts.empty()
          ? SumCounts(GetSmallestCounts())
          : std::max(SumCounts(goal.interim_block_counts), SumCounts(goal.in_place_block_counts));
  needed_count_ = block_count - std::min<size_t>(block_count, GetCurrentLayout().blocks().size());
}

const std::vector<uint32_t>& Target::GetSmallestCounts() const {
  if (is_in_place()) return goal_->in_place_block_counts;
  const bool shrinks = trial_->options().may_shrink && !goal_->min_block_counts.empty();
  return shrinks ? goal_->min_block_counts : goal_->demand.block_counts;
}

const BlockLayout& Target::GetCurrentLayout() const {
  static const BlockLayout kNoLayout;
  return is_in_place() ? *current_ : kNoLayout;
}

TrialSwitch Target::CopyHost() const {
  TrialSwitch copy = *host_;
  copy.Release(own_freed_counts_);
  return copy;
}

bool Target::Fits(const TrialSwitch& vacated, uint32_t surplus_share) const {
  const StageCounts room = vacated.GetRoom(surplus_share);
  if (SumCounts(room) < needed_count_) return false;
  return FitsDirectly(room) || FitWithInterimMove(room);
}

bool Target::FitsDirectly(const StageCounts& room) const {
  trial_->work().count += GetCurrentLayout().blocks().size() / 256;
  return !GetSmallestCounts().empty() && CanFit(room, GetSmallestCounts(), GetCurrentLayout());
}

std::optional<Step> Target::FitWithInterimMove(const StageCounts& room) const {
  const std::vector<uint32_t>& block_counts = goal_->interim_block_counts;
  if (is_in_place() || block_counts.empty() || !CanFit(room, block_counts, {}) ||
      !CanFit(room, goal_->in_place_block_counts, {})) {
    return std::nullopt;
  }
  trial_->work().count += needed_count_ / 16;
  const StageCounts interim_counts = FitStageCounts(room, block_counts, {});
  const std::optional<StageCounts> counts = FitResizeAfterMove(*goal_, room, interim_counts);
  if (!counts) return std::nullopt;
  return Step{0, 0, host_->id(), goal_->in_place_block_counts, *counts, interim_counts};
}

bool Target::HasRoom(uint32_t surplus_share) const {
  return sibling_count_ == 0 && host_->initial_room_count() >= needed_count_ &&
         Fits(CopyHost(), surplus_share);
}

bool Target::IsSibling(const Neighbor& neighbor) const {
  return sibling_count_ > 0 &&
         neighbor.resident->racks.shard_set_id == goal_->demand.racks.shard_set_id;
}

std::vector<Neighbor> Target::ListNeighbors(uint32_t min_block_count, bool includes_busy) const {
  const SwitchMemory& host = host_->memory();
  // A committed reservation counts on the surplus of the residents.
  if (sibling_count_ > 1 ||
      (SumCounts(host.committed_counts) > 0 && trial_->options().outlook <= Outlook::kSettled)) {
    return {};
  }
  const uint32_t max_block_count = trial_->FindMaxRoomCount(host_->id());
  trial_->work().count += 1 + host.residents.size() / 4;
  std::vector<Neighbor> neighbors;
  for (const auto& [id, resident] : host.residents) {
    const uint32_t held_count = resident.layout.blocks().size();
    const uint32_t block_count =
        held_count - (trial_->options().may_shrink ? resident.CountSurplusBlocks() : 0);
    if (held_count < min_block_count || block_count > max_block_count || resident.is_leaving ||
        !(resident.movable || includes_busy) || trial_->memory().IsReserved(id) ||
        (goal_->requester && id == goal_->requester->allocation_id)) {
      continue;
    }
    neighbors.push_back({block_count, id, &resident});
  }
  trial_->work().count += neighbors.size() / 2;
  std::ranges::sort(neighbors, std::greater(), [&](const Neighbor& neighbor) {
    return std::tuple(IsSibling(neighbor), neighbor.block_count, neighbor.id);
  });
  if (sibling_count_ > 0 && !neighbors.empty() && !IsSibling(neighbors.front())) return {};
  return neighbors;
}

std::vector<Displacement> Target::ListSingleDisplacements() const {
  const uint32_t missing_count =
      needed_count_ - std::min(needed_count_, host_->initial_room_count());
  if (std::min(host_->memory().GetMaxResidentBlockCount(), trial_->FindMaxRoomCount(host_->id())) <
      missing_count) {
    return {};
  }
  std::vector<Neighbor> neighbors =
      ListNeighbors(missing_count, trial_->options().outlook != Outlook::kCurrent);
  if (sibling_count_ > 0 && !neighbors.empty()) neighbors.resize(1);
  std::vector<Displacement> displacements;
  for (; !neighbors.empty() && !trial_->work().IsOver(); neighbors.pop_back()) {
    ++trial_->work().count;
    TrialSwitch vacated = CopyHost();
    vacated.SetDeparted(*neighbors.back().resident, true);
    if (Fits(vacated)) displacements.push_back({neighbors.back()});
  }
  return displacements;
}

std::vector<Displacement> Target::ListDisplacements() const {
  std::vector<Neighbor> neighbors = ListNeighbors(0, /*includes_busy=*/true);
  TrialSwitch vacated = CopyHost();
  for (const Neighbor& neighbor : neighbors) vacated.SetDeparted(*neighbor.resident, true);
  std::vector<Displacement> displacements;
  if (neighbors.empty() || !Fits(vacated)) return displacements;
  if (neighbors.size() <= kMaxEnumeratedNeighbors) {
    AppendMinimalSets(neighbors, displacements);
    return displacements;
  }
  AppendGreedySet(neighbors, displacements);
  if (neighbors[sibling_count_].block_count == neighbors.back().block_count) return displacements;
  std::reverse(neighbors.begin() + static_cast<ptrdiff_t>(sibling_count_), neighbors.end());
  AppendGreedySet(neighbors, displacements);
  return displacements;
}

void Target::AppendMinimalSets(const std::vector<Neighbor>& neighbors,
                               std::vector<Displacement>& displacements) const {
  // Bit i of a mask stands for neighbors[i].
  std::vector<bool> is_sufficient(size_t{1} << neighbors.size());
  trial_->work().count += is_sufficient.size() / 2;
  for (uint32_t mask = 1; mask < is_sufficient.size(); ++mask) {
    for (uint32_t rest = mask; rest != 0; rest &= rest - 1) {
      if (is_sufficient[mask ^ (1U << std::countr_zero(rest))]) is_sufficient[mask] = true;
    }
    if (is_sufficient[mask] || (sibling_count_ > 0 && mask % 2 == 0)) continue;
    TrialSwitch vacated = CopyHost();
    Displacement displacement;
    for (uint32_t rest = mask; rest != 0; rest &= rest - 1)
      vacated.SetDeparted(*displacement.emplace_back(neighbors[std::countr_zero(rest)]).resident,
                          true);
    if (!Fits(vacated)) continue;
    is_sufficient[mask] = true;
    displacements.push_back(std::move(displacement));
  }
}

void Target::AppendGreedySet(const std::vector<Neighbor>& neighbors,
                             std::vector<Displacement>& displacements) const {
  TrialSwitch vacated = CopyHost();
  Displacement displacement;
  std::vector<Step> moves;
  bool fits = false;
  for (auto next = neighbors.begin(); next != neighbors.end() && !fits && !trial_->work().IsOver();
       ++next) {
    ++trial_->work().count;
    size_t cursor = 0;
    if (!trial_->AppendMove(MakeMover(*trial_, host_->id(), *next), cursor, moves)) {
      if (IsSibling(*next)) break;
      continue;
    }
    vacated.SetDeparted(*displacement.emplace_back(*next).resident, true);
    fits = Fits(vacated);
  }
  trial_->UndoMoves(moves);
  if (!fits) return;
  // A later departure can make an earlier one needless.
  std::erase_if(displacement, [&](const Neighbor& neighbor) {
    if (IsSibling(neighbor)) return false;
    vacated.SetDeparted(*neighbor.resident, false);
    if (Fits(vacated)) return true;
    vacated.SetDeparted(*neighbor.resident, true);
    return false;
  });
  displacements.push_back(std::move(displacement));
}

std::optional<Step> Target::ChooseInterimMove(const TrialSwitch& vacated) const {
  if (goal_->interim_block_counts.empty()) return std::nullopt;
  const auto shares = std::views::iota(0U, TrialSwitch::kWholeShare);
  const StageCounts room = vacated.GetRoom(
      std::ranges::partition_point(shares, [&](uint32_t share) { return !Fits(vacated, share); }) -
      shares.begin());
  return FitsDirectly(room) ? std::nullopt : FitWithInterimMove(room);
}

Step Target::TakeRoom(const Displacement& displacement) const {
  TrialSwitch vacated = CopyHost();
  for (const Neighbor& neighbor : displacement) vacated.SetDeparted(*neighbor.resident, true);
  Step step{.switch_id = host_->id(), .block_counts = GetSmallestCounts()};
  if (is_in_place()) {
    step.stage_counts = SubtractCounts(vacated.FitWithLeastSurplus(step.block_counts, *current_),
                                       own_freed_counts_);
  } else if (auto interim_step = ChooseInterimMove(vacated)) {
    step = *std::move(interim_step);
  } else {
    Mover mover{.demand = goal_->demand};
    if (trial_->options().may_shrink) mover.min_block_counts = goal_->min_block_counts;
    step = vacated.FitMover(mover);
  }
  vacated.Take(AddCounts(step.stage_counts, own_freed_counts_));
  vacated.LimitFreeBlocks(*host_);
  *host_ = vacated;
  return step;
}

}  // namespace capsule::placement
