// Faults of switches: detection, loss notices, fencing and re-placement.
#include <set>

#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

constexpr Duration kSilenceNoticeTimeout = kFenceDelay + milliseconds(50);

bool WaitForNotice(TestFleet& fleet, const proto::Allocation& allocation, Duration timeout) {
  return fleet.RunUntil(
      [&] { return fleet.watched_allocations[allocation.id()].epoch() > allocation.epoch(); },
      timeout);
}

TEST(FailureTest, ASilentCrashIsAnnouncedAfterItsLeaseAndANewEpochStartsEmpty) {
  for (const bool restarts : {false, true}) {
    RunningFleet fleet;
    const proto::Allocation allocation = fleet.Create(100);
    fleet.Increment(allocation);
    fleet.KillSwitch(allocation.switch_id());
    if (restarts) fleet.RestartSwitch(allocation.switch_id());
    EXPECT_TRUE(
        WaitForNotice(fleet, allocation, restarts ? milliseconds(200) : kSilenceNoticeTimeout));
    const proto::Allocation replaced = fleet.WaitUntilServing(allocation, 2);
    EXPECT_EQ(replaced.epoch(), 2);
    EXPECT_THAT(replaced.loss_reason(), testing::HasSubstr(restarts ? "restarted" : "stopped"));
    EXPECT_EQ(fleet.Increment(allocation, replaced.switch_id()), std::nullopt);
    EXPECT_EQ(fleet.Increment(replaced), 1);
    fleet.ExpectConsistent();
  }
}

TEST(FailureTest, ProbesEverySwitchInEachRoundButFewAtOnce) {
  constexpr int kSwitchCount = 48;
  RunningFleet fleet({.switches_per_cell = kSwitchCount, .switches_per_rack = 4});
  fleet.RunFor(seconds(1));
  std::map<TimePoint, int> probe_counts;
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    if (message.has_probe()) ++probe_counts[fleet.now()];
    return true;
  };
  fleet.RunFor(10 * kHeartbeatInterval);
  int total_count = 0;
  for (const auto& [time, count] : probe_counts) {
    EXPECT_LE(count, kSwitchCount / 4);
    total_count += count;
  }
  EXPECT_EQ(total_count, 10 * kSwitchCount);
}

TEST(FailureTest, ARackThatDiesWithTheLeaderIsAnnouncedWithinTwoSeconds) {
  RunningFleet fleet({.switches_per_cell = 12, .switches_per_rack = 4});
  std::vector<proto::Allocation> allocations(400);
  for (auto& allocation : allocations) allocation = fleet.Create(100);
  for (SwitchId switch_id = 1; switch_id <= 4; ++switch_id) fleet.KillSwitch(switch_id);
  fleet.KillReplica(*fleet.FindLeader());
  fleet.RunFor(seconds(2));
  for (const proto::Allocation& allocation : allocations) {
    ASSERT_EQ(fleet.watched_allocations[allocation.id()].epoch(), allocation.rack() == 0 ? 2 : 1);
  }
  for (const proto::Allocation& allocation : allocations) {
    ASSERT_EQ(fleet.Increment(fleet.WaitUntilServing(allocation)), 1);
  }
  fleet.ExpectConsistent();
}

TEST(FailureTest, ANewLeaderDoesNotStartTheSilenceTimeoutAgain) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  fleet.KillSwitch(allocation.switch_id());
  fleet.RunFor(kMaxPauseDuration);
  fleet.KillReplica(*fleet.FindLeader());
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }));
  EXPECT_TRUE(WaitForNotice(fleet, allocation, milliseconds(20)));
}

TEST(FailureTest, ANewLeaderOnTheSmallSideOfAPartitionDeclaresNothing) {
  RunningFleet fleet({.switches_per_cell = 12});
  for (int index = 0; index < 12; ++index) fleet.Create(100);
  fleet.KillReplica(*fleet.FindLeader());
  for (SwitchId switch_id = 1; switch_id <= 7; ++switch_id)
    fleet.GetSwitch(switch_id).is_isolated = true;
  fleet.RunFor(seconds(6));
  for (const auto& [id, allocation] : fleet.watched_allocations) EXPECT_EQ(allocation.epoch(), 1);
}

TEST(FailureTest, AnIsolatedSwitchNeverAnswersOnceTheNextEpochServes) {
  for (const uint32_t switch_count : {2, 3, 8}) {
    SCOPED_TRACE(switch_count);
    RunningFleet fleet({.switches_per_cell = switch_count});
    const proto::Allocation old_epoch = fleet.Create(100);
    proto::Allocation new_epoch = old_epoch;
    new_epoch.set_epoch(2);
    fleet.GetSwitch(old_epoch.switch_id()).is_isolated = true;
    bool has_new_epoch_served = false;
    for (int step = 0; step < 5000; ++step) {
      if (step == 4000) fleet.GetSwitch(old_epoch.switch_id()).is_isolated = false;
      fleet.Step();
      for (SwitchId switch_id = 1; switch_id <= switch_count; ++switch_id) {
        if (fleet.Increment(new_epoch, switch_id)) has_new_epoch_served = true;
      }
      ASSERT_FALSE(has_new_epoch_served && fleet.Increment(old_epoch)) << "step " << step;
    }
    EXPECT_TRUE(has_new_epoch_served);
    fleet.WaitUntilSwitchesAreUp();
    fleet.ExpectConsistent();
  }
}

TEST(FailureTest, ASwitchThatOnlyTheAllocatorCannotReachIsFencedByItsGrantors) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  const std::string address = fleet.GetSwitch(allocation.switch_id()).spec.node_address();
  const uint64_t incarnation =
      fleet.GetSwitch(allocation.switch_id()).process->peer().incarnation();
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    return message.configure().incarnation() != incarnation &&
           (message.sender() != address || (!message.has_heartbeat() && !message.has_report()));
  };
  // Its grantors hear it, so the fault may be the leader's.
  EXPECT_FALSE(WaitForNotice(fleet, allocation, seconds(4)));
  EXPECT_EQ(fleet.Increment(allocation), 1);
  ASSERT_TRUE(
      WaitForNotice(fleet, allocation, seconds(1) + kHeartbeatInterval + kSilenceNoticeTimeout));
  EXPECT_EQ(fleet.Increment(allocation), std::nullopt);
  ASSERT_TRUE(
      fleet.RunUntil([&] { return fleet.watched_allocations[allocation.id()].switch_id() != 0; }));
  EXPECT_EQ(fleet.Increment(allocation), std::nullopt);
}

TEST(FailureTest, ASwitchThatConfirmsNothingKeepsItsStateAndGetsNoNewAllocations) {
  RunningFleet fleet({.switches_per_cell = 2});
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  fleet.CreateOn(2, 10'000);
  fleet.node_message_filter = [](const auto& message) { return message.report().switch_id() != 1; };
  const auto resize = fleet.Submit(MakeResize(allocation, {200}));
  fleet.RunFor(seconds(1));
  EXPECT_EQ(fleet.Create(100).switch_id(), 2);
  fleet.node_message_filter = nullptr;
  EXPECT_EQ(fleet.Wait(resize).change().allocation().epoch(), 1);
  fleet.RunFor(kHeartbeatInterval);
  EXPECT_EQ(fleet.Create(100).switch_id(), 1);
}

TEST(FailureTest, HeavyLossOnTheLeadersLinkCostsNoState) {
  for (const uint32_t loss_percent : {50, 70, 80, 90}) {
    RunningFleet fleet({.switches_per_cell = 24, .switches_per_rack = 4});
    for (int index = 0; index < 24; ++index) fleet.Create(100);
    std::mt19937 random(loss_percent);
    fleet.node_message_filter = [&](const proto::NodeMessage& message) {
      return !message.has_heartbeat() || random() % 100 >= loss_percent;
    };
    fleet.RunFor(seconds(20));
    for (const auto& [id, allocation] : fleet.watched_allocations) {
      ASSERT_EQ(allocation.epoch(), 1) << loss_percent << "% loss";
    }
  }
}

TEST(FailureTest, RepeatedPausesCostNoState) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  for (Word expected = 1; expected <= 5; ++expected) {
    fleet.GetSwitch(allocation.switch_id()).is_paused = true;
    fleet.RunFor(milliseconds(500));
    fleet.GetSwitch(allocation.switch_id()).is_paused = false;
    fleet.RunFor(milliseconds(130));
    EXPECT_EQ(fleet.Increment(allocation), expected);
  }
}

TEST(FailureTest, NothingIsDestroyedWhileMostSwitchesAreSilentOrAsTheyReturn) {
  RunningFleet fleet;
  std::vector<proto::Allocation> allocations(6);
  for (uint32_t rack = 0; rack < 6; ++rack) allocations[rack] = fleet.CreateInRack(rack, 100);
  for (SwitchId id = 1; id <= 4; ++id) fleet.GetSwitch(id).is_isolated = true;
  fleet.RunFor(seconds(8));
  EXPECT_EQ(fleet.Increment(allocations[5]), 1);
  for (SwitchId id = 1; id <= 4; ++id) {
    fleet.GetSwitch(id).is_isolated = false;
    fleet.RunFor(milliseconds(150));
  }
  fleet.RunFor(seconds(2));
  for (const proto::Allocation& allocation : allocations) EXPECT_TRUE(fleet.Increment(allocation));
}

TEST(FailureTest, SurvivorsKeepServingAsTheirGrantorsDieOneAfterAnother) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.CreateInRack(5, 100);
  for (SwitchId switch_id = 1; switch_id <= 5; ++switch_id) {
    fleet.KillSwitch(switch_id);
    EXPECT_FALSE(fleet.RunUntil([&] { return !fleet.Increment(allocation); }, seconds(2)));
  }
}

TEST(FailureTest, WithNoSpareMemoryTheNoticeStillGoesOutAndPlacementWaits) {
  RunningFleet fleet({.switches_per_cell = 3});
  std::vector<proto::Allocation> allocations(3);
  for (auto& allocation : allocations) allocation = fleet.Create(kStageWords, kStageCount);
  fleet.KillSwitch(allocations[0].switch_id());
  EXPECT_TRUE(WaitForNotice(fleet, allocations[0], kSilenceNoticeTimeout));
  fleet.RunFor(seconds(3));
  EXPECT_EQ(fleet.Get(allocations[0]).state(), proto::ALLOCATION_STATE_LOST);
  EXPECT_THAT(fleet.Run(MakeMove(allocations[0])), FailsWith(StatusCode::kFailedPrecondition, ""));

  fleet.RunChange(MakeResize(allocations[0], {1000}));
  fleet.RunChange(MakeResize(allocations[1], {kStageWords / 2}));
  EXPECT_EQ(fleet.WaitUntilServing(allocations[0], 2).switch_id(), allocations[1].switch_id());
  fleet.ExpectConsistent();
}

TEST(FailureTest, EveryChangeEndsWheneverItsSwitchDies) {
  for (int step_count = 0; step_count < 6; ++step_count) {
    SCOPED_TRACE(step_count);
    RunningFleet fleet;
    const auto run_with_crash = [&](const proto::LedgerRequest& request, SwitchId switch_id) {
      const auto call = fleet.Submit(request);
      fleet.RunFor(step_count * kStepDuration);
      fleet.KillSwitch(switch_id);
      const proto::LedgerResponse response = fleet.Wait(call);
      EXPECT_OK(GetStatus(response));
      return response.change().allocation();
    };
    proto::Allocation allocation = run_with_crash(MakeCreate(100), 1);
    EXPECT_EQ(allocation.state(), proto::ALLOCATION_STATE_SERVING);
    allocation = fleet.WaitUntilServing(allocation, 2);
    run_with_crash(MakeResize(allocation, {500}), allocation.switch_id());
    allocation = fleet.WaitUntilServing(allocation, 3);
    EXPECT_EQ(allocation.spec().tables(0).row_count(), 500);
    run_with_crash(MakeDelete(allocation), allocation.switch_id());
    fleet.RunFor(seconds(1));
    EXPECT_EQ(fleet.List().allocations_size(), 0);
    fleet.ExpectConsistent();
  }
}

TEST(FailureTest, AGrowthThatWaitsForANeighborEndsWhenTheirSwitchRestarts) {
  RunningFleet fleet({.switches_per_cell = 2});
  const proto::Allocation neighbor = fleet.CreateOn(1, kStageWords / 4, kStageCount);
  const proto::Allocation requester = fleet.CreateInRack(0, kStageWords / 2, kStageCount);
  // The neighbor's move stalls, and its destination fails first.
  fleet.node_message_filter = [](const auto& message) { return !message.has_report(); };
  const auto growth = fleet.Submit(MakeResize(requester, {kStageWords}));
  fleet.RunFor(kTickInterval);
  fleet.RestartSwitch(2);
  fleet.RunFor(2 * kHeartbeatInterval);
  fleet.RestartSwitch(1);
  fleet.node_message_filter = nullptr;
  fleet.Wait(growth);
  fleet.WaitUntilServing(neighbor, 2);
  fleet.WaitUntilServing(requester, 2);
  fleet.ExpectConsistent();
}

TEST(FailureTest, MergedResizesReportTheLossOfTheirSwitch) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  std::vector<std::shared_ptr<Call>> calls;
  for (uint32_t row_count = 200; row_count <= 500; row_count += 100) {
    calls.push_back(fleet.Submit(MakeResize(allocation, {row_count})));
  }
  // The merged resize is committed, and the switch has not received it.
  ASSERT_TRUE(fleet.RunUntil([&] {
    return fleet.watched_allocations.at(allocation.id()).spec().tables(0).row_count() == 500;
  }));
  fleet.KillSwitch(allocation.switch_id());
  fleet.RunFor(milliseconds(100));
  uint64_t revision = fleet.Get(allocation).revision();
  for (size_t index = 1; index < calls.size(); ++index) {
    const proto::Allocation resized = fleet.Wait(calls[index]).change().allocation();
    EXPECT_EQ(resized.state(), proto::ALLOCATION_STATE_LOST);
    EXPECT_EQ(resized.epoch(), 2);
    EXPECT_EQ(resized.spec().tables(0).row_count(), 200 + 100 * index);
    EXPECT_GT(resized.revision(), std::exchange(revision, resized.revision()));
  }
}

TEST(FailureTest, NoChangeOfALostAllocationWaitsForItsSilentSwitch) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.CreateInRack(0, 100);
  fleet.KillSwitch(allocation.switch_id());
  ASSERT_TRUE(WaitForNotice(fleet, allocation, kSilenceNoticeTimeout));
  const TimePoint notice_time = fleet.now();
  proto::LedgerRequest rotation = MakeUpdate(allocation);
  rotation.mutable_update()->set_rotate_token(true);
  for (const auto& request : {MakeResize(allocation, {50}), rotation, MakeDelete(allocation)}) {
    EXPECT_OK(GetStatus(fleet.Run(request)));
  }
  EXPECT_LT(fleet.now() - notice_time, seconds(1));
}

}  // namespace
}  // namespace capsule::allocator
