// The commands of a switch that only a follower reaches.
#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

// Drops each Configure that `replica_id` sends itself to `switch_id`, or with 0 to any switch.
void BlockCommands(TestFleet& fleet, uint32_t replica_id, SwitchId switch_id) {
  const uint64_t incarnation =
      switch_id == 0 ? 0 : fleet.GetSwitch(switch_id).process->peer().incarnation();
  const std::string sender = TestFleet::GetReplicaAddress(replica_id).ToString();
  fleet.node_message_filter = [=](const proto::NodeMessage& message) {
    return !message.has_configure() || message.sender() != sender ||
           (switch_id != 0 && message.configure().incarnation() != incarnation);
  };
}

TEST(CommandRelayTest, AFollowerRelaysTheCommandsOfASwitchThatTheLeaderCannotCommand) {
  for (const uint32_t dead_follower_offset : {0, 1, 2}) {
    RunningFleet fleet({.switches_per_cell = 64, .cell_count = 2, .idle_switch_step_count = 10});
    const proto::Allocation allocation = fleet.Create(100);
    const uint32_t leader_id = *fleet.FindLeader();
    if (dead_follower_offset > 0) fleet.KillReplica((leader_id + dead_follower_offset - 1) % 3 + 1);
    BlockCommands(fleet, leader_id, allocation.switch_id());
    // Only the first change waits for the relay to be chosen.
    for (const auto& [row_count, timeout_ms] : {std::pair(200U, 500), std::pair(300U, 50)}) {
      const auto call = fleet.Submit(MakeResize(allocation, {row_count}));
      ASSERT_TRUE(
          fleet.RunUntil([&] { return call->response.has_value(); }, milliseconds(timeout_ms)));
      EXPECT_OK(GetStatus(*call->response));
    }
    EXPECT_EQ(fleet.event_counts["leader_elected"], 1);
  }
}

TEST(CommandRelayTest, ALeaderThatCommandsNoSwitchItselfAnnouncesALossWithin2Seconds) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  fleet.RunFor(seconds(1));
  BlockCommands(fleet, *fleet.FindLeader(), 0);
  fleet.KillSwitch(allocation.switch_id());
  EXPECT_TRUE(fleet.RunUntil([&] { return fleet.watched_allocations[allocation.id()].epoch() > 1; },
                             milliseconds(1600)));
}

TEST(CommandRelayTest, TheLeaderReturnsToItsOwnConnectionToASwitch) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  const uint32_t leader_id = *fleet.FindLeader();
  BlockCommands(fleet, leader_id, allocation.switch_id());
  fleet.RunChange(MakeResize(allocation, {200}));
  fleet.RunFor(kRelayDuration + seconds(1));
  fleet.node_message_filter = [leader_id](const proto::NodeMessage& message) {
    EXPECT_TRUE(!message.has_configure() ||
                message.sender() == TestFleet::GetReplicaAddress(leader_id).ToString());
    return true;
  };
  fleet.RunChange(MakeResize(allocation, {300}));
}

TEST(CommandRelayTest, ASwitchThatConfirmsNoCommandOfAnyReplicaCausesNoElection) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  fleet.node_message_filter = [](const auto& message) { return !message.has_configure(); };
  const auto call = fleet.Submit(MakeResize(allocation, {200}));
  fleet.RunFor(seconds(12));
  EXPECT_EQ(fleet.event_counts["leader_elected"], 1);
  fleet.node_message_filter = nullptr;
  EXPECT_OK(GetStatus(fleet.Wait(call)));
}

TEST(CommandRelayTest, ADeadRelayDoesNotDelayASwitchThatWasSlow) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  fleet.KillReplica(*fleet.FindLeader() % 3 + 1);
  const TestFleet::Node* host = &fleet.GetSwitch(allocation.switch_id());
  bool is_configure = false;
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    is_configure = message.has_configure();
    return true;
  };
  fleet.draw_link_delays = [&](const auto&, const auto& recipient) {
    return std::vector<Duration>{milliseconds(is_configure && &recipient == host ? 250 : 0)};
  };
  fleet.RunChange(MakeResize(allocation, {200}));
  fleet.draw_link_delays = nullptr;
  const auto call = fleet.Submit(MakeResize(allocation, {300}));
  EXPECT_TRUE(fleet.RunUntil([&] { return call->response.has_value(); }, milliseconds(50)));
}

}  // namespace
}  // namespace capsule::allocator
