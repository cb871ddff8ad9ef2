// An allocation expires only on current evidence that it could have been used and was not.
#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

proto::Allocation CreateWithTtl(RunningFleet& fleet, uint32_t ttl_s) {
  proto::LedgerRequest request = MakeCreate(100);
  request.mutable_create()->mutable_spec()->set_ttl_s(ttl_s);
  return fleet.RunChange(request).allocation();
}

void SetReplicasPaused(RunningFleet& fleet, bool is_paused) {
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
    fleet.GetReplica(id).is_paused = is_paused;
  }
}

void ExpectExpiryOnlyAfterIdling(RunningFleet& fleet, uint32_t ttl_s) {
  EXPECT_EQ(fleet.event_counts["allocation_expired"], 0);
  fleet.RunFor(seconds(ttl_s + 3));
  EXPECT_EQ(fleet.event_counts["allocation_expired"], 1);
}

TEST(ExpiryTest, CapsulesAreActivity) {
  RunningFleet fleet({.switches_per_cell = 3});
  const proto::Allocation allocation = CreateWithTtl(fleet, 3);
  for (int round = 0; round < 5; ++round) {
    ASSERT_TRUE(fleet.Increment(allocation));
    fleet.RunFor(milliseconds(2900));
  }
  ExpectExpiryOnlyAfterIdling(fleet, 3);
}

TEST(ExpiryTest, AReportThatWaitedForAPausedLeaderExpiresNothing) {
  for (milliseconds idle_time(1000); idle_time < milliseconds(3000);
       idle_time += milliseconds(300)) {
    RunningFleet fleet({.switches_per_cell = 3});
    const proto::Allocation allocation = CreateWithTtl(fleet, 3);
    fleet.RunFor(idle_time);
    SetReplicasPaused(fleet, true);
    fleet.RunFor(milliseconds(1500));
    ASSERT_TRUE(fleet.Increment(allocation));
    fleet.RunFor(milliseconds(300));
    SetReplicasPaused(fleet, false);
    fleet.RunFor(seconds(2));
    ExpectExpiryOnlyAfterIdling(fleet, 3);
  }
}

TEST(ExpiryTest, TimeWithoutALeaseIsNotIdleTime) {
  RunningFleet fleet({.switches_per_cell = 3});
  const proto::Allocation allocation = CreateWithTtl(fleet, 3);
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    // The fleet sends this same object.
    if (message.heartbeat().switch_id() == allocation.switch_id()) {
      const_cast<proto::NodeMessage&>(message).mutable_heartbeat()->clear_lease_request();
    }
    return message.lease_request().switch_id() != allocation.switch_id();
  };
  fleet.RunFor(seconds(8));
  ASSERT_FALSE(fleet.Increment(allocation));
  fleet.node_message_filter = nullptr;
  ExpectExpiryOnlyAfterIdling(fleet, 3);
}

TEST(ExpiryTest, MemoryCommandsAreActivity) {
  RunningFleet fleet({.switches_per_cell = 3});
  const proto::Allocation allocation = CreateWithTtl(fleet, 2);
  control::SimulatedSwitch& node = *fleet.GetSwitch(allocation.switch_id()).process;
  proto::NodeMessage message;
  message.mutable_memory_command()->set_incarnation(node.peer().incarnation());
  proto::AccessMemoryRequest& request = *message.mutable_memory_command()->mutable_request();
  request.set_allocation_id(allocation.id());
  request.set_epoch(allocation.epoch());
  request.set_snapshot(true);
  for (int round = 0; round < 5; ++round) {
    node.Deliver(control::kAllocatorAddress, message);
    fleet.RunFor(milliseconds(1500));
  }
  ExpectExpiryOnlyAfterIdling(fleet, 2);
}

void SetMostSwitchesPaused(RunningFleet& fleet, bool is_paused) {
  for (const SwitchId id : {3, 4, 5}) fleet.GetSwitch(id).is_paused = is_paused;
}

TEST(ExpiryTest, NothingExpiresWhileAGrowthWaitsForTheQuorumOfItsCell) {
  RunningFleet fleet({.switches_per_cell = 5});
  const proto::Allocation allocation = CreateWithTtl(fleet, 3);
  ASSERT_EQ(allocation.switch_id(), 1);
  SetMostSwitchesPaused(fleet, true);
  fleet.RunFor(seconds(1));
  proto::LedgerRequest growth = MakeResize(allocation, {200});
  growth.mutable_resize()->set_queue_timeout_ms(60'000);
  const auto call = fleet.Submit(growth);
  fleet.RunFor(seconds(15));
  ASSERT_FALSE(call->response.has_value());

  SetMostSwitchesPaused(fleet, false);

  EXPECT_OK(GetStatus(fleet.Wait(call)));
  ExpectExpiryOnlyAfterIdling(fleet, 3);
}

TEST(ExpiryTest, GetsAreNoActivity) {
  RunningFleet fleet({.switches_per_cell = 3});
  const proto::LedgerRequest get = MakeGet(CreateWithTtl(fleet, 2));
  for (int round = 0; round < 7; ++round) {
    fleet.Run(get);
    fleet.RunFor(seconds(1));
  }
  EXPECT_EQ(fleet.event_counts["allocation_expired"], 1);
}

TEST(ExpiryTest, TimeWithoutASwitchIsNotIdleTime) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation allocation = CreateWithTtl(fleet, 3);
  fleet.KillSupervisedSwitch(1);
  fleet.RunFor(seconds(20));
  fleet.RestartSwitch(1);
  fleet.WaitUntilServing(allocation, 2);
  fleet.RunFor(milliseconds(2900));
  ExpectExpiryOnlyAfterIdling(fleet, 3);
}

TEST(ExpiryTest, AnOldReportOfAnotherShardExpiresNothing) {
  RunningFleet fleet({.switches_per_cell = 3});
  proto::LedgerRequest request = MakeCreate(100);
  request.mutable_create()->mutable_spec()->set_ttl_s(3);
  request.mutable_create()->mutable_spec()->set_shard_count(2);
  const proto::Allocation first = fleet.RunChange(request).allocation();
  const proto::Allocation second = fleet.List().allocations(1);
  SwitchId unreported_id = first.switch_id();
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    return !message.report().has_counters() || message.report().switch_id() != unreported_id;
  };
  fleet.RunFor(seconds(6));
  unreported_id = second.switch_id();

  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(fleet.Increment(second));
    fleet.RunFor(milliseconds(500));
  }

  fleet.node_message_filter = nullptr;
  ExpectExpiryOnlyAfterIdling(fleet, 3);
}

}  // namespace
}  // namespace capsule::allocator
