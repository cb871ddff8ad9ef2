// Elastic allocations follow their owners' desires, in fair shares, and yield to guaranteed
// requests.
#include "allocator/fleet_fixture.h"
#include "ledger/elastic_tables.h"

namespace capsule::allocator {
namespace {

constexpr uint32_t kElasticArrayCount = kStageCount - 1;
constexpr uint32_t kElasticMinRows = 1024;
constexpr Duration kElasticSettleTime = seconds(8);

constexpr uint64_t CountElasticWords(uint32_t row_count) {
  return 1 + uint64_t{row_count} * kElasticArrayCount;
}

// As a cache: a direct word, and a keyed array in each other stage.
proto::LedgerRequest MakeElasticCreate(uint32_t tenant_id, uint32_t max_row_count = kStageWords) {
  proto::LedgerRequest request = MakeCreate(1, 1, tenant_id);
  proto::AllocationSpec& spec = *request.mutable_create()->mutable_spec();
  proto::Table& table = *spec.add_tables();
  table.set_policy(proto::RESIZE_POLICY_KEYED);
  table.set_row_count(kElasticMinRows);
  table.set_array_count(kElasticArrayCount);
  spec.set_max_word_count(CountElasticWords(max_row_count));
  return request;
}

proto::LedgerRequest MakeDesire(const proto::Allocation& allocation, uint32_t row_count) {
  proto::LedgerRequest request = MakeUpdate(allocation);
  request.mutable_update()->set_desired_word_count(CountElasticWords(row_count));
  return request;
}

class ElasticFleet : public RunningFleet {
 public:
  explicit ElasticFleet(uint32_t switch_count = 1)
      : RunningFleet({.switches_per_cell = switch_count}) {}

  proto::Allocation CreateElastic(uint32_t tenant_id, uint32_t desired_row_count) {
    const proto::Allocation allocation = RunChange(MakeElasticCreate(tenant_id)).allocation();
    return RunChange(MakeDesire(allocation, desired_row_count)).allocation();
  }
  // One for each switch, which it fills.
  std::vector<proto::Allocation> FillSwitches() {
    std::vector<proto::Allocation> allocations;
    while (allocations.size() < switch_count()) {
      allocations.push_back(CreateElastic(100 + allocations.size(), kStageWords));
    }
    RunFor(kElasticSettleTime);
    for (const proto::Allocation& allocation : allocations) {
      EXPECT_EQ(GetRowCount(allocation), kStageWords);
    }
    return allocations;
  }
  uint32_t GetRowCount(const proto::Allocation& allocation) {
    return Get(allocation).spec().tables(1).row_count();
  }
};

auto IsAboutRows(double row_count) {
  return testing::AllOf(testing::Ge(0.92 * row_count), testing::Le(1.08 * row_count));
}

TEST(ElasticTest, TheSizeFollowsTheDesireWithinItsBoundsAndKeepsTheContents) {
  ElasticFleet fleet;
  const proto::Allocation allocation = fleet.RunChange(MakeElasticCreate(1, 40'000)).allocation();
  Word count = 0;
  for (const auto& [desired, expected] :
       {std::pair(20'000, 20'000), {40'000, 40'000}, {39'000, 40'000}, {5000, 5000}, {0, 1024}}) {
    fleet.RunChange(MakeDesire(allocation, desired));
    fleet.RunFor(seconds(1));
    EXPECT_EQ(fleet.GetRowCount(allocation), expected);
    EXPECT_EQ(fleet.Increment(allocation), ++count);
  }
  fleet.ExpectConsistent();
}

TEST(ElasticTest, BadSizesAreRefusedAndChangeNothing) {
  ElasticFleet fleet;
  const auto expect_refusal = [&](const proto::LedgerRequest& request, const char* text) {
    EXPECT_THAT(fleet.Run(request), FailsWith(StatusCode::kInvalidArgument, text));
  };
  expect_refusal(MakeElasticCreate(1, kElasticMinRows - 1), "must be from 19457");
  expect_refusal(MakeElasticCreate(1, UINT32_MAX), "to 1310720");
  expect_refusal(MakeElasticCreate(1, kStageWords + 1), "need 39 stages");
  proto::LedgerRequest request = MakeCreate(100);
  request.mutable_create()->mutable_spec()->set_max_word_count(1000);
  expect_refusal(request, "not direct");
  request = MakeElasticCreate(1);
  request.mutable_create()->mutable_spec()->add_min_row_counts(1);
  expect_refusal(request, "min_row_counts");
  EXPECT_EQ(fleet.List().allocations_size(), 0);

  expect_refusal(MakeDesire(fleet.Create(100), 1), "needs an allocation with a max_word_count");
  const proto::Allocation allocation = fleet.RunChange(MakeElasticCreate(1, 2000)).allocation();
  expect_refusal(MakeDesire(allocation, 2001), "but max_word_count is 38001");
  EXPECT_THAT(fleet.Run(MakeResize(allocation, {1, 1500})),
              FailsWith(StatusCode::kFailedPrecondition, "is elastic"));
  fleet.RunFor(seconds(1));
  EXPECT_EQ(fleet.Get(allocation).revision(), allocation.revision());
}

TEST(ElasticTest, ATenantThatOverstatesItsDesireGetsItsFairShare) {
  ElasticFleet fleet;
  // It comes first, and has three allocations.
  std::vector<proto::Allocation> greedy;
  while (greedy.size() < 3) greedy.push_back(fleet.CreateElastic(1, kStageWords));
  fleet.RunFor(kElasticSettleTime);
  const proto::Allocation modest = fleet.CreateElastic(2, 6000);
  const proto::Allocation large = fleet.CreateElastic(3, 50'000);
  fleet.RunFor(kElasticSettleTime);
  const double share = (kStageWords - 6000 - 4 * kElasticMinRows) / 2.0;
  EXPECT_EQ(fleet.GetRowCount(modest), 6000);
  EXPECT_THAT(fleet.GetRowCount(large), IsAboutRows(kElasticMinRows + share));
  for (const proto::Allocation& allocation : greedy) {
    EXPECT_THAT(fleet.GetRowCount(allocation), IsAboutRows(kElasticMinRows + share / 3));
  }
  const uint64_t revision = fleet.Get(large).revision();
  fleet.RunFor(kElasticSettleTime);
  EXPECT_EQ(fleet.Get(large).revision(), revision);
  fleet.ExpectConsistent();
}

TEST(ElasticTest, TheFullestStageIsSharedFairly) {
  ElasticFleet fleet;
  // An array in each stage, of which the last is large.
  proto::LedgerRequest request = MakeCreate(1, kStageCount - 1);
  proto::Table& table = *request.mutable_create()->mutable_spec()->add_tables();
  table.set_row_count(kStageWords - 16'384);
  table.set_array_count(1);
  fleet.RunChange(request);
  const proto::Allocation first = fleet.CreateElastic(2, kStageWords);
  fleet.RunFor(kElasticSettleTime);
  const proto::Allocation second = fleet.CreateElastic(3, kStageWords);
  fleet.RunFor(kElasticSettleTime);
  EXPECT_THAT(fleet.GetRowCount(first), IsAboutRows(8192));
  EXPECT_THAT(fleet.GetRowCount(second), IsAboutRows(8192));
}

TEST(ElasticTest, AnAllocationThatIsAlwaysBusyStillShrinks) {
  ElasticFleet fleet;
  const proto::Allocation greedy = fleet.FillSwitches()[0];
  fleet.CreateElastic(2, kStageWords);
  std::vector<std::shared_ptr<Call>> calls(4);
  EXPECT_TRUE(fleet.RunUntil([&] {
    for (std::shared_ptr<Call>& call : calls) {
      if (call != nullptr && !call->response) continue;
      proto::LedgerRequest request = MakeUpdate(greedy);
      request.mutable_update()->mutable_endpoints();
      call = fleet.Submit(request);
    }
    const proto::AllocationSpec& spec = fleet.watched_allocations.at(greedy.id()).spec();
    return spec.tables(1).row_count() < kStageWords * 0.54;
  }));
}

TEST(ElasticTest, GuaranteedRequestsReclaimWhatTheyNeed) {
  ElasticFleet fleet;
  const proto::Allocation elastic = fleet.FillSwitches()[0];
  const proto::Allocation guaranteed = fleet.Create(1000, kStageCount);
  EXPECT_THAT(fleet.GetRowCount(elastic), IsAboutRows(kStageWords - 1000));
  fleet.RunChange(MakeResize(guaranteed, {kStageWords - kElasticMinRows}));
  EXPECT_EQ(fleet.GetRowCount(elastic), kElasticMinRows);
  EXPECT_THAT(fleet.Run(MakeCreate(1, kStageCount)),
              FailsWith(StatusCode::kResourceExhausted, "no room"));
  fleet.RunChange(MakeDelete(guaranteed));
  fleet.RunFor(kElasticSettleTime);
  EXPECT_EQ(fleet.GetRowCount(elastic), kStageWords);
  EXPECT_EQ(fleet.Increment(elastic), 1);
  fleet.ExpectConsistent();
}

TEST(ElasticTest, ARequestThatCannotFitReclaimsNothing) {
  ElasticFleet fleet;
  const proto::Allocation elastic = fleet.FillSwitches()[0];
  EXPECT_THAT(fleet.Run(MakeCreate(kStageWords - kElasticMinRows + 1, kStageCount)),
              FailsWith(StatusCode::kResourceExhausted, "no room"));
  EXPECT_EQ(fleet.GetRowCount(elastic), kStageWords);
}

proto::LedgerRequest MakeWideShards(uint32_t row_count, uint32_t shard_count) {
  proto::LedgerRequest request = MakeCreate(row_count, kStageCount);
  request.mutable_create()->mutable_spec()->set_shard_count(shard_count);
  return request;
}

void DrainAndSettle(ElasticFleet& fleet, SwitchId switch_id) {
  ASSERT_OK(
      GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, switch_id))));
  fleet.RunFor(seconds(3));
}

TEST(ElasticTest, AShardedCreateThatCannotFitReclaimsNothing) {
  ElasticFleet fleet(3);
  const std::vector<proto::Allocation> elastic = fleet.FillSwitches();
  EXPECT_THAT(fleet.Run(MakeWideShards(60'000, 4)),
              FailsWith(StatusCode::kResourceExhausted, "each of the 4 shards"));
  for (const proto::Allocation& allocation : elastic)
    EXPECT_EQ(fleet.GetRowCount(allocation), kStageWords);
}

TEST(ElasticTest, AShardedCreateShrinksOnlyWhatEachShardNeeds) {
  ElasticFleet fleet(4);
  const std::vector<proto::Allocation> elastic = fleet.FillSwitches();
  // Two switches have room, a third lacks little, and the last is full.
  const std::vector<uint32_t> row_counts = {20'000, 20'000, 36'000, kStageWords};
  for (size_t index = 0; index < elastic.size(); ++index)
    fleet.RunChange(MakeDesire(elastic[index], row_counts[index]));
  fleet.RunFor(kElasticSettleTime);
  fleet.RunChange(MakeWideShards(30'000, 3));
  size_t shrunk_count = 0;
  for (size_t index = 0; index < elastic.size(); ++index) {
    const uint32_t row_count = fleet.GetRowCount(elastic[index]);
    EXPECT_GE(row_count, std::min(row_counts[index], 33'000U));
    shrunk_count += row_count < row_counts[index] ? 1 : 0;
  }
  EXPECT_EQ(shrunk_count, 1);
}

TEST(ElasticTest, ShardsOfAnAffinityGroupReclaimInARackThatCanHoldAll) {
  RunningFleet fleet({.switches_per_cell = 3, .switches_per_rack = 2});
  for (uint32_t tenant_id = 2; tenant_id <= 3; ++tenant_id) {
    proto::LedgerRequest request = MakeElasticCreate(tenant_id);
    request.mutable_create()->mutable_spec()->mutable_racks()->add_allowed_racks(0);
    fleet.RunChange(MakeDesire(fleet.RunChange(request).allocation(), kStageWords));
  }
  fleet.RunFor(kElasticSettleTime);
  proto::LedgerRequest request = MakeWideShards(30'000, 2);
  request.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
  EXPECT_EQ(fleet.RunChange(request).allocation().rack(), 0);
}

TEST(ElasticTest, AResizeThatCannotMoveReclaimsNothing) {
  ElasticFleet fleet(2);
  const std::vector<proto::Allocation> elastic = fleet.FillSwitches();
  fleet.RunChange(MakeDelete(elastic[1]));
  // The first table is larger than the room beside the minimum of the elastic allocation.
  proto::LedgerRequest request = MakeCreate(kStageWords - 128, kStageCount / 2);
  proto::AllocationSpec& spec = *request.mutable_create()->mutable_spec();
  *spec.add_tables() = spec.tables(0);
  spec.mutable_tables(1)->set_row_count(1);
  const proto::Allocation resized = fleet.RunChange(request).allocation();
  // A neighbor that cannot move leaves the second table no room to grow.
  request = MakeCreate(1, kStageCount / 2);
  proto::AllocationSpec& neighbor = *request.mutable_create()->mutable_spec();
  *neighbor.add_tables() = neighbor.tables(0);
  neighbor.mutable_tables(1)->set_row_count(kStageWords - 128);
  neighbor.mutable_racks()->add_allowed_racks(resized.rack());
  fleet.RunChange(request);
  // The new size would fit the other switch, but the move there would not.
  EXPECT_THAT(fleet.Run(MakeResize(resized, {1, 60'000})),
              FailsWith(StatusCode::kResourceExhausted, "no room"));
  EXPECT_EQ(fleet.GetRowCount(elastic[0]), kStageWords);
}

TEST(ElasticTest, ABlockedDrainShrinksNothing) {
  ElasticFleet fleet(3);
  proto::LedgerRequest request = MakeElasticCreate(1);
  request.mutable_create()->mutable_spec()->set_shard_count(3);
  const proto::Allocation shard = fleet.RunChange(request).allocation();
  fleet.RunChange(MakeDesire(shard, 20'000));
  fleet.RunFor(seconds(1));
  DrainAndSettle(fleet, shard.switch_id());
  EXPECT_EQ(fleet.Get(shard).switch_id(), shard.switch_id());
  EXPECT_EQ(fleet.GetRowCount(shard), 20'000);
}

TEST(ElasticTest, ADrainShrinksItsAllocationOnlyUntilItFits) {
  ElasticFleet fleet(2);
  const proto::Allocation elastic = fleet.CreateElastic(2, kStageWords);
  fleet.RunFor(kElasticSettleTime);
  const proto::Allocation guaranteed = fleet.Create(5000, kStageCount);
  uint32_t min_row_count = kStageWords;
  fleet.on_change_batch = [&](const proto::ChangeBatch& batch) {
    for (const proto::Allocation& allocation : batch.allocations()) {
      if (allocation.id() != elastic.id()) continue;
      min_row_count = std::min(min_row_count, allocation.spec().tables(1).row_count());
    }
  };
  DrainAndSettle(fleet, elastic.switch_id());
  EXPECT_EQ(fleet.Get(elastic).switch_id(), guaranteed.switch_id());
  EXPECT_GT(min_row_count, 55'000);
}

TEST(ElasticTest, ADrainShrinksAnAffinityGroupThatThenFitsAnotherRack) {
  ElasticFleet fleet(2);
  std::vector<proto::Allocation> members;
  while (members.size() < 2) {
    proto::LedgerRequest request = MakeElasticCreate(2);
    request.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
    members.push_back(fleet.RunChange(request).allocation());
    fleet.RunChange(MakeDesire(members.back(), kStageWords));
  }
  fleet.RunFor(kElasticSettleTime);
  const proto::Allocation guaranteed = fleet.Create(50'000, kStageCount);
  DrainAndSettle(fleet, members[0].switch_id());
  for (const proto::Allocation& member : members)
    EXPECT_EQ(fleet.Get(member).switch_id(), guaranteed.switch_id());
}

TEST(ElasticTest, ShardsAndMovesReclaimOnEachSwitchThatTheyNeed) {
  ElasticFleet fleet(3);
  const std::vector<proto::Allocation> elastic = fleet.FillSwitches();
  proto::LedgerRequest request = MakeCreate(30'000, kStageCount);
  request.mutable_create()->mutable_spec()->set_shard_count(3);
  fleet.RunChange(request);
  fleet.RunFor(kElasticSettleTime);
  EXPECT_TRUE(fleet.RunChange(MakeMove(elastic[0], elastic[1].switch_id())).moved());
  fleet.ExpectConsistent();
}

TEST(ElasticTest, LostAndDrainedAllocationsReclaim) {
  ElasticFleet fleet(3);
  const std::vector<proto::Allocation> elastic = fleet.FillSwitches();
  const proto::Allocation guaranteed = fleet.Create(50'000, kStageCount);
  fleet.KillSupervisedSwitch(guaranteed.switch_id());
  const SwitchId drained_id = fleet.WaitUntilServing(guaranteed, 2).switch_id();
  fleet.RunFor(kElasticSettleTime);
  ASSERT_OK(
      GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, drained_id))));
  fleet.RunFor(2 * kElasticSettleTime);
  const SwitchId last_id = fleet.Get(guaranteed).switch_id();
  EXPECT_NE(last_id, drained_id);
  for (const proto::Allocation& allocation : elastic) {
    EXPECT_EQ(fleet.Get(allocation).switch_id(), last_id);
    EXPECT_THAT(fleet.GetRowCount(allocation), IsAboutRows((kStageWords - 50'000) / 3.0));
  }
}

TEST(ElasticTest, TheMaximumCountsTowardTheQuotaAndALowerQuotaEndsGrowth) {
  ElasticFleet fleet;
  const auto limit_tenant = [](proto::LedgerRequest request) {
    request.mutable_tenant()->set_quota_words(CountElasticWords(8192));
    return request;
  };
  EXPECT_THAT(fleet.Run(limit_tenant(MakeElasticCreate(1, 8193))),
              FailsWith(StatusCode::kResourceExhausted, "quota"));
  const proto::Allocation allocation =
      fleet.RunChange(limit_tenant(MakeElasticCreate(1, 8192))).allocation();
  EXPECT_THAT(fleet.Run(limit_tenant(MakeCreate(1))),
              FailsWith(StatusCode::kResourceExhausted, "quota"));
  fleet.RunChange(MakeDesire(allocation, 4096));
  fleet.RunFor(seconds(1));
  proto::LedgerRequest update = MakeOperatorRequest();
  *update.mutable_tenant() = MakeTenant(1);
  update.set_tenant_revision(2);
  update.mutable_apply_tenant();
  update.mutable_tenant()->set_quota_words(CountElasticWords(4096));
  ASSERT_OK(GetStatus(fleet.Run(update)));
  fleet.RunChange(MakeDesire(allocation, 8192));
  fleet.RunFor(kElasticSettleTime);
  EXPECT_EQ(fleet.GetRowCount(allocation), 4096);
}

TEST(ElasticTest, ANewLeaderFinishesAReclaimAndKeepsTheDesires) {
  for (int step_count = 0; step_count < 12; ++step_count) {
    ElasticFleet fleet;
    const proto::Allocation elastic = fleet.CreateElastic(2, kStageWords);
    fleet.RunFor(seconds(1));
    const auto call = fleet.Submit(MakeCreate(30'000, kStageCount));
    fleet.RunFor(step_count * kStepDuration);
    fleet.KillReplica(fleet.FindLeader().value());
    const proto::LedgerResponse response = fleet.Wait(call);
    ASSERT_OK(GetStatus(response));
    fleet.RunChange(MakeDelete(response.change().allocation()));
    EXPECT_TRUE(fleet.RunUntil([&] {
      return fleet.watched_allocations.at(elastic.id()).spec().tables(1).row_count() == kStageWords;
    }));
  }
}

}  // namespace
}  // namespace capsule::allocator
