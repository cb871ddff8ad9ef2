#include "replica/heartbeat_table.h"

#include <gtest/gtest.h>

namespace capsule::replica {
namespace {

TEST(HeartbeatTableTest, AResizeInTwoStepsNeedsEveryAllocator) {
  Fleet fleet;
  for (const uint32_t id : {1, 2, 3}) fleet.allocators.emplace_back().id = id;
  HeartbeatTable table(fleet);
  proto::ReplicaHeartbeat upgraded;
  upgraded.set_supports_two_step_resize(true);
  table.RecordHeartbeat(1, upgraded);
  table.RecordHeartbeat(2, upgraded);
  EXPECT_FALSE(table.AllSupportTwoStepResize());

  proto::ReplicaHeartbeat report = upgraded;
  report.set_fleet_supports_two_step_resize(true);
  table.RecordHeartbeat(2, report);
  EXPECT_TRUE(table.AllSupportTwoStepResize());

  table.RecordHeartbeat(3, {});
  EXPECT_FALSE(table.AllSupportTwoStepResize());

  table.RecordHeartbeat(2, upgraded);
  table.RecordHeartbeat(3, upgraded);
  EXPECT_TRUE(table.AllSupportTwoStepResize());
}

}  // namespace
}  // namespace capsule::replica
