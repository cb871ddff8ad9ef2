// The plans that make room: whatever fits is granted, nothing shrinks in vain, and moves end.
#include "allocator/plan_fleet.h"
#include "allocator_limits/limits.h"
#include "ledger/records.h"

namespace capsule::allocator {
namespace {

using Change = proto::ChangeSwitchRequest;
using testing::HasSubstr;

TEST_F(ShrinkTest, ARequestThatHasCausedAShrinkIsNotCancelled) {
  for (const bool has_failover : {false, true}) {
    fleet.SetJobsPaused(true);
    const proto::LedgerRequest create = MakeUnitCreate(4, seconds(60));
    const auto call = fleet.Submit(create);
    fleet.RunFor(milliseconds(50));
    if (has_failover) fleet.KillReplica(fleet.FindLeader().value());
    const auto cancellation = fleet.Submit(MakeCancel(create));
    fleet.RunFor(seconds(1));
    FinishShrinks();

    EXPECT_OK(GetStatus(fleet.Wait(call))) << has_failover;
    EXPECT_THAT(fleet.Wait(cancellation), FailsWith(StatusCode::kFailedPrecondition, "granted"));
  }
}

TEST_F(ShrinkTest, AShrinkFreesOnlyWhatTheRequestNeeds) {
  FinishShrinks();
  fleet.RunChange(MakeUnitCreate(9));
  EXPECT_EQ(fleet.GetRowCount(elastic), 7 * kUnitRows);
}

TEST_F(ShrinkTest, NoOtherRequestTakesTheRoomOfAShrink) {
  const auto call = fleet.Submit(MakeUnitCreate(10));
  const auto queued = fleet.Submit(MakeUnitCreate(10, seconds(1), 2));
  const auto small = fleet.Submit(MakeUnitCreate(2, {}, 3));
  FinishShrinks();

  EXPECT_OK(GetStatus(fleet.Wait(call)));
  EXPECT_OK(GetStatus(fleet.Wait(small)));
  EXPECT_THAT(fleet.Wait(queued), FailsWith(StatusCode::kResourceExhausted, "queue timeout"));
  EXPECT_EQ(fleet.GetRowCount(elastic), 4 * kUnitRows);
}

TEST_F(ShrinkTest, NoOtherRequestTakesTheQuotaOrTheRackOfOneThatHasCausedAShrink) {
  uint32_t row_count = kStageWords;
  for (const bool has_quota : {true, false}) {
    fleet.SetJobsPaused(true);
    std::vector<std::shared_ptr<Call>> calls;
    while (calls.size() < 2) {
      proto::LedgerRequest create = MakeUnitCreate(3, {}, has_quota ? 2 : 3);
      if (has_quota) {
        create.mutable_tenant()->set_quota_words(uint64_t{4} * kUnitRows * kStageCount);
      } else {
        GetRacks(create).set_anti_affinity_group("group");
      }
      calls.push_back(fleet.Submit(create));
    }
    FinishShrinks();

    EXPECT_OK(GetStatus(fleet.Wait(calls[0])));
    EXPECT_THAT(fleet.Wait(calls[1]), FailsWith(StatusCode::kResourceExhausted, ""));
    EXPECT_EQ(fleet.GetRowCount(elastic), row_count -= 3 * kUnitRows);
  }
}

TEST_F(ShrinkTest, ABurstOfQueuedCreatesSharesItsShrinks) {
  std::vector<std::shared_ptr<Call>> calls;
  while (calls.size() < 2 * kMaxWaitersPerAllocation) {
    proto::LedgerRequest create = MakeCreate(3 * kBlockWords, 1, 1 + calls.size() % 10);
    create.mutable_create()->set_queue_timeout_ms(10'000);
    calls.push_back(fleet.Submit(create));
  }
  FinishShrinks();

  for (const auto& call : calls) ASSERT_OK(GetStatus(fleet.Wait(call)));
  EXPECT_LE(fleet.Get(elastic).version(), elastic.version() + 3);
}

TEST(RoomPlanTest, ASeriesThatIsCancelledBeforeItsShrinkShrinksNothing) {
  PlanFleet fleet(2);
  const auto allocations = fleet.Populate({{0, 2, 2}, {0, 2, 2}, {0, 12, 2, 0}, {1, 11, 11, 1}});
  fleet.node_message_filter = [](const auto& message) { return !message.has_transfer(); };
  const proto::LedgerRequest create = MakeUnitCreate(14, seconds(60));
  const auto call = fleet.Submit(create);
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.event_counts["consolidation"] == 1; }));

  EXPECT_OK(GetStatus(fleet.Run(MakeCancel(create))));

  fleet.node_message_filter = nullptr;
  fleet.RunFor(seconds(1));
  EXPECT_EQ(fleet.GetRowCount(allocations[2]), 12 * kUnitRows);
  EXPECT_EQ(fleet.event_counts["consolidation"], 1);
  fleet.RunChange(MakeUnitCreate(14, seconds(60)));
}

TEST(RoomPlanTest, AQueueTimeoutDoesNotEndARequestThatHasCausedAShrink) {
  PlanFleet fleet(2);
  const auto allocations = fleet.Populate({{0, 2, 2}, {0, 2, 2}, {0, 12, 2, 0}, {1, 11, 11, 1}});
  const auto call = fleet.Submit(MakeUnitCreate(14, milliseconds(300)));
  ASSERT_TRUE(fleet.RunUntil([&] {
    return fleet.watched_allocations.at(allocations[2].id()).version() > allocations[2].version();
  }));
  fleet.SetJobsPaused(true);
  fleet.RunFor(seconds(1));
  ASSERT_FALSE(call->response);
  fleet.SetJobsPaused(false);
  EXPECT_OK(GetStatus(fleet.Wait(call)));
}

TEST(RoomPlanTest, TwoQueuedCreatesMoveNoAllocationTwice) {
  PlanFleet fleet(4);
  fleet.CreateSmallOnes(6);
  const auto first = fleet.Submit(ConfineToRack(MakeUnitCreate(14, seconds(5), 2), 0));
  const auto second = fleet.Submit(ConfineToRack(MakeUnitCreate(14, seconds(5), 3), 1));
  // Neither does a later refusal of the tenant stop them.
  EXPECT_THAT(fleet.Run(ConfineToRack(MakeUnitCreate(1, {}, 2), 7)),
              FailsWith(StatusCode::kResourceExhausted, "rack constraints"));

  EXPECT_OK(GetStatus(fleet.Wait(first)));
  EXPECT_OK(GetStatus(fleet.Wait(second)));
  EXPECT_LE(fleet.event_counts["consolidation"], 12);
}

TEST(RoomPlanTest, ASeriesKeepsItsRoomWhenAnAllocationThatItHasMovedReturns) {
  PlanFleet fleet(2);
  fleet.Populate({{0, 3, 3}, {0, 3, 3}, {0, 3, 3}, {0, 3, 3}, {0, 4, 1, 0}, {1, 4, 4, 1}});
  // Only the first move of the series ends.
  AllocationId moved_id = 0;
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    if (!message.has_transfer()) return true;
    if (moved_id == 0) moved_id = message.transfer().allocation_id();
    return message.transfer().allocation_id() == moved_id;
  };
  const auto call = fleet.Submit(ConfineToRack(MakeUnitCreate(12, seconds(10)), 0));
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.event_counts["consolidation"] == 2; }));
  fleet.RunChange(MakeMove(fleet.watched_allocations.at(moved_id), 1));

  EXPECT_THAT(fleet.Run(ConfineToRack(MakeUnitCreate(3, {}, 2), 0)),
              FailsWith(StatusCode::kResourceExhausted, "no room"));

  fleet.node_message_filter = nullptr;
  EXPECT_OK(GetStatus(fleet.Wait(call)));
}

TEST(RoomPlanTest, ASeriesAvoidsADestinationThatAMoveHasFailedToReach) {
  PlanFleet fleet(4);
  fleet.Populate({{0, 2, 2}, {0, 2, 2}, {1, 1, 1}, {2, 6, 6}, {3, 6, 6}});
  fleet.draw_link_delays = [&](const TestFleet::Node& sender, const TestFleet::Node& recipient) {
    const bool is_cut = &sender == &fleet.GetSwitch(1) && &recipient == &fleet.GetSwitch(2);
    return std::vector<Duration>(is_cut ? 0 : 1);
  };
  fleet.RunChange(ConfineToRack(MakeUnitCreate(16, seconds(10)), 0));
  EXPECT_EQ(fleet.event_counts["move_aborted"], 1);
}

TEST(RoomPlanTest, ALostAllocationGetsTheRoomThatASeriesHasReserved) {
  PlanFleet fleet(3);
  const auto allocations = fleet.Populate({{0, 2, 2}, {0, 2, 2}, {1, 8, 8, 1}, {2, 10, 10}});
  fleet.node_message_filter = [](const auto& message) { return !message.has_transfer(); };
  const auto call = fleet.Submit(ConfineToRack(MakeUnitCreate(16, seconds(8)), 0));
  fleet.RunFor(milliseconds(100));

  fleet.KillSupervisedSwitch(3);
  fleet.RunFor(seconds(1));

  EXPECT_EQ(fleet.Get(allocations[3]).switch_id(), 1);
  EXPECT_THAT(fleet.Wait(call), FailsWith(StatusCode::kResourceExhausted, "queue timeout"));
}

TEST(RoomPlanTest, RequestsThatAreNotGrantedCauseABoundedNumberOfMoves) {
  PlanFleet fleet(4);
  fleet.CreateSmallOnes(12, kUnitRows / 2);
  for (uint32_t index = 0; index < 100; ++index) {
    const auto response = fleet.Run(ConfineToRack(MakeUnitCreate(16, {}, 2), index % 4));
    if (response.has_change()) {
      fleet.RunChange(MakeDelete(response.change().allocation()));
    } else {
      EXPECT_THAT(response, FailsWith(StatusCode::kResourceExhausted, "needs a queue timeout"));
    }
    fleet.RunFor(milliseconds(90));
  }
  EXPECT_LE(fleet.event_counts["consolidation"], 30);
  fleet.RunChange(MakeUnitCreate(16, seconds(5), 3));
}

TEST(RoomPlanTest, NoRequestWaitsForTheRoomThatASeriesHasReserved) {
  PlanFleet fleet(3);
  fleet.CreateSmallOnes(64, kUnitRows / 8);
  const auto call = fleet.Submit(ConfineToRack(MakeUnitCreate(16, seconds(10)), 0));
  fleet.RunFor(milliseconds(100));
  const TimePoint start_time = fleet.now();

  EXPECT_THAT(fleet.Run(ConfineToRack(MakeUnitCreate(1, {}, 2), 0)),
              FailsWith(StatusCode::kResourceExhausted, "no room"));

  EXPECT_LT(fleet.now() - start_time, kPendingReleaseTimeout);
  EXPECT_OK(GetStatus(fleet.Wait(call)));
}

TEST(RoomPlanTest, ARetryContinuesALongSeriesThatHasExpired) {
  PlanFleet fleet(3);
  fleet.CreateSmallOnes(64, kUnitRows / 8);
  fleet.draw_store_delay = [] { return milliseconds(5); };
  EXPECT_THAT(fleet.Run(MakeUnitCreate(16, 66 * kConsolidationInterval)),
              FailsWith(StatusCode::kResourceExhausted, "queue timeout expired"));
  ASSERT_GT(fleet.event_counts["consolidation"], 32);

  fleet.RunChange(MakeUnitCreate(16, seconds(5)));
}

TEST(RoomPlanTest, RetriesWithoutAQueueTimeoutFinishALongSeries) {
  PlanFleet fleet(3);
  fleet.CreateSmallOnes(64, kUnitRows / 8);
  for (int retry_count = 0; !GetStatus(fleet.Run(MakeUnitCreate(16))).ok(); ++retry_count) {
    ASSERT_LT(retry_count, 64);
    fleet.RunFor(milliseconds(90));
  }
}

TEST(RoomPlanTest, ASiblingMakesRoomForALostShard) {
  PlanFleet fleet(3);
  fleet.Populate({{2, 12, 12, 2}});
  proto::LedgerRequest create = MakeUnitCreate(2);
  create.mutable_create()->mutable_spec()->set_shard_count(2);
  const proto::Allocation shard = fleet.RunChange(create).allocation();
  fleet.RunChange(MakeResize(shard, {10 * kUnitRows}));

  fleet.KillSupervisedSwitch(shard.switch_id());

  EXPECT_EQ(fleet.WaitUntilServing(shard, 2).switch_id(), 3 - shard.switch_id());
}

TEST(RoomPlanTest, ADrainThatShardsBlockNamesThem) {
  PlanFleet fleet(3);
  proto::LedgerRequest create = MakeUnitCreate(1);
  create.mutable_create()->mutable_spec()->set_shard_count(3);
  fleet.RunChange(create);
  fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 1));
  fleet.RunFor(seconds(1));
  EXPECT_THAT(fleet.GetCellStatus().switches(0).drain_blocked_reason(),
              HasSubstr("holds another of its shards"));
}

// Runs one random request, drain or loss. Returns whether it has got its room.
bool RunRandomChange(std::mt19937& random, PlanFleet& fleet, oracle::Fleet& model,
                     const std::vector<proto::Allocation>& allocations, oracle::Request& request) {
  constexpr Duration kTimeout = seconds(1);
  const size_t index = random() % allocations.size();
  const oracle::Allocation chosen = model.allocations[index];
  const uint32_t kind = random() % 4;
  if (kind == 0 && chosen.size == chosen.min_size) {
    request = oracle::DrawChange(random, model, index, /*grows=*/true);
    proto::LedgerRequest resize =
        MakeResize(allocations[index], {request.allocation.size * kUnitRows});
    resize.mutable_resize()->set_queue_timeout_ms(kTimeout / milliseconds(1));
    return GetStatus(fleet.Run(resize)).ok();
  }
  if (kind == 1) {
    // The last switch has one allocation.
    model.closed_index = model.switch_count - 1;
    request = oracle::DrawChange(random, model, allocations.size() - 1, /*grows=*/false);
    if (model.switch_count > 2 && random() % 2 == 0) {
      fleet.KillSupervisedSwitch(model.switch_count);
    } else {
      fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, model.switch_count));
    }
    fleet.RunFor(kTimeout);
    const SwitchId switch_id = fleet.Get(allocations.back()).switch_id();
    return switch_id != 0 && switch_id != model.switch_count;
  }
  request = oracle::DrawCreate(random, model);
  proto::LedgerRequest create = MakeUnitCreate(request.allocation.size, kTimeout);
  if (request.shard_count > 1)
    create.mutable_create()->mutable_spec()->set_shard_count(request.shard_count);
  if (const auto rack = request.allocation.required_rack) GetRacks(create).add_allowed_racks(*rack);
  if (request.shares_rack) GetRacks(create).set_affinity_group("together");
  if (request.needs_distinct_racks) GetRacks(create).set_anti_affinity_group("apart");
  return GetStatus(fleet.Run(create)).ok();
}

TEST(RoomPlanTest, WhateverFitsASmallFleetGetsItsRoomAndNothingElseChangesAnything) {
  uint32_t refusal_count = 0;
  uint32_t series_count = 0;
  for (uint32_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    oracle::Fleet model = oracle::DrawFleet(random, /*has_shards=*/false);
    while (model.allocations.end()[-2].switch_index == model.switch_count - 1)
      model.allocations.pop_back();
    PlanFleet fleet(model.switch_count, model.switches_per_rack);
    const std::vector<proto::Allocation> allocations = fleet.Populate(model.allocations);
    const uint64_t version_sum = fleet.SumVersions();
    oracle::Request request;

    const bool has_room = RunRandomChange(random, fleet, model, allocations, request);

    if (!has_room) {
      EXPECT_FALSE(oracle::HasRoom(model, request));
      EXPECT_EQ(fleet.SumVersions(), version_sum);
      ++refusal_count;
    }
    const uint64_t move_count = fleet.event_counts["consolidation"];
    series_count += move_count > 0 ? 1 : 0;
    EXPECT_LT(move_count, allocations.size());
    fleet.RunFor(milliseconds(200));
    if (has_room) fleet.ExpectConsistent();
    EXPECT_EQ(fleet.event_counts["consolidation"], move_count);
  }
  EXPECT_GT(refusal_count, 10);
  EXPECT_GT(series_count, 5);
}

}  // namespace
}  // namespace capsule::allocator
