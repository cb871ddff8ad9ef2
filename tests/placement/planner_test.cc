#include "placement/planner.h"

#include <gmock/gmock.h>

#include "base/status.h"
#include "placement/room_planner.h"
#include "placement/stage_fit.h"

namespace capsule::placement {
namespace {

using testing::HasSubstr;

// One array of `percent` of a switch.
Demand MakeDemand(uint32_t percent) {
  Demand demand;
  demand.block_counts = {kBlocksPerSwitch * percent / 100};
  return demand;
}

// Switches 1 and 2, in racks 1 and 2.
class PlannerTest : public testing::Test {
 protected:
  PlannerTest() {
    memory.SetSwitch(1, 1, true);
    memory.SetSwitch(2, 2, true);
  }

  void AddResident(SwitchId host, AllocationId id, uint32_t percent, double packets_per_s = 0) {
    Resident resident;
    resident.layout =
        FitLayout(memory.switches().at(host).free_blocks, MakeDemand(percent).block_counts, {})
            .value();
    resident.movable = true;
    resident.packets_per_s = packets_per_s;
    memory.SetResident(host, id, resident);
  }

  FleetMemory memory;
};

TEST_F(PlannerTest, SpreadsWhileThereIsRoomAndThenPacks) {
  AddResident(1, 1, 50);
  AddResident(2, 2, 40);
  EXPECT_EQ(PlanCreate(memory, MakeDemand(10))->switch_id, 2);
  EXPECT_EQ(PlanCreate(memory, MakeDemand(45))->switch_id, 1);
}

TEST_F(PlannerTest, AvoidsABusySwitch) {
  AddResident(1, 1, 30);
  AddResident(2, 2, 20, 400'000);
  EXPECT_EQ(PlanCreate(memory, MakeDemand(10))->switch_id, 1);
}

TEST_F(PlannerTest, ObeysRackFiltersAndDraining) {
  Demand demand = MakeDemand(1);
  demand.racks.excluded = {1};
  EXPECT_EQ(PlanCreate(memory, demand)->switch_id, 2);
  memory.SetSwitch(2, 2, false);
  EXPECT_THAT(GetMessage(PlanCreate(memory, demand).status()), HasSubstr("rack constraints"));
}

TEST_F(PlannerTest, GrowsInPlaceThenMovesTheRequesterThenOneNeighbor) {
  AddResident(1, 1, 30);
  AddResident(1, 2, 40);
  AddResident(1, 3, 20);
  AddResident(2, 4, 50);
  EXPECT_EQ(PlanResize(memory, 1, 1, MakeDemand(40))->switch_id, 1);
  EXPECT_EQ(PlanResize(memory, 1, 1, MakeDemand(45))->switch_id, 2);

  const Demand demand = MakeDemand(55);
  EXPECT_THAT(GetMessage(PlanResize(memory, 1, 1, demand).status()), HasSubstr("no room"));
  const auto plan = PlanRoom(memory, {.demand = demand,
                                      .requester = Requester{1, 1},
                                      .in_place_block_counts = demand.block_counts,
                                      .max_move_count = 1})
                        .plan;
  ASSERT_TRUE(plan && plan->moves.size() == 1);
  EXPECT_EQ(plan->placements.at(0).switch_id, 1);
  EXPECT_EQ(plan->moves[0].allocation_id, 3);
  EXPECT_EQ(plan->moves[0].switch_id, 2);
}

TEST_F(PlannerTest, FindsTheOnlyUsefulNeighborOnTheFullestOfManySwitches) {
  for (SwitchId id = 1; id <= 48; ++id) memory.SetSwitch(id, id, true);
  for (SwitchId id = 1; id < 48; ++id) AddResident(id, id, 60);
  AddResident(48, 48, 35);
  AddResident(48, 49, 45);
  const auto plan = PlanRoom(memory, {.demand = MakeDemand(50), .max_move_count = 1}).plan;
  ASSERT_TRUE(plan && plan->moves.size() == 1);
  EXPECT_EQ(plan->moves[0].allocation_id, 48);
}

TEST_F(PlannerTest, ShrinksOnAFullSwitch) {
  AddResident(1, 1, 100);
  AddResident(2, 2, 100);
  EXPECT_EQ(PlanResize(memory, 1, 1, MakeDemand(10))->switch_id, 1);
}

TEST_F(PlannerTest, ExplainsADemandThatNoSwitchCouldHold) {
  Demand demand;
  demand.block_counts.assign(11, kBlocksPerStage + 1);
  EXPECT_THAT(GetMessage(PlanCreate(memory, demand).status()), HasSubstr("an empty switch"));
}

TEST_F(PlannerTest, ExplainsARefusedMove) {
  AddResident(1, 1, 60);
  AddResident(2, 2, 60);
  EXPECT_THAT(GetMessage(PlanMove(memory, 1, 1, {}, 2).status()), HasSubstr("too little"));
  EXPECT_THAT(GetMessage(PlanMove(memory, 1, 1, {}, 1).status()), HasSubstr("already holds"));
  EXPECT_THAT(GetMessage(PlanMove(memory, 1, 1, {}, 9).status()), HasSubstr("does not accept"));
}

TEST_F(PlannerTest, RebalancesOnlyWhenThePeakFalls) {
  AddResident(1, 1, 10, 500'000);
  EXPECT_FALSE(PlanRebalance(memory, 1, 100'000));
  AddResident(1, 2, 10, 200'000);
  EXPECT_FALSE(PlanRebalance(memory, 1, 800'000));
  const auto move = PlanRebalance(memory, 1, 100'000);
  ASSERT_TRUE(move);
  EXPECT_EQ(move->destination, 2);
}

TEST_F(PlannerTest, AbortsWhenABlockIsGrantedTwice) {
  AddResident(1, 1, 10);
  EXPECT_DEATH(memory.SetResident(1, 2, memory.switches().at(1).residents.at(1)), "granted twice");
}

}  // namespace
}  // namespace capsule::placement
