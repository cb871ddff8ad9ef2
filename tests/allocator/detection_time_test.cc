// How soon a crash and a silence are announced, and which pauses cost no state.
#include <tuple>
#include <vector>

#include "allocator/fleet_fixture.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

const FleetShape kRackShape{
    .switches_per_cell = 12, .switches_per_rack = 2, .has_replica_heartbeats = true};

uint32_t GetWatchedEpoch(TestFleet& fleet, const proto::Allocation& allocation) {
  return fleet.watched_allocations[allocation.id()].epoch();
}

bool IsNextEpochServing(TestFleet& fleet, const proto::Allocation& allocation) {
  return GetWatchedEpoch(fleet, allocation) > allocation.epoch() &&
         fleet.watched_allocations[allocation.id()].state() == proto::ALLOCATION_STATE_SERVING;
}

TEST(DetectionTimeTest, ExitsAreAnnouncedAndFencedAtOnceHoweverManySwitchesEnd) {
  for (const auto& [switch_count, killed_count] : {std::pair(1U, 1U), {3U, 2U}, {48U, 25U}}) {
    SCOPED_TRACE(switch_count);
    RunningFleet fleet({.switches_per_cell = switch_count});
    const proto::Allocation first = fleet.CreateInRack(0, 100);
    const proto::Allocation last = fleet.CreateInRack(switch_count - 1, 100);
    const proto::Allocation movable = fleet.CreateOn(killed_count, 100);
    fleet.RunFor(milliseconds(330));
    for (SwitchId id = 1; id <= killed_count; ++id) fleet.KillSupervisedSwitch(id);
    fleet.RunFor(milliseconds(30));
    EXPECT_EQ(GetWatchedEpoch(fleet, first), 2);
    EXPECT_EQ(fleet.watched_allocations[first.id()].loss_reason(), "switch 1 exited");
    if (killed_count < switch_count) {
      EXPECT_TRUE(IsNextEpochServing(fleet, movable));
      EXPECT_FALSE(fleet.RunUntil([&] { return !fleet.Increment(last); }, seconds(2)));
    }
    fleet.RestartSwitch(1);
    fleet.RunFor(milliseconds(60));
    EXPECT_TRUE(IsNextEpochServing(fleet, first));
  }
}

TEST(DetectionTimeTest, AnExitReportFencesASwitchWhoseGrantorsAreSilent) {
  RunningFleet fleet({.switches_per_cell = 3});
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  fleet.RunFor(seconds(1));
  fleet.KillSwitch(1);
  fleet.RunFor(kMaxPauseDuration);
  fleet.KillSwitch(2);
  fleet.RunFor(seconds(4));
  ASSERT_EQ(GetWatchedEpoch(fleet, allocation), 1);
  fleet.KillSupervisedSwitch(1);
  EXPECT_EQ(fleet.WaitUntilServing(allocation, 2).switch_id(), 3);
}

TEST(DetectionTimeTest, ALateStarvationReportDoesNotDelayTheNotice) {
  RunningFleet fleet(kRackShape);
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  proto::NodeMessage message;
  proto::StarvationReport& report = *message.mutable_probe_request()->mutable_starvation();
  fleet.node_message_filter = [&](const proto::NodeMessage& sent) {
    if (sent.has_heartbeat() && sent.heartbeat().switch_id() == 1) {
      message.set_sender(sent.sender());
      message.set_protocol_version(sent.protocol_version());
      message.mutable_probe_request()->set_switch_id(1);
      report.set_incarnation(sent.heartbeat().incarnation());
    }
    return true;
  };
  fleet.RunFor(milliseconds(500));
  fleet.KillSwitch(1);
  TestFleet::Replica& leader = fleet.GetReplica(*fleet.FindLeader());
  const auto report_starvation = [&](Duration delay) {
    fleet.RunFor(milliseconds(200));
    report.set_number(report.number() + 1);
    report.set_check_time_ns(leader.now.time_since_epoch().count());
    fleet.RunFor(delay);
    leader.authority->HandleNodeMessage(leader.now, message);
  };
  for (int index = 0; index < 15; ++index)
    report_starvation(milliseconds(index % 5 == 3 ? 800 : 0));

  // The switch stops right after this check.
  report_starvation(milliseconds(900));
  ASSERT_EQ(GetWatchedEpoch(fleet, allocation), 1);
  fleet.RunFor(milliseconds(600));
  EXPECT_EQ(GetWatchedEpoch(fleet, allocation), 2);
}

TEST(DetectionTimeTest, ReplayedMessagesOfAnEndedProcessDoNotAffectItsSuccessor) {
  for (const milliseconds outage : {milliseconds(10), milliseconds(250)}) {
    RunningFleet fleet({.switches_per_cell = 1});
    proto::Allocation allocation = fleet.Create(100);
    std::vector<proto::NodeMessage> messages;
    fleet.node_message_filter = [&](const proto::NodeMessage& message) {
      if (message.has_exit_report() || message.has_heartbeat()) messages.push_back(message);
      return true;
    };
    fleet.RunFor(milliseconds(200));
    fleet.KillSupervisedSwitch(1);
    fleet.RunFor(outage);
    ASSERT_TRUE(messages.back().has_exit_report());
    fleet.node_message_filter = nullptr;
    fleet.RestartSwitch(1);
    allocation = fleet.WaitUntilServing(allocation, 2);
    TestFleet::Replica& leader = fleet.GetReplica(*fleet.FindLeader());
    for (Word expected = 1; expected <= 5; ++expected) {
      for (const auto& message : messages) leader.authority->HandleNodeMessage(leader.now, message);
      fleet.RunFor(milliseconds(50));
      EXPECT_EQ(fleet.Increment(allocation), expected);
    }
    EXPECT_EQ(GetWatchedEpoch(fleet, allocation), 2);
  }
}

// Most switches exit, and their reports have ended before the next leader is elected.
class HeldExitReportTest : public testing::Test {
 protected:
  static constexpr SwitchId kLastExitedId = 4;

  void BeginOutage() {
    fleet_.KillReplica(*fleet_.FindLeader());
    SetStoreAccess(TestFleet::StoreAccess::kLosesRequests);
  }

  void SetStoreAccess(TestFleet::StoreAccess access) {
    for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
      fleet_.GetReplica(id).store_access = access;
    }
  }

  void DeliverToReplicas(const proto::NodeMessage& message) {
    for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
      const TestFleet::Replica& replica = fleet_.GetReplica(id);
      if (replica.authority) replica.authority->HandleNodeMessage(replica.now, message);
    }
  }

  bool IsLostAfterOutage() {
    fleet_.RunFor(milliseconds(500));
    SetStoreAccess(TestFleet::StoreAccess::kNormal);
    return fleet_.RunUntil([this] { return GetWatchedEpoch(fleet_, allocation_) == 2; },
                           seconds(3));
  }

  RunningFleet fleet_{{.switches_per_cell = 6}};
  const proto::Allocation allocation_ = fleet_.CreateOn(1, 100);
};

TEST_F(HeldExitReportTest, TheNextLeaderHasTheReportsOfMonitors) {
  BeginOutage();
  for (SwitchId id = 1; id <= kLastExitedId; ++id) {
    proto::NodeMessage message;
    message.set_sender(fleet_.GetSwitch(id).spec.node_address());
    message.mutable_probe_request()->set_switch_id(id);
    message.mutable_probe_request()->set_ended_incarnation(
        fleet_.GetSwitch(id).process->peer().incarnation());
    fleet_.KillSwitch(id);
    DeliverToReplicas(message);
  }
  EXPECT_TRUE(IsLostAfterOutage());
}

TEST_F(HeldExitReportTest, TheNextLeaderHasTheReportsOfSupervisors) {
  BeginOutage();
  for (SwitchId id = 1; id <= kLastExitedId; ++id) fleet_.KillSupervisedSwitch(id);
  fleet_.RunFor(milliseconds(100));
  for (SwitchId id = 1; id <= kLastExitedId; ++id) fleet_.GetSwitch(id).reports_exit = false;
  EXPECT_TRUE(IsLostAfterOutage());
}

TEST_F(HeldExitReportTest, AReplayedReportOfAnEarlierExitProvesNothing) {
  std::vector<proto::NodeMessage> messages;
  fleet_.node_message_filter = [&](const proto::NodeMessage& message) {
    if (message.has_exit_report() || message.has_probe_request()) messages.push_back(message);
    return true;
  };
  fleet_.KillSupervisedSwitch(2);
  fleet_.RunFor(milliseconds(50));
  fleet_.node_message_filter = nullptr;
  fleet_.RestartSwitch(2);
  fleet_.WaitUntilSwitchesAreUp();
  const proto::Allocation moved = fleet_.RunChange(MakeMove(allocation_, 2)).allocation();

  BeginOutage();
  for (const proto::NodeMessage& message : messages) DeliverToReplicas(message);
  EXPECT_FALSE(IsLostAfterOutage());
  EXPECT_EQ(fleet_.Increment(moved), 1);
}

// The parameter is the time in milliseconds from a switch's fault to the leader's, which falls
// silent.
class LeaderFaultOffsetTest : public testing::TestWithParam<int> {
 protected:
  // Also varies the phase of the probes and of the lease requests.
  void SetUp() override { fleet_.RunFor(milliseconds(1500 + GetParam() * 37 / 50 % 200)); }

  void PauseLeader() { fleet_.GetReplica(*fleet_.FindLeader()).is_paused = true; }

  RunningFleet fleet_{kRackShape};
  const proto::Allocation allocation_ = fleet_.CreateOn(1, 100);
  const milliseconds offset_{GetParam()};
};

TEST_P(LeaderFaultOffsetTest, ARackWithoutPowerIsAnnouncedWithTimeToSpare) {
  const TimePoint start_time = fleet_.now();
  fleet_.KillSwitch(1);
  fleet_.KillSwitch(2);
  fleet_.RunFor(offset_);
  PauseLeader();
  ASSERT_TRUE(fleet_.RunUntil([&] { return GetWatchedEpoch(fleet_, allocation_) == 2; }));
  // The rest of the 2 s is for the store's own election.
  EXPECT_LE((fleet_.now() - start_time) / milliseconds(1), 1700);
}

TEST_P(LeaderFaultOffsetTest, ABriefIsolationOfTheLeaderDoesNotRestartTheTimeout) {
  const TimePoint start_time = fleet_.now();
  fleet_.KillSwitch(1);
  fleet_.KillSwitch(2);
  fleet_.node_message_filter = [this, start_time](const proto::NodeMessage& message) {
    const Duration time = fleet_.now() - start_time - offset_;
    return !message.has_probe() || time < Duration::zero() || time >= milliseconds(470);
  };
  ASSERT_TRUE(fleet_.RunUntil([&] { return GetWatchedEpoch(fleet_, allocation_) == 2; }));
  EXPECT_LE((fleet_.now() - start_time) / milliseconds(1), 1900);
}

TEST_P(LeaderFaultOffsetTest, APauseOfTheLimitCostsNoState) {
  fleet_.Increment(allocation_);
  for (milliseconds time{}; time < seconds(3); time += milliseconds(1)) {
    fleet_.GetSwitch(1).is_paused = time < kMaxPauseDuration;
    if (time == offset_) PauseLeader();
    fleet_.Step();
  }
  EXPECT_EQ(fleet_.Increment(allocation_), 2);
}

INSTANTIATE_TEST_SUITE_P(Sweep, LeaderFaultOffsetTest, testing::Range(0, 1300, 25));

TEST(DetectionTimeTest, TheNextEpochServesWithinOneAndAHalfSecondsOfAPowerLoss) {
  for (int phase_ms = 0; phase_ms < 200; phase_ms += 15) {
    RunningFleet fleet(kRackShape);
    const proto::Allocation allocation = fleet.CreateOn(1, 100);
    fleet.RunFor(milliseconds(1500 + phase_ms));
    const TimePoint start_time = fleet.now();
    fleet.KillSwitch(1);
    ASSERT_TRUE(fleet.RunUntil([&] { return IsNextEpochServing(fleet, allocation); }));
    EXPECT_LE((fleet.now() - start_time) / milliseconds(1), 1500) << "phase " << phase_ms;
  }
}

TEST(DetectionTimeTest, TheRecordsOfAnotherTenantDoNotDelayTheNotice) {
  RunningFleet fleet({.switches_per_cell = 3});
  for (int index = 0; index < 2000; ++index) fleet.CreateInRack(0, 1);
  const proto::Allocation allocation = fleet.Create(1, 1, /*tenant_id=*/2);
  fleet.RunChange(MakeMove(allocation, 1));
  fleet.draw_store_delay = [] { return milliseconds(80); };
  const TimePoint start_time = fleet.now();
  fleet.KillSwitch(1);
  ASSERT_TRUE(fleet.RunUntil([&] { return GetWatchedEpoch(fleet, allocation) == 2; }));
  EXPECT_LE((fleet.now() - start_time) / milliseconds(1), 1500);
}

// The parameter is whether the leader dies between the first notice and the last record's commit.
class ManyLostRecordsTest : public testing::TestWithParam<bool> {};

TEST_P(ManyLostRecordsTest, NoNoticeWaitsForTheRewriteOfTheRecords) {
  RunningFleet fleet({.switches_per_cell = 3});
  std::vector<proto::Allocation> allocations(2500);
  for (proto::Allocation& allocation : allocations) allocation = fleet.CreateInRack(0, 1);
  const auto is_lost = [&](const auto& entry) { return GetWatchedEpoch(fleet, entry) == 2; };
  fleet.draw_store_delay = [] { return milliseconds(80); };
  fleet.KillSupervisedSwitch(1);
  ASSERT_TRUE(fleet.RunUntil([&] { return is_lost(allocations.front()); }));
  EXPECT_TRUE(std::ranges::all_of(allocations, is_lost));
  const uint32_t leader_id = *fleet.FindLeader();
  const auto is_rewritten = [&](const proto::Allocation& allocation) {
    proto::AllocationRecord record;
    return record.ParseFromString(fleet.store.values.at(GetAllocationKey(allocation.id()))) &&
           record.epoch() == 2;
  };
  EXPECT_LE(std::ranges::count_if(allocations, is_rewritten), 1500);

  // The fleet checks that the next leader gives each revision the same contents.
  if (GetParam()) fleet.KillReplica(leader_id);
  fleet.RestartSwitch(1);
  ASSERT_TRUE(fleet.RunUntil([&] {
    return fleet.watched_allocations.at(allocations.back().id()).state() ==
           proto::ALLOCATION_STATE_SERVING;
  }));
  EXPECT_TRUE(std::ranges::all_of(allocations, is_lost));
  EXPECT_EQ(fleet.watched_allocations.at(allocations.back().id()).loss_reason(), "switch 1 exited");
}

INSTANTIATE_TEST_SUITE_P(Failover, ManyLostRecordsTest, testing::Bool());

// The parameters are the switch count and the duration of the pause, in milliseconds.
class PauseWithoutAllocatorTest : public testing::TestWithParam<std::tuple<uint32_t, int>> {};

TEST_P(PauseWithoutAllocatorTest, EverySwitchServesIfTheAllocatorsFailAsThePauseEnds) {
  const auto [switch_count, pause_ms] = GetParam();
  RunningFleet fleet({.switches_per_cell = switch_count});
  const std::vector allocations = {fleet.CreateOn(1, 100), fleet.CreateOn(2, 100)};
  fleet.RunFor(seconds(2));
  fleet.GetSwitch(1).is_paused = true;
  fleet.RunFor(milliseconds(pause_ms));
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.KillReplica(id);
  fleet.GetSwitch(1).is_paused = false;
  fleet.RunFor(seconds(5));
  for (const proto::Allocation& allocation : allocations) {
    EXPECT_TRUE(fleet.Increment(allocation)) << allocation.switch_id();
  }
}

INSTANTIATE_TEST_SUITE_P(Pauses, PauseWithoutAllocatorTest,
                         testing::Combine(testing::Values(2U, 3U, 6U),
                                          testing::Values(800, 900, 990)));

}  // namespace
}  // namespace capsule::allocator
