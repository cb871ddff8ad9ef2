// Faults of the allocator replicas and of the store.
#include <set>

#include "allocator/fleet_fixture.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

using StoreAccess = TestFleet::StoreAccess;

// More than any of the changes below takes.
constexpr int kMaxStepCount = 12;

void RestartAllReplicas(TestFleet& fleet) {
  for (uint32_t replica_id = 1; replica_id <= TestFleet::kReplicaCount; ++replica_id) {
    fleet.RestartReplica(replica_id);
  }
}

TEST(FailoverTest, ANewLeaderServesWithinOneSecond) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  fleet.KillReplica(*fleet.FindLeader());
  const TimePoint kill_time = fleet.now();
  fleet.RunChange(MakeResize(allocation, {200}));
  EXPECT_LT(fleet.now() - kill_time, seconds(1));
}

TEST(FailoverTest, TheLeadershipCanBeTransferred) {
  RunningFleet fleet({.switches_per_cell = 1, .cell_count = 3});
  fleet.GetReplica(*fleet.FindLeader()).authority->TransferLeadership(fleet.now(), 3);
  EXPECT_TRUE(fleet.RunUntil([&] { return fleet.FindLeader() == 3; }, milliseconds(100)));
}

TEST(FailoverTest, EachChangeHappensOnceWheneverTheLeaderDies) {
  for (int step_count = 0; step_count < kMaxStepCount; ++step_count) {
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
    const proto::Allocation created = run_with_crash(MakeCreate(1000));
    EXPECT_EQ(fleet.Increment(created), 1);
    EXPECT_EQ(run_with_crash(MakeResize(created, {10})).version(), created.version() + 1);
    EXPECT_EQ(fleet.Increment(created), 2);
    EXPECT_EQ(fleet.List().allocations_size(), 1);
    run_with_crash(MakeDelete(created));
    EXPECT_EQ(fleet.List().allocations_size(), 0);
    fleet.ExpectConsistent();
  }
}

TEST(FailoverTest, ACreateAcknowledgedAsItsLeaderAndSwitchDieSurvivesWithNoSpareMemory) {
  RunningFleet fleet({.switches_per_cell = 3});
  fleet.CreateInRack(0, kStageWords, kStageCount);
  fleet.CreateInRack(1, kStageWords, kStageCount);
  const uint32_t leader_id = *fleet.FindLeader();
  const auto call = fleet.Submit(MakeCreate(100));
  MemoryStore store_before_step;
  while (!call->response) {
    store_before_step = fleet.store;
    fleet.Step();
  }
  // The transaction that started together with the answer is lost.
  fleet.store = store_before_step;
  fleet.KillReplica(leader_id);
  fleet.KillSwitch(3);
  fleet.RunFor(seconds(5));
  EXPECT_EQ(fleet.Get(call->response->change().allocation()).state(), proto::ALLOCATION_STATE_LOST);
}

TEST(FailoverTest, AnElectionEndsEvenIfLoadingTakesLongerThanTheElectionTimeout) {
  TestFleet fleet({});
  std::map<uint32_t, std::pair<uint64_t, TimePoint>> loads;
  const auto has_committed_after_loading = [&] {
    const proto::LedgerHead head =
        ParseHead(fleet.store.values.contains(GetHeadKey()) ? fleet.store.values[GetHeadKey()] : "")
            .value_or(proto::LedgerHead());
    for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
      // Each winner stalls for 1 s.
      auto& [term, end_time] = loads[id];
      if (head.leader_id() == id && head.term() != term)
        loads[id] = {head.term(), fleet.now() + seconds(1)};
      fleet.GetReplica(id).is_paused = fleet.now() < end_time;
    }
    return fleet.store.values.contains(GetFleetRecordKey());
  };
  EXPECT_TRUE(fleet.RunUntil(has_committed_after_loading));
}

TEST(FailoverTest, ASuccessorShowsACompletionThatWasAcknowledgedButNotCommitted) {
  RunningFleet fleet;
  const proto::Allocation resized =
      fleet.RunChange(MakeResize(fleet.Create(100), {200})).allocation();
  fleet.KillReplica(*fleet.FindLeader());
  EXPECT_EQ(fleet.Get(resized).revision(), resized.revision());
}

TEST(FailoverTest, ASuccessorShowsAnAcknowledgedCompletionAlthoughItsFirstProbesAreLost) {
  RunningFleet fleet;
  const proto::Allocation resized =
      fleet.RunChange(MakeResize(fleet.Create(100), {200})).allocation();
  fleet.KillReplica(*fleet.FindLeader());
  uint32_t probe_count = 0;
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    return !message.has_probe() || ++probe_count > 2 * fleet.switch_count();
  };
  EXPECT_EQ(fleet.Get(resized).revision(), resized.revision());
}

TEST(FailoverTest, ASilentSwitchDelaysASuccessorsReadsByOneProbeRound) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  fleet.GetSwitch(allocation.switch_id()).is_isolated = true;
  fleet.KillReplica(*fleet.FindLeader());
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.event_counts["leader_elected"] == 2; }));
  const TimePoint election_time = fleet.now();
  EXPECT_EQ(fleet.Get(allocation).id(), allocation.id());
  EXPECT_LT(fleet.now() - election_time, milliseconds(150));
}

TEST(FailoverTest, ASuccessorAnnouncesADeletionThatWasCommittedButNotAnnounced) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  const uint32_t leader_id = *fleet.FindLeader();
  fleet.Submit(MakeDelete(allocation));
  fleet.Step();
  fleet.KillReplica(leader_id);
  ASSERT_EQ(fleet.watched_allocations[allocation.id()].state(), proto::ALLOCATION_STATE_SERVING);
  fleet.RunFor(seconds(1));
  EXPECT_EQ(fleet.watched_allocations[allocation.id()].state(), proto::ALLOCATION_STATE_DELETED);
}

TEST(FailoverTest, ADeposedLeaderChangesNothingAndAnswersNothing) {
  RunningFleet fleet({.switches_per_cell = 1});
  const uint32_t old_id = *fleet.FindLeader();
  fleet.GetReplica(old_id).is_paused = true;
  const proto::Allocation granted = fleet.Create(kStageWords, kStageCount);
  ASSERT_TRUE(fleet.GetReplica(old_id).authority->IsLeader());

  // In its own view the switch is empty and the allocation does not exist.
  fleet.GetReplica(old_id).is_paused = false;
  const auto create = fleet.SubmitTo(old_id, MakeCreate(kStageWords, kStageCount, 2));
  const auto get = fleet.SubmitTo(old_id, MakeGet(granted));
  EXPECT_THAT(fleet.Wait(create), FailsWith(StatusCode::kUnavailable, "does not lead"));
  EXPECT_THAT(fleet.Wait(get), FailsWith(StatusCode::kUnavailable, "does not lead"));
  EXPECT_EQ(fleet.Increment(granted), 1);
  EXPECT_EQ(fleet.GetCellStatus().halt_reason(), "");
  fleet.ExpectConsistent();
}

TEST(FailoverTest, AnUnknownOutcomeIsSettledBeforeAnythingIsSentOrAcknowledged) {
  for (const StoreAccess access : {StoreAccess::kLosesRequests, StoreAccess::kLosesResults}) {
    RunningFleet fleet;
    const uint32_t leader_id = *fleet.FindLeader();
    int placement_count = 0;
    fleet.node_message_filter = [&](const proto::NodeMessage& message) {
      placement_count += message.configure().placements_size();
      return true;
    };
    fleet.GetReplica(leader_id).store_access = access;
    const auto call = fleet.SubmitTo(leader_id, MakeCreate(100));
    fleet.RunFor(milliseconds(200));
    EXPECT_FALSE(call->response);
    EXPECT_EQ(placement_count, 0);
    fleet.GetReplica(leader_id).store_access = StoreAccess::kNormal;
    EXPECT_OK(GetStatus(fleet.Wait(call)));
    EXPECT_EQ(fleet.List().allocations_size(), 1);
  }
}

TEST(FailoverTest, ARetryFindsAWriteThatItsLeaderNeverSawConfirmed) {
  RunningFleet fleet;
  fleet.GetReplica(*fleet.FindLeader()).store_access = StoreAccess::kLosesResults;
  const proto::Allocation allocation = fleet.Create(100);
  EXPECT_EQ(allocation.id(), 1);
  EXPECT_EQ(fleet.List().allocations_size(), 1);
}

TEST(FailoverTest, SwitchesKeepServingWithEveryAllocatorDown) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  for (uint32_t replica_id = 1; replica_id <= 3; ++replica_id) fleet.KillReplica(replica_id);
  for (Word expected = 1; expected <= 50; ++expected) {
    fleet.RunFor(milliseconds(100));
    ASSERT_EQ(fleet.Increment(allocation), expected);
  }
  RestartAllReplicas(fleet);
  fleet.ExpectConsistent();
  EXPECT_EQ(fleet.Get(allocation).epoch(), 1);
}

TEST(FailoverTest, AStalledOrIsolatedLeaderDeclaresNothingLost) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  const uint32_t leader_id = *fleet.FindLeader();
  for (uint32_t id = 1; id <= 3; ++id) fleet.GetReplica(id).is_paused = true;
  fleet.RunFor(milliseconds(1500));
  fleet.GetReplica(leader_id).is_paused = false;
  fleet.RunFor(milliseconds(500));
  for (uint32_t id = 1; id <= 3; ++id) fleet.GetReplica(id).is_paused = false;

  fleet.GetReplica(*fleet.FindLeader()).is_isolated = true;
  EXPECT_EQ(fleet.RunChange(MakeResize(allocation, {200})).allocation().epoch(), 1);
  EXPECT_EQ(fleet.Increment(allocation), 1);
}

TEST(FailoverTest, ADeposedLeaderThatHearsNoClaimDoesNotTakeTheLeadershipBack) {
  RunningFleet fleet;
  fleet.RunFor(seconds(1));
  ASSERT_EQ(fleet.FindLeader(), 1);
  for (int step = 0; step < 100; step += 10) {
    fleet.RunFor(milliseconds(step));
    const uint32_t leader_id = *fleet.FindLeader();
    TestFleet::Replica& successor = fleet.GetReplica(3 - leader_id);
    // In the later steps, the leader's last commit is old when it learns of the takeover.
    fleet.GetReplica(leader_id).store_access = TestFleet::StoreAccess::kLosesRequests;
    fleet.RunFor(milliseconds(step < 50 ? 0 : 250));
    successor.authority->HandleReplicaCrash(successor.now, leader_id);
    fleet.RunFor(milliseconds(5));
    fleet.GetReplica(leader_id).store_access = TestFleet::StoreAccess::kNormal;
    fleet.RunFor(seconds(2));
    ASSERT_EQ(fleet.FindLeader(), 3 - leader_id) << step;
  }
}

TEST(FailoverTest, ALedgerOfANewerFormatIsLeftAlone) {
  TestFleet fleet({});
  proto::LedgerHead head;
  head.set_format_version(kLedgerFormatVersion + 1);
  fleet.store.values[GetHeadKey()] = head.SerializeAsString();
  fleet.RunFor(seconds(3));
  EXPECT_EQ(fleet.transaction_count, 0);
}

TEST(FailoverTest, AnOldStoreHaltsTheCellAndRecoveryReusesNoIdOrEpoch) {
  RunningFleet fleet;
  const proto::Allocation kept = fleet.Create(100);
  fleet.RunFor(milliseconds(10));
  const MemoryStore backup = fleet.store;
  fleet.RestartSwitch(kept.switch_id());
  const proto::Allocation forgotten_epoch = fleet.WaitUntilServing(kept, 2);
  const proto::Allocation forgotten = fleet.Create(100);
  fleet.store = backup;
  RestartAllReplicas(fleet);

  EXPECT_THAT(fleet.Run(MakeCreate(100)), FailsWith(StatusCode::kFailedPrecondition, "ahead of"));
  fleet.KillReplica(*fleet.FindLeader());
  EXPECT_THAT(fleet.Run(MakeDelete(kept)), FailsWith(StatusCode::kFailedPrecondition, "halted"));
  EXPECT_THAT(fleet.Run(MakeGet(forgotten)), FailsWith(StatusCode::kFailedPrecondition, "halted"));
  proto::LedgerRequest list = MakeOperatorRequest();
  list.mutable_list();
  EXPECT_THAT(fleet.Run(list), FailsWith(StatusCode::kFailedPrecondition, "halted"));
  EXPECT_EQ(fleet.Increment(forgotten), 1);

  // The new epoch waits for every switch, because any of them may hold the old one.
  fleet.GetSwitch(forgotten_epoch.switch_id()).is_isolated = true;
  EXPECT_OK(GetStatus(fleet.Run(MakeRecover())));
  fleet.RunFor(seconds(4));
  EXPECT_EQ(fleet.watched_allocations[kept.id()].epoch(), forgotten_epoch.epoch());
  fleet.GetSwitch(forgotten_epoch.switch_id()).is_isolated = false;
  const proto::Allocation recovered = fleet.WaitUntilServing(kept);
  EXPECT_GT(recovered.epoch(), forgotten_epoch.epoch());
  EXPECT_NE(recovered.token(), kept.token());
  EXPECT_GT(recovered.revision(), forgotten_epoch.revision());
  EXPECT_GT(fleet.Create(100).id(), forgotten.id());
  EXPECT_EQ(fleet.Increment(forgotten), std::nullopt);
  fleet.WaitUntilSwitchesAreUp();
  fleet.ExpectConsistent();
}

void SetIsolated(TestFleet& fleet, std::initializer_list<SwitchId> switch_ids, bool is_isolated) {
  for (const SwitchId id : switch_ids) fleet.GetSwitch(id).is_isolated = is_isolated;
}

// The old store then gains more terms and renewals than it had lost.
TEST(FailoverTest, AnOldStoreAnswersNothingWhileItsSwitchesAreSilent) {
  for (const bool restarts_replicas : {true, false}) {
    RunningFleet fleet;
    const MemoryStore backup = fleet.store;
    const proto::Allocation forgotten = fleet.CreateInRack(0, 100, 1);
    fleet.RunFor(milliseconds(200));
    SetIsolated(fleet, {1, 2, 3, 4, 5, 6}, true);
    fleet.store = backup;
    if (restarts_replicas) RestartAllReplicas(fleet);
    const auto get = fleet.Submit(MakeGet(forgotten));
    for (int round = 0; round < 3; ++round) {
      fleet.RunFor(seconds(2));
      ASSERT_TRUE(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }));
      fleet.RestartReplica(*fleet.FindLeader());
    }
    EXPECT_THAT(fleet.GetCellStatus().wait_reason(),
                testing::HasSubstr("silent: 1, 2, 3, 4, 5, 6"));
    EXPECT_FALSE(get->response);
    // This switch never heard of the allocation.
    SetIsolated(fleet, {6}, false);
    EXPECT_THAT(fleet.Wait(get), FailsWith(StatusCode::kFailedPrecondition, "ahead of the store"));
  }
}

TEST(FailoverTest, AColdStartWaitsForTheVotersThatTheOperatorHasNotRemoved) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.CreateInRack(0, 100, 1);
  for (const SwitchId id : {3, 4, 5, 6}) fleet.KillSwitch(id);
  RestartAllReplicas(fleet);
  const auto get = fleet.Submit(MakeGet(allocation));
  for (const SwitchId id : {3, 4, 5}) {
    fleet.RunFor(seconds(1));
    EXPECT_FALSE(get->response);
    proto::LedgerRequest removal = MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_REMOVE, id);
    removal.mutable_change_switch()->set_force(true);
    EXPECT_OK(GetStatus(fleet.Run(removal)));
  }
  EXPECT_EQ(fleet.Wait(get).allocation().epoch(), 1);
}

TEST(FailoverTest, AColdStartEndsOnAReplicaThatReachesTheSwitches) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  fleet.GetReplica(*fleet.FindLeader()).is_isolated = true;
  RestartAllReplicas(fleet);
  EXPECT_EQ(fleet.Get(allocation).epoch(), 1);
}

TEST(FailoverTest, AnOrdinaryElectionWaitsForNoSwitch) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  fleet.RunFor(milliseconds(200));
  SetIsolated(fleet, {1, 2, 3, 4, 5, 6}, true);
  fleet.KillReplica(*fleet.FindLeader());
  EXPECT_EQ(fleet.Get(allocation).id(), allocation.id());
}

TEST(FailoverTest, AnEmptyStoreHaltsTheCellAndClearsNoSwitch) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  fleet.store = {};
  RestartAllReplicas(fleet);
  fleet.RunFor(seconds(3));
  EXPECT_THAT(fleet.GetCellStatus().halt_reason(), testing::HasSubstr("ahead of the store"));
  EXPECT_EQ(fleet.Increment(allocation), 1);
  EXPECT_OK(GetStatus(fleet.Run(MakeRecover())));
  fleet.WaitUntilSwitchesAreUp();
  EXPECT_GT(fleet.Create(100).id(), allocation.id());
  fleet.ExpectConsistent();
}

TEST(QueueDeadlineTest, AFailoverToAReplicaWithAnotherWallClockKeepsTheTimeout) {
  for (const int64_t lead_ms : {-600'000, 600'000}) {
    RunningFleet fleet({.switches_per_cell = 1});
    fleet.Create(kStageWords, kStageCount);
    proto::LedgerRequest request = MakeCreate(100);
    request.mutable_create()->set_queue_timeout_ms(10'000);
    const TimePoint start_time = fleet.now();
    const auto call = fleet.Submit(request);
    fleet.RunFor(seconds(3));
    fleet.KillReplica(fleet.FindLeader().value_or(0));
    for (uint32_t id = 1; id <= 3; ++id) fleet.wall_clock_leads_ms[id] = lead_ms;
    EXPECT_THAT(fleet.Wait(call), FailsWith(StatusCode::kResourceExhausted, ""));
    EXPECT_NEAR((fleet.now() - start_time) / milliseconds(1), 10'000, 100);
  }
}

}  // namespace
}  // namespace capsule::allocator
