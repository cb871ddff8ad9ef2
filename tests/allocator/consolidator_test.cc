#include "allocator/fleet_fixture.h"
#include "allocator_limits/limits.h"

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

TEST_F(ConsolidatorTest, ALargeRequestAfterABurstWaitsForASpareSwitch) {
  std::vector<std::shared_ptr<Call>> calls;
  while (calls.size() < 12 * kSwitchCount) calls.push_back(fleet.Submit(MakeCreate(kStageWords)));
  for (const auto& call : calls) ASSERT_OK(GetStatus(fleet.Wait(call)));

  EXPECT_LE(fleet.RunChange(MakeCreate(kStageWords, kStageCount)).moved_neighbor_count(), 1);
}

TEST_F(ConsolidatorTest, ARequestWaitsForNoSpareThatCannotBeEmptiedOrThatItMayNotUse) {
  for (uint32_t rack = 0; rack < kSwitchCount; ++rack) fleet.CreateInRack(rack, kStageWords, 12);
  fleet.RunFor(seconds(1));
  proto::LedgerRequest create = MakeCreate(kStageWords, kStageCount);
  TimePoint start_time = fleet.now();
  EXPECT_THAT(fleet.Run(create), FailsWith(StatusCode::kResourceExhausted, "no room"));
  EXPECT_LT(fleet.now() - start_time, 2 * kIdleConsolidationInterval);

  create = MakeCreate(kStageWords, kStageCount);
  create.mutable_create()->mutable_spec()->mutable_racks()->add_allowed_racks(kSwitchCount - 1);
  start_time = fleet.now();
  EXPECT_THAT(fleet.Run(create), FailsWith(StatusCode::kResourceExhausted, "no room"));
  EXPECT_LT(fleet.now() - start_time, kTickInterval);
}

TEST_F(ConsolidatorTest, ANewLeaderMovesNothingBeforeItKnowsTheLoads) {
  std::vector<std::shared_ptr<Call>> calls;
  while (calls.size() < 12 * kSwitchCount) calls.push_back(fleet.Submit(MakeCreate(kStageWords)));
  for (const auto& call : calls) ASSERT_OK(GetStatus(fleet.Wait(call)));
  fleet.KillReplica(*fleet.FindLeader());
  const uint64_t move_count = fleet.event_counts["consolidation"];

  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.event_counts["consolidation"] > move_count; }));

  const proto::CellStatus status = fleet.GetCellStatus();
  EXPECT_GE(std::ranges::count(status.switches(), false, &proto::SwitchStatus::is_rate_unknown), 2);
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

TEST_F(ConsolidatorTest, TheDelayAfterAFailedMoveDoublesAndEndsWithASuccess) {
  fleet.node_message_filter = [](const auto& message) { return !message.has_transfer(); };
  CreateAllocations(3 * kSwitchCount);
  const auto wait_for_event = [&](const std::string& kind) {
    const uint64_t count = fleet.event_counts[kind];
    const TimePoint start_time = fleet.now();
    EXPECT_TRUE(fleet.RunUntil([&] { return fleet.event_counts[kind] > count; })) << kind;
    return fleet.now() - start_time;
  };
  for (const int factor : {1, 2, 4}) {
    wait_for_event("move_aborted");
    if (factor == 4) fleet.node_message_filter = nullptr;
    const Duration delay = wait_for_event("consolidation");
    EXPECT_GE(delay, factor * kMinRelocationRetryDelay);
    EXPECT_LE(delay, factor * kMinRelocationRetryDelay + 3 * kConsolidationInterval);
  }
  EXPECT_LT(wait_for_event("consolidation"), kMinRelocationRetryDelay);
  for (const proto::Allocation& allocation : allocations)
    EXPECT_EQ(fleet.Increment(fleet.WaitUntilServing(allocation)), 2);
}

TEST_F(ConsolidatorTest, ALostAllocationThatFitsNowhereDoesNotStopIt) {
  fleet.CreateInRack(0, 100);
  fleet.KillSupervisedSwitch(1);
  fleet.RunFor(seconds(1));
  CreateAllocations(3 * kSwitchCount);
  fleet.RunFor(seconds(10));
  // With the failed one.
  EXPECT_EQ(CountEmptySwitches(), 3);
}

// Four switches, each with ten allocations that take 70% of every stage.
class ShortageTest : public testing::Test {
 protected:
  ShortageTest() {
    for (uint32_t index = 0; index < 40; ++index) {
      allocations.push_back(fleet.CreateOn(1 + index % 4, 4608, kStageCount));
      fleet.Increment(allocations.back());
    }
  }

  RunningFleet fleet{{.switches_per_cell = 4}};
  std::vector<proto::Allocation> allocations;
  // The moves of `consolidation` events.
  const uint64_t& move_count = fleet.event_counts["consolidation"];
};

TEST_F(ShortageTest, AQueuedCreateGetsRoomThatNoSingleMoveMakes) {
  proto::LedgerRequest request = MakeCreate(30'000, 11);
  request.mutable_create()->set_queue_timeout_ms(2000);
  EXPECT_EQ(fleet.RunChange(request).moved_neighbor_count(), 1);
  fleet.RunFor(seconds(2));
  EXPECT_EQ(move_count, 2);
  for (const proto::Allocation& allocation : allocations)
    EXPECT_EQ(fleet.Increment(fleet.Get(allocation)), 2);
}

TEST_F(ShortageTest, AQueuedGrowthGetsAWholeSwitch) {
  proto::LedgerRequest request = MakeResize(allocations[0], {kStageWords});
  request.mutable_resize()->set_queue_timeout_ms(2000);
  EXPECT_FALSE(fleet.RunChange(request).moved());
  fleet.ExpectConsistent();
}

TEST_F(ShortageTest, EachRefusalCausesOneMoveUntilARetryIsGranted) {
  for (const uint64_t expected_count : {1, 2}) {
    EXPECT_THAT(fleet.Run(MakeCreate(30'000, 11)), FailsWith(StatusCode::kResourceExhausted, ""));
    fleet.RunFor(seconds(1));
    EXPECT_EQ(move_count, expected_count);
  }
  fleet.Create(30'000, 11);
}

TEST_F(ShortageTest, NothingMovesForARequestThatNoMovesMakeRoomFor) {
  for (int count = 0; count < 4; ++count) fleet.Create(10'000, kStageCount);
  EXPECT_THAT(fleet.Run(MakeCreate(kStageWords, kStageCount)),
              FailsWith(StatusCode::kResourceExhausted, ""));
  fleet.RunFor(seconds(1));
  EXPECT_EQ(move_count, 0);
}

}  // namespace
}  // namespace capsule::allocator
