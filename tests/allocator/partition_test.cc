// Partitions between switches: which side serves.
#include <set>
#include <vector>

#include "allocator/partition_fixture.h"

namespace capsule::allocator {
namespace {

TEST_F(PartitionTest, ALostEpochStopsAlthoughSomeGrantorsAreOnItsSide) {
  CutOff(ListSide(4));
  ExpectLossWithoutLateAnswer();
}

TEST_F(PartitionTest, ALostEpochStopsWithHalfOfTheCellAndTheFormerLeaderOnItsSide) {
  NodeSet side = ListSide(kSwitchCount / 2);
  TestFleet::Replica& leader = fleet_.GetReplica(*fleet_.FindLeader());
  leader.store_access = TestFleet::StoreAccess::kLosesRequests;
  side.insert(&leader);
  CutOff(side);
  ExpectLossWithoutLateAnswer();
}

TEST_F(PartitionTest, ALostEpochStopsAlthoughProbesStillReachIt) {
  std::set<uint64_t> incarnations;
  for (SwitchId id = 1; id <= 4; ++id) {
    incarnations.insert(fleet_.GetSwitch(id).process->peer().incarnation());
  }
  fleet_.node_message_filter = [&](const proto::NodeMessage& message) {
    return !incarnations.contains(message.configure().incarnation());
  };
  CutLinks([side = ListSide(4)](auto* from, auto* to) {
    return side.contains(from) && !side.contains(to);
  });
  ExpectLossWithoutLateAnswer();
}

TEST_F(PartitionTest, ALostEpochDoesNotResumeWhileItsRemovalIsPending) {
  NodeSet side = ListSide(4);
  CutOff(side);
  ExpectLossWithoutLateAnswer();
  fleet_.max_slices_per_step = 0;
  CutLinks([&](auto* from, auto* to) {
    return from != host_ && to != host_ && side.contains(from) != side.contains(to);
  });
  ExpectLossWithoutLateAnswer();
}

TEST_F(PartitionTest, SwitchesThatReturnDuringAPartitionDoNotOutvoteTheSideThatServes) {
  const NodeSet side = ListSide(kSwitchCount / 2 + 1);
  std::vector<SwitchId> stopped_ids;
  for (SwitchId id = 1; stopped_ids.size() < 4; ++id) {
    if (!side.contains(&fleet_.GetSwitch(id))) stopped_ids.push_back(id);
  }
  for (const SwitchId id : stopped_ids) fleet_.KillSupervisedSwitch(id);
  fleet_.RunFor(seconds(2));
  CutOff(side);
  for (const SwitchId id : stopped_ids) fleet_.RestartSwitch(id);
  EXPECT_TRUE(ServesThroughout(seconds(6)));
  fleet_.KillReplica(*fleet_.FindLeader());
  EXPECT_TRUE(ServesThroughout(seconds(6)));
  EXPECT_EQ(fleet_.watched_allocations[allocation_.id()].epoch(), 1);
}

TEST_F(PartitionTest, ALostEpochStopsAlthoughItsSideGrowsJustBeforeTheDeclaration) {
  CutOff(ListSide(5));
  fleet_.RunFor(seconds(1));
  CutOff(ListSide(8));
  fleet_.RunFor(seconds(4));
  const bool is_lost = fleet_.watched_allocations[allocation_.id()].epoch() > 1;
  EXPECT_FALSE(is_lost && fleet_.Increment(allocation_));
}

TEST_F(PartitionTest, ALostEpochStopsAlthoughItsSwitchKnowsOfNoOther) {
  for (SwitchId id = 2; id <= kSwitchCount; ++id) fleet_.KillSupervisedSwitch(id);
  fleet_.RunFor(seconds(2));
  CutOff({host_});
  for (SwitchId id = 2; id <= kSwitchCount; ++id) fleet_.RestartSwitch(id);
  ExpectLossWithoutLateAnswer();
  EXPECT_EQ(fleet_.Increment(fleet_.WaitUntilServing(allocation_, 2)), 1);
}

// The parameter is the time between the two partitions, in milliseconds.
class GrowingPartitionTest : public PartitionTest, public testing::WithParamInterface<int> {};

TEST_P(GrowingPartitionTest, NoLostEpochOfEitherGroupAnswers) {
  std::vector<proto::Allocation> allocations;
  for (SwitchId id = 1; id <= kSwitchCount; ++id) allocations.push_back(fleet_.CreateOn(id, 100));
  CutOff(ListSide(5));
  fleet_.RunFor(milliseconds(GetParam()));
  CutOff(ListSide(8));
  fleet_.RunFor(seconds(8));
  for (const proto::Allocation& allocation : allocations) {
    const bool is_lost = fleet_.watched_allocations[allocation.id()].epoch() > 1;
    EXPECT_FALSE(is_lost && fleet_.Increment(allocation)) << allocation.switch_id();
  }
  fleet_.draw_link_delays = nullptr;
  fleet_.RunFor(seconds(3));
  for (const proto::Allocation& allocation : allocations) {
    EXPECT_TRUE(fleet_.Increment(fleet_.watched_allocations[allocation.id()]));
  }
}

TEST_P(GrowingPartitionTest, ANewLeaderAnnouncesNoLossOfAnEpochThatAnswers) {
  CutOff(ListSide(5));
  fleet_.RunFor(milliseconds(500));
  fleet_.KillReplica(*fleet_.FindLeader());
  ASSERT_TRUE(fleet_.RunUntil([&] { return fleet_.FindLeader().has_value(); }));
  fleet_.RunFor(milliseconds(GetParam() - 500));
  CutOff(ListSide(8));
  fleet_.RunFor(seconds(8));
  const bool is_lost = fleet_.watched_allocations[allocation_.id()].epoch() > 1;
  EXPECT_FALSE(is_lost && fleet_.Increment(allocation_));
}

INSTANTIATE_TEST_SUITE_P(Delays, GrowingPartitionTest, testing::Range(500, 1400, 50));

TEST_F(PartitionTest, ASwitchThatResumesInTimeServesWithoutAnAllocatorAgain) {
  fleet_.GetSwitch(1).is_paused = true;
  fleet_.RunFor(milliseconds(950));
  fleet_.GetSwitch(1).is_paused = false;
  fleet_.RunFor(3 * kHeartbeatInterval);
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet_.KillReplica(id);
  EXPECT_TRUE(ServesThroughout(seconds(4)));
}

TEST_F(PartitionTest, ASwitchServesUntilItsLinkReturnsAfterAnIsolationOfTheAllocators) {
  NodeSet replicas;
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
    replicas.insert(&fleet_.GetReplica(id));
  }
  NodeSet switches;
  for (SwitchId id = 1; id <= kSwitchCount; ++id) switches.insert(&fleet_.GetSwitch(id));
  CutLinks([&](auto* from, auto* to) {
    return (replicas.contains(from) && switches.contains(to)) ||
           (switches.contains(from) && replicas.contains(to));
  });
  fleet_.RunFor(seconds(9));
  switches = {host_};
  EXPECT_TRUE(ServesThroughout(milliseconds(3500)));
}

// The parameter is the time until the allocators lose the other switches, in milliseconds.
class AllocatorIsolationTest : public PartitionTest, public testing::WithParamInterface<int> {};

TEST_P(AllocatorIsolationTest, ALostEpochStopsAlthoughItsSwitchReachesEveryPeer) {
  NodeSet switches;
  for (SwitchId id = 1; id <= kSwitchCount; ++id) switches.insert(&fleet_.GetSwitch(id));
  CutOff({host_});
  fleet_.RunFor(milliseconds(GetParam()));
  CutOff(switches);
  fleet_.RunFor(seconds(4));
  const bool is_lost = fleet_.watched_allocations[allocation_.id()].epoch() > 1;
  EXPECT_FALSE(is_lost && fleet_.Increment(allocation_));
}

INSTANTIATE_TEST_SUITE_P(Delays, AllocatorIsolationTest, testing::Range(800, 1400, 50));

TEST_F(PartitionTest, ASwitchServesIfTheAllocatorsAndAPeerFailAsItsPauseEnds) {
  fleet_.GetSwitch(1).is_paused = true;
  fleet_.RunFor(milliseconds(900));
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet_.KillReplica(id);
  fleet_.KillSwitch(2);
  fleet_.GetSwitch(1).is_paused = false;
  fleet_.RunFor(seconds(5));
  EXPECT_EQ(fleet_.Increment(allocation_), 1);
}

TEST(SmallCellPartitionTest, ACrashJustAfterAnotherIsDeclaredGetsALossNotice) {
  RunningFleet fleet({.switches_per_cell = 3});
  const proto::Allocation allocation = fleet.CreateOn(2, 100);
  fleet.RunFor(seconds(2));
  fleet.KillSwitch(3);
  fleet.RunFor(kFenceDelay + 2 * kHeartbeatInterval);
  fleet.KillSwitch(2);
  fleet.RunFor(seconds(2));
  EXPECT_EQ(fleet.watched_allocations[allocation.id()].epoch(), 2);
}

class LargeCellPartitionTest : public PartitionTest {
 protected:
  LargeCellPartitionTest() : PartitionTest(257) {}
};

TEST_F(LargeCellPartitionTest, ASwitchServesWithoutAnAllocatorButNotWithAFewPeersAlone) {
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet_.KillReplica(id);
  EXPECT_TRUE(ServesThroughout(seconds(2)));
  fleet_.RestartReplica(1);
  fleet_.RunFor(seconds(1));
  CutOff(ListSide(4));
  ExpectLossWithoutLateAnswer();
}

TEST_F(PartitionTest, TheNoticeWaitsUntilEnoughGrantorsHaveConfirmedTheExclusion) {
  NodeSet replicas;
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
    replicas.insert(&fleet_.GetReplica(id));
  }
  CutLinks([&](auto* from, auto* to) { return replicas.contains(from) && to == host_; });
  // These are a quorum together with switch 1, and never hear of its exclusion.
  std::set<uint64_t> incarnations;
  for (SwitchId id = 2; id <= kSwitchCount / 2 + 1; ++id) {
    incarnations.insert(fleet_.GetSwitch(id).process->peer().incarnation());
  }
  fleet_.node_message_filter = [&](const proto::NodeMessage& message) {
    return !incarnations.contains(message.configure().incarnation());
  };
  EXPECT_TRUE(ServesThroughout(seconds(9)));
  EXPECT_EQ(fleet_.watched_allocations[allocation_.id()].epoch(), 1);
  incarnations.erase(incarnations.begin());
  ASSERT_TRUE(
      fleet_.RunUntil([&] { return fleet_.watched_allocations[allocation_.id()].epoch() == 2; }));
  EXPECT_EQ(fleet_.Increment(allocation_), std::nullopt);
}

class FourSwitchPartitionTest : public PartitionTest {
 protected:
  FourSwitchPartitionTest() : PartitionTest(4) {}
};

TEST_F(FourSwitchPartitionTest, ASwitchThatIsRemovedAndAddedAgainGetsNoLeaseForItsLostEpoch) {
  using Change = proto::ChangeSwitchRequest;
  CutOff({host_});
  fleet_.WaitUntilServing(allocation_, 2);
  ASSERT_OK(GetStatus(fleet_.Run(MakeSwitchChange(Change::ACTION_REMOVE, 1))));
  fleet_.RunFor(seconds(2));
  const uint64_t incarnation = fleet_.GetSwitch(1).process->peer().incarnation();
  fleet_.node_message_filter = [&](const proto::NodeMessage& message) {
    return message.configure().incarnation() != incarnation;
  };
  fleet_.draw_link_delays = nullptr;
  proto::LedgerRequest addition = MakeSwitchChange(Change::ACTION_ADD, 1);
  *addition.mutable_change_switch()->mutable_spec() = fleet_.GetSwitch(1).spec;
  ASSERT_OK(GetStatus(fleet_.Run(addition)));
  const auto is_served = [&] { return fleet_.Increment(allocation_).has_value(); };
  EXPECT_FALSE(fleet_.RunUntil(is_served, seconds(2)));
  fleet_.KillReplica(*fleet_.FindLeader());
  EXPECT_FALSE(fleet_.RunUntil(is_served, seconds(2)));
  fleet_.node_message_filter = nullptr;
  EXPECT_FALSE(fleet_.RunUntil(is_served, seconds(2)));
  EXPECT_EQ(fleet_.Increment(fleet_.CreateOn(1, 100)), 1);
}

TEST_F(PartitionTest, MostOfTheCellServesWithoutAnAllocatorAndLosesNothing) {
  CutOff(ListSide(kSwitchCount / 2 + 1));
  EXPECT_TRUE(ServesThroughout(seconds(10)));
  fleet_.draw_link_delays = nullptr;
  fleet_.RunFor(seconds(2));
  EXPECT_GT(fleet_.Increment(allocation_), 10'000);
}

TEST_F(PartitionTest, FewSwitchesServeWithALeaderAndAcrossItsFailover) {
  NodeSet side = ListSide(4);
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) side.insert(&fleet_.GetReplica(id));
  CutOff(side);
  EXPECT_TRUE(ServesThroughout(seconds(8)));
  fleet_.KillReplica(*fleet_.FindLeader());
  EXPECT_TRUE(ServesThroughout(seconds(3)));
}

TEST_F(PartitionTest, ASwitchThatReachesOnlyTheAllocatorsServesAcrossAFailover) {
  const NodeSet switches = ListSide(kSwitchCount);
  CutLinks([&](auto* from, auto* to) { return from == host_ && switches.contains(to); });
  EXPECT_TRUE(ServesThroughout(seconds(4)));
  EXPECT_EQ(fleet_.Run(MakeResize(allocation_, {200})).change().allocation().epoch(), 1);
  fleet_.KillReplica(*fleet_.FindLeader());
  EXPECT_TRUE(ServesThroughout(seconds(3)));
}

TEST_F(PartitionTest, SwitchesSendNoLeaseRequestWhileALeaderWorks) {
  size_t request_count = 0;
  fleet_.node_message_filter = [&](const proto::NodeMessage& message) {
    request_count += message.has_lease_request();
    return true;
  };
  EXPECT_TRUE(ServesThroughout(seconds(3)));
  EXPECT_EQ(request_count, 0);
}

TEST_F(PartitionTest, APauseOfTheLeaderDoesNotLengthenThatOfASwitch) {
  TestFleet::Switch& host = fleet_.GetSwitch(1);
  TestFleet::Replica& leader = fleet_.GetReplica(*fleet_.FindLeader());
  // The leader pauses just before the switch does, or while the switch resumes.
  for (const int leader_start_ms : {0, 1220}) {
    // Each round starts 10 ms later in the probe interval.
    for (int round = 0; round < 10; ++round) {
      for (int time_ms = 0; time_ms < 3010; ++time_ms, fleet_.Step()) {
        leader.is_paused = time_ms >= leader_start_ms && time_ms < leader_start_ms + 250;
        host.is_paused = time_ms >= 250 && time_ms < 1249;
      }
    }
    ASSERT_EQ(fleet_.watched_allocations[allocation_.id()].epoch(), 1) << leader_start_ms;
  }
}

TEST_F(PartitionTest, OneGrantorThatSharesTheLeadersFaultDoesNotShortenTheTimeout) {
  NodeSet others = {&fleet_.GetSwitch(2)};
  others.insert(&fleet_.GetReplica(*fleet_.FindLeader()));
  CutLinks([&](auto* from, auto* to) { return from == host_ && others.contains(to); });
  EXPECT_TRUE(ServesThroughout(seconds(4)));
  EXPECT_EQ(fleet_.watched_allocations[allocation_.id()].epoch(), 1);
}

}  // namespace
}  // namespace capsule::allocator
