// Sharded allocations exist whole or not at all, on distinct switches.
#include <set>

#include "allocator/fleet_fixture.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

proto::LedgerRequest MakeShardedCreate(uint32_t shard_count, uint32_t row_count = 100,
                                       uint32_t array_count = 1) {
  proto::LedgerRequest request = MakeCreate(row_count, array_count);
  request.mutable_create()->mutable_spec()->set_shard_count(shard_count);
  return request;
}

// Expects that every allocation of `fleet` belongs to one serving set, and returns that.
std::vector<proto::Allocation> ExpectServingShards(RunningFleet& fleet, uint32_t shard_count) {
  const proto::AllocationList list = fleet.List();
  std::vector<proto::Allocation> shards(list.allocations().begin(), list.allocations().end());
  std::set<SwitchId> switch_ids;
  for (const proto::Allocation& shard : shards) {
    EXPECT_EQ(shard.id(), shards[0].id() + shard.spec().shard_index());
    EXPECT_TRUE(fleet.Increment(shard));
    switch_ids.insert(shard.switch_id());
  }
  EXPECT_EQ(shards.size(), shard_count);
  EXPECT_EQ(switch_ids.size(), shard_count);
  return shards;
}

void RestartShardReplicas(RunningFleet& fleet) {
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.RestartReplica(id);
}

TEST(ShardTest, SixtyFourShardsHoldSixtyFourSwitchesOfMemory) {
  RunningFleet fleet({.switches_per_cell = kMaxShardCount, .idle_switch_step_count = 10});
  const proto::Allocation first =
      fleet.RunChange(MakeShardedCreate(kMaxShardCount, kStageWords, kStageCount)).allocation();
  const std::vector<proto::Allocation> shards = ExpectServingShards(fleet, kMaxShardCount);
  fleet.RunChange(MakeDelete(first));
  for (const proto::Allocation& shard : shards) EXPECT_EQ(fleet.Increment(shard), std::nullopt);
  EXPECT_EQ(fleet.List().allocations_size(), 0);
  fleet.ExpectConsistent();
}

TEST(ShardTest, RefusalsChangeNothing) {
  RunningFleet fleet;
  EXPECT_THAT(fleet.Run(MakeShardedCreate(65)),
              FailsWith(StatusCode::kInvalidArgument, "shard_count is 65; the limit is 64"));
  EXPECT_THAT(fleet.Run(MakeShardedCreate(2, 0)),
              FailsWith(StatusCode::kInvalidArgument, "row_count 0"));
  EXPECT_THAT(fleet.Run(MakeShardedCreate(7)),
              FailsWith(StatusCode::kResourceExhausted, "and 6 have room"));
  proto::LedgerRequest request = MakeShardedCreate(2);
  request.mutable_create()->mutable_spec()->set_shard_index(1);
  EXPECT_THAT(fleet.Run(request), FailsWith(StatusCode::kInvalidArgument, "shard_index"));
  request = MakeShardedCreate(2);
  request.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
  request.mutable_create()->mutable_spec()->mutable_racks()->set_anti_affinity_group("group");
  EXPECT_THAT(fleet.Run(request), FailsWith(StatusCode::kInvalidArgument, "affinity_group"));
  request = MakeShardedCreate(2);
  request.mutable_create()->mutable_spec()->mutable_racks()->add_allowed_racks(0);
  EXPECT_THAT(fleet.Run(request), FailsWith(StatusCode::kResourceExhausted, "and 1 have room"));
  request = MakeShardedCreate(4, 1024);
  request.mutable_tenant()->set_quota_words(4 * 1024 - 1);
  EXPECT_THAT(fleet.Run(request), FailsWith(StatusCode::kResourceExhausted, "asks for 4096"));
  EXPECT_EQ(fleet.List().allocations_size(), 0);
  fleet.ExpectConsistent();
}

TEST(ShardTest, EachShardOfAnAntiAffinityGroupKeepsARackOfItsOwn) {
  RunningFleet fleet({.switches_per_cell = 8, .switches_per_rack = 2});
  const auto create_shards = [&](uint32_t shard_count) {
    proto::LedgerRequest request = MakeShardedCreate(shard_count);
    request.mutable_create()->mutable_spec()->mutable_racks()->set_anti_affinity_group("group");
    return fleet.Run(request);
  };
  EXPECT_THAT(create_shards(5),
              FailsWith(StatusCode::kResourceExhausted, "a rack of its own, and 4 have room"));
  const proto::Allocation first = create_shards(3).change().allocation();
  EXPECT_THAT(create_shards(2), FailsWith(StatusCode::kResourceExhausted, "and 1 have room"));

  for (const SwitchId id : {2 * first.rack() + 1, 2 * first.rack() + 2}) fleet.KillSwitch(id);
  fleet.WaitUntilServing(first, 2);

  std::set<uint32_t> racks;
  for (const proto::Allocation& shard : ExpectServingShards(fleet, 3)) racks.insert(shard.rack());
  EXPECT_EQ(racks.size(), 3);
}

TEST(ShardTest, TheShardsOfAnAffinityGroupShareTheRackThatHasRoomForAll) {
  RunningFleet fleet({.switches_per_rack = 3});
  fleet.CreateOn(2, kStageWords, kStageCount);
  for (const SwitchId id : {4, 5, 6}) fleet.CreateOn(id, 100);
  const auto create_shards = [&](uint32_t shard_count) {
    proto::LedgerRequest request = MakeShardedCreate(shard_count);
    request.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
    return fleet.Run(request);
  };
  EXPECT_THAT(create_shards(4),
              FailsWith(StatusCode::kResourceExhausted, "in one rack, and 3 have room"));

  const proto::Allocation first = create_shards(3).change().allocation();

  const proto::AllocationList list = fleet.List();
  std::set<SwitchId> switch_ids;
  for (const proto::Allocation& shard : list.allocations()) {
    if (shard.spec().shard_count() > 0) switch_ids.insert(shard.switch_id());
  }
  EXPECT_THAT(switch_ids, testing::ElementsAre(4, 5, 6));
  EXPECT_THAT(fleet.Run(MakeMove(first)), FailsWith(StatusCode::kResourceExhausted, ""));
}

TEST(ShardTest, AShardIsNeitherDeletedAloneNorMovedToAnother) {
  RunningFleet fleet;
  fleet.RunChange(MakeShardedCreate(3));
  const std::vector<proto::Allocation> shards = ExpectServingShards(fleet, 3);
  EXPECT_THAT(fleet.Run(MakeDelete(shards[1])),
              FailsWith(StatusCode::kInvalidArgument, "is shard 1 of"));
  EXPECT_THAT(fleet.Run(MakeMove(shards[1], shards[2].switch_id())),
              FailsWith(StatusCode::kResourceExhausted, "holds another shard"));
  for (int round = 0; round < 12; ++round) {
    EXPECT_TRUE(fleet.RunChange(MakeMove(shards[round % 3])).moved());
    ExpectServingShards(fleet, 3);
  }
}

TEST(ShardTest, AQueuedCreateHoldsNothingUntilEveryShardFits) {
  RunningFleet fleet({.switches_per_cell = 3});
  const proto::Allocation blocker = fleet.Create(kStageWords, kStageCount);
  proto::LedgerRequest request = MakeShardedCreate(3);
  request.mutable_create()->set_queue_timeout_ms(10'000);
  const auto call = fleet.Submit(request);
  fleet.RunFor(seconds(1));
  EXPECT_EQ(fleet.List().allocations_size(), 1);
  fleet.RunChange(MakeDelete(blocker));
  EXPECT_OK(GetStatus(fleet.Wait(call)));
  ExpectServingShards(fleet, 3);
}

TEST(ShardTest, CreateAndDeleteHappenOnceWheneverTheLeaderDies) {
  for (int step_count = 0; step_count < 14; ++step_count) {
    SCOPED_TRACE(step_count);
    RunningFleet fleet;
    const auto run_with_crash = [&](const proto::LedgerRequest& request) {
      const auto call = fleet.Submit(request);
      fleet.RunFor(step_count * kStepDuration);
      const uint32_t leader_id = *fleet.FindLeader();
      fleet.KillReplica(leader_id);
      const proto::ChangeResult result = fleet.RunChange(request);
      EXPECT_EQ(fleet.Wait(call).change().SerializeAsString(), result.SerializeAsString());
      fleet.RestartReplica(leader_id);
      return result.allocation();
    };
    const proto::Allocation first = run_with_crash(MakeShardedCreate(4));
    const std::vector<proto::Allocation> shards = ExpectServingShards(fleet, 4);
    run_with_crash(MakeDelete(first));
    for (const proto::Allocation& shard : shards) EXPECT_EQ(fleet.Increment(shard), std::nullopt);
    EXPECT_EQ(fleet.List().allocations_size(), 0);
    fleet.ExpectConsistent();
  }
}

// The records of a large set span several transactions.
TEST(ShardTest, ANewLeaderDeletesAPartOfASetAlsoAfterARestore) {
  for (const bool is_restored : {false, true}) {
    SCOPED_TRACE(is_restored);
    RunningFleet fleet;
    const auto call = fleet.SubmitTo(*fleet.FindLeader(), MakeShardedCreate(4));
    const auto find_first_key = [&] {
      return std::ranges::find_if(fleet.store.values, [](const auto& entry) {
        return entry.first.find("/allocations/") != std::string::npos;
      });
    };
    ASSERT_TRUE(fleet.RunUntil([&] { return find_first_key() != fleet.store.values.end(); }));
    fleet.store.values.erase(find_first_key());
    if (is_restored) {
      proto::FleetRecord record;
      ASSERT_TRUE(record.ParseFromString(fleet.store.values[GetFleetRecordKey()]));
      record.set_halt_reason("the store was restored from a backup");
      fleet.store.values[GetFleetRecordKey()] = record.SerializeAsString();
    }
    fleet.SilenceWatches();
    RestartShardReplicas(fleet);
    if (is_restored) {
      ASSERT_OK(GetStatus(fleet.Run(MakeRecover())));
    }
    EXPECT_EQ(fleet.List().allocations_size(), 0);
    fleet.RunFor(seconds(3));
    EXPECT_EQ(find_first_key(), fleet.store.values.end());
    fleet.ExpectConsistent();
  }
}

TEST(ShardTest, TheRepeatOfAnInterruptedCreateWaitsForTheSwitchesOfItsShards) {
  RunningFleet fleet;
  const proto::LedgerRequest create = MakeShardedCreate(6, kStageWords, kStageCount);
  fleet.SubmitTo(*fleet.FindLeader(), create);
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.store.values.contains(GetAllocationKey(1)); }));
  fleet.store.values.erase(GetAllocationKey(1));
  fleet.SilenceWatches();
  RestartShardReplicas(fleet);
  fleet.GetSwitch(6).is_paused = true;
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }));

  const auto repeat = fleet.Submit(create);
  fleet.RunFor(milliseconds(500));
  fleet.GetSwitch(6).is_paused = false;

  EXPECT_OK(GetStatus(fleet.Wait(repeat)));
}

TEST(ShardTest, ARestoreRenewsEveryShard) {
  RunningFleet fleet;
  fleet.RunChange(MakeShardedCreate(6));
  const std::vector<proto::Allocation> shards = ExpectServingShards(fleet, 6);
  proto::FleetRecord record;
  ASSERT_TRUE(record.ParseFromString(fleet.store.values[GetFleetRecordKey()]));
  record.set_halt_reason("the store was restored from a backup");
  fleet.store.values[GetFleetRecordKey()] = record.SerializeAsString();
  fleet.SilenceWatches();
  RestartShardReplicas(fleet);
  ASSERT_OK(GetStatus(fleet.Run(MakeRecover())));
  for (const proto::Allocation& shard : shards) fleet.WaitUntilServing(shard, 2);
  ExpectServingShards(fleet, 6);
}

TEST(ShardTest, ACreateThatLosesASwitchWithoutASpareLeavesNothing) {
  for (SwitchId switch_id = 1; switch_id <= 4; ++switch_id) {
    RunningFleet fleet({.switches_per_cell = 4});
    fleet.KillSwitch(switch_id);
    EXPECT_EQ(GetStatus(fleet.Run(MakeShardedCreate(4))).code(), StatusCode::kResourceExhausted);
    EXPECT_EQ(fleet.List().allocations_size(), 0);
  }
}

TEST(ShardTest, ALostShardWaitsForASwitchOfItsOwnWhileTheOthersServe) {
  RunningFleet fleet({.switches_per_cell = 4});
  fleet.RunChange(MakeShardedCreate(4));
  const std::vector<proto::Allocation> shards = ExpectServingShards(fleet, 4);
  fleet.KillSwitch(shards[0].switch_id());
  fleet.RunFor(seconds(8));
  EXPECT_EQ(fleet.Get(shards[0]).state(), proto::ALLOCATION_STATE_LOST);
  for (int index = 1; index < 4; ++index) EXPECT_EQ(fleet.Increment(shards[index]), 2);
  fleet.RestartSwitch(shards[0].switch_id());
  fleet.WaitUntilServing(shards[0], 2);
  ExpectServingShards(fleet, 4);
}

TEST(ShardTest, ADrainMovesAShardToTheSpareSwitch) {
  RunningFleet fleet({.switches_per_cell = 4});
  const proto::Allocation first = fleet.RunChange(MakeShardedCreate(3)).allocation();
  ASSERT_OK(GetStatus(
      fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, first.switch_id()))));
  fleet.RunFor(seconds(2));
  EXPECT_NE(ExpectServingShards(fleet, 3).at(0).switch_id(), first.switch_id());
}

TEST(ShardTest, TheUseOfAnyShardPostponesTheExpiryOfAll) {
  RunningFleet fleet;
  proto::LedgerRequest request = MakeShardedCreate(3);
  request.mutable_create()->mutable_spec()->set_ttl_s(3);
  fleet.RunChange(request);
  const std::vector<proto::Allocation> shards = ExpectServingShards(fleet, 3);
  for (int round = 0; round < 5; ++round) {
    ASSERT_TRUE(fleet.Increment(shards[2]));
    fleet.RunFor(milliseconds(2900));
  }
  EXPECT_EQ(fleet.List().allocations_size(), 3);
  fleet.RunFor(seconds(4));
  EXPECT_EQ(fleet.List().allocations_size(), 0);
  fleet.ExpectConsistent();
}

TEST(ShardTest, ADeletionPrecedesTheLaterChangesOfBusyShards) {
  RunningFleet fleet;
  fleet.RunChange(MakeShardedCreate(3));
  const std::vector<proto::Allocation> shards = ExpectServingShards(fleet, 3);
  std::vector<std::shared_ptr<Call>> calls;
  for (const proto::Allocation& shard : {shards[1], shards[2]}) {
    for (uint32_t index = 0; index < 100; ++index) {
      proto::LedgerRequest rotation = MakeUpdate(shard);
      rotation.mutable_update()->set_rotate_token(true);
      calls.push_back(fleet.Submit(index % 4 == 0 ? rotation : MakeResize(shard, {101 + index})));
    }
    // The two shards are never idle at once.
    fleet.Step();
  }

  fleet.RunChange(MakeDelete(shards[0]));

  const auto is_refused = [&](const auto& call) {
    return absl::IsNotFound(GetStatus(fleet.Wait(call)));
  };
  EXPECT_GE(std::ranges::count_if(calls, is_refused), 180);
  EXPECT_EQ(fleet.List().allocations_size(), 0);
  fleet.ExpectConsistent();
}

}  // namespace
}  // namespace capsule::allocator
