#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

class ConsolidatorTest : public testing::Test {
 protected:
  static constexpr uint32_t kSwitchCount = 18;

  // Each takes a fifth of a switch, and holds a 1 in its first word.
  void CreateAllocations(uint32_t count) {
    while (allocations.size() < count) {
      allocations.push_back(fleet.Create(kStageWords, 4));
      EXPECT_EQ(fleet.Increment(allocations.back()), 1);
    }
  }

  size_t CountEmptySwitches() {
    std::set<SwitchId> ids;
    for (const proto::Allocation& allocation : allocations)
      ids.insert(fleet.Get(allocation).switch_id());
    return kSwitchCount - ids.size();
  }

  RunningFleet fleet{{.switches_per_cell = kSwitchCount}};
  std::vector<proto::Allocation> allocations;
};

TEST_F(ConsolidatorTest, NothingMovesInAFleetThatIsLessThanHalfFull) {
  CreateAllocations(2 * kSwitchCount);
  fleet.RunFor(seconds(2));
  EXPECT_EQ(fleet.event_counts["consolidation"], 0);
}

TEST_F(ConsolidatorTest, AWholeSwitchIsGrantedAt60PercentAndEveryWordIsKept) {
  CreateAllocations(3 * kSwitchCount);
  fleet.RunFor(seconds(10));
  EXPECT_EQ(CountEmptySwitches(), 2);
  const uint64_t move_count = fleet.event_counts["consolidation"];
  fleet.RunFor(seconds(2));
  EXPECT_EQ(fleet.event_counts["consolidation"], move_count);

  for (const proto::Allocation& allocation : allocations)
    EXPECT_EQ(fleet.Increment(fleet.Get(allocation)), 2);
  allocations.push_back(fleet.Create(kStageWords, kStageCount));
  fleet.RunFor(seconds(10));
  EXPECT_EQ(CountEmptySwitches(), 2);
  fleet.ExpectConsistent();
}

TEST_F(ConsolidatorTest, ContinuesAfterAFailoverAndADrain) {
  CreateAllocations(3 * kSwitchCount);
  const uint64_t move_count = fleet.event_counts["consolidation"];
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.event_counts["consolidation"] > move_count; }));
  fleet.KillReplica(fleet.FindLeader().value());
  const SwitchId drained_id = fleet.Get(allocations.back()).switch_id();
  ASSERT_TRUE(
      GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, drained_id)))
          .ok());
  fleet.RunFor(seconds(15));

  EXPECT_EQ(CountEmptySwitches(), 3);
  for (const proto::Allocation& allocation : allocations)
    EXPECT_EQ(fleet.Increment(fleet.Get(allocation)), 2);
  fleet.ExpectConsistent();
}

}  // namespace
}  // namespace capsule::allocator
