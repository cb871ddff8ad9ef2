// Every switch needs a lease, and the loss notice of a silent switch follows the end of that lease.
#include <algorithm>
#include <functional>
#include <random>

#include "allocator/partition_fixture.h"
#include "allocator_limits/limits.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

class LeaseEndTest : public PartitionTest {
 protected:
  explicit LeaseEndTest(uint32_t switch_count = kSwitchCount) : PartitionTest(switch_count) {}

  bool WaitForLoss(Duration timeout) {
    return fleet_.RunUntil(
        [this] { return fleet_.watched_allocations[allocation_.id()].epoch() > 1; }, timeout);
  }

  void ExpectNoAnswerAfterLoss(Duration timeout) {
    ASSERT_TRUE(WaitForLoss(timeout));
    EXPECT_FALSE(
        fleet_.RunUntil([this] { return fleet_.Increment(allocation_).has_value(); }, seconds(2)));
  }
};

// The parameter is the time in milliseconds from the partition to the crash of the leader.
class LeaseEndFailoverTest : public LeaseEndTest, public testing::WithParamInterface<int> {};

TEST_P(LeaseEndFailoverTest, TheNoticeFollowsTheLeaseOfASlowClockWithinTwoSeconds) {
  fleet_.GetSwitch(1).clock_rate = 0.95;
  CutOff({host_});
  fleet_.RunFor(milliseconds(GetParam()));
  fleet_.KillReplica(*fleet_.FindLeader());
  ExpectNoAnswerAfterLoss(milliseconds(1900 - GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Delays, LeaseEndFailoverTest, testing::Range(0, 1400, 100));

TEST_F(LeaseEndTest, AnElectionInTheStoreDoesNotDelayTheNotice) {
  const uint32_t leader_id = *fleet_.FindLeader();
  const auto set_follower_access = [&](TestFleet::StoreAccess access) {
    for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
      if (id != leader_id) fleet_.GetReplica(id).store_access = access;
    }
  };
  // The followers see the last head only when the store is back.
  set_follower_access(TestFleet::StoreAccess::kLosesRequests);
  fleet_.RunFor(kRenewalInterval + kTickInterval);
  fleet_.GetSwitch(1).clock_rate = 0.95;
  CutOff({host_});
  fleet_.KillReplica(leader_id);
  fleet_.RunFor(milliseconds(750));
  set_follower_access(TestFleet::StoreAccess::kNormal);
  ExpectNoAnswerAfterLoss(milliseconds(1150));
}

TEST_F(LeaseEndTest, ASilentSwitchOfAnEarlierReleaseIsLostOnlyByItsExit) {
  StoreWrite write;
  write.compare_key = GetSwitchKey(1);
  const std::string value =
      fleet_.store.Apply(StoreRead{0, write.compare_key, false}).entries.at(0).value;
  proto::SwitchRecord record;
  ASSERT_TRUE(record.ParseFromString(value));
  record.clear_protocol_version();
  write.expected_value = value;
  write.puts.push_back({write.compare_key, record.SerializeAsString()});
  fleet_.store.Apply(write);
  fleet_.KillReplica(*fleet_.FindLeader());
  fleet_.RunFor(seconds(2));
  CutOff({host_});
  EXPECT_FALSE(WaitForLoss(seconds(8)));
  fleet_.draw_link_delays = nullptr;
  fleet_.RunFor(seconds(1));
  EXPECT_EQ(fleet_.Increment(allocation_), 1);
  fleet_.KillSupervisedSwitch(1);
  EXPECT_TRUE(WaitForLoss(milliseconds(30)));
}

TEST_F(LeaseEndTest, TheNoticeOfARejectedPlacementFollowsItsRemoval) {
  bool has_rejected = false;
  bool drops_configures = true;
  fleet_.node_message_filter = [&](const proto::NodeMessage& message) {
    for (const proto::PlacementStatus& status : message.report().statuses()) {
      if (std::exchange(has_rejected, true)) break;
      // The fleet sends this same object.
      const_cast<proto::PlacementStatus&>(status).set_phase(proto::PlacementStatus::PHASE_REJECTED);
    }
    return !has_rejected || !drops_configures || !message.has_configure();
  };
  fleet_.Submit(MakeResize(allocation_, {200}));
  EXPECT_FALSE(WaitForLoss(milliseconds(400)));
  EXPECT_TRUE(fleet_.Increment(allocation_));
  drops_configures = false;
  ExpectNoAnswerAfterLoss(seconds(1));
}

// Switches 1 and 2 are the last that run.
class StaggeredPowerLossTest : public LeaseEndTest {
 protected:
  void SetUp() override {
    LeaseEndTest::SetUp();
    for (SwitchId id = kSwitchCount; id > 2; --id) {
      fleet_.KillSwitch(id);
      fleet_.RunFor(seconds(2));
    }
  }
};

TEST_F(StaggeredPowerLossTest, OneOfTheLastTwoSwitchesGetsALossNotice) {
  fleet_.KillSwitch(1);
  EXPECT_TRUE(WaitForLoss(milliseconds(1500)));
}

TEST_F(StaggeredPowerLossTest, BothGetALossNoticeFromTheirExitReports) {
  fleet_.KillSupervisedSwitch(2);
  fleet_.KillSupervisedSwitch(1);
  EXPECT_TRUE(WaitForLoss(milliseconds(30)));
}

TEST_F(StaggeredPowerLossTest, TheTimeoutResumesWhenAnotherSwitchReturns) {
  fleet_.KillSwitch(2);
  fleet_.KillSwitch(1);
  fleet_.RunFor(seconds(5));
  fleet_.RestartSwitch(2);
  EXPECT_TRUE(WaitForLoss(milliseconds(1500)));
}

TEST_F(StaggeredPowerLossTest, AFirewallAroundBothCostsNoContents) {
  ASSERT_EQ(fleet_.Increment(allocation_), 1);
  for (const SwitchId id : {1, 2}) fleet_.GetSwitch(id).is_isolated = true;
  EXPECT_FALSE(WaitForLoss(seconds(8)));
  for (const SwitchId id : {1, 2}) fleet_.GetSwitch(id).is_isolated = false;
  EXPECT_FALSE(WaitForLoss(seconds(3)));
  EXPECT_EQ(fleet_.Increment(allocation_), 2);
}

// A firewall has isolated every switch. It ends 0.3 s later for switch 1 than for the others.
class FirewallEndTest : public LeaseEndTest {
 protected:
  void SetIsolated(SwitchId first_id, bool is_isolated) {
    for (SwitchId id = first_id; id <= kSwitchCount; ++id) {
      fleet_.GetSwitch(id).is_isolated = is_isolated;
    }
  }

  void ExpectNoLossAfterElection() {
    ASSERT_TRUE(fleet_.RunUntil([this] { return fleet_.FindLeader().has_value(); }));
    fleet_.RunFor(milliseconds(300));
    SetIsolated(1, false);
    EXPECT_FALSE(WaitForLoss(seconds(3)));
    EXPECT_EQ(fleet_.Increment(allocation_), 1);
  }
};

TEST_F(FirewallEndTest, TheNextLeaderContinuesTheIsolationOfTheLast) {
  SetIsolated(1, true);
  ASSERT_TRUE(fleet_.RunUntil([this] { return !fleet_.FindLeader(); }));
  SetIsolated(2, false);
  ExpectNoLossAfterElection();
}

TEST_F(FirewallEndTest, TheNextLeaderInfersAnIsolationFromExpiredLeases) {
  const auto set_store_access = [this](TestFleet::StoreAccess access) {
    for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
      fleet_.GetReplica(id).store_access = access;
    }
  };
  fleet_.KillReplica(*fleet_.FindLeader());
  set_store_access(TestFleet::StoreAccess::kLosesRequests);
  SetIsolated(1, true);
  fleet_.RunFor(milliseconds(1500));
  set_store_access(TestFleet::StoreAccess::kNormal);
  const uint64_t election_count = fleet_.event_counts["leader_elected"];
  ASSERT_TRUE(
      fleet_.RunUntil([&] { return fleet_.event_counts["leader_elected"] > election_count; }));
  SetIsolated(2, false);
  ExpectNoLossAfterElection();
}

class SoleSwitchLeaseTest : public LeaseEndTest {
 protected:
  SoleSwitchLeaseTest() : LeaseEndTest(1) {}
};

TEST_F(SoleSwitchLeaseTest, ServesAcrossAFailoverAndPausesIntactWithoutAllocators) {
  fleet_.KillReplica(*fleet_.FindLeader());
  EXPECT_TRUE(ServesThroughout(seconds(3)));
  const std::optional<Word> total = fleet_.Increment(allocation_);
  ASSERT_TRUE(total);
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet_.KillReplica(id);
  fleet_.RunFor(kLeaseDuration);
  EXPECT_EQ(fleet_.Increment(allocation_), std::nullopt);
  fleet_.RestartReplica(1);
  fleet_.RunFor(seconds(2));
  EXPECT_EQ(fleet_.Increment(allocation_), *total + 1);
}

proto::LedgerRequest MakeRemoval(SwitchId switch_id, bool force) {
  auto removal = MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_REMOVE, switch_id);
  removal.mutable_change_switch()->set_force(force);
  return removal;
}

class ThreeSwitchLeaseTest : public LeaseEndTest {
 protected:
  ThreeSwitchLeaseTest() : LeaseEndTest(3) {}

  // Switch 1 reaches only switch 2, which no Configure reaches.
  void LeaveHostWithSecondSwitch() {
    CutLinks([this, peer = &fleet_.GetSwitch(2)](auto* from, auto* to) {
      return (from == host_ || to == host_) && from != peer && to != peer;
    });
    fleet_.node_message_filter = [incarnation = fleet_.GetSwitch(2).process->peer().incarnation()](
                                     const proto::NodeMessage& message) {
      return message.configure().incarnation() != incarnation;
    };
  }
};

TEST_F(ThreeSwitchLeaseTest, TheNoticeWaitsForTheLastGrantOfAPeerThatHasExited) {
  LeaveHostWithSecondSwitch();
  EXPECT_TRUE(ServesThroughout(seconds(2)));
  fleet_.KillSupervisedSwitch(2);
  ExpectNoAnswerAfterLoss(seconds(2));
}

TEST_F(ThreeSwitchLeaseTest, TheHeartbeatOfAnExcludedSwitchIsNoRefusalOfItsOwnLease) {
  bool drops_heartbeats = true;
  std::set<uint64_t> uncommanded_incarnations;
  const auto drop_commands = [&](SwitchId switch_id) {
    uncommanded_incarnations.insert(fleet_.GetSwitch(switch_id).process->peer().incarnation());
  };
  fleet_.node_message_filter = [&](const proto::NodeMessage& message) {
    return !(drops_heartbeats && message.heartbeat().switch_id() == 1) &&
           !uncommanded_incarnations.contains(message.configure().incarnation());
  };
  fleet_.RunFor(kUnreachableTimeout - milliseconds(500));
  // Switch 2 misses the exclusion of switch 1, and keeps granting.
  drop_commands(2);
  ASSERT_TRUE(ServesThroughout(seconds(3)));

  drop_commands(1);
  drops_heartbeats = false;
  EXPECT_FALSE(WaitForLoss(seconds(1)));
  EXPECT_TRUE(fleet_.Increment(allocation_));
}

TEST_F(ThreeSwitchLeaseTest, ARemovalWaitsWhileASwitchMayCountTheGrantsOfTheRemovedOne) {
  // Switches 1 and 2 acknowledge the removal as voters, but never get their new memberships.
  fleet_.node_message_filter = [incarnation = fleet_.GetSwitch(3).process->peer().incarnation()](
                                   const proto::NodeMessage& message) {
    return !message.has_configure() || message.configure().incarnation() == incarnation;
  };
  const auto removal = fleet_.Submit(MakeRemoval(2, /*force=*/false));
  fleet_.RunFor(seconds(2));
  CutOff({host_, &fleet_.GetSwitch(2)});
  EXPECT_FALSE(WaitForLoss(seconds(8)));
  EXPECT_EQ(fleet_.Increment(allocation_), 1);
  EXPECT_FALSE(removal->response);

  fleet_.node_message_filter = nullptr;
  fleet_.draw_link_delays = nullptr;
  EXPECT_OK(GetStatus(fleet_.Wait(removal)));
}

TEST_F(ThreeSwitchLeaseTest, ARunningPeerThatAnEarlierReleaseHasRemovedCountsAsGranting) {
  CutOff({host_, &fleet_.GetSwitch(2)});
  StoreWrite write;
  write.compare_key = GetSwitchKey(2);
  write.expected_value =
      fleet_.store.Apply(StoreRead{0, write.compare_key, false}).entries.at(0).value;
  write.deletes.push_back(write.compare_key);
  fleet_.store.Apply(write);
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet_.RestartReplica(id);
  EXPECT_FALSE(WaitForLoss(seconds(8)));
  EXPECT_EQ(fleet_.GetCellStatus().switches_size(), 2);
  EXPECT_EQ(fleet_.Increment(allocation_), 1);
}

TEST_F(ThreeSwitchLeaseTest, TheNoticeWaitsForTheLastGrantOfAPeerThatIsRemovedByForce) {
  CutOff({host_, &fleet_.GetSwitch(2)});
  EXPECT_TRUE(ServesThroughout(seconds(8)));
  fleet_.KillSwitch(2);
  ASSERT_OK(GetStatus(fleet_.Run(MakeRemoval(2, /*force=*/true))));
  ExpectNoAnswerAfterLoss(seconds(2));
}

TEST_F(ThreeSwitchLeaseTest, TheNextLeaderKnowsThatAPeerWasRemovedByForce) {
  fleet_.KillSwitch(1);
  fleet_.KillSwitch(2);
  EXPECT_FALSE(WaitForLoss(seconds(8)));
  ASSERT_OK(GetStatus(fleet_.Run(MakeRemoval(2, /*force=*/true))));
  fleet_.KillReplica(*fleet_.FindLeader());
  EXPECT_TRUE(WaitForLoss(seconds(3)));
}

// The parameter is the time in milliseconds from the crash to the removal.
class RemovalAfterCrashTest : public ThreeSwitchLeaseTest,
                              public testing::WithParamInterface<int> {};

TEST_P(RemovalAfterCrashTest, TheNoticeIsNotDelayed) {
  fleet_.KillSwitch(1);
  fleet_.RunFor(milliseconds(GetParam()));
  const auto removal = fleet_.Submit(MakeRemoval(3, /*force=*/false));
  EXPECT_TRUE(WaitForLoss(milliseconds(1500 - GetParam())));
  // Before it was suspected, it may have been chosen as the only voter.
  if (milliseconds(GetParam()) < kSuspicionTimeout) fleet_.RestartSwitch(1);
  EXPECT_OK(GetStatus(fleet_.Wait(removal)));
}

INSTANTIATE_TEST_SUITE_P(Delays, RemovalAfterCrashTest, testing::Range(0, 1400, 200));

// The parameter is the seed.
class RandomRemovalTest : public LeaseEndTest, public testing::WithParamInterface<uint32_t> {
 protected:
  RandomRemovalTest() : LeaseEndTest(3 + GetParam() % 5) {}
};

TEST_P(RandomRemovalTest, APartitionedMinorityIsFencedAtAnyStepOfARemoval) {
  std::mt19937 random(GetParam());
  const SwitchId switch_count = fleet_.switch_count();
  const SwitchId removed_id = 2 + random() % (switch_count - 1);
  const NodeSet side = ListSide(1 + random() % ((switch_count - 1) / 2));
  fleet_.GetSwitch(1).clock_rate = 0.95;
  fleet_.RunChange(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, removed_id));
  std::shared_ptr<Call> removal;
  std::vector<std::function<void()>> events = {
      [&] { CutOff(side); },
      [&] { removal = fleet_.Submit(MakeRemoval(removed_id, /*force=*/false)); },
      [&] { fleet_.GetReplica(1 + random() % TestFleet::kReplicaCount).is_paused = true; }};
  std::ranges::shuffle(events, random);
  for (const auto& event : events) {
    event();
    fleet_.RunFor(milliseconds(random() % 200));
  }
  ExpectNoAnswerAfterLoss(seconds(2));
  // `side` may be most of the new voters.
  fleet_.draw_link_delays = nullptr;
  EXPECT_OK(GetStatus(fleet_.Wait(removal)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRemovalTest, testing::Range(0U, 40U));

}  // namespace
}  // namespace capsule::allocator
