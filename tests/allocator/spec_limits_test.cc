#include "allocator/fleet_fixture.h"
#include "allocator/validation.h"
#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

// Its spec has 5 KiB.
proto::CellRequest MakeLongCreate(uint32_t tenant_id, uint32_t cell = 0) {
  proto::CellRequest request = MakeCreate(1, 1, tenant_id);
  request.set_cell(cell);
  auto& racks = *request.mutable_create()->mutable_spec()->mutable_racks();
  for (uint32_t rack = 0; rack < 2; ++rack) racks.add_allowed_racks(rack);
  racks.mutable_allowed_racks()->Resize(kMaxAllowedRacks, UINT32_MAX);
  return request;
}

TEST(SpecLimitsTest, TheSpecsOfAllTenantsAreLimitedAndALedgerAboveTheLimitOpens) {
  RunningFleet fleet({.switches_per_cell = 1, .cell_count = 2});
  const int max_count =
      (17 << 20) / static_cast<int>(MakeLongCreate(1).create().spec().ByteSizeLong());
  proto::Allocation last;
  for (int index = 0; index < max_count; ++index)
    last = fleet.RunChange(MakeLongCreate(1 + index % 4)).allocation();
  const auto is_refused = FailsWith(StatusCode::kResourceExhausted, "specs of all tenants");
  EXPECT_THAT(fleet.Run(MakeLongCreate(1)), is_refused);
  fleet.RunChange(MakeLongCreate(5));

  // A drain takes the cell beyond the reserve too.
  constexpr int kDrainedCount = 900;
  for (int index = 0; index < kDrainedCount; ++index) fleet.RunChange(MakeLongCreate(1, 1));
  proto::CellRequest drain = MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 2);
  drain.set_cell(1);
  fleet.Run(drain);
  ASSERT_TRUE(fleet.RunUntil(
      [&] { return fleet.GetCellStatus(1).switches(0).allocation_count() == 0; }, seconds(60)));
  fleet.RestartReplica(fleet.FindLeader().value());
  fleet.RunFor(seconds(3));

  EXPECT_EQ(fleet.List().allocations_size(), max_count + 1 + kDrainedCount);
  EXPECT_THAT(fleet.Run(MakeLongCreate(6)), is_refused);
  proto::CellRequest update = MakeUpdate(last);
  update.mutable_update()->set_metadata("longer");
  EXPECT_THAT(fleet.Run(update), is_refused);
  update = MakeUpdate(last);
  update.mutable_update()->set_metadata("");
  update.mutable_update()->set_rotate_token(true);
  fleet.RunChange(update);
  fleet.RunChange(MakeResize(last, {1000}));
  fleet.RunChange(MakeDelete(last));
}

}  // namespace
}  // namespace capsule::allocator
