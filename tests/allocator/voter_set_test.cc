// The voters of a running cell.
#include <numeric>

#include "allocator/fleet_fixture.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

proto::FleetRecord ReadStoredCellRecord(RunningFleet& fleet) {
  proto::FleetRecord record;
  EXPECT_TRUE(record.ParseFromString(fleet.store.values.at(GetFleetRecordKey())));
  return record;
}

std::vector<SwitchId> WaitForStableVoters(RunningFleet& fleet) {
  fleet.RunFor(seconds(3));
  const proto::Voters voters = ReadStoredCellRecord(fleet).voters();
  EXPECT_THAT(voters.previous_switch_ids(), testing::IsEmpty());
  return {voters.switch_ids().begin(), voters.switch_ids().end()};
}

// Returns the wait reason afterwards.
std::string RunColdStart(RunningFleet& fleet) {
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.RestartReplica(id);
  fleet.RunFor(seconds(1));
  return fleet.GetCellStatus().wait_reason();
}

absl::Status RemoveVoter(RunningFleet& fleet, SwitchId switch_id, bool force) {
  auto removal = MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_REMOVE, switch_id);
  removal.mutable_change_switch()->set_force(force);
  return GetStatus(fleet.Run(removal));
}

TEST(VoterSetTest, ReplacesAFailedVoterAndKeepsTheRacksDifferent) {
  RunningFleet fleet({.switches_per_cell = 18, .switches_per_rack = 2});
  EXPECT_THAT(WaitForStableVoters(fleet), testing::ElementsAre(1, 3, 5, 7, 9, 11, 13, 15, 17));
  fleet.KillSwitch(9);
  EXPECT_THAT(WaitForStableVoters(fleet), testing::ElementsAre(1, 3, 5, 7, 10, 11, 13, 15, 17));
}

TEST(VoterSetTest, ConvertsTheListsOfEarlierReleases) {
  // The sizes of the list and of the previous one. -1: the record has no lists.
  for (const auto& [count, previous_count] :
       {std::pair(-1, 0), {0, 0}, {2, 0}, {12, 0}, {11, 12}, {0, 2}}) {
    RunningFleet fleet({.switches_per_cell = 12});
    const proto::Allocation allocation = fleet.Create(100);
    ASSERT_EQ(fleet.Increment(allocation), 1);
    fleet.RunFor(milliseconds(300));
    proto::FleetRecord record = ReadStoredCellRecord(fleet);
    record.mutable_voters()->Clear();
    for (int id = 1; id <= count; ++id) record.mutable_voters()->add_switch_ids(id);
    for (int id = 1; id <= previous_count; ++id)
      record.mutable_voters()->add_previous_switch_ids(id);
    if (count < 0) record.clear_voters();
    fleet.store.values[GetFleetRecordKey()] = record.SerializeAsString();
    EXPECT_EQ(RunColdStart(fleet), "") << count;
    EXPECT_THAT(WaitForStableVoters(fleet), testing::SizeIs(9)) << count;
    EXPECT_EQ(fleet.Increment(allocation), 2) << count;
  }
}

TEST(VoterSetTest, AColdStartCountsNoVoterThatHasRestarted) {
  for (const bool restarts_voter : {false, true}) {
    RunningFleet fleet;
    ASSERT_THAT(WaitForStableVoters(fleet), testing::ElementsAre(1, 2, 3, 4, 5));
    for (const SwitchId switch_id : {4, 5}) fleet.KillSwitch(switch_id);
    if (restarts_voter) fleet.RestartSwitch(3);
    EXPECT_EQ(RunColdStart(fleet).empty(), !restarts_voter);
  }
}

TEST(VoterSetTest, AColdStartNeedsHalfOfAllSwitches) {
  RunningFleet fleet({.switches_per_cell = 12, .switches_per_rack = 12});
  ASSERT_THAT(WaitForStableVoters(fleet), testing::IsSupersetOf({1, 2, 3, 4, 5}));
  for (SwitchId id = 6; id <= 12; ++id) fleet.KillSwitch(id);
  EXPECT_THAT(RunColdStart(fleet), testing::HasSubstr("cold start"));
  fleet.RestartSwitch(12);
  EXPECT_EQ(RunColdStart(fleet), "");
}

TEST(VoterSetTest, APowerLossEndsWithEveryVoterOrItsForcedRemoval) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  ASSERT_THAT(WaitForStableVoters(fleet), testing::ElementsAre(1, 2, 3, 4, 5));
  for (const SwitchId switch_id : {1, 2, 3, 4}) fleet.RestartSwitch(switch_id);
  for (const SwitchId switch_id : {5, 6}) fleet.KillSwitch(switch_id);
  EXPECT_THAT(RunColdStart(fleet), testing::HasSubstr("every voter"));
  EXPECT_OK(RemoveVoter(fleet, 5, /*force=*/true));
  fleet.WaitUntilServing(allocation, 2);
  fleet.Create(100);
}

TEST(VoterSetTest, VotersThatWereReplacedInTheLostWritesConfirmNothing) {
  RunningFleet fleet({.switches_per_cell = 18, .switches_per_rack = 18});
  const auto set_isolated = [&](const std::function<bool(SwitchId)>& is_isolated) {
    for (SwitchId id = 1; id <= 18; ++id) fleet.GetSwitch(id).is_isolated = is_isolated(id);
  };
  ASSERT_THAT(WaitForStableVoters(fleet), testing::Each(testing::Le(9)));
  set_isolated([](SwitchId id) { return id <= 4; });
  const MemoryStore saved = fleet.store;
  ASSERT_THAT(WaitForStableVoters(fleet), testing::ElementsAre(5, 6, 7, 8, 9, 10, 11, 12, 13));
  set_isolated([](SwitchId id) { return id <= 8; });
  ASSERT_OK(GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 18))));

  fleet.store = saved;
  for (SwitchId id = 9; id <= 18; ++id) fleet.RestartSwitch(id);
  set_isolated([](SwitchId id) { return id >= 5 && id <= 8; });
  EXPECT_THAT(RunColdStart(fleet), testing::HasSubstr("cold start"));
  fleet.GetSwitch(5).is_isolated = false;
  fleet.RunFor(seconds(1));
  EXPECT_THAT(fleet.GetCellStatus().halt_reason(), testing::HasSubstr("ahead of the store"));
}

TEST(VoterSetTest, MostVotersEndAStaggeredPowerLossAcrossAFailover) {
  for (const Duration failover_delay : {seconds(0), seconds(1)}) {
    RunningFleet fleet;
    for (const SwitchId switch_id : {6, 5, 4, 3, 2, 1}) {
      fleet.KillSwitch(switch_id);
      fleet.RunFor(seconds(3));
    }
    for (const SwitchId switch_id : {3, 4, 5}) fleet.RestartSwitch(switch_id);
    ASSERT_TRUE(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }));
    fleet.RunFor(failover_delay);
    fleet.KillReplica(fleet.FindLeader().value());
    fleet.RunFor(seconds(10));
    EXPECT_EQ(fleet.GetCellStatus().wait_reason(), "");
  }
}

TEST(VoterSetTest, TheOnlyVoterIsReplacedByADrainOrARemoval) {
  RunningFleet fleet({.switches_per_cell = 2});
  ASSERT_THAT(WaitForStableVoters(fleet), testing::ElementsAre(1));
  ASSERT_OK(GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 1))));
  EXPECT_THAT(WaitForStableVoters(fleet), testing::ElementsAre(2));
  EXPECT_OK(RemoveVoter(fleet, 2, /*force=*/false));
  EXPECT_THAT(WaitForStableVoters(fleet), testing::ElementsAre(1));
}

TEST(VoterSetTest, ANewEpochNeedsNoVoter) {
  RunningFleet fleet({.switches_per_cell = 4});
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  ASSERT_THAT(WaitForStableVoters(fleet), testing::ElementsAre(1, 2, 3));
  for (SwitchId id = 1; id <= 3; ++id) fleet.KillSupervisedSwitch(id);
  EXPECT_TRUE(fleet.RunUntil(
      [&] { return fleet.watched_allocations[allocation.id()].epoch() == 2; }, seconds(2)));
  fleet.RunFor(seconds(6));
  EXPECT_EQ(fleet.Increment(fleet.watched_allocations[allocation.id()]), 1);
  EXPECT_THAT(fleet.GetCellStatus().wait_reason(), testing::HasSubstr("most voters"));
}

}  // namespace
}  // namespace capsule::allocator
