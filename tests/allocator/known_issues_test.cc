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

}  // namespace
}  // namespace capsule::allocator
