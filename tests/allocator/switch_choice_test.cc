// Which switch a lost, draining or new allocation gets while others need one too, or switches fail.
#include "allocator/fleet_fixture.h"
#include "ledger/switch_failures.h"

namespace capsule::allocator {
namespace {

using Change = proto::ChangeSwitchRequest;

constexpr uint32_t kPercentRows = kBlocksPerStage / 100 * kBlockWords;

bool DrainsFirstSwitch(RunningFleet& fleet) {
  fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 1));
  fleet.RunFor(seconds(2));
  return fleet.GetCellStatus().switches(0).allocation_count() == 0;
}

void RestartSwitchRepeatedly(RunningFleet& fleet, SwitchId switch_id, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    fleet.KillSupervisedSwitch(switch_id);
    fleet.RestartSwitch(switch_id);
    fleet.RunFor(seconds(1));
  }
}

void RestartAllocators(RunningFleet& fleet) {
  for (uint32_t replica_id = 1; replica_id <= TestFleet::kReplicaCount; ++replica_id) {
    fleet.KillReplica(replica_id);
    fleet.RestartReplica(replica_id);
  }
  fleet.WaitUntilSwitchesAreUp();
  fleet.RunFor(seconds(1));
}

TEST(SwitchChoiceTest, AllocationsThatFilledASwitchDrainToAnEmptyOne) {
  for (uint32_t seed = 0; seed < 10; ++seed) {
    RunningFleet fleet({.switches_per_cell = 2});
    fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 2));
    std::mt19937 random(seed);
    std::vector<proto::Allocation> allocations(seed % 2 == 0 ? 6 : 70);
    for (proto::Allocation& allocation : allocations)
      allocation = fleet.Create(100, 1 + random() % kStageCount);
    // Growths give layouts that moves in ID order would not.
    for (int index = 0; index < 200; ++index) {
      proto::Allocation& allocation = allocations[random() % 6];
      const uint32_t row_count = allocation.spec().tables(0).row_count() + random() % 8000;
      const proto::LedgerResponse response = fleet.Run(MakeResize(allocation, {row_count}));
      if (response.has_change()) allocation = response.change().allocation();
    }
    proto::LedgerRequest addition = MakeSwitchChange(Change::ACTION_ADD, 2);
    addition.mutable_change_switch()->set_skip_fill(true);
    fleet.Run(addition);

    EXPECT_TRUE(DrainsFirstSwitch(fleet)) << "seed " << seed;
  }
}

TEST(SwitchChoiceTest, ADrainFindsTheOnlyAssignmentThatFits) {
  RunningFleet fleet({.switches_per_cell = 3});
  for (const uint32_t percent : {30, 20, 20, 20})
    fleet.CreateOn(1, percent * kPercentRows, kStageCount);
  fleet.CreateInRack(1, 61 * kPercentRows, kStageCount);
  fleet.CreateInRack(2, 51 * kPercentRows, kStageCount);
  EXPECT_TRUE(DrainsFirstSwitch(fleet));
}

TEST(SwitchChoiceTest, LostAllocationsThatFitNowhereLetNoRequestOvertakeAnother) {
  RunningFleet fleet({.switches_per_cell = 3});
  fleet.CreateInRack(1, kStageWords, kStageCount);
  fleet.CreateInRack(0, kStageWords - 5 * kPercentRows, kStageCount);
  std::vector<proto::Allocation> regions(5);
  for (proto::Allocation& region : regions)
    region = fleet.CreateInRack(0, kPercentRows, kStageCount);
  for (int index = 0; index < 1000; ++index) fleet.CreateInRack(2, 1);
  std::vector<proto::Allocation> lost(regions.size());
  for (proto::Allocation& allocation : lost) allocation = fleet.Create(kPercentRows, kStageCount);
  fleet.KillSupervisedSwitch(3);
  fleet.RunFor(seconds(1));
  proto::LedgerRequest create = MakeCreate(kPercentRows, kStageCount, 2);
  create.mutable_create()->set_queue_timeout_ms(5000);
  const auto call = fleet.Submit(create);

  for (const proto::Allocation& region : regions) {
    fleet.RunChange(MakeDelete(region));
    fleet.RunFor(milliseconds(230));
  }

  EXPECT_FALSE(call->response);
  for (const proto::Allocation& allocation : lost) EXPECT_EQ(fleet.Get(allocation).switch_id(), 1);
}

TEST(SwitchChoiceTest, ASwitchThatKeepsFailingGetsOnlyWhatFitsNowhereElse) {
  RunningFleet fleet({.switches_per_cell = 3});
  const proto::Allocation allocation = fleet.CreateOn(3, 100);
  for (const SwitchId switch_id : {1, 2})
    fleet.CreateInRack(switch_id - 1, kStageWords / 2, kStageCount);
  RestartSwitchRepeatedly(fleet, 3, SwitchFailures::kUnstableFailureCount - 1);
  EXPECT_EQ(fleet.Get(allocation).switch_id(), 3);

  RestartSwitchRepeatedly(fleet, 3, 1);

  EXPECT_EQ(fleet.event_counts["switch_unstable"], 1);
  EXPECT_NE(fleet.Get(allocation).switch_id(), 3);
  fleet.KillReplica(fleet.FindLeader().value());
  EXPECT_NE(fleet.Create(100).switch_id(), 3);
  EXPECT_EQ(fleet.Create(kStageWords, kStageCount).switch_id(), 3);
}

TEST(SwitchChoiceTest, TheFillOfASwitchThatKeepsFailingEnds) {
  RunningFleet fleet({.switches_per_cell = 4});
  fleet.Run(MakeSwitchChange(Change::ACTION_DRAIN, 1));
  for (uint32_t index = 0; index < 24; ++index) fleet.CreateOn(2 + index % 3, 1000);
  fleet.Run(MakeSwitchChange(Change::ACTION_ADD, 1));
  for (size_t index = 0; index < SwitchFailures::kUnstableFailureCount; ++index) {
    fleet.RestartSwitch(1);
    fleet.RunFor(milliseconds(300));
  }
  ASSERT_EQ(fleet.event_counts["switch_unstable"], 1);

  fleet.RunFor(seconds(3));

  const proto::SwitchStatus status = fleet.GetCellStatus().switches(0);
  EXPECT_EQ(status.allocation_count(), 0);
  EXPECT_FALSE(status.filling());
}

TEST(SwitchChoiceTest, AnAffinityGroupAvoidsASwitchThatKeepsFailing) {
  RunningFleet fleet({.switches_per_cell = 3});
  proto::Allocation member;
  for (int index = 0; index < 2; ++index) {
    proto::LedgerRequest create = MakeCreate(100);
    create.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
    member = fleet.RunChange(MakeMove(fleet.RunChange(create).allocation(), 1)).allocation();
  }
  RestartSwitchRepeatedly(fleet, 2, SwitchFailures::kUnstableFailureCount);

  EXPECT_TRUE(DrainsFirstSwitch(fleet));
  EXPECT_EQ(fleet.Get(member).switch_id(), 3);
}

TEST(SwitchChoiceTest, AResizeThatMovesFirstAvoidsASwitchThatKeepsFailing) {
  RunningFleet fleet({.switches_per_cell = 3});
  proto::LedgerRequest create = MakeCreate(700'000);
  auto& tables = *create.mutable_create()->mutable_spec()->mutable_tables();
  *tables.Add() = proto::Table(tables[0]);
  tables[1].set_row_count(1000);
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  ASSERT_EQ(allocation.switch_id(), 1);
  fleet.CreateInRack(0, 450'000);
  RestartSwitchRepeatedly(fleet, 2, SwitchFailures::kUnstableFailureCount);

  EXPECT_EQ(fleet.RunChange(MakeResize(allocation, {1000, 1'000'000})).allocation().switch_id(), 3);
}

TEST(SwitchChoiceTest, TheFailuresOfASwitchOutlastRestartsOfEveryAllocator) {
  RunningFleet fleet({.switches_per_cell = 3});
  for (const SwitchId switch_id : {1, 2})
    fleet.CreateInRack(switch_id - 1, kStageWords / 2, kStageCount);
  RestartSwitchRepeatedly(fleet, 3, SwitchFailures::kUnstableFailureCount - 1);
  RestartAllocators(fleet);
  RestartSwitchRepeatedly(fleet, 3, 1);
  EXPECT_EQ(fleet.event_counts["switch_unstable"], 1);

  RestartAllocators(fleet);

  EXPECT_NE(fleet.Create(100).switch_id(), 3);
  EXPECT_EQ(fleet.event_counts["switch_unstable"], 1);
}

class SwitchFailuresTest : public testing::Test {
 protected:
  static int64_t ToTimeMs(int minute) { return (1000 + minute) * int64_t{60'000}; }

  void RecordFailures(std::initializer_list<int> minutes) {
    record_.mutable_spec()->set_id(1);
    for (const int minute : minutes) {
      SwitchFailures::RecordFailure(record_, ToTimeMs(minute));
      failures_.ApplyRecord(record_);
    }
  }

  bool IsUnstableAt(int64_t time_ms) {
    failures_.UpdateMarks(time_ms);
    return memory_.IsUnstable(1);
  }

  placement::FleetMemory memory_;
  SwitchFailures failures_{memory_};
  proto::SwitchRecord record_;
};

TEST_F(SwitchFailuresTest, ASwitchIsStableAgainAfterAWindowWithoutAFailure) {
  RecordFailures({0, 5, 11});
  EXPECT_FALSE(memory_.IsUnstable(1));
  RecordFailures({12});
  EXPECT_TRUE(IsUnstableAt(ToTimeMs(22) - 1));
  EXPECT_FALSE(IsUnstableAt(ToTimeMs(22)));
  failures_.ApplyRecord(record_);
  EXPECT_FALSE(memory_.IsUnstable(1));
  RecordFailures({23, 24});
  EXPECT_FALSE(memory_.IsUnstable(1));
}

TEST_F(SwitchFailuresTest, EachFailureOfAnUnstableSwitchExtendsItsMark) {
  RecordFailures({0, 1, 2, 11, 20});
  EXPECT_TRUE(IsUnstableAt(ToTimeMs(29)));
  EXPECT_EQ(record_.failure_times_ms_size(), SwitchFailures::kUnstableFailureCount);
}

TEST_F(SwitchFailuresTest, TheMarkFollowsACorrectedClock) {
  RecordFailures({0, 1, 2});
  EXPECT_FALSE(IsUnstableAt(ToTimeMs(60)));
  EXPECT_TRUE(IsUnstableAt(ToTimeMs(3)));
  EXPECT_FALSE(IsUnstableAt(ToTimeMs(-60)));
}

}  // namespace
}  // namespace capsule::allocator
