// Drains and new epochs for allocations that no switch of their cell has room for.
#include "allocator/fleet_fixture.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

using Change = proto::ChangeSwitchRequest;
using testing::HasSubstr;

// Switches 1 to 3 are in cell 0 and switches 4 to 6 in cell 1.
const FleetShape kTwoSmallCells = {.switches_per_cell = 3, .cell_count = 2};

class RelocationFleet : public RunningFleet {
 public:
  using RunningFleet::RunningFleet;

  // An allocation of `percent` of each stage, whose counter is 1.
  proto::Allocation Fill(SwitchId switch_id, uint32_t percent, bool has_quota = false) {
    proto::LedgerRequest request =
        MakeCreate(kBlocksPerStage * percent / 100 * kBlockWords, kStageCount, has_quota ? 2 : 1);
    if (has_quota) request.mutable_tenant()->set_quota_words(UINT32_MAX);
    const proto::Allocation created = RunChange(request).allocation();
    const proto::Allocation& moved =
        allocations_.emplace_back(RunChange(MakeMove(created, switch_id)).allocation());
    EXPECT_EQ(Increment(moved), 1);
    return moved;
  }

  // The same, on the switch that the allocator chooses.
  proto::Allocation CreateMember(const proto::RackConstraints& racks, uint32_t percent = 1) {
    proto::LedgerRequest request =
        MakeCreate(kBlocksPerStage * percent / 100 * kBlockWords, kStageCount);
    *request.mutable_create()->mutable_spec()->mutable_racks() = racks;
    const proto::Allocation& created = allocations_.emplace_back(RunChange(request).allocation());
    EXPECT_EQ(Increment(created), 1);
    return created;
  }

  proto::SwitchStatus GetFirstSwitch() { return GetCellStatus().switches(0); }

  bool DrainFirstSwitch() {
    Run(MakeSwitchChange(Change::ACTION_DRAIN, 1));
    for (const TimePoint deadline = now() + seconds(5); now() < deadline; RunFor(kTickInterval)) {
      if (GetFirstSwitch().allocation_count() == 0) return true;
    }
    return false;
  }

  void ExpectContentsIntact() {
    for (const proto::Allocation& allocation : allocations_) {
      EXPECT_EQ(Increment(allocation, WaitUntilServing(allocation).switch_id()), 2);
    }
    ExpectConsistent();
  }

 private:
  std::vector<proto::Allocation> allocations_;
};

TEST(RelocationTest, ADrainMovesSeveralNeighborsToMakeRoom) {
  RelocationFleet fleet({.switches_per_cell = 3});
  fleet.Fill(1, 70);
  for (int index = 0; index < 12; ++index) fleet.Fill(2 + index % 2, 10);
  EXPECT_TRUE(fleet.DrainFirstSwitch());
  fleet.ExpectContentsIntact();
}

TEST(RelocationTest, ADrainUsesAnotherCellWhenItsOwnIsFull) {
  RelocationFleet fleet({.switches_per_cell = 1, .cell_count = 3});
  const proto::Allocation allocation = fleet.Fill(1, 60);
  fleet.Fill(2, 60);
  EXPECT_TRUE(fleet.DrainFirstSwitch());
  EXPECT_EQ(fleet.WaitUntilServing(allocation).switch_id(), 3);
  fleet.ExpectContentsIntact();
}

TEST(RelocationTest, AnotherCellMakesRoomForADrain) {
  RelocationFleet fleet(kTwoSmallCells);
  for (SwitchId id = 1; id <= 3; ++id) fleet.Fill(id, 80, id > 1);
  for (int index = 0; index < 9; ++index) fleet.Fill(4 + index % 3, 20);
  EXPECT_TRUE(fleet.DrainFirstSwitch());
  fleet.ExpectContentsIntact();
}

TEST(RelocationTest, ADrainTakesAnAllocationWithAQuotaToAnotherCell) {
  RelocationFleet fleet(kTwoSmallCells);
  const proto::Allocation confined = fleet.Fill(1, 70, true);
  fleet.Fill(2, 90, true);
  for (int index = 0; index < 3; ++index) fleet.Fill(3, 30);
  EXPECT_TRUE(fleet.DrainFirstSwitch());
  EXPECT_GT(fleet.Get(confined).switch_id(), 3);
  fleet.ExpectContentsIntact();
}

TEST(RelocationTest, ABlockedDrainGivesItsReasonAndFinishesOnceThereIsRoom) {
  RunningFleet fleet({.switches_per_cell = 1, .cell_count = 2});
  const proto::Allocation allocation = fleet.Create(kStageWords, kStageCount);
  proto::LedgerRequest create = MakeCreate(100);
  const proto::Allocation blocker = fleet.RunChange(create).allocation();
  fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 1));
  fleet.RunFor(seconds(20));
  EXPECT_THAT(fleet.GetCellStatus().switches(0).drain_blocked_reason(), HasSubstr("fits nowhere"));
  // Retries back off: each takes a few revisions.
  EXPECT_LT(fleet.Get(allocation).revision(), 200);

  fleet.RunChange(MakeDelete(blocker));
  fleet.RunFor(seconds(9));
  EXPECT_EQ(fleet.Get(allocation).switch_id(), 2);
  EXPECT_EQ(fleet.GetCellStatus().switches(0).drain_blocked_reason(), "");
}

TEST(RelocationTest, ADrainIsNotFinishedWhileAMoveOntoTheSwitchIsUndecided) {
  for (const SwitchId source_id : {2, 4}) {
    RelocationFleet fleet(kTwoSmallCells);
    proto::LedgerRequest move = MakeMove(fleet.Fill(source_id, 10), 1);
    fleet.node_message_filter = [](const auto& message) { return !message.has_transfer(); };
    const auto call = fleet.Submit(move);
    fleet.RunFor(milliseconds(50));
    EXPECT_EQ(
        fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 1)).switch_status().allocation_count(), 1);
    fleet.node_message_filter = nullptr;
    EXPECT_TRUE(fleet.DrainFirstSwitch());
    fleet.RestartSwitch(1);
    EXPECT_EQ(fleet.Wait(call).change().allocation().switch_id(), 1);
    fleet.ExpectContentsIntact();
  }
}

TEST(RelocationTest, AQuotaKeepsNoAllocationInAFullCell) {
  RelocationFleet fleet({.switches_per_cell = 1, .cell_count = 2});
  fleet.Fill(1, 10, true);
  EXPECT_TRUE(fleet.DrainFirstSwitch());
  fleet.ExpectContentsIntact();
}

TEST(RelocationTest, AnAffinityGroupReturnsToTheOnlyRackThatALostMemberAllows) {
  RelocationFleet fleet({.switches_per_cell = 4});
  proto::RackConstraints racks;
  racks.set_affinity_group("pair");
  const proto::Allocation unconstrained = fleet.CreateMember(racks);
  const proto::Allocation second = fleet.CreateMember(racks);
  racks.add_allowed_racks(unconstrained.rack());
  const proto::Allocation constrained = fleet.CreateMember(racks);
  fleet.KillSwitch(constrained.switch_id());
  EXPECT_EQ(fleet.Increment(fleet.WaitUntilServing(unconstrained, 2)), 1);
  fleet.RestartSwitch(constrained.switch_id());
  fleet.WaitUntilServing(constrained, 2);
  const proto::Allocation returned = fleet.WaitUntilServing(unconstrained, 2);
  EXPECT_EQ(returned.rack(), constrained.rack());
  EXPECT_EQ(fleet.Increment(returned), 2);
  EXPECT_EQ(fleet.WaitUntilServing(second, 2).rack(), constrained.rack());
}

TEST(RelocationTest, AChainOfAntiAffinityMembersVacatesARackForALostOne) {
  RelocationFleet fleet({.switches_per_cell = 4});
  std::vector<proto::Allocation> members;
  for (SwitchId id = 1; id <= 3; ++id) {
    proto::RackConstraints racks;
    racks.set_anti_affinity_group("spread");
    for (const SwitchId allowed_id : {id, id + 1})
      racks.add_allowed_racks(fleet.GetSwitch(allowed_id).spec.rack());
    ASSERT_EQ(members.emplace_back(fleet.CreateMember(racks, 60)).switch_id(), id);
  }
  fleet.KillSwitch(1);
  EXPECT_EQ(fleet.WaitUntilServing(members[0], 2).switch_id(), 2);
  EXPECT_EQ(fleet.Increment(members[1], 3), 2);
  EXPECT_EQ(fleet.Increment(members[2], 4), 2);
  fleet.ExpectConsistent();
}

TEST(RelocationTest, FreedMemoryAfterAMassLossIsGrantedInSeveralTicks) {
  RelocationFleet fleet({.switches_per_cell = 3});
  const proto::Allocation neighbor = fleet.Fill(2, 100);
  fleet.Fill(3, 100);
  std::vector<proto::Allocation> allocations(1200);
  for (proto::Allocation& allocation : allocations) allocation = fleet.Create(1);
  fleet.KillSupervisedSwitch(1);
  fleet.RunFor(seconds(1));
  const Authority& leader = *fleet.GetReplica(*fleet.FindLeader()).authority;
  ASSERT_FALSE(leader.IsSaturated());

  fleet.Submit(MakeDelete(neighbor));
  ASSERT_TRUE(fleet.RunUntil([&] { return leader.IsSaturated(); }));
  const TimePoint start_time = fleet.now();
  ASSERT_TRUE(fleet.RunUntil([&] { return !leader.IsSaturated(); }));
  EXPECT_GE(fleet.now() - start_time, 2 * kTickInterval);
  fleet.WaitUntilServing(allocations.back(), 2);
}

// A saturated leader admits no request, and only a request ends a halt.
TEST(RelocationTest, AHaltDuringAMassPlacementEndsTheSaturation) {
  RelocationFleet fleet({.switches_per_cell = 3});
  const proto::Allocation neighbor = fleet.Fill(2, 100);
  fleet.Fill(3, 100);
  for (int index = 0; index < 1200; ++index) fleet.Create(1);
  fleet.KillSupervisedSwitch(1);
  fleet.RunFor(seconds(1));
  const Authority& leader = *fleet.GetReplica(*fleet.FindLeader()).authority;
  fleet.Submit(MakeDelete(neighbor));
  ASSERT_TRUE(fleet.RunUntil([&] { return leader.IsSaturated(); }));

  fleet.node_message_filter = [](const proto::NodeMessage& message) {
    // The fleet sends this same object.
    if (message.has_report()) const_cast<proto::Report&>(message.report()).set_sequence(1ULL << 40);
    return true;
  };
  fleet.RunFor(seconds(1));

  ASSERT_EQ(leader.GetConfirmation(), proto::LedgerHead::CONFIRMATION_DENIED);
  EXPECT_FALSE(leader.IsSaturated());
}

TEST(RelocationTest, AfterAMassLossTheLargestAllocationGoesFirst) {
  RelocationFleet fleet({.switches_per_cell = 3});
  // In the order of their IDs, these would take room on both other switches.
  for (int index = 0; index < 100; ++index) fleet.CreateOn(1, kBlockWords, kStageCount);
  const proto::Allocation large = fleet.Fill(1, 20);
  fleet.Fill(2, 75);
  fleet.Fill(3, 75);
  fleet.KillSupervisedSwitch(1);
  // Too early for a move of a neighbor.
  fleet.RunFor(kLostAllocationDelay);
  EXPECT_EQ(fleet.Get(large).epoch(), 2);
  EXPECT_EQ(fleet.Get(large).state(), proto::ALLOCATION_STATE_SERVING);
}

TEST(RelocationTest, NeighborsMakeRoomForALostAllocation) {
  RelocationFleet fleet({.switches_per_cell = 3});
  const proto::Allocation lost = fleet.Fill(1, 70);
  const std::array neighbors = {fleet.Fill(2, 40), fleet.Fill(3, 40)};
  fleet.KillSwitch(1);
  EXPECT_EQ(fleet.Increment(fleet.WaitUntilServing(lost, 2)), 1);
  for (const auto& neighbor : neighbors) EXPECT_EQ(fleet.Increment(fleet.Get(neighbor)), 2);
  fleet.ExpectConsistent();
}

// The parameter is the cell whose leader dies.

TEST(RelocationTest, ALostAllocationServesInAnotherCellWheneverALeaderDies) {
  for (int step_count = 0; step_count < 20 && !HasFailure(); ++step_count) {
    SCOPED_TRACE(step_count);
    RelocationFleet fleet(kTwoSmallCells);
    const proto::Allocation lost = fleet.Fill(1, 60);
    for (SwitchId id = 2; id <= 3; ++id) fleet.Fill(id, 60);
    fleet.KillSwitch(1);
    ASSERT_TRUE(fleet.RunUntil([&] { return fleet.event_counts["switch_down"] > 0; }));
    fleet.RunFor(step_count * kStepDuration);
    fleet.KillReplica(*fleet.FindLeader());

    const proto::Allocation placed = fleet.WaitUntilServing(lost, 2);
    EXPECT_EQ(placed.epoch(), 2);
    EXPECT_GT(placed.switch_id(), 3);
    EXPECT_EQ(fleet.Increment(placed), 1);
    fleet.RunChange(MakeDelete(lost));
    fleet.RunFor(seconds(3));
    EXPECT_EQ(fleet.store.CountKeys(GetAllocationKey(lost.id())), 0);
    fleet.ExpectConsistent();
  }
}

TEST(RelocationTest, ADrainNeverSplitsAnAffinityGroupAndGivesTheReason) {
  RelocationFleet fleet({.switches_per_cell = 4, .switches_per_rack = 2});
  proto::RackConstraints racks;
  racks.set_affinity_group("pair");
  for (int index = 0; index < 2; ++index) fleet.CreateMember(racks, 60);
  fleet.KillSwitch(4);
  fleet.Submit(MakeSwitchChange(Change::ACTION_DRAIN, 1));
  for (const TimePoint end_time = fleet.now() + seconds(3); fleet.now() < end_time;
       fleet.RunFor(milliseconds(20))) {
    const proto::AllocationList list = fleet.List();
    ASSERT_EQ(list.allocations(0).rack(), list.allocations(1).rack());
  }
  EXPECT_THAT(fleet.GetFirstSwitch().drain_blocked_reason(), HasSubstr("its affinity group"));
}

TEST(RelocationTest, ALostAffinityGroupGetsARackWithRoomForAllMembers) {
  RelocationFleet fleet({.switches_per_cell = 4});
  proto::RackConstraints racks;
  racks.set_affinity_group("trio");
  std::array<proto::Allocation, 3> members;
  for (proto::Allocation& member : members) member = fleet.CreateMember(racks, 8);
  // A single member would be packed onto switch 2, which has room for two.
  for (const SwitchId id : {2, 3, 4}) fleet.Fill(id, id == 2 ? 80 : 70);
  fleet.KillSwitch(1);
  for (const proto::Allocation& member : members)
    EXPECT_EQ(fleet.WaitUntilServing(member, 2).switch_id(), 3);
}

TEST(RelocationTest, ADrainAvoidsADestinationThatItCannotReachOrGivesTheReason) {
  for (const bool has_other_room : {true, false}) {
    RelocationFleet fleet({.switches_per_cell = 4});
    fleet.Fill(1, 50);
    for (const SwitchId id : {3, 4}) fleet.Fill(id, has_other_room ? 10 : 60);
    fleet.draw_link_delays = [&](const TestFleet::Node& sender, const TestFleet::Node& recipient) {
      const bool is_cut = &sender == &fleet.GetSwitch(1) && &recipient == &fleet.GetSwitch(2);
      return std::vector<Duration>(is_cut ? 0 : 1);
    };
    fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 1));
    fleet.RunFor(seconds(7));
    EXPECT_EQ(fleet.GetFirstSwitch().allocation_count(), has_other_room ? 0 : 1);
    EXPECT_EQ(fleet.GetFirstSwitch().drain_blocked_reason().empty(), has_other_room);
  }
}

TEST(RelocationTest, ANewLeaderReturnsLostAllocationsToTheirFormerSwitch) {
  RunningFleet fleet;
  std::vector<proto::Allocation> allocations(200);
  for (proto::Allocation& allocation : allocations) allocation = fleet.CreateOn(6, 1);
  fleet.KillSwitch(6);
  fleet.RestartSwitch(6);
  // Their new epochs take several transactions, and the leader fails after the first.
  const auto is_placed_again = [](const auto& entry) {
    proto::AllocationRecord record;
    return entry.first.starts_with(GetLedgerPrefix() + "allocations/") &&
           record.ParseFromString(entry.second) && record.epoch() == 2 && record.has_primary();
  };
  const auto count_placed = [&] {
    return std::ranges::count_if(fleet.store.values, is_placed_again);
  };
  ASSERT_TRUE(fleet.RunUntil([&] { return count_placed() > 0; }));
  ASSERT_LT(count_placed(), std::ssize(allocations));
  fleet.KillReplica(fleet.FindLeader().value_or(0));
  // The new leader hears the other switches first.
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }));
  fleet.GetSwitch(6).is_paused = true;
  fleet.RunFor(milliseconds(100));
  fleet.GetSwitch(6).is_paused = false;

  for (const proto::Allocation& allocation : allocations) {
    ASSERT_EQ(fleet.WaitUntilServing(allocation, 2).switch_id(), 6);
  }
}

TEST(RelocationTest, EmptySwitchesThatArriveInTurnTakeAllAllocationsOfAsManyFailedOnes) {
  RunningFleet fleet({.switches_per_cell = 5});
  // Switch 5 only votes.
  for (const SwitchId switch_id : {3, 4, 5})
    fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, switch_id));
  // In ID order, the first empty switch would get one allocation of each size.
  const std::vector allocations = {
      fleet.CreateOn(1, 27'000, kStageCount), fleet.CreateOn(2, 20'000, kStageCount),
      fleet.CreateOn(2, 20'000, kStageCount), fleet.CreateOn(1, 27'000, kStageCount),
      fleet.CreateOn(2, 20'000, kStageCount)};
  for (const SwitchId switch_id : {1, 2}) fleet.KillSupervisedSwitch(switch_id);

  for (const SwitchId switch_id : {3, 4}) {
    fleet.RunFor(seconds(3));
    fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_ADD, switch_id));
  }

  for (const proto::Allocation& allocation : allocations) fleet.WaitUntilServing(allocation, 2);
}

TEST(RelocationTest, NoQueuedCreateTakesTheMemoryOfLostAllocations) {
  for (const uint32_t allocation_count : {20, 160}) {
    for (const bool is_replaced : {false, true}) {
      SCOPED_TRACE(fmt::format("{} allocations, is_replaced {}", allocation_count, is_replaced));
      RunningFleet fleet({.switches_per_cell = 3});
      // Switch 3 only votes.
      for (const SwitchId switch_id : {2, 3})
        fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, switch_id));
      std::vector<proto::Allocation> allocations(allocation_count);
      for (proto::Allocation& allocation : allocations)
        allocation = fleet.Create(kStageCount * kStageWords / allocation_count);
      proto::LedgerRequest create = MakeCreate(100, 1, 2);
      create.mutable_create()->set_queue_timeout_ms(10'000);
      const auto call = fleet.Submit(create);
      fleet.RunFor(milliseconds(500));

      if (is_replaced) {
        fleet.KillSupervisedSwitch(1);
        fleet.RunFor(seconds(3));
        fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_ADD, 2));
      } else {
        fleet.RestartSwitch(1);
      }

      EXPECT_THAT(fleet.Wait(call), FailsWith(StatusCode::kResourceExhausted, "queue timeout"));
      EXPECT_TRUE(std::ranges::all_of(fleet.List().allocations(), &proto::Allocation::switch_id));
    }
  }
}

TEST(RelocationTest, AllocationsThatFilledASwitchFitItsStagesAgainAfterAFailover) {
  for (uint32_t seed = 0; seed < 10; ++seed) {
    RunningFleet fleet({.switches_per_cell = 1});
    std::mt19937 random(seed);
    std::vector<proto::Allocation> allocations(12);
    for (proto::Allocation& allocation : allocations)
      allocation = fleet.Create(1000, 1 + random() % 20);
    // Growths give layouts that creates in ID order would not.
    for (int index = 0; index < 300; ++index) {
      proto::Allocation& allocation = allocations[random() % allocations.size()];
      const uint32_t row_count = allocation.spec().tables(0).row_count() + random() % 4000;
      const proto::LedgerResponse response = fleet.Run(MakeResize(allocation, {row_count}));
      if (response.has_change()) allocation = response.change().allocation();
    }

    fleet.KillSupervisedSwitch(1);
    fleet.RunFor(seconds(1));
    fleet.RestartReplica(fleet.FindLeader().value_or(0));
    fleet.RestartSwitch(1);
    fleet.RunFor(seconds(5));

    EXPECT_TRUE(std::ranges::all_of(fleet.List().allocations(), &proto::Allocation::switch_id))
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace capsule::allocator
