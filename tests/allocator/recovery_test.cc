// Recoveries of several cells from a store that lacks moves and switches.
#include <gtest/gtest-spi.h>

#include "allocator/partition_fixture.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

using testing::HasSubstr;

const FleetShape kTwoCells{.switches_per_cell = 3, .cell_count = 2};

void RestoreStore(RunningFleet& fleet, const MemoryStore& backup) {
  fleet.store = backup;
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.RestartReplica(id);
}

void RestoreAndRecover(RunningFleet& fleet, const MemoryStore& backup) {
  fleet.RestoreBackup(backup);
  ASSERT_OK(GetStatus(fleet.Run(MakeRecover())));
}

// The earlier epoch must stop answering before the allocation serves again.
void ExpectFenceBeforeNewEpoch(RunningFleet& fleet, const proto::Allocation& earlier) {
  const proto::Allocation recovered = fleet.WaitUntilServing(earlier, earlier.epoch() + 1);
  EXPECT_EQ(fleet.Increment(recovered), 1);
  EXPECT_EQ(fleet.Increment(earlier), std::nullopt);
}

void ExpectNoLossNotice(RunningFleet& fleet, const proto::Allocation& allocation) {
  EXPECT_EQ(fleet.watched_allocations[allocation.id()].epoch(), allocation.epoch());
  for (const proto::LedgerRequest& request : {MakeGet(allocation), MakeResize(allocation, {1})}) {
    const auto call = fleet.Submit(request);
    fleet.RunFor(milliseconds(200));
    EXPECT_FALSE(call->response.has_value());
  }
}

TEST(RecoveryTest, RenewsAnAllocationFromEveryStepOfAMoveBetweenCells) {
  for (int step_count = 0, steps_after_answer = 0; steps_after_answer < 2; ++step_count) {
    SCOPED_TRACE(step_count);
    RunningFleet fleet(kTwoCells);
    const auto move = fleet.Submit(MakeMove(fleet.CreateOn(1, 100), 4));
    fleet.RunFor(step_count * kStepDuration);
    steps_after_answer += move->response.has_value();
    const MemoryStore backup = fleet.store;
    const proto::Allocation moved = fleet.Wait(move).change().allocation();
    fleet.RestartSwitch(4);
    const proto::Allocation forgotten = fleet.WaitUntilServing(moved, 2);

    RestoreAndRecover(fleet, backup);
    const proto::Allocation recovered = fleet.WaitUntilServing(moved, 2);
    ASSERT_GT(recovered.epoch(), forgotten.epoch());
    EXPECT_GT(recovered.revision(), forgotten.revision());
    EXPECT_NE(recovered.token(), forgotten.token());
    EXPECT_EQ(recovered.epoch() - recovered.skipped_epoch_count(), 2);
    fleet.ExpectConsistent();
  }
}

TEST(RecoveryTest, ANewEpochWaitsForTheSwitchesOfOtherCells) {
  RunningFleet fleet(kTwoCells);
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  fleet.RunFor(milliseconds(200));
  const MemoryStore backup = fleet.store;
  const proto::Allocation moved = fleet.RunChange(MakeMove(allocation, 4)).allocation();
  fleet.node_message_filter = [](const proto::NodeMessage& message) {
    return message.heartbeat().switch_id() != 4;
  };
  RestoreAndRecover(fleet, backup);
  fleet.RunFor(seconds(5));
  ExpectNoLossNotice(fleet, allocation);
  EXPECT_THAT(fleet.GetCellStatus().wait_reason(), HasSubstr("empty: 4."));
  fleet.node_message_filter = nullptr;
  ExpectFenceBeforeNewEpoch(fleet, moved);
}

TEST(RecoveryTest, RegistersAndEmptiesASwitchThatWasAddedAfterTheBackup) {
  RunningFleet fleet;
  ASSERT_OK(GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_REMOVE, 6))));
  const proto::Allocation allocation = fleet.Create(100);
  fleet.RunFor(seconds(3));
  const MemoryStore backup = fleet.store;
  proto::LedgerRequest addition = MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_ADD, 6);
  *addition.mutable_change_switch()->mutable_spec() = fleet.GetSwitch(6).spec;
  addition.mutable_change_switch()->set_skip_fill(true);
  ASSERT_OK(GetStatus(fleet.Run(addition)));
  fleet.WaitUntilSwitchesAreUp();
  const proto::Allocation moved = fleet.RunChange(MakeMove(allocation, 6)).allocation();

  RestoreAndRecover(fleet, backup);
  ExpectFenceBeforeNewEpoch(fleet, moved);
  EXPECT_EQ(fleet.GetCellStatus().switches_size(), 6);
  fleet.ExpectConsistent();
}

TEST(RecoveryTest, ANewEpochWaitsForAnIncarnationThatTheBackupDoesNotKnow) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  fleet.RunFor(milliseconds(200));
  const MemoryStore backup = fleet.store;
  fleet.RestartSwitch(6);
  fleet.RunFor(seconds(1));
  const proto::Allocation moved = fleet.RunChange(MakeMove(allocation, 6)).allocation();
  const uint64_t incarnation = fleet.GetCellStatus().switches(5).incarnation();
  fleet.node_message_filter = [incarnation](const proto::NodeMessage& message) {
    return message.configure().incarnation() != incarnation;
  };
  RestoreAndRecover(fleet, backup);
  fleet.RunFor(seconds(5));
  ExpectNoLossNotice(fleet, allocation);
  fleet.node_message_filter = nullptr;
  ExpectFenceBeforeNewEpoch(fleet, moved);
}

TEST(RecoveryTest, ALateRequestDoesNotRecoverAgain) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  RestoreAndRecover(fleet, fleet.store);
  const proto::Allocation recovered = fleet.WaitUntilServing(allocation, 2);
  EXPECT_THAT(fleet.Run(MakeRecover()), FailsWith(StatusCode::kCancelled, ""));
  EXPECT_EQ(fleet.Get(allocation).epoch(), recovered.epoch());
}

TEST(RecoveryTest, ARollbackToTheMiddleOfARecoveryHaltsTheCell) {
  RunningFleet fleet;
  RestoreAndRecover(fleet, fleet.store);
  const MemoryStore recovering = fleet.store;
  fleet.Create(100);
  fleet.store = recovering;
  fleet.KillSwitch(6);
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.RestartReplica(id);
  fleet.RunFor(seconds(1));
  EXPECT_THAT(fleet.GetCellStatus().halt_reason(), HasSubstr("ahead of the store"));
}

TEST(RecoveryTest, ARollbackBetweenTwoSlicesOfARecoveryReusesNoEpoch) {
  RunningFleet fleet({.max_slice_work = 1});
  const proto::Allocation first = fleet.Create(100);
  for (int count = 0; count < 20; ++count) fleet.Create(100);
  fleet.RestoreBackup(fleet.store);
  const std::string key = GetAllocationKey(first.id());
  const std::string saved_value = fleet.store.values.at(key);
  const auto call = fleet.Submit(MakeRecover());
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.store.values.at(key) != saved_value; }));
  const MemoryStore interrupted = fleet.store;
  const auto other_call = fleet.Submit(MakeRecover());
  ASSERT_OK(GetStatus(fleet.Wait(call)));
  EXPECT_THAT(fleet.Wait(other_call), FailsWith(StatusCode::kCancelled, "another call"));
  const proto::Allocation recovered = fleet.WaitUntilServing(first, 2);

  RestoreStore(fleet, interrupted);
  fleet.RunFor(seconds(2));
  EXPECT_THAT(fleet.GetCellStatus().halt_reason(), HasSubstr("a recovery has begun"));
  ASSERT_OK(GetStatus(fleet.Run(call->request)));

  const proto::Allocation next = fleet.WaitUntilServing(first, 2);
  EXPECT_GT(next.epoch(), recovered.epoch());
  EXPECT_NE(next.token(), recovered.token());
}

TEST(RecoveryTest, ASecondRecoveryReusesNoEpochOfACrashLoop) {
  RunningFleet fleet;
  proto::Allocation allocation = fleet.Create(100);
  const MemoryStore backup = fleet.store;
  RestoreAndRecover(fleet, backup);
  for (int crash_count = 0; crash_count < 30; ++crash_count) {
    if (crash_count > 0) fleet.RestartSwitch(allocation.switch_id());
    allocation = fleet.WaitUntilServing(allocation, allocation.epoch() + 1);
  }
  RestoreAndRecover(fleet, backup);
  EXPECT_GT(fleet.WaitUntilServing(allocation, 2).epoch(), allocation.epoch());
}

proto::Allocation ClearManaged(RunningFleet& fleet, const proto::Allocation& allocation) {
  proto::LedgerRequest clear = MakeUpdate(allocation);
  clear.mutable_update()->set_cleared_epoch(allocation.epoch());
  return fleet.RunChange(clear).allocation();
}

proto::Allocation CreateManaged(RunningFleet& fleet) {
  proto::LedgerRequest create = MakeCreate(100);
  create.mutable_create()->mutable_spec()->set_is_managed(true);
  return fleet.RunChange(create).allocation();
}

TEST(RecoveryTest, ASecondRecoveryReusesNoEpochOfAClear) {
  RunningFleet fleet;
  proto::Allocation allocation = CreateManaged(fleet);
  const MemoryStore backup = fleet.store;
  RestoreAndRecover(fleet, backup);
  allocation = fleet.WaitUntilServing(allocation, 2);
  for (int clear_count = 0; clear_count < 10; ++clear_count) {
    allocation = ClearManaged(fleet, allocation);
    ASSERT_LE(allocation.epoch(), fleet.GetUnixTimeMs() / 1000);
  }
  RestoreAndRecover(fleet, backup);
  EXPECT_GT(fleet.WaitUntilServing(allocation, 2).epoch(), allocation.epoch());
}

TEST(RecoveryTest, NeitherAGrowthNorAGroupPlacesAnEpochAheadOfTheClock) {
  for (const bool grows : {true, false}) {
    SCOPED_TRACE(grows);
    RunningFleet fleet;
    proto::LedgerRequest create = MakeCreate(100);
    create.mutable_create()->mutable_spec()->set_is_managed(true);
    proto::Allocation allocation;
    if (grows) {
      allocation = fleet.RunChange(create).allocation();
    } else {
      create.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
      allocation = fleet.RunChange(create).allocation();
      create.mutable_create()->set_request_id(MakeCreate(1).create().request_id());
      fleet.RunChange(create);
    }
    RestoreAndRecover(fleet, MemoryStore(fleet.store));
    fleet.RunFor(seconds(5));
    allocation = fleet.WaitUntilServing(allocation, 2);
    while (allocation.epoch() < fleet.GetUnixTimeMs() / 1000)
      allocation = ClearManaged(fleet, allocation);
    allocation = ClearManaged(fleet, allocation);

    fleet.KillSupervisedSwitch(allocation.switch_id());
    fleet.RunFor(milliseconds(100));
    if (grows) fleet.RunChange(MakeResize(allocation, {200}));

    const uint32_t epoch = fleet.WaitUntilServing(allocation, allocation.epoch() + 1).epoch();
    EXPECT_LE(epoch, fleet.GetUnixTimeMs() / 1000);
  }
}

TEST(RecoveryTest, ASlowWallClockReusesNoEpochOrId) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  const MemoryStore backup = fleet.store;
  RestoreAndRecover(fleet, backup);
  const uint32_t lost_epoch = fleet.WaitUntilServing(allocation, 2).epoch();
  const AllocationId lost_id = fleet.Create(100).id();
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id)
    fleet.wall_clock_leads_ms[id] = -600'000;

  RestoreAndRecover(fleet, backup);

  EXPECT_GT(fleet.WaitUntilServing(allocation, 2).epoch(), lost_epoch);
  EXPECT_GT(fleet.Create(100).id(), lost_id);
}

// Switch 1 is cut off with a few of its grantors.
class RestoreDuringPartitionTest : public PartitionTest {
 protected:
  bool AnswersAfterPartition() {
    fleet_.draw_link_delays = nullptr;
    return fleet_.RunUntil([&] { return fleet_.Increment(allocation_).has_value(); }, seconds(3));
  }
};

TEST_F(RestoreDuringPartitionTest, AHaltedCellRevivesNoLease) {
  const MemoryStore backup = fleet_.store;
  CutOff(ListSide(4));
  ExpectLossWithoutLateAnswer();
  RestoreStore(fleet_, backup);
  ASSERT_NE(fleet_.GetCellStatus().halt_reason(), "");
  EXPECT_FALSE(AnswersAfterPartition());
}

TEST_F(RestoreDuringPartitionTest, ARecoveryRevivesNoLeaseBeforeTheRemovals) {
  CutOff(ListSide(4));
  ExpectLossWithoutLateAnswer();
  fleet_.max_slices_per_step = 0;
  fleet_.draw_link_delays = nullptr;
  RestoreAndRecover(fleet_, MemoryStore(fleet_.store));
  EXPECT_FALSE(AnswersAfterPartition());
  fleet_.max_slices_per_step = UINT32_MAX;
  ExpectFenceBeforeNewEpoch(fleet_, allocation_);
}

// The expected failure of the known issue B378.
TEST_F(PartitionTest, HalfOfAHaltedCellResumesAfterAnOutageOfTheAllocators) {
  const MemoryStore backup = fleet_.store;
  fleet_.RunFor(seconds(1));
  RestoreStore(fleet_, backup);
  ASSERT_NE(fleet_.GetCellStatus().halt_reason(), "");
  const NodeSet survivors = ListSide(kSwitchCount / 2);
  for (SwitchId id = 1; id <= kSwitchCount; ++id) {
    if (!survivors.contains(&fleet_.GetSwitch(id))) fleet_.KillSwitch(id);
  }
  ASSERT_TRUE(ServesThroughout(seconds(3)));
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet_.KillReplica(id);
  fleet_.RunFor(seconds(2));
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet_.RestartReplica(id);
  fleet_.RunFor(seconds(3));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ServesThroughout(seconds(1))), "after 0 ms");
}

TEST(RecoveryTest, AHaltedCellPausesNoSwitchThatItsLedgerHasAsDown) {
  RunningFleet fleet;
  fleet.KillSupervisedSwitch(1);
  fleet.RunFor(seconds(1));
  const MemoryStore backup = fleet.store;
  fleet.RestartSwitch(1);
  fleet.WaitUntilSwitchesAreUp();
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  RestoreStore(fleet, backup);
  EXPECT_FALSE(fleet.RunUntil([&] { return !fleet.Increment(allocation); }, seconds(5)));
  EXPECT_NE(fleet.GetCellStatus().halt_reason(), "");
}

}  // namespace
}  // namespace capsule::allocator
