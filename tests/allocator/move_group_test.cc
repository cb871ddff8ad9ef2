// An affinity group changes its rack as a whole or not at all.
#include <gtest/gtest-spi.h>

#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

class GroupFleet : public RunningFleet {
 public:
  // Creates one member on each of `switch_ids`.
  explicit GroupFleet(FleetShape shape = {}, const std::vector<SwitchId>& switch_ids = {1, 1, 1})
      : RunningFleet(shape) {
    for (const SwitchId switch_id : switch_ids) {
      proto::LedgerRequest request = MakeCreate(100);
      request.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
      const proto::Allocation created = RunChange(request).allocation();
      members.push_back(RunChange(MakeMove(created, switch_id)).allocation());
    }
  }

  void StartDrain() { Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 1)); }

  // Sends each member's first epoch a capsule on every switch. Returns how many members answer.
  size_t CheckMembers() {
    std::vector<uint32_t> racks;
    std::set<uint32_t> watched_racks;
    for (const proto::Allocation& member : members) {
      for (SwitchId id = 1; id <= switch_count(); ++id) {
        const std::optional<Word> sum =
            GetSwitch(id).process ? Increment(member, id) : std::nullopt;
        if (!sum) continue;
        EXPECT_EQ(*sum, ++sums_[member.id()]);
        racks.push_back(GetSwitch(id).spec.rack());
      }
      const proto::Allocation& watched = watched_allocations.at(member.id());
      if (watched.switch_id() != 0) watched_racks.insert(watched.rack());
    }
    EXPECT_LE(std::set(racks.begin(), racks.end()).size(), 1);
    EXPECT_LE(watched_racks.size(), 1);
    return racks.size();
  }

  void RunWithChecks(Duration duration) {
    for (const TimePoint end_time = now() + duration;
         now() < end_time && !testing::Test::HasFailure(); Step())
      CheckMembers();
  }

  bool IsDrained() { return GetCellStatus().switches(0).allocation_count() == 0; }

  std::vector<proto::Allocation> members;

 private:
  std::map<AllocationId, Word> sums_;
};

enum class GroupFault : uint8_t { kLeader, kEveryReplica, kSource, kDestination, kLink };

class MoveGroupFaultTest : public testing::TestWithParam<GroupFault> {};

TEST_P(MoveGroupFaultTest, TheGroupNeverServesInTwoRacks) {
  for (int step_count = 0; step_count < 40 && !HasFailure(); ++step_count) {
    SCOPED_TRACE(step_count);
    GroupFleet fleet;
    fleet.max_slices_per_step = 1;
    fleet.StartDrain();
    const proto::Allocation& watched = fleet.watched_allocations.at(fleet.members[0].id());
    ASSERT_TRUE(fleet.RunUntil([&] { return watched.move_destination_switch_id() == 2; }));
    fleet.RunWithChecks(step_count * kStepDuration);
    switch (GetParam()) {
      case GroupFault::kLeader:
        fleet.KillReplica(fleet.FindLeader().value_or(0));
        break;
      case GroupFault::kEveryReplica:
        for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.KillReplica(id);
        fleet.RunWithChecks(milliseconds(200));
        EXPECT_EQ(fleet.CheckMembers(), 3);
        for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.RestartReplica(id);
        break;
      case GroupFault::kSource:
        fleet.KillSwitch(1);
        break;
      case GroupFault::kDestination:
        fleet.KillSwitch(2);
        break;
      case GroupFault::kLink:
        fleet.node_message_filter = [](const auto& message) { return !message.has_transfer(); };
        fleet.RunWithChecks(milliseconds(1500));
        fleet.node_message_filter = nullptr;
    }
    fleet.RunWithChecks(seconds(3));

    if (GetParam() != GroupFault::kSource && GetParam() != GroupFault::kDestination) {
      EXPECT_EQ(fleet.CheckMembers(), 3);
    }
    for (const proto::Allocation& member : fleet.members) fleet.WaitUntilServing(member);
    EXPECT_TRUE(fleet.IsDrained());
    fleet.ExpectConsistent();
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, MoveGroupFaultTest,
                         testing::Values(GroupFault::kLeader, GroupFault::kEveryReplica,
                                         GroupFault::kSource, GroupFault::kDestination,
                                         GroupFault::kLink));

TEST(MoveGroupTest, KeepsOneRackAndEveryWriteUnderRandomFaults) {
  for (uint32_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    GroupFleet fleet;
    std::mt19937 random(seed);
    fleet.max_slices_per_step = 1 + seed % 3;
    fleet.draw_link_delays = [&](const auto& /*sender*/, const auto& /*recipient*/) {
      std::vector<Duration> delays(random() % 10 == 0 ? random() % 3 : 1);
      for (Duration& delay : delays) delay = milliseconds(random() % 8);
      return delays;
    };
    for (int round = 0; round < 8; ++round) {
      const SwitchId source_id = fleet.watched_allocations.at(fleet.members[0].id()).switch_id();
      fleet.Submit(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, source_id));
      fleet.RunWithChecks(milliseconds(random() % 120));
      TestFleet::Node* node = &fleet.GetReplica(fleet.FindLeader().value_or(1));
      if (random() % 3 > 0) node = &fleet.GetSwitch(1 + random() % 2);
      bool& has_fault = random() % 2 == 0 ? node->is_paused : node->is_isolated;
      has_fault = true;
      fleet.RunFor(milliseconds(random() % 1000));
      has_fault = false;
      fleet.RunWithChecks(milliseconds(700));
      fleet.Submit(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_ADD, source_id));
    }
    fleet.draw_link_delays = nullptr;
    fleet.RunWithChecks(seconds(2));
    for (const proto::Allocation& member : fleet.members) fleet.WaitUntilServing(member);
    fleet.ExpectConsistent();
  }
}

TEST(MoveGroupTest, EveryMemberResumesIfOneLacksItsLastChunk) {
  GroupFleet fleet;
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    return !message.transfer().last() ||
           message.transfer().allocation_id() != fleet.members[1].id();
  };
  fleet.StartDrain();
  fleet.RunWithChecks(milliseconds(500));
  ASSERT_EQ(fleet.CheckMembers(), 0);
  fleet.Submit(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_ADD, 1));
  fleet.RunWithChecks(seconds(2));

  EXPECT_EQ(fleet.CheckMembers(), 3);
  EXPECT_EQ(fleet.GetCellStatus().switches(0).allocation_count(), 3);
}

TEST(MoveGroupTest, NoMemberPausesWhileTheCopyOfAnotherStallsAndTheDrainTriesAnotherSwitch) {
  GroupFleet fleet;
  const uint64_t incarnation = fleet.GetSwitch(2).process->peer().incarnation();
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    return message.transfer().incarnation() != incarnation ||
           message.transfer().allocation_id() != fleet.members[1].id();
  };
  fleet.StartDrain();
  for (int step = 0; step < 4000; ++step, fleet.Step()) ASSERT_EQ(fleet.CheckMembers(), 3);
  fleet.RunWithChecks(seconds(14));

  EXPECT_EQ(fleet.CheckMembers(), 3);
  EXPECT_TRUE(fleet.IsDrained());
}

TEST(MoveGroupTest, NoMemberOfALargeGroupTriesAnUnreachableDestinationAgain) {
  GroupFleet fleet({}, std::vector<SwitchId>(61, 1));
  const uint64_t incarnation = fleet.GetSwitch(2).process->peer().incarnation();
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    return message.transfer().incarnation() != incarnation;
  };
  fleet.StartDrain();
  fleet.RunFor(seconds(9));
  EXPECT_TRUE(fleet.IsDrained());
}

void ExpectBlockedDrain(GroupFleet& fleet, const std::string& expected_text) {
  fleet.StartDrain();
  std::string reason;
  fleet.RunUntil([&] {
    reason = fleet.GetCellStatus().switches(0).drain_blocked_reason();
    return !reason.empty();
  });
  EXPECT_THAT(reason, testing::HasSubstr(expected_text));
}

TEST(MoveGroupTest, ABlockedDrainNamesAnUnreachableDestination) {
  GroupFleet fleet({.switches_per_cell = 2});
  fleet.node_message_filter = [](const auto& message) { return !message.has_transfer(); };
  ExpectBlockedDrain(fleet, "failed to reach switch 2");
}

TEST(MoveGroupTest, ABlockedDrainNamesAGroupThatIsTooLarge) {
  GroupFleet fleet({}, std::vector<SwitchId>(65, 1));
  ExpectBlockedDrain(fleet, "over 64 members");
}

// Such a source waits until it has every move of the group itself.
TEST(MoveGroupTest, ASwitchOfAnEarlierReleaseMustBeTheOnlySource) {
  for (const SwitchId second_id : {1, 2}) {
    GroupFleet fleet({.switches_per_rack = 2}, {1, second_id});
    StoreWrite write;
    write.compare_key = GetSwitchKey(1);
    const std::string value = fleet.store.values.at(write.compare_key);
    proto::SwitchRecord record;
    ASSERT_TRUE(record.ParseFromString(value));
    record.clear_protocol_version();
    write.expected_value = value;
    write.puts.push_back({write.compare_key, record.SerializeAsString()});
    fleet.store.Apply(write);
    fleet.KillReplica(*fleet.FindLeader());
    fleet.RunFor(seconds(2));
    fleet.Submit(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 2));
    if (second_id == 2) {
      ExpectBlockedDrain(fleet, "switch 1 runs an earlier release");
    } else {
      fleet.StartDrain();
      EXPECT_TRUE(fleet.RunUntil([&] { return fleet.IsDrained(); }));
    }
    EXPECT_EQ(fleet.CheckMembers(), 2);
  }
}

TEST(MoveGroupTest, ADrainMovesAGroupThatIsOnTwoSwitches) {
  GroupFleet fleet({.switches_per_rack = 2}, {1, 2});
  fleet.Submit(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 2));
  fleet.StartDrain();
  fleet.RunWithChecks(seconds(1));
  EXPECT_TRUE(fleet.IsDrained());
  EXPECT_EQ(fleet.CheckMembers(), 2);
}

TEST(MoveGroupTest, NoMemberPausesWhileTheCopyFromAnotherSwitchStalls) {
  GroupFleet fleet({.switches_per_rack = 2}, {1, 2});
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    return message.transfer().allocation_id() != fleet.members[1].id();
  };
  fleet.Submit(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 2));
  fleet.StartDrain();
  for (int step = 0; step < 7000; ++step, fleet.Step()) ASSERT_EQ(fleet.CheckMembers(), 2);
}

TEST(MoveGroupTest, AGroupOnTwoSwitchesKeepsOneRackWhicheverSwitchFailsAtAnyStep) {
  for (int index = 0; index < 3 * 25 && !HasFailure(); ++index) {
    SCOPED_TRACE(index);
    GroupFleet fleet({.switches_per_cell = 8, .switches_per_rack = 2}, {1, 1, 2});
    fleet.Submit(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 2));
    fleet.StartDrain();
    const proto::Allocation& watched = fleet.watched_allocations.at(fleet.members[0].id());
    ASSERT_TRUE(fleet.RunUntil([&] { return watched.move_destination_switch_id() == 3; }));
    fleet.RunWithChecks(index / 3 * kStepDuration);
    const SwitchId failed_id = 1 + index % 3;
    fleet.KillSwitch(failed_id);
    fleet.RunWithChecks(seconds(3));

    for (const proto::Allocation& member : fleet.members) {
      const proto::Allocation current = fleet.WaitUntilServing(member);
      EXPECT_NE(current.rack(), 0);
      EXPECT_TRUE(current.epoch() == 1 || failed_id == 3 || failed_id == member.switch_id());
    }
    fleet.ExpectConsistent();
  }
}

TEST(MoveGroupTest, ADrainMovesAGroupOfWhichAMemberIsAlwaysBusy) {
  GroupFleet fleet;
  std::vector<std::shared_ptr<Call>> calls;
  for (uint32_t index = 0; index < 900; ++index) {
    proto::LedgerRequest request = MakeUpdate(fleet.members[index % 3]);
    request.mutable_update()->set_rotate_token(true);
    calls.push_back(fleet.Submit(request));
  }
  fleet.StartDrain();
  fleet.RunFor(milliseconds(300));

  EXPECT_TRUE(fleet.IsDrained());
  EXPECT_FALSE(calls.back()->response.has_value());
  for (const auto& call : calls) EXPECT_OK(GetStatus(fleet.Wait(call)));
}

TEST(MoveGroupTest, AGroupWhoseSwitchesFailInTurnGetsARackWithRoomForAllMembers) {
  for (const int gap_ms : {350, 850}) {
    RunningFleet fleet({.switches_per_rack = 2});
    fleet.CreateOn(3, kStageWords, kStageCount);
    for (const SwitchId id : {5, 6}) fleet.CreateOn(id, kStageWords / 4, kStageCount);
    std::vector<proto::Allocation> members;
    for (uint32_t index = 0; index < 24; ++index) {
      proto::LedgerRequest request = MakeCreate(3200, kStageCount);
      request.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
      members.push_back(fleet.RunChange(request).allocation());
      fleet.RunChange(MakeMove(members.back(), 1 + index % 2));
    }

    fleet.KillSupervisedSwitch(1);
    fleet.RunFor(milliseconds(gap_ms));
    fleet.KillSupervisedSwitch(2);

    fleet.RunFor(seconds(3));
    const auto is_in_last_rack = [&](const auto& member) { return fleet.Get(member).rack() == 2; };
    EXPECT_EQ(std::ranges::count_if(members, is_in_last_rack), members.size()) << gap_ms;
  }
}

TEST(MoveGroupTest, NoGrowthOrCreateChoosesTheRackOfALostGroup) {
  for (const bool is_create : {false, true}) {
    RunningFleet fleet({.switches_per_cell = 5, .switches_per_rack = 2});
    const auto make_member_create = [](uint32_t row_count) {
      proto::LedgerRequest request = MakeCreate(row_count, kStageCount);
      request.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
      return request;
    };
    std::vector<proto::Allocation> members;
    while (members.size() < 12) {
      members.push_back(fleet.RunChange(make_member_create(3100)).allocation());
      fleet.RunChange(MakeMove(members.back(), 5));
    }
    // Rack 0 has room for all members. Rack 1 has the emptiest switch, with room for nine.
    fleet.CreateInRack(1, kStageWords, kStageCount);
    fleet.CreateInRack(1, 35'000, kStageCount);
    for (int count = 0; count < 2; ++count) fleet.CreateInRack(0, 40'000, kStageCount);
    fleet.KillSwitch(5);
    ASSERT_TRUE(fleet.RunUntil(
        [&] { return fleet.watched_allocations.at(members.back().id()).epoch() == 2; }));

    EXPECT_EQ(fleet.RunChange(is_create ? make_member_create(1) : MakeResize(members[0], {3101}))
                  .allocation()
                  .rack(),
              0)
        << is_create;

    for (const proto::Allocation& member : members) fleet.WaitUntilServing(member, 2);
  }
}

TEST(MoveGroupTest, AQueueTimeoutHoldsInALostGroupThatFitsNoRack) {
  for (const auto& [is_create, member_count] : {std::pair(false, 2), {true, 2}, {true, 1}}) {
    GroupFleet fleet({.switches_per_cell = 3}, std::vector<SwitchId>(member_count, 1));
    for (const SwitchId id : {2, 3}) fleet.CreateOn(id, kStageWords, kStageCount);
    fleet.KillSupervisedSwitch(1);
    fleet.RunFor(seconds(3));
    proto::LedgerRequest request =
        is_create ? MakeCreate(1) : MakeResize(fleet.members[0], {kStageWords});
    if (is_create) {
      request.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
      request.mutable_create()->set_queue_timeout_ms(200);
    } else {
      request.mutable_resize()->set_queue_timeout_ms(200);
    }

    const auto call = fleet.Submit(request);
    fleet.RunFor(milliseconds(400));

    ASSERT_TRUE(call->response.has_value()) << is_create << member_count;
    EXPECT_THAT(GetStatus(*call->response).message(), testing::HasSubstr("queue timeout expired"));
  }
}

TEST(MoveGroupTest, ADrainMovesOtherAllocationsToMakeRoomForAGroup) {
  constexpr uint32_t kTenthRows = kBlocksPerStage / 10 * kBlockWords;
  GroupFleet fleet({.switches_per_cell = 3}, {1, 1});
  for (const proto::Allocation& member : fleet.members)
    fleet.RunChange(MakeResize(member, {kStageCount * 3 * kTenthRows}));
  for (uint32_t index = 0; index < 12; ++index)
    fleet.CreateOn(2 + index % 2, kTenthRows, kStageCount);

  fleet.StartDrain();
  fleet.RunWithChecks(seconds(2));

  EXPECT_TRUE(fleet.IsDrained());
  EXPECT_EQ(fleet.CheckMembers(), 2);
  fleet.ExpectConsistent();
}

// An expected failure of the known issue K18.
TEST(MoveGroupTest, ADrainMovesAGroupThatFitsNoSingleSwitch) {
  GroupFleet fleet({.switches_per_rack = 2}, {1, 2});
  for (const proto::Allocation& member : fleet.members)
    fleet.RunChange(MakeResize(member, {kStageCount * kStageWords * 3 / 5}));
  fleet.Submit(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 2));
  fleet.StartDrain();
  fleet.RunFor(seconds(10));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(fleet.IsDrained()), "IsDrained");
}

}  // namespace
}  // namespace capsule::allocator
