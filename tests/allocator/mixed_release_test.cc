// A leader whose fleet has front ends of release 0.2.0.
#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

TEST(MixedReleaseTest, ALostAllocationExpiresOnlyWithoutAnOldFrontEnd) {
  for (const bool has_old_replica : {false, true}) {
    RunningFleet fleet({.has_old_replica = has_old_replica});
    proto::CellRequest request = MakeCreate(100);
    proto::AllocationSpec& spec = *request.mutable_create()->mutable_spec();
    spec.set_ttl_s(3);
    spec.mutable_racks()->add_allowed_racks(fleet.GetSwitch(1).spec.rack());
    fleet.RunChange(request);

    fleet.KillSupervisedSwitch(1);
    fleet.RunFor(seconds(10));

    EXPECT_EQ(fleet.event_counts["allocation_expired"], has_old_replica ? 0 : 1);
  }
}

}  // namespace
}  // namespace capsule::allocator
