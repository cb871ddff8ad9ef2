// Expected failures for the README's known issues that need a scripted fleet.
#include <gtest/gtest-spi.h>

#include "allocator/fleet_fixture.h"
#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

// K28.
TEST(KnownIssueTest, ATenantsOwnResultsDisplaceNoRecentOne) {
  RunningFleet fleet({.switches_per_cell = 1});
  proto::CellRequest create = MakeCreate(1);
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

void PowerOffInTurn(RunningFleet& fleet, std::initializer_list<SwitchId> switch_ids) {
  for (const SwitchId switch_id : switch_ids) {
    fleet.KillSwitch(switch_id);
    fleet.RunFor(seconds(3));
  }
}

// B255.
TEST(KnownIssueTest, TheLastTwoSwitchesOfAStaggeredPowerLossGetALossNotice) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  PowerOffInTurn(fleet, {6, 5, 4, 3});
  fleet.KillSwitch(2);
  PowerOffInTurn(fleet, {1});
  for (const SwitchId switch_id : {3, 4, 5, 6}) fleet.RestartSwitch(switch_id);
  fleet.RunFor(seconds(30));
  fleet.Create(100);
  const uint32_t epoch = fleet.Get(allocation).epoch();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(epoch, 2), "Which is: 1");
}

}  // namespace
}  // namespace capsule::allocator
