// The blocks that a returning switch keeps for its lost allocations.
#include <gtest/gtest-spi.h>

#include <numeric>
#include <random>

#include "allocator/fleet_fixture.h"
#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

// `percent` is of each stage.
proto::LedgerRequest MakeSizedCreate(uint32_t percent, const proto::RackConstraints& racks = {}) {
  proto::LedgerRequest request =
      MakeCreate(kBlocksPerStage * percent / 100 * kBlockWords, kStageCount);
  *request.mutable_create()->mutable_spec()->mutable_racks() = racks;
  return request;
}

proto::RackConstraints MakeAffinity() {
  proto::RackConstraints racks;
  racks.set_affinity_group("group");
  return racks;
}

class ReservationFleet : public RunningFleet {
 public:
  using RunningFleet::RunningFleet;

  proto::Allocation CreateMember(SwitchId switch_id, uint32_t percent,
                                 const proto::RackConstraints& racks = MakeAffinity()) {
    const proto::Allocation created = RunChange(MakeSizedCreate(percent, racks)).allocation();
    return RunChange(MakeMove(created, switch_id)).allocation();
  }

  proto::Allocation CreateConfinedToRack(SwitchId switch_id, uint32_t percent) {
    proto::RackConstraints racks;
    racks.add_allowed_racks(GetSwitch(switch_id).spec.rack());
    return CreateMember(switch_id, percent, racks);
  }

  std::shared_ptr<Call> QueueCreate(uint32_t percent, const proto::RackConstraints& racks = {}) {
    proto::LedgerRequest request = MakeSizedCreate(percent, racks);
    request.mutable_create()->set_queue_timeout_ms(60'000);
    auto call = Submit(request);
    RunFor(milliseconds(200));
    EXPECT_FALSE(call->response.has_value());
    return call;
  }

  void KeepOnlyAsVoters(const std::vector<SwitchId>& switch_ids) {
    for (const SwitchId id : switch_ids)
      ASSERT_OK(GetStatus(Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, id))));
  }

  void CrashSwitches(const std::vector<SwitchId>& switch_ids) {
    for (const SwitchId switch_id : switch_ids) KillSupervisedSwitch(switch_id);
    RunFor(seconds(3));
  }

  void RestartUntilFirstPlacement(SwitchId switch_id) {
    RestartSwitch(switch_id);
    const auto is_placed = [&](const auto& entry) { return entry.second.switch_id() == switch_id; };
    ASSERT_TRUE(RunUntil([&] { return std::ranges::any_of(watched_allocations, is_placed); }));
  }

  int64_t CountLost() {
    return std::ranges::count(List().allocations(), 0, &proto::Allocation::switch_id);
  }
};

TEST(LostReservationTest, AChangeDoesNotWaitForThePlacementsOnAReturningSwitch) {
  ReservationFleet fleet({.switches_per_cell = 2});
  const proto::Allocation bystander = fleet.CreateOn(2, 100);
  constexpr int64_t kAllocationCount = 10 * kMaxPlacementsPerTick;
  for (int64_t index = 0; index < kAllocationCount; ++index)
    fleet.CreateInRack(fleet.GetSwitch(1).spec.rack(), 1);
  fleet.CrashSwitches({1});

  fleet.RestartUntilFirstPlacement(1);
  fleet.RunChange(MakeResize(bystander, {200}));

  EXPECT_GT(fleet.CountLost(), kAllocationCount / 2);
  fleet.RunFor(seconds(1));
  EXPECT_EQ(fleet.CountLost(), 0);
}

TEST(LostReservationTest, AMemberKeepsItsBlocksUntilTheOtherSwitchOfItsGroupReturns) {
  for (const bool has_failover : {false, true}) {
    ReservationFleet fleet({.switches_per_cell = 3, .switches_per_rack = 2});
    fleet.CreateMember(1, 20);
    fleet.CreateMember(2, 90);
    fleet.CreateConfinedToRack(1, 70);
    fleet.CreateConfinedToRack(3, 75);
    fleet.CrashSwitches({1, 2});
    ASSERT_EQ(fleet.CountLost(), 2);
    fleet.QueueCreate(28);

    fleet.RestartSwitch(2);
    fleet.RunFor(seconds(10));
    if (has_failover) fleet.RestartReplica(fleet.FindLeader().value_or(0));
    fleet.RunFor(seconds(3));
    fleet.RestartSwitch(1);
    fleet.RunFor(seconds(10));

    EXPECT_EQ(fleet.CountLost(), 0) << has_failover;
    fleet.ExpectConsistent();
  }
}

TEST(LostReservationTest, AnAffinityGroupReturnsToItsSwitchBeforeAQueuedCreate) {
  ReservationFleet fleet({.switches_per_cell = 2});
  const proto::Allocation first = fleet.CreateMember(1, 20);
  fleet.CreateMember(1, 70);
  fleet.CreateConfinedToRack(2, 75);
  fleet.CrashSwitches({1});
  ASSERT_EQ(fleet.Increment(fleet.WaitUntilServing(first, 2)), 1);
  fleet.QueueCreate(28);

  fleet.RestartSwitch(1);
  fleet.RunFor(seconds(10));

  EXPECT_EQ(fleet.CountLost(), 0);
  EXPECT_EQ(fleet.Increment(fleet.Get(first)), 2);
}

TEST(LostReservationTest, AMemberKeepsItsBlocksUntilItsAntiAffinityGroupHasVacatedTheRack) {
  ReservationFleet fleet({.switches_per_cell = 3, .switches_per_rack = 2});
  proto::RackConstraints racks;
  racks.set_anti_affinity_group("group");
  fleet.CreateMember(1, 90, racks);
  const proto::Allocation second = fleet.CreateMember(3, 20, racks);
  for (const SwitchId switch_id : {2, 3}) fleet.CreateConfinedToRack(switch_id, 70);
  fleet.CrashSwitches({1, 3});
  ASSERT_EQ(fleet.WaitUntilServing(second, 2).switch_id(), 2);
  fleet.QueueCreate(50);

  for (const SwitchId switch_id : {1, 3}) {
    fleet.RestartSwitch(switch_id);
    fleet.RunFor(seconds(10));
  }

  EXPECT_EQ(fleet.CountLost(), 0);
}

TEST(LostReservationTest, AMemberThatWaitsForItsGroupGetsFreedMemoryBeforeAQueuedCreate) {
  ReservationFleet fleet({.switches_per_cell = 3, .switches_per_rack = 2});
  fleet.CreateMember(1, 20);
  const proto::Allocation second = fleet.CreateMember(2, 60);
  fleet.CreateConfinedToRack(2, 35);
  const proto::Allocation blocker = fleet.CreateConfinedToRack(3, 75);
  fleet.CreateConfinedToRack(1, 75);
  fleet.CrashSwitches({1, 2});
  fleet.QueueCreate(70);
  fleet.RestartSwitch(2);
  fleet.RunFor(seconds(3));

  fleet.RunChange(MakeDelete(blocker));

  EXPECT_EQ(fleet.WaitUntilServing(second, 2).switch_id(), 3);
}

TEST(LostReservationTest, NoCreateTakesTheRackOfALostMemberOfItsAntiAffinityGroup) {
  ReservationFleet fleet({.switches_per_cell = 3});
  proto::RackConstraints racks;
  racks.set_anti_affinity_group("group");
  for (const SwitchId switch_id : {1, 2, 3}) fleet.CreateMember(switch_id, 1, racks);
  fleet.CrashSwitches({1});
  const auto call = fleet.QueueCreate(1, racks);

  fleet.RestartSwitch(1);
  fleet.RunFor(seconds(3));

  EXPECT_EQ(fleet.CountLost(), 0);
  EXPECT_FALSE(call->response.has_value());
}

TEST(LostReservationTest, NoCreateTakesALostAffinityGroupAwayFromItsReturningSwitch) {
  ReservationFleet fleet({.switches_per_cell = 2});
  // Their placements delay that of the member by some ticks.
  for (size_t index = 0; index < 5 * kMaxPlacementsPerTick; ++index)
    fleet.CreateInRack(fleet.GetSwitch(1).spec.rack(), 1);
  const proto::Allocation member = fleet.CreateMember(1, 70);
  fleet.CreateConfinedToRack(2, 75);
  fleet.CrashSwitches({1});
  fleet.RestartUntilFirstPlacement(1);
  ASSERT_EQ(fleet.watched_allocations.at(member.id()).switch_id(), 0);

  for (int index = 0; index < 2; ++index) fleet.Submit(MakeSizedCreate(10, MakeAffinity()));
  fleet.RunFor(seconds(3));

  EXPECT_EQ(fleet.CountLost(), 0);
}

TEST(LostReservationTest, NoCreateDisplacesAMemberWhoseSwitchIsDown) {
  for (const bool has_affinity : {false, true}) {
    ReservationFleet fleet({.switches_per_cell = 3, .switches_per_rack = 2});
    proto::RackConstraints racks;
    has_affinity ? racks.set_affinity_group("group") : racks.set_anti_affinity_group("group");
    fleet.CreateMember(1, 80, racks);
    fleet.CreateConfinedToRack(2, has_affinity ? 90 : 50);
    fleet.CreateConfinedToRack(3, has_affinity ? 50 : 90);
    fleet.CrashSwitches({1});
    fleet.QueueCreate(30, racks);

    fleet.RestartSwitch(1);
    fleet.RunFor(seconds(3));

    EXPECT_EQ(fleet.CountLost(), 0) << has_affinity;
  }
}

TEST(LostReservationTest, LostAllocationsFindTheOnlyAssignmentThatFits) {
  ReservationFleet fleet({.switches_per_cell = 3});
  for (const uint32_t percent : {30, 20, 20, 20}) fleet.CreateMember(1, percent, {});
  fleet.CreateConfinedToRack(2, 60);
  fleet.CreateConfinedToRack(3, 50);

  fleet.CrashSwitches({1});

  EXPECT_EQ(fleet.CountLost(), 0);
}

// The expected failure of the known issue B239.
TEST(LostReservationTest, LostAllocationsFindTheOnlyAssignmentBesideManyThatFitNowhere) {
  constexpr int64_t kConfinedCount = kMaxPlacementsPerTick;
  ReservationFleet fleet({.switches_per_cell = 3});
  for (const uint32_t percent : {30, 20, 20, 20}) fleet.CreateMember(1, percent, {});
  fleet.CreateConfinedToRack(2, 60);
  fleet.CreateConfinedToRack(3, 50);
  for (int64_t index = 0; index < kConfinedCount; ++index)
    fleet.CreateInRack(fleet.GetSwitch(1).spec.rack(), 1);

  fleet.CrashSwitches({1});
  fleet.RunFor(seconds(10));

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fleet.CountLost(), kConfinedCount), "CountLost");
}

// `row_count` and `array_count`. The first allocation is deleted after the third create, so the
// layouts are not those that an empty switch would give.
using Shapes = std::vector<std::pair<uint32_t, uint32_t>>;

// Fills each of `switch_count` switches with as many of `shapes` as fit, and crashes them beside as
// many empty ones.
int64_t CountLostBesideEmptySwitches(uint32_t switch_count, const Shapes& shapes) {
  ReservationFleet fleet({.switches_per_cell = 2 * switch_count + 1});
  std::vector<SwitchId> switch_ids(2 * switch_count + 1);
  std::iota(switch_ids.begin(), switch_ids.end(), 1);
  fleet.KeepOnlyAsVoters(switch_ids);
  const auto add_switch = [&fleet](SwitchId switch_id) {
    proto::LedgerRequest addition =
        MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_ADD, switch_id);
    addition.mutable_change_switch()->set_skip_fill(true);
    EXPECT_OK(GetStatus(fleet.Run(addition)));
  };
  switch_ids.resize(switch_count);
  for (const SwitchId switch_id : switch_ids) {
    add_switch(switch_id);
    std::vector<proto::LedgerResponse> responses;
    for (const auto& [row_count, array_count] : shapes) {
      proto::LedgerRequest create = MakeCreate(row_count, array_count);
      // Each switch has its own rack.
      auto& racks = *create.mutable_create()->mutable_spec()->mutable_racks();
      racks.add_allowed_racks(switch_id - 1);
      for (uint32_t index = 0; index < switch_count; ++index)
        racks.add_allowed_racks(switch_count + index);
      responses.push_back(fleet.Run(create));
      if (responses.size() == 3) fleet.RunChange(MakeDelete(responses[0].change().allocation()));
    }
  }
  for (const SwitchId switch_id : switch_ids) add_switch(switch_count + switch_id);

  fleet.CrashSwitches(switch_ids);

  return fleet.CountLost();
}

TEST(LostReservationTest, AllocationsThatFilledASwitchKeepTheirStagesOnAnEmptyOne) {
  const Shapes shapes = {{32768, 5}, {32768, 10}, {49152, 2},  {49152, 2}, {16384, 2},
                         {8192, 2},  {24576, 2},  {16384, 15}, {49152, 5}, {16384, 10}};
  for (const uint32_t switch_count : {1, 2})
    EXPECT_EQ(CountLostBesideEmptySwitches(switch_count, shapes), 0) << switch_count;
}

TEST(LostReservationTest, RandomAllocationsThatFilledSwitchesFitAsManyEmptyOnes) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    Shapes shapes(40);
    for (auto& [row_count, array_count] : shapes) {
      row_count = 1 + random() % (kStageWords / 2);
      array_count = 1 + random() % 12;
    }
    EXPECT_EQ(CountLostBesideEmptySwitches(1 + seed % 2, shapes), 0) << "seed " << seed;
  }
}

// The expected failure of the known issue B368.
TEST(LostReservationTest, AWaitingMemberYieldsItsBlocksToAnotherLostAllocation) {
  ReservationFleet fleet({.switches_per_cell = 3, .switches_per_rack = 2});
  fleet.CreateMember(1, 20);
  fleet.CreateMember(2, 90);
  const proto::Allocation bystander = fleet.CreateMember(1, 50, {});
  fleet.CreateConfinedToRack(3, 75);
  fleet.CrashSwitches({1, 2});

  fleet.RestartSwitch(2);
  fleet.RunFor(seconds(15));

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fleet.Get(bystander).switch_id(), 2), "bystander");
}

TEST(LostReservationTest, NoMemberWaitsForADrainedSwitch) {
  ReservationFleet fleet({.switches_per_cell = 5, .switches_per_rack = 2});
  fleet.KeepOnlyAsVoters({4, 5});
  fleet.CreateMember(1, 20);
  fleet.CreateMember(2, 90);
  fleet.CreateConfinedToRack(3, 75);
  fleet.CrashSwitches({1, 2});
  ASSERT_OK(GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 1))));
  const auto call = fleet.QueueCreate(50);

  fleet.RestartSwitch(2);

  EXPECT_OK(GetStatus(fleet.Wait(call)));
}

TEST(LostReservationTest, AQueuedCreateGetsTheRackOfALostMemberOnceItsSwitchIsGivenUp) {
  using Change = proto::ChangeSwitchRequest;
  for (const Change::Action action : {Change::ACTION_DRAIN, Change::ACTION_REMOVE}) {
    ReservationFleet fleet({.switches_per_cell = 3, .switches_per_rack = 3});
    proto::RackConstraints racks;
    racks.set_anti_affinity_group("group");
    fleet.CreateMember(1, 80, racks);
    for (const SwitchId switch_id : {2, 3}) fleet.CreateConfinedToRack(switch_id, 60);
    fleet.CrashSwitches({1});
    const auto call = fleet.QueueCreate(30, racks);

    proto::LedgerRequest change = MakeSwitchChange(action, 1);
    change.mutable_change_switch()->set_force(action == Change::ACTION_REMOVE);
    ASSERT_OK(GetStatus(fleet.Run(change)));

    EXPECT_OK(GetStatus(fleet.Wait(call))) << action;
  }
}

TEST(LostReservationTest, AFailoverRestoresNoReservationWhoseBlocksAreTaken) {
  ReservationFleet fleet({.switches_per_cell = 5, .switches_per_rack = 2});
  fleet.KeepOnlyAsVoters({4, 5});
  fleet.CreateMember(1, 20);
  fleet.CreateMember(2, 90);
  const proto::Allocation bystander = fleet.CreateMember(1, 50, {});
  fleet.CreateConfinedToRack(3, 75);
  fleet.CrashSwitches({1, 2});
  ASSERT_OK(GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 1))));
  fleet.RestartSwitch(2);
  fleet.WaitUntilServing(bystander, 2);
  ASSERT_OK(GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_ADD, 1))));

  fleet.RestartReplica(fleet.FindLeader().value_or(0));
  fleet.RunFor(seconds(3));

  EXPECT_OK(GetStatus(fleet.Run(MakeSizedCreate(30))));
}

TEST(LostReservationTest, ALostMemberBlocksNoChangeOfTwoMembersThatCannotMove) {
  ReservationFleet fleet({.switches_per_rack = 2});
  const proto::Allocation member = fleet.CreateMember(1, 20);
  fleet.CreateMember(1, 20);
  fleet.CreateMember(2, 90);
  fleet.node_message_filter = [](const auto& message) { return !message.has_transfer(); };
  fleet.CrashSwitches({2});

  const auto call = fleet.Submit(MakeResize(member, {100}));

  ASSERT_TRUE(fleet.RunUntil([&] { return call->response.has_value(); }, seconds(1)));
  EXPECT_OK(GetStatus(fleet.Wait(call)));
}

// The second member stays lost, because the first no longer fits its former rack.
TEST(LostReservationTest, AGroupThatCannotReturnGivesUpItsBlocksOnceEverySwitchIsUp) {
  ReservationFleet fleet({.switches_per_cell = 3, .switches_per_rack = 2});
  fleet.CreateMember(1, 20);
  fleet.CreateMember(2, 90);
  fleet.CreateConfinedToRack(3, 75);
  fleet.CrashSwitches({1, 2});
  fleet.RestartSwitch(1);
  fleet.RunFor(seconds(3));
  fleet.CreateConfinedToRack(1, 90);
  const auto call = fleet.QueueCreate(50);

  fleet.RestartSwitch(2);

  EXPECT_OK(GetStatus(fleet.Wait(call)));
  // The expected failure of the known issue B368.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fleet.CountLost(), 0), "CountLost");
}

TEST(LostReservationTest, AMemberReturnsAfterTwoOthersHaveGotAnotherRack) {
  ReservationFleet fleet({.switches_per_cell = 2});
  for (const uint32_t percent : {10, 10, 70}) fleet.CreateMember(1, percent);
  fleet.CreateConfinedToRack(2, 75);
  fleet.CrashSwitches({1});

  fleet.RestartSwitch(1);
  fleet.RunFor(seconds(10));

  EXPECT_EQ(fleet.CountLost(), 0);
}

TEST(LostReservationTest, AMemberReturnsAfterOthersHaveGotTwoSwitchesOfAnotherRack) {
  ReservationFleet fleet({.switches_per_cell = 3, .switches_per_rack = 2});
  for (const SwitchId switch_id : {1, 2}) fleet.CreateConfinedToRack(switch_id, 85);
  for (const uint32_t percent : {70, 10, 10}) fleet.CreateMember(3, percent);
  fleet.CrashSwitches({3});

  fleet.RestartSwitch(3);
  fleet.RunFor(seconds(10));

  EXPECT_EQ(fleet.CountLost(), 0);
}

}  // namespace
}  // namespace capsule::allocator
