// Every switch needs a lease, and the loss notice of a silent switch follows the end of that lease.
#include "allocator/partition_fixture.h"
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

TEST_F(LeaseEndTest, TheLastTwoSwitchesOfAStaggeredPowerLossGetALossNotice) {
  for (SwitchId id = kSwitchCount; id > 2; --id) {
    fleet_.KillSwitch(id);
    fleet_.RunFor(seconds(2));
  }
  fleet_.KillSwitch(2);
  fleet_.KillSwitch(1);
  EXPECT_TRUE(WaitForLoss(milliseconds(1500)));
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

TEST_F(ThreeSwitchLeaseTest, ARemovedPeerThatStillRunsCountsAsGranting) {
  // Switches 1 and 2 acknowledge the removal as voters, but never get their new memberships.
  fleet_.node_message_filter = [incarnation = fleet_.GetSwitch(3).process->peer().incarnation()](
                                   const proto::NodeMessage& message) {
    return !message.has_configure() || message.configure().incarnation() == incarnation;
  };
  ASSERT_TRUE(fleet_.RunUntil([this] {
    return GetStatus(fleet_.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_REMOVE, 2)))
        .ok();
  }));
  CutOff({host_, &fleet_.GetSwitch(2)});
  EXPECT_FALSE(WaitForLoss(seconds(8)));
  EXPECT_EQ(fleet_.Increment(allocation_), 1);
}

}  // namespace
}  // namespace capsule::allocator
