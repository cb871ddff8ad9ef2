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

}  // namespace
}  // namespace capsule::allocator
