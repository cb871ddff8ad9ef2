// Expected failures for the README's known issues that need a scripted fleet.
#include <gtest/gtest-spi.h>

#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

// B227.
TEST(KnownIssueTest, AnIdleAllocationExpiresOnASwitchThatReportsNoIdleTime) {
  RunningFleet fleet({.switches_per_cell = 1});
  fleet.node_message_filter = [](const proto::NodeMessage& message) {
    if (!message.has_report()) return true;
    // The fleet sends this same object.
    proto::Report& report = *const_cast<proto::NodeMessage&>(message).mutable_report();
    for (proto::AllocationTraffic& traffic : *report.mutable_traffic()) traffic.clear_idle_ms();
    return true;
  };
  proto::CellRequest request = MakeCreate(1);
  request.mutable_create()->mutable_spec()->set_ttl_s(1);
  fleet.RunChange(request);
  fleet.RunFor(seconds(10));
  const int expired_count = fleet.event_counts["allocation_expired"];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(expired_count, 1), "expired_count");
}

}  // namespace
}  // namespace capsule::allocator
