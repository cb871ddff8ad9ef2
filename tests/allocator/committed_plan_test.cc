// A request for which elastic allocations have shrunk keeps its room through faults.
#include <gtest/gtest-spi.h>

#include "allocator/plan_fleet.h"
#include "allocator_limits/limits.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

size_t CountStoredPlans(const PlanFleet& fleet) {
  return fleet.store.CountKeys(GetLedgerPrefix() + "plans/");
}

// No front end repeats the request.
void SubmitToLeader(PlanFleet& fleet, const proto::LedgerRequest& request) {
  fleet.SubmitTo(fleet.FindLeader().value(), request);
  fleet.RunFor(milliseconds(50));
}

void ReplaceLeader(PlanFleet& fleet) {
  fleet.RestartReplica(fleet.FindLeader().value());
  fleet.GetCellStatus();
}

proto::LedgerRequest MakeUnitShards(uint32_t size, uint32_t shard_count) {
  proto::LedgerRequest create = MakeUnitCreate(size);
  create.mutable_create()->mutable_spec()->set_shard_count(shard_count);
  return create;
}

TEST_F(ShrinkTest, ANewLeaderKeepsTheRoomOfAShrinkForItsRequest) {
  const proto::LedgerRequest create = MakeUnitCreate(10);
  SubmitToLeader(fleet, create);
  fleet.KillReplica(fleet.FindLeader().value());
  FinishShrinks();

  EXPECT_THAT(fleet.Run(MakeUnitCreate(6, seconds(1), 2)),
              FailsWith(StatusCode::kResourceExhausted, "queue timeout"));

  fleet.RunChange(create);
  EXPECT_EQ(fleet.GetRowCount(elastic), 6 * kUnitRows);
  fleet.RunFor(seconds(1));
  EXPECT_EQ(CountStoredPlans(fleet), 0);
}

TEST_F(ShrinkTest, ARepeatIsGrantedAfterSeveralFailoversItsQueueTimeoutAndAnOverload) {
  fleet.SetJobsPaused(false);
  const proto::Allocation obstacle = fleet.RunChange(MakeUnitCreate(8)).allocation();
  proto::LedgerRequest create = MakeUnitCreate(10, milliseconds(500));
  SubmitToLeader(fleet, create);
  fleet.SetJobsPaused(true);
  SubmitToLeader(fleet, MakeDelete(obstacle));
  fleet.max_slices_per_step = 1;
  ASSERT_TRUE(fleet.RunUntil([&] {
    return fleet.watched_allocations.at(elastic.id()).version() > elastic.version() + 1;
  }));
  fleet.SetJobsPaused(true);
  ReplaceLeader(fleet);
  ReplaceLeader(fleet);
  FinishShrinks();
  create.set_overload_refusal("overloaded");

  EXPECT_OK(GetStatus(fleet.Run(create)));
}

TEST_F(ShrinkTest, ANewLeaderKeepsTheQuotaAndTheRackOfAShrinkForItsRequest) {
  for (const bool has_quota : {true, false}) {
    const auto make_create = [&] {
      proto::LedgerRequest create = MakeUnitCreate(3, {}, has_quota ? 2 : 3);
      if (has_quota) {
        create.mutable_tenant()->set_quota_words(uint64_t{4} * kUnitRows * kStageCount);
      } else {
        GetRacks(create).set_anti_affinity_group("group");
      }
      return create;
    };
    fleet.SetJobsPaused(true);
    const proto::LedgerRequest create = make_create();
    SubmitToLeader(fleet, create);
    ReplaceLeader(fleet);
    FinishShrinks();
    const auto later_call = fleet.Submit(make_create());
    fleet.RunFor(seconds(1));

    EXPECT_OK(GetStatus(fleet.Run(create))) << has_quota;
    EXPECT_THAT(fleet.Wait(later_call), FailsWith(StatusCode::kResourceExhausted, ""));
  }
}

TEST_F(ShrinkTest, TheRoomOfARequestThatIsNotRepeatedIsReleased) {
  const proto::LedgerRequest create = MakeUnitCreate(10);
  SubmitToLeader(fleet, create);
  ReplaceLeader(fleet);
  FinishShrinks();
  const auto call = fleet.Submit(MakeUnitCreate(12, 2 * kRetryWindow, 2));

  fleet.RunFor(kRetryWindow - seconds(2));
  EXPECT_FALSE(call->response);
  EXPECT_OK(GetStatus(fleet.Wait(call)));
  EXPECT_OK(GetStatus(fleet.Run(MakeCancel(create))));
  EXPECT_EQ(CountStoredPlans(fleet), 0);
}

// A leader of release 0.3.0 grants the repeat, and leaves the record.
TEST_F(ShrinkTest, TheStoredPlanOfAGrantedRequestReservesNothing) {
  fleet.SilenceWatches();
  const auto call = fleet.Submit(MakeUnitCreate(10));
  fleet.RunFor(milliseconds(50));
  const auto stored = fleet.store.values.lower_bound(GetLedgerPrefix() + "plans/");
  ASSERT_EQ(CountStoredPlans(fleet), 1);
  const auto [key, value] = *stored;
  FinishShrinks();
  ASSERT_OK(GetStatus(fleet.Wait(call)));
  fleet.RunFor(seconds(1));
  fleet.store.values[key] = value;
  ReplaceLeader(fleet);

  fleet.RunChange(MakeUnitCreate(5, seconds(1), 2));
  fleet.RunFor(seconds(2));
  EXPECT_EQ(CountStoredPlans(fleet), 0);
}

TEST_F(ShrinkTest, AnotherRequestWithTheSameIdGetsAPlanOfItsOwn) {
  proto::LedgerRequest create = MakeUnitCreate(10);
  SubmitToLeader(fleet, create);
  ReplaceLeader(fleet);
  FinishShrinks();
  create.mutable_create()->mutable_spec()->set_shard_count(2);

  EXPECT_THAT(fleet.Run(create), FailsWith(StatusCode::kResourceExhausted, "2 shards"));
  EXPECT_EQ(CountStoredPlans(fleet), 0);
}

// The neighbor fits switch 2 only after a shrink there. The leader fails in each phase.
TEST(CommittedPlanTest, ANewLeaderContinuesTheMovesOfAPlan) {
  for (const bool has_move_started : {false, true}) {
    SCOPED_TRACE(has_move_started);
    PlanFleet fleet(2);
    const auto allocations = fleet.Populate({{0, 8, 8}, {1, 16, 4, 1}});
    const proto::LedgerRequest create = ConfineToRack(MakeUnitCreate(14), 0);
    fleet.SetJobsPaused(!has_move_started);
    fleet.node_message_filter = [](const auto& message) { return !message.has_transfer(); };
    SubmitToLeader(fleet, create);
    fleet.RunFor(milliseconds(200));
    ASSERT_EQ(fleet.Get(allocations[0]).state() == proto::ALLOCATION_STATE_MOVING,
              has_move_started);
    ReplaceLeader(fleet);
    fleet.SetJobsPaused(false);
    fleet.node_message_filter = nullptr;

    EXPECT_THAT(fleet.Run(MakeUnitCreate(6, seconds(1), 2)),
                FailsWith(StatusCode::kResourceExhausted, "queue timeout"));

    fleet.RunChange(create);
    EXPECT_EQ(fleet.GetRowCount(allocations[1]), 8 * kUnitRows);
    fleet.ExpectConsistent();
  }
}

// Three switches that elastic allocations fill, and a create that needs all of them.
class FailedSwitchTest : public testing::Test {
 protected:
  FailedSwitchTest() {
    fleet.SetJobsPaused(true);
    fleet.RunFor(milliseconds(50));
    fleet.KillSupervisedSwitch(3);
    fleet.SetJobsPaused(false);
  }

  PlanFleet fleet{3};
  const std::vector<proto::Allocation> allocations =
      fleet.Populate({{0, 16, 4, 0}, {1, 16, 4, 1}, {2, 16, 4, 2}});
  const std::shared_ptr<Call> call = fleet.Submit(MakeUnitShards(10, 3));
};

TEST_F(FailedSwitchTest, ARequestThatHasCausedAShrinkWaitsForTheRestartOfItsSwitch) {
  fleet.RunFor(seconds(1));
  fleet.RestartSwitch(3);

  EXPECT_OK(GetStatus(fleet.Wait(call)));
  EXPECT_EQ(fleet.GetRowCount(allocations[0]), 6 * kUnitRows);
}

// The expected failure of the design limit B1000.
TEST_F(FailedSwitchTest, ARequestThatIsRefusedAfterASwitchHasFailedShrinksNothing) {
  ASSERT_THAT(fleet.Wait(call), FailsWith(StatusCode::kResourceExhausted, "3 shards"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fleet.GetRowCount(allocations[0]), 16 * kUnitRows), "");
}

TEST(CommittedPlanTest, NothingShrinksForAMoveFromASilentSwitch) {
  PlanFleet fleet(3);
  const auto allocations = fleet.Populate({{0, 8, 8}, {1, 16, 4, 1}, {2, 1, 1, 2}});
  fleet.KillSwitch(1);
  fleet.RunFor(kSuspicionTimeout + milliseconds(100));

  fleet.Run(MakeMove(allocations[0], 2));

  EXPECT_EQ(fleet.GetRowCount(allocations[1]), 16 * kUnitRows);
}

// A resize whose sizes together fit no switch, and which only the surplus of switch 2 has room for.
class MixedResizeTest : public testing::Test {
 protected:
  MixedResizeTest() {
    proto::LedgerRequest create = MakeCreate(700'000);
    auto& tables = *create.mutable_create()->mutable_spec()->mutable_tables();
    *tables.Add() = proto::Table(tables[0]);
    tables[1].set_row_count(1000);
    allocation = fleet.RunChange(create).allocation();
    fleet.CreateInRack(0, 450'000);
    elastic = fleet.Populate({{1, 16, 1, 1}})[0];
    resize = MakeResize(allocation, {1000, 1'000'000});
  }

  PlanFleet fleet{2};
  proto::Allocation allocation;
  proto::Allocation elastic;
  proto::LedgerRequest resize;
};

TEST_F(MixedResizeTest, AResizeThatMustMoveAndThenShrinkBeforeItGrowsReclaimsSurplus) {
  EXPECT_EQ(fleet.Increment(allocation), 1);

  const proto::Allocation resized = fleet.RunChange(resize).allocation();

  EXPECT_EQ(resized.switch_id(), 2);
  EXPECT_EQ(resized.spec().tables(1).row_count(), 1'000'000);
  EXPECT_EQ(fleet.Increment(resized), 2);
  EXPECT_GT(fleet.GetRowCount(elastic), 2 * kUnitRows);
  fleet.ExpectConsistent();
}

TEST_F(MixedResizeTest, NoOtherRequestTakesTheRoomOfItsGrowthDuringItsMove) {
  fleet.node_message_filter = [](const auto& message) { return !message.has_transfer(); };
  SubmitToLeader(fleet, resize);
  ASSERT_TRUE(fleet.RunUntil([&] {
    return fleet.watched_allocations.at(allocation.id()).state() == proto::ALLOCATION_STATE_MOVING;
  }));
  const auto expect_refusal = [&] {
    EXPECT_THAT(fleet.Run(ConfineToRack(MakeUnitCreate(4, milliseconds(300), 2), 1)),
                FailsWith(StatusCode::kResourceExhausted, "queue timeout"));
  };
  expect_refusal();
  ReplaceLeader(fleet);
  fleet.node_message_filter = nullptr;
  expect_refusal();

  EXPECT_EQ(fleet.RunChange(resize).allocation().switch_id(), 2);
}

TEST_F(MixedResizeTest, AResizeThatFitsNowhereShrinksAndMovesNothing) {
  const uint64_t version_sum = fleet.SumVersions();

  EXPECT_THAT(fleet.Run(MakeResize(allocation, {1000, 1'200'000})),
              FailsWith(StatusCode::kResourceExhausted, "no room"));

  EXPECT_EQ(fleet.SumVersions(), version_sum);
}

}  // namespace
}  // namespace capsule::allocator
