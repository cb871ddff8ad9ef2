// Makes room for a whole request, lost allocation or drain move that the free blocks do not hold.
// Pure functions: a plan names the moves and the room, and the caller reserves and runs it.
//
// Each displaced resident moves once, into room that no other step of the plan vacates, so the
// moves can run in any order. The search is bounded by work, and complete only on small fleets. See
// journal/one-planner.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "placement/planner.h"

namespace capsule::placement {

// The allocation that a resize or a move is for.
struct Requester {
  SwitchId switch_id = 0;
  AllocationId allocation_id = 0;

  bool operator==(const Requester&) const = default;
};

struct Goal {
  // For each shard, on any switch but the requester's. Without block counts the requester stays,
  // unless it has `interim_block_counts`.
  Demand demand;
  // For an elastic requester, which may shrink to these so that it can move.
  std::vector<uint32_t> min_block_counts = {};
  // Each gets a switch of its own.
  uint32_t shard_count = 1;
  bool shares_rack = false;
  bool needs_distinct_racks = false;
  std::optional<Requester> requester = std::nullopt;
  // What the requester needs on its own switch, where its growth may use the blocks that its shrink
  // frees. Empty: it must leave.
  std::vector<uint32_t> in_place_block_counts = {};
  // Not empty: the requester may also move with these, which are its current ones, and then change
  // to `in_place_block_counts` on its new switch.
  std::vector<uint32_t> interim_block_counts = {};
  uint32_t max_move_count = 0;
  bool may_shrink = true;
  // Whether the result may be a wait for changes in progress, or for the reservations of others.
  bool may_await_changes = false;
  bool may_await_reservations = false;
  // The latter includes those of a series of moves.
  bool may_await_series = false;
};

// Room for one allocation on one switch.
struct Step {
  // These two are 0 for a placement of the goal.
  AllocationId allocation_id = 0;
  SwitchId source = 0;
  SwitchId switch_id = 0;
  // For each array. An elastic allocation that has more must shrink first.
  std::vector<uint32_t> block_counts;
  // The free blocks that it takes.
  StageCounts stage_counts{};
  // For a placement with Goal::interim_block_counts: the part of `stage_counts` that the move
  // takes.
  std::optional<StageCounts> interim_stage_counts = std::nullopt;
};

struct RoomPlan {
  // Each leaves the switch of a placement.
  std::vector<Step> moves;
  // One for each shard.
  std::vector<Step> placements;
  // Some step needs the surplus of elastic allocations. PlanShrinks chooses those.
  bool needs_shrinks = false;
};

// At most one of the first three is set. With none, the goal does not fit.
struct RoomDecision {
  std::optional<RoomPlan> plan = std::nullopt;
  // Once the change of this allocation has ended, there is a plan, or one without shrinks.
  std::optional<AllocationId> blocker_id = std::nullopt;
  // Only the reservations of other plans prevent one.
  bool awaits_reservations = false;
  // Of the search, in units of about 0.25 us.
  uint64_t work_count = 0;
};

// Prefers, in order: one move, the end of a change in progress, shrinks, shrinks with one move,
// several moves, and shrinks with several moves.
RoomDecision PlanRoom(const FleetMemory& memory, const Goal& goal);

// Whether the goal would fit the `spare_count` emptiest switches if consolidation had emptied them.
bool FitsEmptySpares(const FleetMemory& memory, const Goal& goal, uint32_t spare_count);

// Whether the goal, which may have changed since `placement` was planned, still fits that room.
bool CanUsePlacement(const FleetMemory& memory, const Goal& goal, const Step& placement);

}  // namespace capsule::placement
