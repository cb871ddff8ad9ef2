// What operators do, and what the leader does by itself.
#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

using Change = proto::ChangeSwitchRequest;
using testing::HasSubstr;

TEST(OperationsTest, ADrainMovesEverythingIntactAndSurvivesAFailover) {
  RunningFleet fleet({.switches_per_cell = 3});
  std::vector<proto::Allocation> allocations(60);
  for (auto& allocation : allocations) fleet.Increment(allocation = fleet.Create(1000));
  EXPECT_THAT(fleet.Run(MakeSwitchChange(Change::ACTION_REMOVE, 1)),
              FailsWith(StatusCode::kFailedPrecondition, "drain it first"));
  EXPECT_TRUE(fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 1)).switch_status().draining());
  fleet.RunFor(milliseconds(15));
  fleet.KillReplica(*fleet.FindLeader());
  fleet.RunFor(seconds(2));
  EXPECT_NE(fleet.Create(1000).switch_id(), 1);
  EXPECT_OK(GetStatus(fleet.Run(MakeSwitchChange(Change::ACTION_REMOVE, 1))));
  fleet.KillSwitch(1);
  fleet.RestartReplica(*fleet.FindLeader());
  fleet.RunFor(seconds(3));
  EXPECT_EQ(fleet.GetCellStatus().switches_size(), 2);
  for (const auto& allocation : allocations) {
    EXPECT_EQ(fleet.Increment(allocation, fleet.Get(allocation).switch_id()), 2);
  }

  fleet.RestartSwitch(1);
  proto::LedgerRequest addition = MakeSwitchChange(Change::ACTION_ADD, 1);
  *addition.mutable_change_switch()->mutable_spec() = fleet.GetSwitch(1).spec;
  EXPECT_OK(GetStatus(fleet.Run(addition)));
  fleet.WaitUntilSwitchesAreUp();
  EXPECT_EQ(fleet.Create(1000).switch_id(), 1);
  fleet.ExpectConsistent();
}

// The steps of a rolling upgrade, with the restart at each offset from the leader's probes.
TEST(OperationsTest, AMoveRightAfterADrainEndsReachesTheRestartedSwitch) {
  for (Duration offset{}; offset < kHeartbeatInterval; offset += kTickInterval) {
    RunningFleet fleet;
    EXPECT_OK(GetStatus(fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 1))));
    const proto::Allocation allocation = fleet.Create(100);
    fleet.Increment(allocation);
    fleet.RunFor(offset);
    fleet.KillSwitch(1);
    fleet.RestartSwitch(1);
    EXPECT_OK(GetStatus(fleet.Run(MakeSwitchChange(Change::ACTION_ADD, 1))));
    ASSERT_OK(GetStatus(fleet.Run(MakeMove(allocation, 1))));
    EXPECT_EQ(fleet.Increment(allocation, 1), 2);
  }
}

TEST(OperationsTest, TheDrainOfADeadSwitchCanBeEnded) {
  RunningFleet fleet;
  fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 1));
  fleet.KillSwitch(1);
  const proto::LedgerResponse response = fleet.Run(MakeSwitchChange(Change::ACTION_ADD, 1));
  EXPECT_OK(GetStatus(response));
  EXPECT_FALSE(response.switch_status().draining());
  EXPECT_NE(fleet.Create(100).switch_id(), 1);
}

TEST(OperationsTest, ABlockedDrainSaysWhy) {
  RunningFleet fleet;
  fleet.CreateInRack(0, 100);
  fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 1));
  fleet.RunFor(milliseconds(100));
  EXPECT_THAT(fleet.last_event_descriptions["drain_blocked"], HasSubstr("rack constraints"));
  EXPECT_FALSE(fleet.Run(MakeSwitchChange(Change::ACTION_ADD, 1)).switch_status().draining());
}

TEST(OperationsTest, ThePagesOfAListHoldEachAllocationOnceInOrder) {
  RunningFleet fleet;
  std::vector<std::shared_ptr<Call>> creates(2500);
  for (auto& create : creates) create = fleet.Submit(MakeCreate(1));
  std::set<AllocationId> created_ids;
  for (const auto& create : creates)
    created_ids.insert(fleet.Wait(create).change().allocation().id());
  proto::LedgerRequest request = MakeOperatorRequest();
  request.mutable_list()->set_paged(true);
  std::vector<AllocationId> listed_ids;
  do {
    const proto::AllocationList page = fleet.Run(request).allocations();
    ASSERT_LE(page.allocations_size(), 1024);
    for (const proto::Allocation& allocation : page.allocations())
      listed_ids.push_back(allocation.id());
    // The next page must not depend on the allocation that ended this one.
    fleet.RunChange(MakeDelete(*page.allocations().rbegin()));
    request.mutable_list()->set_after_id(page.next_after_id());
  } while (request.list().after_id() != 0);
  EXPECT_TRUE(std::ranges::equal(listed_ids, created_ids));
}

TEST(OperationsTest, InvalidSwitchChangesAreRefused) {
  RunningFleet fleet;
  EXPECT_THAT(fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 9)),
              FailsWith(StatusCode::kNotFound, "switch 9"));
  EXPECT_THAT(fleet.Run(MakeSwitchChange(Change::ACTION_ADD, 9)),
              FailsWith(StatusCode::kInvalidArgument, "data_address"));
  for (const SwitchId switch_id : {2, 9}) {
    proto::LedgerRequest request = MakeSwitchChange(Change::ACTION_ADD, switch_id);
    *request.mutable_change_switch()->mutable_spec() = fleet.GetSwitch(1).spec;
    request.mutable_change_switch()->mutable_spec()->set_id(switch_id);
    EXPECT_THAT(fleet.Run(request), FailsWith(StatusCode::kAlreadyExists, "address"));
  }
}

TEST(OperationsTest, ASwitchThatCannotBeFencedIsRemovedOnlyByForce) {
  RunningFleet fleet({.switches_per_cell = 4});
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  // Switch 3 never hears that it must stop granting leases, and switch 4 is dead.
  const uint64_t incarnation = fleet.GetSwitch(3).process->peer().incarnation();
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    return message.configure().incarnation() != incarnation;
  };
  fleet.KillSwitch(1);
  fleet.KillSwitch(4);
  fleet.RunFor(seconds(5));
  EXPECT_EQ(fleet.Get(allocation).epoch(), 1);
  EXPECT_THAT(fleet.Run(MakeSwitchChange(Change::ACTION_REMOVE, 1)),
              FailsWith(StatusCode::kFailedPrecondition, "force"));
  proto::LedgerRequest removal = MakeSwitchChange(Change::ACTION_REMOVE, 1);
  removal.mutable_change_switch()->set_force(true);
  EXPECT_OK(GetStatus(fleet.Run(removal)));
  fleet.node_message_filter = nullptr;
  const TimePoint removal_time = fleet.now();
  fleet.WaitUntilServing(allocation, 2);
  EXPECT_LT(fleet.now() - removal_time, kLeaseDuration);
}

TEST(OperationsTest, ForceRemovesADeadSwitchWhileMostOfItsCellIsSilent) {
  RunningFleet fleet({.switches_per_cell = 4});
  std::vector<proto::Allocation> allocations;
  for (SwitchId id = 1; id <= 4; ++id) allocations.push_back(fleet.CreateOn(id, 100));
  const auto force_removal = [&](SwitchId id) {
    proto::LedgerRequest removal = MakeSwitchChange(Change::ACTION_REMOVE, id);
    removal.mutable_change_switch()->set_force(true);
    return fleet.Run(removal);
  };
  for (SwitchId id = 1; id <= 3; ++id) fleet.KillSwitch(id);
  fleet.RunFor(seconds(5));
  EXPECT_THAT(fleet.Run(MakeSwitchChange(Change::ACTION_REMOVE, 1)),
              FailsWith(StatusCode::kFailedPrecondition, "force"));
  EXPECT_THAT(force_removal(4), FailsWith(StatusCode::kFailedPrecondition, "drain"));
  for (SwitchId id = 1; id <= 3; ++id) EXPECT_OK(GetStatus(force_removal(id)));
  for (size_t i = 0; i < 3; ++i) fleet.WaitUntilServing(allocations[i], 2);
  EXPECT_EQ(fleet.Increment(allocations[3]), 1);
}

TEST(OperationsTest, OnlyAnIdleAllocationWithATtlExpires) {
  RunningFleet fleet;
  const proto::Allocation permanent = fleet.Create(100);
  std::vector<proto::Allocation> expiring(2);
  for (auto& allocation : expiring) {
    proto::LedgerRequest request = MakeCreate(100);
    request.mutable_create()->mutable_spec()->set_ttl_s(2);
    allocation = fleet.RunChange(request).allocation();
  }
  for (int round = 0; round < 4; ++round) {
    fleet.RunFor(milliseconds(1900));
    EXPECT_TRUE(fleet.Increment(expiring[0]));
  }
  EXPECT_EQ(fleet.watched_allocations[expiring[1].id()].state(), proto::ALLOCATION_STATE_DELETED);
  EXPECT_TRUE(fleet.Increment(permanent));
  fleet.ExpectConsistent();
}

TEST(OperationsTest, SustainedLoadIsRebalancedOnceAndABurstIsNot) {
  RunningFleet fleet({.switches_per_cell = 3, .rebalance_min_packets_per_s = 1500});
  const std::vector<proto::Allocation> allocations = {fleet.CreateOn(1, 100),
                                                      fleet.CreateOn(1, 100)};
  const auto count_moves_under_load = [&](Duration duration, bool is_loaded) {
    fleet.RunUntil(
        [&] {
          for (const auto& allocation : allocations) {
            if (is_loaded) fleet.Increment(fleet.watched_allocations[allocation.id()]);
          }
          return false;
        },
        duration);
    return fleet.event_counts["rebalance"];
  };
  count_moves_under_load(seconds(3), false);
  count_moves_under_load(seconds(2), true);
  EXPECT_EQ(count_moves_under_load(seconds(8), false), 0);
  EXPECT_EQ(count_moves_under_load(seconds(25), true), 1);
  EXPECT_NE(fleet.Get(allocations[0]).switch_id(), fleet.Get(allocations[1]).switch_id());
  EXPECT_NEAR(fleet.Get(allocations[0]).packets_per_s(), 1000, 20);
}

TEST(OperationsTest, SurgesOnTwoSwitchesAreRebalancedWithinASecondAndThenStay) {
  RunningFleet fleet({.switches_per_cell = 8, .rebalance_min_packets_per_s = 50'000});
  // The busiest switch has one allocation, which no move would help.
  std::vector<proto::Allocation> allocations;
  for (const SwitchId id : {1, 2, 2, 2, 3, 3}) allocations.push_back(fleet.CreateOn(id, 100));
  const auto run_load = [&](Duration duration, int capsules_per_step) {
    fleet.RunUntil(
        [&] {
          for (const auto& allocation : allocations) {
            const int count = capsules_per_step * (allocation.switch_id() == 1 ? 4 : 1);
            for (int index = 0; index < count; ++index) {
              fleet.Increment(fleet.watched_allocations[allocation.id()]);
            }
          }
          return false;
        },
        duration);
    return fleet.event_counts["rebalance"];
  };
  EXPECT_EQ(run_load(seconds(3), 12), 0);
  run_load(milliseconds(200), 30);
  EXPECT_EQ(run_load(seconds(1), 12), 0);
  EXPECT_EQ(run_load(seconds(1), 30), 3);
  EXPECT_EQ(run_load(seconds(2), 30), 3);
}

TEST(OperationsTest, ConcurrentVerificationsShareTheirInspections) {
  RunningFleet fleet({.switches_per_cell = 12});
  int inspect_count = 0;
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    // The first one is lost.
    return !message.has_inspect() || ++inspect_count > 1;
  };
  proto::LedgerRequest request = MakeOperatorRequest();
  request.mutable_verify();
  std::vector<std::shared_ptr<Call>> calls(20);
  for (auto& call : calls) call = fleet.Submit(request);
  fleet.Step();
  EXPECT_EQ(inspect_count, 4);
  for (const auto& call : calls) EXPECT_EQ(fleet.Wait(call).verify_result().switch_count(), 12);
  EXPECT_EQ(inspect_count, 2 * 12 + 1);
}

TEST(OperationsTest, VerifyFindsASwitchThatDiffersFromTheLedger) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  const proto::CellStatus status = fleet.GetCellStatus();
  control::SimulatedSwitch& node = *fleet.GetSwitch(allocation.switch_id()).process;
  proto::Configure configure = node.MakeConfigure(
      {{control::MakePlacement(77, control::MakeLayout({{{.row_count = 1000}}}, 100))}});
  configure.set_term(status.term());
  configure.set_sequence(status.sequence());
  node.Configure(configure);
  fleet.RunFor(milliseconds(10));

  proto::LedgerRequest request = MakeOperatorRequest();
  request.mutable_verify();
  EXPECT_THAT(fleet.Run(request).verify_result().problems(),
              testing::ElementsAre(HasSubstr("allocation 0000000000000001 is not installed"),
                                   HasSubstr("allocation 000000000000004d is not in the ledger"),
                                   HasSubstr("used blocks")));
}

}  // namespace
}  // namespace capsule::allocator
