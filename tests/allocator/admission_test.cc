// What happens when memory is short: moves, refusals, quotas, the queue and rack constraints.
#include <set>

#include "allocator/fleet_fixture.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

// With kStageCount arrays, an allocation of this many rows takes one tenth of a switch.
constexpr uint32_t kTenthRows = kBlocksPerStage / 10 * kBlockWords;

proto::LedgerRequest MakeQueuedCreate(uint32_t row_count, uint32_t tenant_id, Duration timeout) {
  proto::LedgerRequest request = MakeCreate(row_count, kStageCount, tenant_id);
  request.mutable_create()->set_queue_timeout_ms(timeout / milliseconds(1));
  return request;
}

TEST(AdmissionTest, ARefusedGrowthChangesNothingAndShrinkAndDeleteWorkWhenFull) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation first = fleet.Create(kStageWords / 2, kStageCount);
  const proto::Allocation second = fleet.Create(kStageWords / 2, kStageCount);
  const proto::LedgerRequest refused = MakeCreate(1);
  EXPECT_THAT(fleet.Run(refused), FailsWith(StatusCode::kResourceExhausted, "no room"));
  EXPECT_THAT(fleet.Run(MakeResize(first, {kStageWords / 2 + 1})),
              FailsWith(StatusCode::kResourceExhausted, ""));
  EXPECT_EQ(fleet.Get(first).revision(), first.revision());

  fleet.RunChange(MakeResize(first, {100}));
  fleet.RunChange(MakeDelete(second));
  EXPECT_THAT(fleet.Run(refused), FailsWith(StatusCode::kResourceExhausted, "no room"));
  fleet.RunChange(MakeResize(first, {kStageWords}));
  fleet.ExpectConsistent();
}

TEST(AdmissionTest, BlocksAreReusedOnlyAfterTheSwitchConfirmsTheirRevocation) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation allocation = fleet.Create(kStageWords, kStageCount);
  fleet.Increment(allocation);
  fleet.node_message_filter = [](const auto& message) { return !message.has_report(); };
  const auto deletion = fleet.Submit(MakeDelete(allocation));
  fleet.RunFor(milliseconds(300));
  EXPECT_FALSE(deletion->response);
  EXPECT_THAT(fleet.Run(MakeCreate(1)), FailsWith(StatusCode::kResourceExhausted, "no room"));
  fleet.node_message_filter = nullptr;
  EXPECT_OK(GetStatus(fleet.Wait(deletion)));
  EXPECT_EQ(fleet.Increment(fleet.Create(kStageWords, kStageCount)), 1);
}

TEST(AdmissionTest, AGrowthThatDoesNotFitMovesTheRequesterEvenIfAnotherTableShrinks) {
  RunningFleet fleet({.switches_per_cell = 2});
  proto::LedgerRequest create = MakeCreate(kTenthRows, kStageCount / 2);
  *create.mutable_create()->mutable_spec()->add_tables() = create.create().spec().tables(0);
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  fleet.CreateInRack(allocation.rack(), 8 * kTenthRows, kStageCount);
  fleet.Increment(allocation);

  const proto::ChangeResult result = fleet.RunChange(MakeResize(allocation, {5 * kTenthRows, 7}));
  EXPECT_TRUE(result.moved());
  EXPECT_EQ(result.moved_neighbor_count(), 0);
  EXPECT_EQ(result.allocation().spec().tables(0).row_count(), 5 * kTenthRows);
  EXPECT_EQ(result.allocation().spec().tables(1).row_count(), 7);
  EXPECT_EQ(fleet.Increment(result.allocation()), 2);
  fleet.ExpectConsistent();
}

TEST(AdmissionTest, OneNeighborMovesAndItsBlocksGoToTheRequester) {
  RunningFleet fleet({.switches_per_cell = 2});
  const proto::Allocation requester = fleet.CreateInRack(0, 5 * kTenthRows, kStageCount);
  const proto::Allocation competitor = fleet.CreateInRack(0, kTenthRows, kStageCount);
  const proto::Allocation neighbor = fleet.CreateOn(1, 3 * kTenthRows, kStageCount);
  fleet.CreateInRack(1, 6 * kTenthRows, kStageCount);
  fleet.Increment(neighbor);

  const auto growth = fleet.Submit(MakeResize(requester, {9 * kTenthRows}));
  const auto competing = fleet.Submit(MakeResize(competitor, {2 * kTenthRows}));
  const proto::ChangeResult result = fleet.Wait(growth).change();
  EXPECT_EQ(result.moved_neighbor_count(), 1);
  EXPECT_EQ(result.allocation().switch_id(), 1);
  EXPECT_THAT(fleet.Wait(competing), FailsWith(StatusCode::kResourceExhausted, ""));
  EXPECT_EQ(fleet.Increment(neighbor, 2), 2);
  fleet.ExpectConsistent();
}

TEST(AdmissionTest, AGrowthDoesNotWaitBehindTheBacklogOfTheNeighborThatItMoves) {
  RunningFleet fleet({.switches_per_cell = 2});
  const proto::Allocation first = fleet.CreateInRack(0, 5 * kTenthRows, kStageCount);
  const proto::Allocation second = fleet.CreateInRack(0, kTenthRows, kStageCount);
  const proto::Allocation neighbor = fleet.CreateOn(1, 3 * kTenthRows, kStageCount);
  fleet.CreateInRack(1, 6 * kTenthRows, kStageCount);

  const auto growth = fleet.Submit(MakeResize(first, {7 * kTenthRows}));
  for (int index = 0; index < 1100; ++index) fleet.Submit(MakeMove(neighbor));
  EXPECT_OK(GetStatus(fleet.Run(MakeResize(second, {2 * kTenthRows}))));
  EXPECT_EQ(fleet.Wait(growth).change().moved_neighbor_count(), 1);
}

TEST(AdmissionTest, ARequestWaitsForTheMemoryThatAnEarlierChangeFrees) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation first = fleet.Create(5 * kTenthRows, kStageCount);
  const proto::Allocation second = fleet.Create(5 * kTenthRows, kStageCount);
  fleet.Submit(MakeResize(first, {kTenthRows}));
  const auto growth = fleet.Submit(MakeResize(second, {9 * kTenthRows}));
  EXPECT_THAT(fleet.Run(MakeCreate(5 * kTenthRows, kStageCount)),
              FailsWith(StatusCode::kResourceExhausted, "no room"));
  EXPECT_FALSE(growth->response);
  EXPECT_OK(GetStatus(fleet.Wait(growth)));
  fleet.Submit(MakeDelete(second));
  EXPECT_OK(GetStatus(fleet.Run(MakeCreate(9 * kTenthRows, kStageCount))));
  fleet.ExpectConsistent();
}

TEST(AdmissionTest, AGrowthMovesANeighborThatIsAlwaysBusy) {
  RunningFleet fleet({.switches_per_cell = 2});
  const proto::Allocation requester = fleet.CreateInRack(0, 5 * kTenthRows, kStageCount);
  const proto::Allocation neighbor = fleet.CreateOn(1, 3 * kTenthRows, kStageCount);
  for (int index = 0; index < 200; ++index) fleet.Submit(MakeUpdate(neighbor));
  EXPECT_EQ(fleet.RunChange(MakeResize(requester, {9 * kTenthRows})).moved_neighbor_count(), 1);
}

// A neighbor of `requester` is moving off switch 1, and cannot finish while the filter is set.
class ReservationTest : public testing::Test {
 protected:
  ReservationTest() {
    fleet.CreateOn(1, 3 * kTenthRows, kStageCount);
    fleet.node_message_filter = [](const auto& message) { return !message.has_transfer(); };
    growth = fleet.Submit(MakeResize(requester, {7 * kTenthRows}));
  }

  RunningFleet fleet{{.switches_per_cell = 2}};
  const proto::Allocation requester = fleet.CreateInRack(0, 3 * kTenthRows, kStageCount);
  const proto::Allocation competitor = fleet.CreateInRack(0, kTenthRows, kStageCount);
  std::shared_ptr<Call> growth;
};

TEST_F(ReservationTest, OnlyAGrowthThatNeedsTheReservedBlocksWaits) {
  fleet.RunChange(MakeResize(competitor, {3 * kTenthRows}));
  const auto competing = fleet.Submit(MakeResize(competitor, {4 * kTenthRows}));
  fleet.RunFor(milliseconds(500));
  EXPECT_FALSE(growth->response);
  EXPECT_FALSE(competing->response);
  fleet.node_message_filter = nullptr;
  EXPECT_EQ(fleet.Wait(growth).change().moved_neighbor_count(), 1);
  EXPECT_THAT(fleet.Wait(competing), FailsWith(StatusCode::kResourceExhausted, ""));
  fleet.ExpectConsistent();
}

TEST_F(ReservationTest, LaterResizesOfTheRequesterRunAfterItsGrowth) {
  const auto shrink = fleet.Submit(MakeResize(requester, {kTenthRows}));
  fleet.RunFor(milliseconds(50));
  fleet.node_message_filter = nullptr;
  EXPECT_LT(fleet.Wait(growth).change().allocation().version(),
            fleet.Wait(shrink).change().allocation().version());
  EXPECT_EQ(fleet.Get(requester).spec().tables(0).row_count(), kTenthRows);
}

TEST(AdmissionTest, AQuotaCountsRequestsInProgressAndNeverBlocksAShrink) {
  RunningFleet fleet;
  const auto with_quota = [](proto::LedgerRequest request, uint64_t quota_words) {
    request.mutable_tenant()->set_quota_words(quota_words);
    return request;
  };
  const auto first = fleet.Submit(with_quota(MakeCreate(600), 1024));
  const auto second = fleet.Submit(with_quota(MakeCreate(600), 1024));
  const proto::Allocation allocation = fleet.Wait(first).change().allocation();
  EXPECT_THAT(fleet.Wait(second),
              FailsWith(StatusCode::kResourceExhausted, "quota of 1024 words, uses 600"));
  fleet.RunChange(with_quota(MakeResize(allocation, {1024}), 1024));
  EXPECT_THAT(fleet.Run(with_quota(MakeResize(allocation, {1025}), 1024)),
              FailsWith(StatusCode::kResourceExhausted, "quota"));
  fleet.RunChange(with_quota(MakeResize(allocation, {500}), 10));

  EXPECT_THAT(fleet.Run(with_quota(MakeCreate(525), 1024)),
              FailsWith(StatusCode::kResourceExhausted, "uses 500"));
}

TEST(AdmissionTest, AQuotaCountsRequestedWordsAndLimitsThePaddingOfBlocks) {
  RunningFleet fleet;
  const auto create = [&](uint32_t array_count, uint64_t quota_words) {
    proto::LedgerRequest request = MakeCreate(1, array_count);
    request.mutable_tenant()->set_quota_words(quota_words);
    return fleet.Run(request);
  };
  EXPECT_TRUE(create(3, 3).has_change());
  EXPECT_THAT(create(1, 3), FailsWith(StatusCode::kResourceExhausted, "uses 3 and asks for 1 "));
  // The quota pays for 4 blocks, and the allowance for padding for 512.
  constexpr uint64_t kQuotaWords = 5 * kBlockWords - 1;
  for (int block_count = 3; block_count < 516; block_count += 19)
    EXPECT_TRUE(create(19, kQuotaWords).has_change());
  EXPECT_THAT(create(1, kQuotaWords),
              FailsWith(StatusCode::kResourceExhausted, "uses 516 and asks for 124"));
}

TEST(AdmissionTest, TheQueueAlternatesBetweenTenants) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation occupant = fleet.Create(kStageWords, kStageCount);
  std::vector<std::shared_ptr<Call>> calls;
  for (const uint32_t tenant_id : {2, 2, 2, 2, 3, 3}) {
    calls.push_back(fleet.Submit(MakeQueuedCreate(kStageWords / 4, tenant_id, seconds(2))));
  }
  EXPECT_EQ(fleet.GetCellStatus().queued_request_count(), 6);
  fleet.RunChange(MakeDelete(occupant));
  for (const size_t index : {0, 1, 4, 5}) EXPECT_OK(GetStatus(fleet.Wait(calls[index])));
  for (const size_t index : {2, 3}) {
    EXPECT_THAT(fleet.Wait(calls[index]),
                FailsWith(StatusCode::kResourceExhausted, "queue timeout expired: no room"));
  }
  EXPECT_EQ(fleet.GetCellStatus().queued_request_count(), 0);
}

TEST(AdmissionTest, ACancelledRequestNeverRunsEvenIfItArrivesLate) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::LedgerRequest granted = MakeCreate(kStageWords, kStageCount);
  const proto::Allocation occupant = fleet.RunChange(granted).allocation();
  const proto::LedgerRequest queued = MakeQueuedCreate(1, 1, seconds(60));
  const proto::LedgerRequest late = MakeQueuedCreate(1, 1, seconds(60));
  const auto call = fleet.Submit(queued);
  EXPECT_OK(GetStatus(fleet.Run(MakeCancel(queued))));
  EXPECT_OK(GetStatus(fleet.Run(MakeCancel(late))));
  EXPECT_THAT(fleet.Wait(call), FailsWith(StatusCode::kCancelled, ""));
  EXPECT_THAT(fleet.Run(MakeCancel(granted)), FailsWith(StatusCode::kFailedPrecondition, ""));

  fleet.RunChange(MakeDelete(occupant));
  fleet.KillReplica(*fleet.FindLeader());
  EXPECT_THAT(fleet.Run(queued), FailsWith(StatusCode::kCancelled, ""));
  EXPECT_THAT(fleet.Run(late), FailsWith(StatusCode::kCancelled, ""));
  EXPECT_EQ(fleet.List().allocations_size(), 0);
}

TEST(AdmissionTest, ANewRequestOvertakesNoQueuedOneThatFitsAmongManyTenants) {
  constexpr uint32_t kTenantCount = 700;
  for (const bool is_growth : {false, true}) {
    RunningFleet fleet({.switches_per_cell = 1});
    const proto::Allocation deleted = fleet.Create(kStageWords / 4, kStageCount);
    const proto::Allocation grown = fleet.Create(kStageWords / 4 * 3, kStageCount);
    for (uint32_t tenant_id = 2; tenant_id <= kTenantCount; ++tenant_id)
      fleet.Submit(MakeQueuedCreate(kStageWords, tenant_id, seconds(60)));
    proto::LedgerRequest growth = MakeResize(grown, {kStageWords});
    growth.mutable_resize()->set_queue_timeout_ms(2000);
    const auto queued =
        fleet.Submit(is_growth ? growth : MakeQueuedCreate(kStageWords / 4, 1, seconds(2)));
    fleet.RunFor(milliseconds(500));
    ASSERT_EQ(fleet.GetCellStatus().queued_request_count(), kTenantCount);

    fleet.RunChange(MakeDelete(deleted));

    EXPECT_THAT(fleet.Run(MakeCreate(kStageWords / 4, kStageCount, kTenantCount + 1)),
                FailsWith(StatusCode::kResourceExhausted, "no room"));
    EXPECT_OK(GetStatus(fleet.Wait(queued)));
  }
}

TEST(AdmissionTest, AQueuedGrowthDoesNotBlockTheDeletionOfItsAllocation) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation allocation = fleet.Create(kTenthRows, kStageCount);
  fleet.Create(9 * kTenthRows, kStageCount);
  proto::LedgerRequest growth = MakeResize(allocation, {2 * kTenthRows});
  growth.mutable_resize()->set_queue_timeout_ms(60'000);
  const auto call = fleet.Submit(growth);
  fleet.RunChange(MakeDelete(allocation));
  EXPECT_THAT(fleet.Wait(call), FailsWith(StatusCode::kNotFound, ""));
}

TEST(AdmissionTest, AFullQueueRefusesAtOnce) {
  RunningFleet fleet({.switches_per_cell = 1});
  fleet.Create(kStageWords, kStageCount);
  for (int index = 0; index < 256; ++index) fleet.Submit(MakeQueuedCreate(1, 2, seconds(60)));
  EXPECT_THAT(fleet.Run(MakeQueuedCreate(1, 2, seconds(60))),
              FailsWith(StatusCode::kResourceExhausted, "queue is full"));
}

TEST(AdmissionTest, AQueuedRequestKeepsItsSlotIfNewOnesFillTheQueueOfTheNextLeader) {
  RunningFleet fleet({.switches_per_cell = 1});
  fleet.Create(kStageWords, kStageCount);
  const proto::LedgerRequest queued = MakeQueuedCreate(1, 2, seconds(10));
  fleet.SubmitTo(*fleet.FindLeader(), queued);
  fleet.RunFor(milliseconds(200));
  fleet.KillReplica(*fleet.FindLeader());
  for (int index = 0; index < 256; ++index) fleet.Submit(MakeQueuedCreate(1, 2, seconds(60)));
  ASSERT_THAT(fleet.Run(MakeQueuedCreate(1, 2, seconds(60))),
              FailsWith(StatusCode::kResourceExhausted, "queue is full"));

  EXPECT_THAT(fleet.Run(queued), FailsWith(StatusCode::kResourceExhausted, "timeout expired"));
}

TEST(AdmissionTest, AffinityGroupsShareARackAndAntiAffinityGroupsDoNot) {
  RunningFleet fleet({.switches_per_cell = 6, .switches_per_rack = 2});
  const auto create_member = [&](bool is_affine) {
    proto::LedgerRequest request = MakeCreate(kTenthRows, kStageCount);
    proto::RackConstraints& racks = *request.mutable_create()->mutable_spec()->mutable_racks();
    *(is_affine ? racks.mutable_affinity_group() : racks.mutable_anti_affinity_group()) = "group";
    return fleet.Run(request);
  };
  std::set<uint32_t> affine_racks;
  std::set<uint32_t> spread_racks;
  proto::Allocation member;
  for (int index = 0; index < 3; ++index) {
    affine_racks.insert(create_member(true).change().allocation().rack());
    member = create_member(false).change().allocation();
    spread_racks.insert(member.rack());
  }
  EXPECT_EQ(affine_racks.size(), 1);
  EXPECT_EQ(spread_racks.size(), 3);
  EXPECT_THAT(create_member(false), FailsWith(StatusCode::kResourceExhausted, "rack constraints"));
  EXPECT_EQ(fleet.RunChange(MakeMove(member)).allocation().rack(), member.rack());
  EXPECT_THAT(fleet.Run(MakeMove(member, member.rack() == 0 ? 6 : 1)),
              FailsWith(StatusCode::kResourceExhausted, "constraints exclude"));
}

TEST(AdmissionTest, TheCopiesOfAQueuedRequestAreReleasedAtTheirTimeouts) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation blocker = fleet.Create(kStageWords, kStageCount);
  proto::LedgerRequest request = MakeCreate(100);
  request.mutable_create()->set_queue_timeout_ms(10'000);
  const auto first = fleet.Submit(request);
  fleet.RunFor(milliseconds(10));
  request.set_timeout_ms(50);
  const auto expired = fleet.SubmitTo(*fleet.FindLeader(), request);
  request.set_timeout_ms(5000);
  const auto waiting = fleet.SubmitTo(*fleet.FindLeader(), request);
  fleet.RunFor(milliseconds(100));
  EXPECT_THAT(expired->response,
              testing::Optional(FailsWith(StatusCode::kUnavailable, "in progress")));
  fleet.RunChange(MakeDelete(blocker));
  for (const auto& call : {first, waiting}) EXPECT_OK(GetStatus(fleet.Wait(call)));
}

// Two tables of one array each, with the first word at 1.
proto::Allocation CreateTwoTables(RunningFleet& fleet) {
  proto::LedgerRequest request = MakeCreate(700'000);
  auto& tables = *request.mutable_create()->mutable_spec()->mutable_tables();
  *tables.Add() = proto::Table(tables[0]);
  tables[1].set_row_count(1000);
  const proto::Allocation allocation = fleet.RunChange(request).allocation();
  EXPECT_EQ(fleet.Increment(allocation), 1);
  return allocation;
}

TEST(AdmissionTest, AResizeGrowsIntoTheMemoryThatItsOwnShrinkFrees) {
  // Beside a neighbor it must move first.
  for (const bool has_neighbor : {false, true}) {
    for (int step_count = 0; step_count < 16 && !HasFailure(); ++step_count) {
      SCOPED_TRACE(step_count);
      RunningFleet fleet({.switches_per_cell = 3});
      const proto::Allocation allocation = CreateTwoTables(fleet);
      if (has_neighbor) fleet.CreateInRack(allocation.rack(), 450'000);
      const auto call = fleet.Submit(MakeResize(allocation, {1000, 1'000'000}));
      fleet.RunFor(step_count * kStepDuration);
      fleet.KillReplica(*fleet.FindLeader());
      const proto::LedgerResponse response = fleet.Wait(call);
      ASSERT_OK(GetStatus(response));
      const proto::Allocation& resized = response.change().allocation();
      EXPECT_EQ(resized.spec().tables(0).row_count(), 1000);
      EXPECT_EQ(resized.spec().tables(1).row_count(), 1'000'000);
      EXPECT_EQ(fleet.Increment(fleet.WaitUntilServing(resized)), 2);
      fleet.ExpectConsistent();
    }
  }
}

TEST(AdmissionTest, NoRequestTakesTheMemoryBetweenTheShrinkAndTheGrowthOfAResize) {
  for (const bool kills_leader : {false, true}) {
    RunningFleet fleet({.switches_per_cell = 1});
    const proto::Allocation allocation = CreateTwoTables(fleet);
    fleet.max_slices_per_step = 0;
    const auto resize = fleet.Submit(MakeResize(allocation, {1000, 1'200'000}));
    fleet.RunFor(milliseconds(20));
    if (kills_leader) fleet.KillReplica(*fleet.FindLeader());
    const auto create = fleet.Submit(MakeCreate(400'000));
    fleet.RunFor(seconds(1));
    fleet.max_slices_per_step = UINT32_MAX;
    EXPECT_OK(GetStatus(fleet.Wait(resize)));
    EXPECT_THAT(fleet.Wait(create), FailsWith(StatusCode::kResourceExhausted, "no room"));
  }
}

TEST(AdmissionTest, AResizeInTwoStepsWhoseMoveFailsHasNotShrunk) {
  RunningFleet fleet({.switches_per_cell = 3});
  const proto::Allocation allocation = CreateTwoTables(fleet);
  fleet.node_message_filter = [](const auto& message) { return !message.has_transfer(); };
  fleet.CreateInRack(allocation.rack(), 450'000);
  EXPECT_THAT(fleet.Run(MakeResize(allocation, {1000, 1'000'000})),
              FailsWith(StatusCode::kResourceExhausted, ""));
  EXPECT_EQ(fleet.event_counts["move_aborted"], 1);
  EXPECT_EQ(fleet.Get(allocation).spec().tables(0).row_count(), 700'000);
  EXPECT_EQ(fleet.Increment(allocation), 2);
  fleet.ExpectConsistent();
}

TEST(AdmissionTest, ARequestThatWaitsForADeletionOvertakesNoLostAllocationOrQueuedRequest) {
  for (const bool is_lost : {true, false}) {
    RunningFleet fleet({.switches_per_cell = 4});
    std::array<proto::Allocation, 4> allocations;
    for (auto& allocation : allocations) allocation = fleet.Create(kStageWords, kStageCount);
    if (is_lost) {
      fleet.KillSwitch(allocations[0].switch_id());
    } else {
      fleet.Submit(MakeQueuedCreate(kStageWords, 2, seconds(10)));
    }
    fleet.RunFor(seconds(4));
    fleet.Submit(MakeDelete(allocations[1]));
    EXPECT_THAT(fleet.Run(MakeCreate(kStageWords, kStageCount, 3)),
                FailsWith(StatusCode::kResourceExhausted, "no room"));
  }
}

TEST(AdmissionTest, AResizeShrinksFirstIfBothSizesTogetherExceedTheQuota) {
  constexpr uint32_t kQuotaWords = 710'000;
  RunningFleet fleet({.switches_per_cell = 3});
  const proto::Allocation allocation = CreateTwoTables(fleet);
  fleet.CreateInRack(allocation.rack(), 600'000);
  proto::LedgerRequest resize = MakeResize(allocation, {1000, 400'000});
  resize.mutable_tenant()->set_quota_words(kQuotaWords + 600'000);
  resize.set_tenant_revision(1);
  const auto call = fleet.Submit(resize);
  uint32_t max_word_count = 0;
  fleet.RunUntil([&] {
    const auto& tables = fleet.watched_allocations.at(allocation.id()).spec().tables();
    max_word_count = std::max(max_word_count, tables[0].row_count() + tables[1].row_count());
    return call->response.has_value();
  });
  EXPECT_OK(GetStatus(fleet.Wait(call)));
  EXPECT_LE(max_word_count, kQuotaWords);
}

TEST(AdmissionTest, ACreateInACellThatHasJustFailedServesInAnother) {
  RunningFleet fleet({.switches_per_cell = 3, .cell_count = 3});
  for (SwitchId id = 1; id <= 3; ++id) fleet.KillSupervisedSwitch(id);
  const proto::Allocation allocation = fleet.Create(100);
  EXPECT_GT(allocation.switch_id(), 3);
  EXPECT_EQ(fleet.Increment(allocation), 1);
}

TEST(AdmissionTest, TheDefaultQuotaCountsOnceForEachCellThatHasASwitch) {
  RunningFleet fleet({.switches_per_cell = 1, .cell_count = 3});
  const auto create = [&fleet](uint32_t tenant_id, uint32_t row_count) {
    proto::LedgerRequest request = MakeCreate(row_count, 1, tenant_id);
    request.mutable_tenant()->set_quota_words(100);
    request.mutable_tenant()->set_is_quota_per_cell(true);
    return fleet.Run(request);
  };
  EXPECT_THAT(create(1, 301), FailsWith(StatusCode::kResourceExhausted, "quota of 300 words"));
  fleet.RunChange(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_REMOVE, 3));
  EXPECT_THAT(create(1, 201), FailsWith(StatusCode::kResourceExhausted, "quota of 200 words"));
  EXPECT_OK(GetStatus(create(1, 200)));
}

}  // namespace
}  // namespace capsule::allocator
