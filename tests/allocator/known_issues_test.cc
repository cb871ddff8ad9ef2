// Expected failures for the README's known issues that need a scripted fleet.
#include <gtest/gtest-spi.h>

#include "allocator/fleet_fixture.h"
#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

// K28.
TEST(KnownIssueTest, ATenantsOwnResultsDisplaceNoRecentOne) {
  RunningFleet fleet({.switches_per_cell = 1});
  proto::LedgerRequest create = MakeCreate(1);
  create.set_request_time_ms(fleet.GetUnixTimeMs());
  // Each result takes 5 KiB.
  auto& racks = *create.mutable_create()->mutable_spec()->mutable_racks()->mutable_allowed_racks();
  racks.Add(fleet.GetSwitch(1).spec.rack());
  racks.Resize(kMaxAllowedRacks, UINT32_MAX);
  const TimePoint start_time = fleet.now();
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  for (int index = 1; index <= 7000; ++index) {
    const auto call = fleet.Submit(MakeMove(allocation, 1));
    if (index % 50 == 0) fleet.Wait(call);
  }

  const absl::Status status = GetStatus(fleet.Run(create));
  ASSERT_LT(fleet.now(), start_time + seconds(12));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()) << status, "may have run");
}

// B1060.
TEST(KnownIssueTest, ANewRequestOvertakesNoQueuedOneAmongManyForAFullRack) {
  constexpr uint32_t kTenantCount = 700;
  RunningFleet fleet({.switches_per_cell = 2});
  const proto::Allocation deleted = fleet.CreateInRack(0, kStageWords, kStageCount);
  fleet.CreateInRack(1, kStageWords, kStageCount);
  for (uint32_t tenant_id = 1; tenant_id <= kTenantCount; ++tenant_id) {
    proto::LedgerRequest request = MakeCreate(kStageWords, kStageCount, tenant_id);
    request.mutable_create()->set_queue_timeout_ms(60'000);
    if (tenant_id < kTenantCount)
      request.mutable_create()->mutable_spec()->mutable_racks()->add_allowed_racks(1);
    fleet.Submit(request);
  }
  fleet.RunFor(milliseconds(500));
  ASSERT_EQ(fleet.GetCellStatus().queued_request_count(), kTenantCount);
  fleet.RunChange(MakeDelete(deleted));

  const absl::Status status =
      GetStatus(fleet.Run(MakeCreate(kStageWords, kStageCount, kTenantCount + 1)));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.ok()), "status.ok()");
}

// B952. Each poll and each report of a switch covers every allocation that it has yet to remove,
// which is the suspected cause of its stall after a recovery.
TEST(KnownIssueTest, ARecoveryCostsASwitchWorkInProportionToItsAllocations) {
  constexpr size_t kAllocationCount = 500;
  RunningFleet fleet({.switches_per_cell = 1});
  for (size_t count = 0; count < kAllocationCount; ++count) fleet.Create(1);
  fleet.RestoreBackup(fleet.store);
  fleet.max_slices_per_step = 4;
  size_t status_count = 0;
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    status_count += message.report().statuses_size();
    return true;
  };

  ASSERT_OK(GetStatus(fleet.Run(MakeRecover())));
  fleet.RunFor(seconds(1));

  EXPECT_NONFATAL_FAILURE(EXPECT_LE(status_count, 20 * kAllocationCount), "status_count");
}

// B1236.
TEST(KnownIssueTest, AResizeShiftsALargeTableOverItsOwnBlocks) {
  RunningFleet fleet({.switches_per_cell = 2});
  proto::LedgerRequest create = MakeCreate(10 * kStageWords);
  auto& tables = *create.mutable_create()->mutable_spec()->mutable_tables();
  *tables.Add() = proto::Table(tables[0]);
  const proto::Allocation allocation = fleet.RunChange(create).allocation();

  const absl::Status status =
      GetStatus(fleet.Run(MakeResize(allocation, {15 * kStageWords, 5 * kStageWords})));

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()) << status, "shrink first");
}

// Switch 1 loses power, and a move of its allocation to switch 2 starts before the failure is
// declared. Returns the time from the power loss until watchers see the next epoch.
int64_t MeasureLossNoticeDelayMs(bool isolates_destination) {
  RunningFleet fleet({.switches_per_cell = 8});
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  fleet.RunFor(seconds(6));
  const TimePoint crash_time = fleet.now();
  fleet.KillSwitch(1);
  fleet.RunFor(milliseconds(800));
  fleet.Submit(MakeMove(allocation, 2));
  fleet.RunFor(milliseconds(300));
  EXPECT_EQ(fleet.Get(allocation).move_destination_switch_id(), 2);
  fleet.GetSwitch(2).is_isolated = isolates_destination;

  EXPECT_TRUE(fleet.RunUntil(
      [&] { return fleet.watched_allocations[allocation.id()].epoch() > allocation.epoch(); }));
  return (fleet.now() - crash_time) / milliseconds(1);
}

// B1328.
TEST(KnownIssueTest, ALossNoticeIsTimelyIfTheDestinationOfAMoveIsIsolated) {
  constexpr int64_t kMaxNoticeDelayMs = 2000;
  ASSERT_LE(MeasureLossNoticeDelayMs(/*isolates_destination=*/false), kMaxNoticeDelayMs);

  const int64_t delay_ms = MeasureLossNoticeDelayMs(/*isolates_destination=*/true);

  EXPECT_NONFATAL_FAILURE(EXPECT_LE(delay_ms, kMaxNoticeDelayMs), "delay_ms");
}

struct ShardedCreateOutcome {
  StatusCode code = StatusCode::kUnknown;
  uint32_t acknowledged_write_count = 0;
};

// Creates 3 shards on 3 switches. After 500 ms, sends a capsule to each shard that is listed.
ShardedCreateOutcome WriteToShardsDuringCreate(bool kills_switch) {
  RunningFleet fleet({.switches_per_cell = 3});
  if (kills_switch) fleet.KillSwitch(3);
  proto::LedgerRequest create = MakeCreate(100);
  create.mutable_create()->mutable_spec()->set_shard_count(3);
  const auto call = fleet.Submit(create);
  fleet.RunFor(milliseconds(500));

  ShardedCreateOutcome outcome;
  const proto::AllocationList list = fleet.List();
  for (const proto::Allocation& shard : list.allocations()) {
    if (fleet.Increment(shard)) ++outcome.acknowledged_write_count;
  }
  outcome.code = GetStatus(fleet.Wait(call)).code();
  return outcome;
}

// B1326.
TEST(KnownIssueTest, NoShardOfARefusedCreateHasServed) {
  const ShardedCreateOutcome control = WriteToShardsDuringCreate(/*kills_switch=*/false);
  ASSERT_EQ(control.code, StatusCode::kOk);
  ASSERT_EQ(control.acknowledged_write_count, 3);

  const ShardedCreateOutcome outcome = WriteToShardsDuringCreate(/*kills_switch=*/true);

  ASSERT_EQ(outcome.code, StatusCode::kResourceExhausted);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome.acknowledged_write_count, 0),
                          "acknowledged_write_count");
}

}  // namespace
}  // namespace capsule::allocator
