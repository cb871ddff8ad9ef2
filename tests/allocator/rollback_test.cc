// Rollbacks of the whole store that undo only its last acknowledged change.
#include <gtest/gtest-spi.h>

#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

using testing::HasSubstr;

class RollbackTest : public testing::Test {
 protected:
  void RestartReplicas() {
    for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet_.RestartReplica(id);
  }

  // The store loses `request` in the step that acknowledges it, before any probe has dated it.
  void RunAndRollBack(const proto::CellRequest& request) {
    fleet_.RunFor(milliseconds(200));
    const MemoryStore saved = fleet_.store;
    fleet_.node_message_filter = [](const auto& message) { return !message.has_probe(); };
    ASSERT_OK(GetStatus(fleet_.Run(request)));
    fleet_.store = saved;
    RestartReplicas();
    fleet_.node_message_filter = nullptr;
  }

  void ExpectHalt() {
    fleet_.RunFor(seconds(1));
    EXPECT_THAT(fleet_.GetCellStatus().halt_reason(), HasSubstr("ahead of the store"));
  }

  proto::CellRequest MakeMetadataUpdate() {
    proto::CellRequest update = MakeUpdate(allocation_);
    update.mutable_update()->set_metadata("pool");
    return update;
  }

  RunningFleet fleet_;
  const proto::Allocation allocation_ = fleet_.CreateInRack(0, 100);
};

TEST_F(RollbackTest, NoticesALostMetadataUpdate) {
  RunAndRollBack(MakeMetadataUpdate());
  ExpectHalt();
}

TEST_F(RollbackTest, NoticesALostDrain) {
  RunAndRollBack(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 6));
  ExpectHalt();
}

TEST_F(RollbackTest, NoticesALostTenantChange) {
  proto::CellRequest barrier = MakeOperatorRequest();
  barrier.mutable_report_barrier();
  RunAndRollBack(barrier);
  ExpectHalt();
}

TEST_F(RollbackTest, NoticesALostDeletionOfAnAllocationWithoutASwitch) {
  fleet_.KillSwitch(allocation_.switch_id());
  fleet_.RunFor(seconds(5));
  RunAndRollBack(MakeDelete(allocation_));
  ExpectHalt();
}

TEST_F(RollbackTest, HaltsWhenTheOnlySwitchThatKnowsTheChangeReturns) {
  RunAndRollBack(MakeResize(allocation_, {200}));
  fleet_.GetSwitch(allocation_.switch_id()).is_isolated = true;
  for (int round = 0; round < 2; ++round) {
    fleet_.RunFor(seconds(3));
    for (int index = 0; index < 10; ++index) fleet_.Create(100);
    RestartReplicas();
  }
  fleet_.RunFor(seconds(1));
  fleet_.GetSwitch(allocation_.switch_id()).is_isolated = false;
  ExpectHalt();
}

TEST_F(RollbackTest, ElectionsDuringTheColdStartHideNothing) {
  RunAndRollBack(MakeMetadataUpdate());
  fleet_.node_message_filter = [](const auto&) { return false; };
  for (int round = 0; round < 3; ++round) {
    fleet_.RunFor(milliseconds(300));
    RestartReplicas();
  }
  fleet_.node_message_filter = nullptr;
  ExpectHalt();
}

TEST_F(RollbackTest, AReplicaThatWasCutOffVouchesForNoStore) {
  fleet_.RunFor(seconds(1));
  const uint32_t stale_id = *fleet_.FindLeader();
  fleet_.GetReplica(stale_id).store_access = TestFleet::StoreAccess::kLosesRequests;
  fleet_.RunFor(milliseconds(10));
  const MemoryStore saved = fleet_.store;
  fleet_.RunFor(seconds(3));
  fleet_.Create(100);
  fleet_.node_message_filter = [](const auto&) { return false; };
  fleet_.store = saved;
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
    if (id != stale_id) fleet_.KillReplica(id);
  }
  fleet_.GetReplica(stale_id).store_access = TestFleet::StoreAccess::kNormal;
  fleet_.RunFor(seconds(60));
  fleet_.node_message_filter = nullptr;
  ExpectHalt();
}

// An expected failure for the known issue B148: all of it happens within kCommitTimeout.
TEST_F(RollbackTest, AReplicaThatWasCutOffBrieflyConfirmsNoStore) {
  fleet_.RunFor(seconds(1));
  const uint32_t stale_id = *fleet_.FindLeader() % TestFleet::kReplicaCount + 1;
  fleet_.GetReplica(stale_id).store_access = TestFleet::StoreAccess::kLosesRequests;
  const MemoryStore saved = fleet_.store;
  fleet_.Create(100);
  fleet_.node_message_filter = [](const auto&) { return false; };
  fleet_.store = saved;
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
    if (id != stale_id) fleet_.KillReplica(id);
  }
  fleet_.GetReplica(stale_id).store_access = TestFleet::StoreAccess::kNormal;
  fleet_.RunFor(seconds(60));
  fleet_.node_message_filter = nullptr;
  EXPECT_NONFATAL_FAILURE(ExpectHalt(), "ahead of the store");
}

// They may have returned in the part of the ledger that is lost.
TEST_F(RollbackTest, AColdStartAlsoAwaitsTheSwitchesThatTheLedgerHasAsDown) {
  for (const SwitchId switch_id : {3, 4, 5, 6}) fleet_.KillSupervisedSwitch(switch_id);
  fleet_.RunFor(seconds(3));
  RestartReplicas();
  fleet_.RunFor(seconds(1));
  EXPECT_NE(fleet_.GetCellStatus().wait_reason(), "");
  fleet_.RestartSwitch(3);
  fleet_.RunFor(seconds(1));
  EXPECT_EQ(fleet_.GetCellStatus().wait_reason(), "");
}

TEST_F(RollbackTest, AWaitingCellAcceptsTheAddressesOfAnAddedSwitch) {
  fleet_.node_message_filter = [](const auto&) { return false; };
  RestartReplicas();
  proto::CellRequest request = MakeOperatorRequest();
  *request.mutable_announce_switch() = fleet_.GetSwitch(1).spec;
  EXPECT_OK(GetStatus(fleet_.Run(request)));
}

TEST_F(RollbackTest, ASwitchThatMissedTheColdStartOfACurrentStoreRejoins) {
  fleet_.GetSwitch(6).is_isolated = true;
  RestartReplicas();
  fleet_.RunFor(seconds(3));
  fleet_.GetSwitch(6).is_isolated = false;
  fleet_.WaitUntilSwitchesAreUp();
  RestartReplicas();
  EXPECT_EQ(fleet_.Increment(fleet_.CreateOn(6, 100)), 1);
  fleet_.ExpectConsistent();
}

TEST_F(RollbackTest, AChangeThatNeedsNoSwitchIsAnsweredWhenNoneReports) {
  fleet_.node_message_filter = [](const auto& message) { return !message.has_configure(); };
  fleet_.RunChange(MakeMetadataUpdate());
  fleet_.node_message_filter = [](const auto&) { return false; };
  fleet_.RunChange(MakeMetadataUpdate());
}

}  // namespace
}  // namespace capsule::allocator
