#include "placement/consolidation.h"

#include <gtest/gtest.h>

#include "placement/growth.h"
#include "placement/stage_fit.h"

namespace capsule::placement {
namespace {

// Switches 1 to 3, each in its own rack, are 10%, 60% and 70% full. Switch 1 is the spare.
class ConsolidationTest : public testing::Test {
 protected:
  ConsolidationTest() {
    for (const auto& [id, percent] : {std::pair(1U, 10U), {2U, 60U}, {3U, 70U}}) {
      memory.SetSwitch(id, id, true);
      Resident resident;
      resident.layout = FitLayout(FreeBlocks(), MakeShareDemand(percent).block_counts, {}).value();
      resident.movable = true;
      memory.SetResident(id, id, resident);
    }
    memory.SetSpareCount(1);
  }

  static Demand MakeShareDemand(uint32_t percent) {
    return {.block_counts = {kBlocksPerSwitch * percent / 100}, .racks = {}};
  }

  // 0 if no move is planned.
  SwitchId PlanDestination() const {
    return PlanConsolidation(memory, policy).value_or(Move{}).destination;
  }

  FleetMemory memory;
  ConsolidationPolicy policy{.max_packets_per_s = 1000, .max_core_share = 0.2};
};

TEST_F(ConsolidationTest, ASpareReceivesOnlyWhatFitsNoOtherSwitch) {
  EXPECT_EQ(PlanCreate(memory, MakeShareDemand(5))->switch_id, 2);
  EXPECT_EQ(PlanCreate(memory, MakeShareDemand(35))->switch_id, 2);
  EXPECT_EQ(PlanCreate(memory, MakeShareDemand(50))->switch_id, 1);
  Demand demand = MakeShareDemand(5);
  demand.racks.allowed = {1};
  EXPECT_EQ(PlanCreate(memory, demand)->switch_id, 1);
}

TEST_F(ConsolidationTest, NothingMovesWithoutSparesOrWhenTheyAreEmpty) {
  memory.SetSpareCount(0);
  EXPECT_EQ(PlanDestination(), 0);
  memory.SetSpareCount(1);
  memory.SetSwitch(4, 4, true);
  EXPECT_EQ(PlanDestination(), 0);
}

TEST_F(ConsolidationTest, ASmallOrHalfEmptyFleetHasNoSpares) {
  EXPECT_EQ(ChooseSpareCount(memory, {.min_utilization = 0.4}), 0);
  EXPECT_EQ(ChooseSpareCount(memory, {.min_switch_count = 3}), 0);
  EXPECT_EQ(ChooseSpareCount(memory, {.min_switch_count = 3, .min_utilization = 0.4}), 1);
}

TEST_F(ConsolidationTest, AFleetThatNeedsThePacketRateOfEverySwitchHasNoSpares) {
  policy.min_switch_count = 3;
  policy.min_utilization = 0.4;
  memory.SetLoad(2, 2, 2000, 0);
  EXPECT_EQ(ChooseSpareCount(memory, policy), 1);
  memory.SetLoad(2, 2, 2001, 0);
  EXPECT_EQ(ChooseSpareCount(memory, policy), 0);
}

TEST_F(ConsolidationTest, NoDestinationExceedsItsLoadLimits) {
  memory.SetLoad(1, 1, 600, 0.15);
  EXPECT_EQ(PlanDestination(), 3);
  memory.SetLoad(3, 3, 600, 0);
  EXPECT_EQ(PlanDestination(), 2);
  memory.SetLoad(2, 2, 0, 0.1);
  EXPECT_EQ(PlanDestination(), 0);
  memory.SetLoad(2, 2, 0, 0);
  memory.SetHasDelays(2, true);
  EXPECT_EQ(PlanDestination(), 0);
  policy.idle_packets_per_s = 601;
  EXPECT_EQ(PlanDestination(), 2);
}

TEST_F(ConsolidationTest, OtherSwitchesAreSourcesOnlyWhileNoSpareIsEmpty) {
  Resident resident = memory.switches().at(1).residents.at(1);
  memory.SetSwitch(4, 4, true);
  memory.SetSwitch(5, 5, true);
  memory.SetResident(5, 5, resident);
  resident.movable = false;
  memory.SetResident(1, 1, resident);
  memory.SetSpareCount(2);
  EXPECT_EQ(PlanDestination(), 0);
  memory.SetResident(4, 4, resident);
  EXPECT_EQ(PlanDestination(), 3);
}

TEST_F(ConsolidationTest, ObeysRackFiltersAndSkipsBusyAllocations) {
  Resident resident = memory.switches().at(1).residents.at(1);
  resident.racks.excluded = {3};
  memory.SetResident(1, 1, resident);
  EXPECT_EQ(PlanDestination(), 2);
  resident.movable = false;
  memory.SetResident(1, 1, resident);
  EXPECT_EQ(PlanDestination(), 0);
}

TEST(GrowthTest, ConsolidationEndsTheRefusalsAt80PercentAndSettles) {
  const TraceOptions options{.target_utilization = 0.8, .request_count = 8000};
  EXPECT_GT(SimulateGrowth(options, {.max_spare_count = 0}, 2).refusal_count, 0);
  const GrowthResult result = SimulateGrowth(options, {}, 2);
  EXPECT_GT(result.request_count, 2000);
  EXPECT_EQ(result.refusal_count, 0);
  EXPECT_LT(result.background_copied_block_count, result.added_block_count);
  EXPECT_LT(result.settling_move_count, 100);
}

}  // namespace
}  // namespace capsule::placement
