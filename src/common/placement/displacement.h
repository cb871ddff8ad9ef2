// The sets of residents whose departure gives a goal room on one switch.
#pragma once

#include <vector>

#include "placement/trial_memory.h"

namespace capsule::placement {

struct Neighbor {
  // At its smallest.
  uint32_t block_count = 0;
  AllocationId id = 0;
  const Resident* resident = nullptr;
};

// In the order in which they get their destinations.
using Displacement = std::vector<Neighbor>;

Mover MakeMover(const TrialMemory& trial, SwitchId source, const Neighbor& neighbor);

// One switch as a place for one shard of a goal.
class Target {
 public:
  // The goal must allow `host`, but for a shard of its set there.
  Target(TrialMemory& trial, const Goal& goal, TrialSwitch& host);

  TrialSwitch& host() const { return *host_; }
  bool is_in_place() const { return current_ != nullptr; }
  // The new blocks of the goal at its smallest.
  uint32_t needed_count() const { return needed_count_; }
  // Whether it fits without a move, with that share of the surplus.
  bool HasRoom(uint32_t surplus_share = TrialSwitch::kWholeShare) const;

  // Each has one resident, which may have no destination.
  std::vector<Displacement> ListSingleDisplacements() const;
  // Among few residents: every minimal set. Otherwise up to two, whose residents have destinations.
  std::vector<Displacement> ListDisplacements() const;

  // Takes the room of the goal after `displacement`. The host keeps for movers only the room that
  // it has both before and after.
  Step TakeRoom(const Displacement& displacement) const;

 private:
  // A copy of the host with the blocks that the requester's own shrink frees.
  TrialSwitch CopyHost() const;
  const std::vector<uint32_t>& GetSmallestCounts() const;
  const BlockLayout& GetCurrentLayout() const;
  // `vacated` is CopyHost() after some departures.
  bool Fits(const TrialSwitch& vacated, uint32_t surplus_share = TrialSwitch::kWholeShare) const;
  // The first has a move at the final size, and the second one with Goal::interim_block_counts.
  bool FitsDirectly(const StageCounts& room) const;
  std::optional<Step> FitWithInterimMove(const StageCounts& room) const;
  // For a goal that Fits `vacated`. Absent if a direct move needs no more surplus.
  std::optional<Step> ChooseInterimMove(const TrialSwitch& vacated) const;
  bool IsSibling(const Neighbor& neighbor) const;
  // Those that may move and have at least `min_block_count` blocks, largest first. A shard of the
  // goal's set precedes them all, and there are none if that cannot move.
  std::vector<Neighbor> ListNeighbors(uint32_t min_block_count, bool includes_busy) const;
  void AppendMinimalSets(const std::vector<Neighbor>& neighbors,
                         std::vector<Displacement>& displacements) const;
  // Takes `neighbors` in order, but for those without a destination, until the goal fits.
  void AppendGreedySet(const std::vector<Neighbor>& neighbors,
                       std::vector<Displacement>& displacements) const;

  TrialMemory* trial_;
  const Goal* goal_;
  TrialSwitch* host_;
  // Null unless the requester stays.
  const BlockLayout* current_ = nullptr;
  StageCounts own_freed_counts_{};
  uint32_t needed_count_ = 0;
  // The residents and reservations of the goal's shard set there.
  size_t sibling_count_ = 0;
};

// The blocks of the requester that its resize in place frees.
StageCounts CountOwnFreedBlocks(const Resident& requester, const Goal& goal);

// The blocks of `room` that the requester takes if it moves into `interim_counts` of them, and then
// resizes in place. Absent if either step does not fit.
std::optional<StageCounts> FitResizeAfterMove(const Goal& goal, const StageCounts& room,
                                              const StageCounts& interim_counts);

}  // namespace capsule::placement
