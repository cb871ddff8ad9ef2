// A switch that is added gets its share of the allocations.
#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

using Change = proto::ChangeSwitchRequest;
using testing::ElementsAre;

std::vector<uint32_t> CountAllocationsBySwitch(RunningFleet& fleet) {
  std::vector<uint32_t> counts;
  const proto::CellStatus cell = fleet.GetCellStatus();
  for (const auto& status : cell.switches()) counts.push_back(status.allocation_count());
  return counts;
}

// Leaves switch 1 drained, and 8 allocations on each of the other three.
std::vector<proto::Allocation> PopulateFleet(RunningFleet& fleet) {
  fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 1));
  std::vector<proto::Allocation> allocations(24);
  for (size_t index = 0; index < allocations.size(); ++index) {
    fleet.Increment(allocations[index] = fleet.CreateOn(2 + index % 3, 1000));
  }
  return allocations;
}

TEST(SwitchFillerTest, ASwitchThatStartsAfterItsRegistrationIsFilledAcrossAFailover) {
  RunningFleet fleet({.switches_per_cell = 4});
  const std::vector<proto::Allocation> allocations = PopulateFleet(fleet);
  EXPECT_OK(GetStatus(fleet.Run(MakeSwitchChange(Change::ACTION_REMOVE, 1))));
  fleet.KillSwitch(1);
  fleet.RunFor(seconds(3));
  proto::LedgerRequest addition = MakeSwitchChange(Change::ACTION_ADD, 1);
  *addition.mutable_change_switch()->mutable_spec() = fleet.GetSwitch(1).spec;
  EXPECT_TRUE(fleet.Run(addition).switch_status().filling());
  fleet.RunFor(seconds(3));

  fleet.RestartSwitch(1);
  for (int tick = 0; tick < 500 && CountAllocationsBySwitch(fleet)[0] == 0; ++tick) {
    fleet.RunFor(kTickInterval);
  }
  ASSERT_THAT(CountAllocationsBySwitch(fleet)[0], testing::AnyOf(1, 2));
  fleet.KillReplica(*fleet.FindLeader());
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.event_counts["switch_filled"] == 1; }));
  EXPECT_THAT(CountAllocationsBySwitch(fleet), ElementsAre(6, 6, 6, 6));
  EXPECT_FALSE(fleet.GetCellStatus().switches(0).filling());
  for (const auto& allocation : allocations) {
    EXPECT_EQ(fleet.Increment(allocation, fleet.Get(allocation).switch_id()), 2);
  }
  fleet.ExpectConsistent();
}

TEST(SwitchFillerTest, ASwitchOfTheFleetFileThatStartsLateIsFilled) {
  TestFleet fleet({.switches_per_cell = 4});
  fleet.KillSwitch(1);
  fleet.RunFor(seconds(3));
  for (int index = 0; index < 12; ++index) fleet.Submit(MakeCreate(1000));
  fleet.RunFor(seconds(1));
  fleet.RestartSwitch(1);
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.event_counts["switch_filled"] == 1; }));
  fleet.RunFor(seconds(3));
  EXPECT_EQ(fleet.event_counts["switch_filled"], 1);
  EXPECT_EQ(std::ranges::count_if(fleet.watched_allocations,
                                  [](const auto& entry) { return entry.second.switch_id() == 1; }),
            3);
}

TEST(SwitchFillerTest, AFillOutlastsAPauseOfItsSources) {
  RunningFleet fleet({.switches_per_cell = 4});
  PopulateFleet(fleet);
  fleet.Run(MakeSwitchChange(Change::ACTION_ADD, 1));
  for (const bool is_paused : {true, false}) {
    fleet.RunFor(std::chrono::milliseconds(is_paused ? 400 : 900));
    for (const SwitchId switch_id : {2, 3, 4}) fleet.GetSwitch(switch_id).is_paused = is_paused;
  }
  fleet.RunFor(seconds(5));
  EXPECT_EQ(fleet.event_counts["switch_filled"], 1);
  EXPECT_THAT(CountAllocationsBySwitch(fleet), ElementsAre(6, 6, 6, 6));
}

TEST(SwitchFillerTest, NeitherSkipFillNorARestartMovesAnAllocation) {
  RunningFleet fleet({.switches_per_cell = 4});
  PopulateFleet(fleet);
  proto::LedgerRequest addition = MakeSwitchChange(Change::ACTION_ADD, 1);
  addition.mutable_change_switch()->set_skip_fill(true);
  EXPECT_FALSE(fleet.Run(addition).switch_status().filling());
  fleet.KillSwitch(1);
  fleet.RestartSwitch(1);
  fleet.RunFor(seconds(5));
  EXPECT_THAT(CountAllocationsBySwitch(fleet), ElementsAre(0, 8, 8, 8));

  fleet.Run(MakeSwitchChange(Change::ACTION_ADD, 1));
  fleet.RunFor(seconds(3));
  EXPECT_THAT(CountAllocationsBySwitch(fleet), ElementsAre(6, 6, 6, 6));
}

}  // namespace
}  // namespace capsule::allocator
