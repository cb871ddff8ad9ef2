#include "allocator/fleet_fixture.h"
#include "allocator_limits/limits.h"
#include "ledger/validation.h"

namespace capsule::allocator {
namespace {

// Its spec has 5 KiB.
proto::LedgerRequest MakeLongCreate(uint32_t tenant_id) {
  proto::LedgerRequest request = MakeCreate(1, 1, tenant_id);
  auto& racks = *request.mutable_create()->mutable_spec()->mutable_racks();
  for (uint32_t rack = 0; rack < 2; ++rack) racks.add_allowed_racks(rack);
  racks.mutable_allowed_racks()->Resize(kMaxAllowedRacks, UINT32_MAX);
  return request;
}

TEST(SpecLimitsTest, TheSpecsOfAllTenantsAreLimitedAndALedgerAboveTheLimitOpens) {
  RunningFleet fleet({.switches_per_cell = 1, .cell_count = 2});
  // Its cell raises the limit, but gets no allocation that would have to move later.
  fleet.RunChange(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 2));
  const int max_count =
      (18 << 20) / static_cast<int>(MakeLongCreate(1).create().spec().ByteSizeLong());
  proto::Allocation last;
  for (int index = 0; index < max_count; ++index)
    last = fleet.RunChange(MakeLongCreate(1 + index % 4)).allocation();
  const auto is_refused = FailsWith(StatusCode::kResourceExhausted, "specs of all tenants");
  EXPECT_THAT(fleet.Run(MakeLongCreate(1)), is_refused);
  // Small tenants fill the reserve.
  const int reserved_count =
      (22 << 20) / static_cast<int>(MakeLongCreate(1).create().spec().ByteSizeLong()) - max_count;
  for (int index = 0; index < reserved_count; ++index) fleet.RunChange(MakeLongCreate(6 + index));
  EXPECT_THAT(fleet.Run(MakeLongCreate(5)), is_refused);

  // The removal of a cell lowers the limit.
  fleet.RunChange(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_REMOVE, 2));
  fleet.RestartReplica(fleet.FindLeader().value());
  fleet.RunFor(seconds(3));

  EXPECT_EQ(fleet.List().allocations_size(), max_count + reserved_count);
  EXPECT_THAT(fleet.Run(MakeLongCreate(1)), is_refused);
  EXPECT_THAT(fleet.Run(MakeLongCreate(5)), is_refused);
  proto::LedgerRequest update = MakeUpdate(last);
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
