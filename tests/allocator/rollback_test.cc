// Rollbacks of the whole store that undo only its last acknowledged change.
#include <gtest/gtest-spi.h>

#include <set>

#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

using testing::HasSubstr;

class RollbackTest : public testing::Test {
 protected:
  void RestartReplicas() {
    for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet_.RestartReplica(id);
  }

  // The store loses `request` in the step that acknowledges it, before a periodic probe has dated
  // it.
  void RunAndRollBack(const proto::LedgerRequest& request) {
    fleet_.RunFor(milliseconds(200));
    const MemoryStore saved = fleet_.store;
    fleet_.node_message_filter = [](const auto& message) {
      return !message.has_probe() || message.probe().sequence() != 0;
    };
    ASSERT_OK(GetStatus(fleet_.Run(request)));
    fleet_.store = saved;
    RestartReplicas();
    fleet_.node_message_filter = nullptr;
  }

  void ExpectHalt() {
    fleet_.RunFor(seconds(1));
    EXPECT_THAT(fleet_.GetCellStatus().halt_reason(), HasSubstr("ahead of the store"));
  }

  // Ends the isolation of all others.
  void IsolateSwitches(const std::set<SwitchId>& switch_ids) {
    for (SwitchId id = 1; id <= fleet_.switch_count(); ++id) {
      fleet_.GetSwitch(id).is_isolated = switch_ids.contains(id);
    }
  }

  // Expects no answer while the switches are isolated, and a halt afterwards.
  void ExpectWaitAndHalt() {
    const auto get = fleet_.Submit(MakeGet(allocation_));
    fleet_.RunFor(seconds(4));
    EXPECT_EQ(get->response, std::nullopt);
    IsolateSwitches({});
    ExpectHalt();
  }

  void DrainSwitch(SwitchId switch_id) {
    ASSERT_OK(GetStatus(
        fleet_.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, switch_id))));
  }

  proto::LedgerRequest MakeMetadataUpdate() {
    proto::LedgerRequest update = MakeUpdate(allocation_);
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
  proto::LedgerRequest barrier = MakeOperatorRequest();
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

// Such a change has not been acknowledged.
TEST_F(RollbackTest, HaltsWhenTheOnlySwitchThatKnowsTheChangeReturns) {
  fleet_.RunFor(milliseconds(200));
  const MemoryStore saved = fleet_.store;
  fleet_.node_message_filter = [](const auto& message) { return !message.has_probe(); };
  fleet_.SubmitTo(*fleet_.FindLeader(), MakeResize(allocation_, {200}));
  fleet_.RunFor(milliseconds(20));
  fleet_.store = saved;
  fleet_.watched_allocations.clear();
  RestartReplicas();
  fleet_.node_message_filter = nullptr;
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

// All of it happens within kCommitTimeout.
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
  ExpectHalt();
}

TEST_F(RollbackTest, ARestartOfMostMembersOfTheStoreIsAColdStart) {
  fleet_.RunFor(seconds(1));
  const uint32_t stale_id = *fleet_.FindLeader() % TestFleet::kReplicaCount + 1;
  TestFleet::Replica& stale = fleet_.GetReplica(stale_id);
  stale.store_access = TestFleet::StoreAccess::kLosesRequests;
  const MemoryStore saved = fleet_.store;
  fleet_.RunChange(MakeMetadataUpdate());
  IsolateSwitches({1, 2, 3, 4, 5, 6});
  fleet_.store = saved;
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
    if (id == stale_id) continue;
    fleet_.KillReplica(id);
    stale.authority->HandleMemberStart(stale.now, id, TestFleet::kReplicaCount);
  }
  stale.store_access = TestFleet::StoreAccess::kNormal;
  ExpectWaitAndHalt();
}

TEST_F(RollbackTest, NoSetOfSwitchesConfirmsALostChange) {
  for (uint32_t mask = 0; mask < 64; ++mask) {
    RunningFleet fleet;
    fleet.RunFor(milliseconds(200));
    const MemoryStore saved = fleet.store;
    const proto::Allocation allocation = fleet.Create(100);
    fleet.store = saved;
    for (SwitchId id = 1; id <= 6; ++id)
      fleet.GetSwitch(id).is_isolated = (mask >> (id - 1) & 1) != 0;
    for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.RestartReplica(id);
    const auto get = fleet.Submit(MakeGet(allocation));
    if (fleet.RunUntil([&] { return get->response.has_value(); }, seconds(1))) {
      EXPECT_THAT(*get->response, FailsWith(StatusCode::kFailedPrecondition, "halted")) << mask;
    }
  }
}

TEST_F(RollbackTest, TheLastVoterDoesNotConfirmTheLossOfAChangeThatTheOthersAcknowledged) {
  for (const SwitchId switch_id : {2, 3, 4, 5, 6}) fleet_.KillSupervisedSwitch(switch_id);
  fleet_.RunFor(seconds(3));
  IsolateSwitches({1});
  const MemoryStore saved = fleet_.store;
  for (const SwitchId switch_id : {2, 3, 4, 5, 6}) fleet_.RestartSwitch(switch_id);
  fleet_.RunFor(milliseconds(10));
  fleet_.RunChange(MakeMetadataUpdate());
  fleet_.store = saved;
  fleet_.watched_allocations.clear();
  IsolateSwitches({2, 3, 4, 5, 6});
  RestartReplicas();
  ExpectWaitAndHalt();
}

// Bit N - 1 of the parameter isolates switch N after the rollback.
class LastVoterTest : public RollbackTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(IsolatedSwitches, LastVoterTest, testing::Range(0, 64));

TEST_P(LastVoterTest, NoSetOfSwitchesConfirmsTheLossOfADrainAndAFailover) {
  for (const SwitchId switch_id : {2, 3, 4, 5, 6}) fleet_.KillSupervisedSwitch(switch_id);
  fleet_.RunFor(seconds(3));
  IsolateSwitches({1});
  const MemoryStore saved = fleet_.store;
  for (const SwitchId switch_id : {2, 3, 4, 5, 6}) fleet_.RestartSwitch(switch_id);
  fleet_.RunFor(milliseconds(10));
  const auto drain = fleet_.Submit(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 6));
  fleet_.RunFor(seconds(4));
  fleet_.RestartReplica(*fleet_.FindLeader());
  fleet_.RunFor(seconds(4));
  ASSERT_OK(GetStatus(fleet_.Wait(drain)));
  fleet_.store = saved;
  fleet_.watched_allocations.clear();
  for (SwitchId id = 1; id <= 6; ++id) {
    fleet_.GetSwitch(id).is_isolated = (GetParam() >> (id - 1) & 1) != 0;
  }
  RestartReplicas();
  // Only switches 2 to 6 know of the drain.
  if (GetParam() >> 1 == 0b11111) return ExpectWaitAndHalt();
  const auto get = fleet_.Submit(MakeGet(allocation_));
  ExpectHalt();
  EXPECT_THAT(fleet_.Wait(get), FailsWith(StatusCode::kFailedPrecondition, "halted"));
}

TEST_F(RollbackTest, AMinorityThatReturnsAcknowledgesNothingWithoutTheLastVoter) {
  for (const SwitchId switch_id : {2, 3, 4, 5, 6}) fleet_.KillSupervisedSwitch(switch_id);
  fleet_.RunFor(seconds(3));
  IsolateSwitches({1});
  for (const SwitchId switch_id : {5, 6}) fleet_.RestartSwitch(switch_id);
  const auto drain = fleet_.Submit(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 6));
  EXPECT_THAT(fleet_.Wait(drain), FailsWith(StatusCode::kFailedPrecondition, "most voters"));
  fleet_.RestartReplica(*fleet_.FindLeader());
  const auto update = fleet_.Submit(MakeMetadataUpdate());
  fleet_.RunFor(seconds(8));
  EXPECT_FALSE(update->response && GetStatus(*update->response).ok());
  IsolateSwitches({});
  for (const SwitchId switch_id : {2, 3, 4}) fleet_.RestartSwitch(switch_id);
  fleet_.RunFor(seconds(1));
  DrainSwitch(6);
}

TEST_F(RollbackTest, TheVotersEndAStaggeredPowerLoss) {
  for (const SwitchId switch_id : {6, 5, 4, 3, 2, 1}) {
    fleet_.KillSwitch(switch_id);
    fleet_.RunFor(seconds(3));
  }
  RestartReplicas();
  for (const SwitchId switch_id : {1, 2, 3, 4, 5}) fleet_.RestartSwitch(switch_id);
  fleet_.RunFor(seconds(6));
  fleet_.Create(100);
  RestartReplicas();
  fleet_.Create(100);
  EXPECT_EQ(fleet_.watched_allocations[allocation_.id()].epoch(), 2);
}

TEST_F(RollbackTest, DrainedSwitchesCountTowardTheQuorum) {
  for (const SwitchId switch_id : {2, 3, 4}) DrainSwitch(switch_id);
  for (const SwitchId switch_id : {5, 6}) fleet_.KillSwitch(switch_id);
  fleet_.RunFor(seconds(3));
  fleet_.RunChange(MakeMetadataUpdate());
}

// An expected failure for the known issue B176.
TEST_F(RollbackTest, AColdStartAwaitsNoSwitchThatWasDrainedAndStopped) {
  for (const SwitchId switch_id : {3, 4, 5, 6}) {
    DrainSwitch(switch_id);
    fleet_.KillSupervisedSwitch(switch_id);
  }
  fleet_.RunFor(seconds(3));
  RestartReplicas();
  fleet_.RunFor(seconds(3));
  const std::string wait_reason = fleet_.GetCellStatus().wait_reason();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wait_reason, ""), "cold start");
}

TEST(RollbackInSmallCellsTest, ChangesAndColdStartsNeedOnlyMostVoters) {
  for (const uint32_t switch_count : {2, 3}) {
    RunningFleet fleet({.switches_per_cell = switch_count});
    fleet.KillSwitch(2);
    fleet.RunFor(seconds(3));
    fleet.Create(100);
    for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.RestartReplica(id);
    fleet.Create(100);
  }
}

TEST_F(RollbackTest, ARefillOfTheTenantLogEvictsNoNewerChange) {
  control::SimulatedSwitch& holder = *fleet_.GetSwitch(1).process;
  const auto send_entry = [&](size_t unix_us) {
    proto::NodeMessage message;
    message.set_tenant_log_entry(std::to_string(unix_us));
    message.set_tenant_change_unix_us(static_cast<int64_t>(unix_us));
    holder.Deliver({}, message);
  };
  send_entry(99'999);
  for (size_t unix_us = 1; unix_us <= control::kMaxTenantLogEntries; ++unix_us) {
    send_entry(unix_us);
    send_entry(unix_us);
  }
  proto::NodeMessage read;
  read.set_read_tenant_log(1);
  holder.Deliver({}, read);
  holder.Poll();
  std::set<std::string> entries;
  for (const control::OutgoingMessage& outgoing : holder.TakePeerMessages()) {
    for (const std::string& entry : outgoing.message.tenant_log().entries()) entries.insert(entry);
  }
  EXPECT_EQ(entries.size(), control::kMaxTenantLogEntries);
  EXPECT_TRUE(entries.contains("99999"));
  EXPECT_FALSE(entries.contains("1"));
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

TEST_F(RollbackTest, AChangeWaitsWhileMostSwitchesAreSilentAndNotRemoved) {
  fleet_.node_message_filter = [](const auto& message) { return !message.has_configure(); };
  fleet_.RunChange(MakeMetadataUpdate());
  IsolateSwitches({3, 4, 5, 6});
  const proto::LedgerRequest request = MakeMetadataUpdate();
  EXPECT_THAT(fleet_.Wait(fleet_.SubmitTo(*fleet_.FindLeader(), request)),
              FailsWith(StatusCode::kUnavailable, "silent: 3, 4, 5."));
  const auto update = fleet_.Submit(request);
  const auto unforced_removal =
      fleet_.Submit(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_REMOVE, 3));
  for (const SwitchId switch_id : {5, 4, 3}) {
    fleet_.RunFor(seconds(3));
    EXPECT_EQ(update->response, std::nullopt);
    EXPECT_EQ(unforced_removal->response, std::nullopt);
    proto::LedgerRequest removal =
        MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_REMOVE, switch_id);
    removal.mutable_change_switch()->set_force(true);
    EXPECT_OK(GetStatus(fleet_.Run(removal)));
  }
  EXPECT_OK(GetStatus(fleet_.Wait(update)));
  EXPECT_THAT(fleet_.Wait(unforced_removal), FailsWith(StatusCode::kNotFound, "not registered"));
}

// The parameter selects the change. Its switch fails before any leader hears from it again.
class LostCompletionTest : public RollbackTest, public testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Changes, LostCompletionTest,
                         testing::Values("create", "growth", "shrink", "move"));

TEST_P(LostCompletionTest, NoticesTheLossOfTheLastCommitOfAnAcknowledgedChange) {
  const proto::Allocation movable = fleet_.CreateOn(2, 1000);
  proto::LedgerRequest request = MakeCreate(100);
  request.mutable_create()->mutable_spec()->mutable_racks()->add_allowed_racks(3);
  if (GetParam() == "growth") request = MakeResize(movable, {2000});
  if (GetParam() == "shrink") request = MakeResize(movable, {1});
  if (GetParam() == "move") request = MakeMove(movable, 4);
  fleet_.RunFor(milliseconds(200));
  fleet_.node_message_filter = [](const auto& message) {
    return !message.has_probe() || message.probe().sequence() != 0;
  };
  std::vector<MemoryStore> stores{fleet_.store};
  const auto call = fleet_.Submit(request);
  ASSERT_TRUE(fleet_.RunUntil([&] {
    if (fleet_.store.revision != stores.back().revision) stores.push_back(fleet_.store);
    return call->response.has_value();
  }));
  ASSERT_OK(GetStatus(*call->response));
  fleet_.store = stores.at(stores.size() - 2);
  fleet_.watched_allocations.clear();
  RestartReplicas();
  fleet_.KillSupervisedSwitch(call->response->change().allocation().switch_id());
  fleet_.node_message_filter = nullptr;
  ExpectHalt();
}

TEST_F(RollbackTest, ACellWithoutAQuorumSaysSoAndBeginsNoChange) {
  IsolateSwitches({3, 4, 5, 6});
  fleet_.RunFor(seconds(8));
  EXPECT_THAT(fleet_.GetCellStatus().wait_reason(), HasSubstr("silent: 3, 4, 5."));
  EXPECT_THAT(fleet_.Run(MakeDelete(allocation_)),
              FailsWith(StatusCode::kFailedPrecondition, "silent: 3, 4, 5."));
  IsolateSwitches({});
  fleet_.RunFor(seconds(1));
  EXPECT_EQ(fleet_.GetCellStatus().wait_reason(), "");
  fleet_.RunChange(MakeMetadataUpdate());
}

}  // namespace
}  // namespace capsule::allocator
