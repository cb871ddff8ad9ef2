// Compares PlanRoom with an exhaustive search on small random fleets, and runs each plan.
#include "placement/room_planner.h"

#include <gtest/gtest.h>

#include "placement/shrinks.h"
#include "placement/stage_fit.h"
#include "support/room_oracle.h"

namespace capsule::placement {
namespace {

constexpr AllocationId kShardSetId = 1000;

std::vector<uint32_t> MakeBlockCounts(uint32_t size) {
  return std::vector(kStageCount, size * (kBlocksPerStage / oracle::kUnitsPerSwitch));
}

RackFilter MakeFilter(const oracle::Allocation& allocation) {
  RackFilter filter;
  if (allocation.required_rack) filter.allowed = {*allocation.required_rack};
  if (allocation.is_shard) filter.shard_set_id = kShardSetId;
  return filter;
}

void AddResident(FleetMemory& memory, SwitchId switch_id, AllocationId id,
                 const std::vector<uint32_t>& block_counts, const RackFilter& racks = {},
                 const std::vector<uint32_t>& min_block_counts = {}) {
  Resident resident;
  resident.layout =
      FitLayout(memory.switches().at(switch_id).free_blocks, block_counts, {}).value();
  resident.movable = true;
  resident.racks = racks;
  resident.min_block_counts = min_block_counts;
  memory.SetResident(switch_id, id, std::move(resident));
}

// IDs are indexes plus 1.
FleetMemory MakeMemory(const oracle::Fleet& fleet) {
  FleetMemory memory;
  for (uint32_t index = 0; index < fleet.switch_count; ++index)
    memory.SetSwitch(index + 1, fleet.GetRack(index), index != fleet.closed_index);
  for (AllocationId id = 1; const oracle::Allocation& allocation : fleet.allocations) {
    const bool is_elastic = allocation.min_size < allocation.size;
    AddResident(memory, allocation.switch_index + 1, id++, MakeBlockCounts(allocation.size),
                MakeFilter(allocation),
                is_elastic ? MakeBlockCounts(allocation.min_size) : std::vector<uint32_t>());
  }
  return memory;
}

Goal MakeGoal(const oracle::Fleet& fleet, const oracle::Request& request) {
  const oracle::Allocation& allocation = request.allocation;
  Goal goal{.demand = {MakeBlockCounts(allocation.size), MakeFilter(allocation)},
            .shard_count = request.shard_count,
            .shares_rack = request.shares_rack,
            .needs_distinct_racks = request.needs_distinct_racks,
            .max_move_count = request.max_move_count,
            .may_shrink = request.may_shrink};
  if (allocation.min_size < allocation.size)
    goal.min_block_counts = MakeBlockCounts(allocation.min_size);
  if (const auto index = request.requester_index)
    goal.requester = {fleet.allocations[*index].switch_index + 1, *index + 1};
  if (request.may_stay) goal.in_place_block_counts = goal.demand.block_counts;
  return goal;
}

// A create, a lost shard, a growth or a drain.
oracle::Request DrawRequest(std::mt19937& random, oracle::Fleet& fleet) {
  const size_t index = random() % fleet.allocations.size();
  const oracle::Allocation& allocation = fleet.allocations[index];
  const uint32_t kind = random() % 4;
  if (kind == 0) {
    fleet.closed_index = allocation.switch_index;
    return oracle::DrawChange(random, fleet, index, /*grows=*/false);
  }
  if (kind == 1 && allocation.min_size == allocation.size)
    return oracle::DrawChange(random, fleet, index, /*grows=*/true);
  oracle::Request request = oracle::DrawCreate(random, fleet);
  request.allocation.is_shard = request.shard_count == 1 && random() % 3 == 0;
  return request;
}

// Returns the number of blocks that the shrinks have freed beyond the need.
uint32_t ShrinkFor(FleetMemory& memory, const Step& step) {
  const SwitchMemory& host = memory.switches().at(step.switch_id);
  const StageCounts missing_counts =
      SubtractCounts(step.stage_counts, host.free_blocks.stage_counts());
  const uint32_t free_count = host.free_blocks.total_count();
  for (const auto& [id, block_counts] : PlanShrinks(memory, step.switch_id, missing_counts)) {
    Resident resident = host.residents.at(id);
    EXPECT_TRUE(std::ranges::equal(block_counts, resident.min_block_counts, std::greater_equal()));
    resident.layout = TruncateLayout(resident.layout, block_counts);
    memory.SetResident(step.switch_id, id, std::move(resident));
  }
  EXPECT_TRUE(HasAtLeast(host.free_blocks.stage_counts(), step.stage_counts));
  return host.free_blocks.total_count() - free_count - SumCounts(missing_counts);
}

// Runs the moves backward, since their order must not matter.
void CheckPlan(FleetMemory memory, const Goal& goal, const RoomPlan& plan) {
  EXPECT_LE(plan.moves.size(), goal.max_move_count);
  const auto make_room = [&](const Step& step) {
    if (plan.needs_shrinks) {
      EXPECT_EQ(ShrinkFor(memory, step), 0);
    }
    return HasAtLeast(memory.switches().at(step.switch_id).free_blocks.stage_counts(),
                      step.stage_counts);
  };
  for (auto move = plan.moves.rbegin(); move != plan.moves.rend(); ++move) {
    const Resident resident = memory.switches().at(move->source).residents.at(move->allocation_id);
    const SwitchMemory& destination = memory.switches().at(move->switch_id);
    ASSERT_TRUE(destination.accepts_placements && destination.Accepts(resident.racks));
    const bool may_shrink = plan.needs_shrinks && !resident.min_block_counts.empty();
    EXPECT_GE(move->block_counts,
              may_shrink ? resident.min_block_counts : CountByArray(resident.layout));
    ASSERT_TRUE(make_room(*move));
    AddResident(memory, move->switch_id, move->allocation_id, move->block_counts, resident.racks,
                resident.min_block_counts);
    memory.RemoveResident(move->source, move->allocation_id);
  }
  std::set<SwitchId> switch_ids;
  std::set<uint32_t> racks;
  for (const Step& placement : plan.placements) {
    const SwitchMemory& host = memory.switches().at(placement.switch_id);
    const bool stays = goal.requester && goal.requester->switch_id == placement.switch_id;
    EXPECT_TRUE(stays || (host.accepts_placements && host.Accepts(goal.demand.racks)));
    EXPECT_TRUE(make_room(placement) && CanUsePlacement(memory, goal, placement));
    switch_ids.insert(placement.switch_id);
    racks.insert(host.rack);
  }
  EXPECT_EQ(switch_ids.size(), goal.shard_count);
  EXPECT_TRUE(!goal.shares_rack || racks.size() == 1);
  EXPECT_TRUE(!goal.needs_distinct_racks || racks.size() == goal.shard_count);
}

TEST(RoomPlannerTest, WhateverFitsASmallFleetGetsAPlanThatRuns) {
  std::map<std::string, uint32_t> counts;
  for (uint32_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    oracle::Fleet fleet = oracle::DrawFleet(random, /*has_shards=*/true);
    oracle::Request request = DrawRequest(random, fleet);
    request.max_move_count = std::array{0U, 1U, UINT32_MAX, UINT32_MAX}[random() % 4];
    const FleetMemory memory = MakeMemory(fleet);
    const Goal goal = MakeGoal(fleet, request);

    const std::optional<RoomPlan> plan = PlanRoom(memory, goal).plan;

    if (!plan) {
      EXPECT_FALSE(oracle::HasRoom(fleet, request));
      ++counts["refusals"];
      continue;
    }
    CheckPlan(memory, goal, *plan);
    counts["series"] += plan->moves.size() > 1 ? 1 : 0;
    counts["moves with shrinks"] += !plan->moves.empty() && plan->needs_shrinks ? 1 : 0;
    // Neither a shrink nor a series is for what one move achieves.
    request.max_move_count = std::min(request.max_move_count, 1U);
    request.may_shrink = false;
    if (oracle::HasRoom(fleet, request)) {
      EXPECT_TRUE(!plan->needs_shrinks && plan->moves.size() <= 1);
    }
  }
  for (const auto& [kind, count] : counts) EXPECT_GT(count, 50) << kind;
}

TEST(RoomPlannerTest, AReservationKeepsFreeBlocksAndSurplusFromOtherPlans) {
  FleetMemory memory = MakeMemory({1, 1, std::nullopt, {{0, 12, 4}}});
  StageCounts block_counts;
  block_counts.fill(MakeBlockCounts(10)[0]);
  const ReservationId id = memory.AddReservation({1, block_counts});
  const auto decide = [&](uint32_t size) {
    return PlanRoom(memory,
                    {.demand = {MakeBlockCounts(size), {}}, .may_await_reservations = true});
  };

  EXPECT_TRUE(decide(2).plan);
  EXPECT_TRUE(decide(3).awaits_reservations);
  EXPECT_FALSE(decide(13).awaits_reservations);
  memory.RemoveReservation(id);
  EXPECT_TRUE(decide(12).plan);
}

TEST(RoomPlannerTest, AFailedPairOfSwitchesIsTheLastChoice) {
  FleetMemory memory = MakeMemory({3, 1, std::nullopt, {{0, 4, 4}, {1, 1, 1}, {2, 8, 8}}});
  const auto find_destination = [&] {
    const Goal goal{.demand = {MakeBlockCounts(16), {{0}, {}}}, .max_move_count = 1};
    return PlanRoom(memory, goal).plan.value().moves.at(0).switch_id;
  };
  EXPECT_EQ(find_destination(), 2);
  memory.SetMoveFailed(1, 2, true);
  EXPECT_EQ(find_destination(), 3);
  memory.SetSwitch(3, 2, false);
  EXPECT_EQ(find_destination(), 2);
}

TEST(RoomPlannerTest, ASeriesMoves1500SmallNeighbors) {
  FleetMemory memory = MakeMemory({3});
  for (AllocationId id = 1; id <= 4500; ++id) AddResident(memory, 1 + id % 3, id, {1, 1});
  const Goal goal{.demand = {MakeBlockCounts(16), {}}, .max_move_count = UINT32_MAX};

  const RoomDecision decision = PlanRoom(memory, goal);

  ASSERT_TRUE(decision.plan);
  EXPECT_EQ(decision.plan->moves.size(), 1500);
  CheckPlan(memory, goal, *decision.plan);
}

}  // namespace
}  // namespace capsule::placement
