#include "services/pool_update_priority.h"

#include <gtest/gtest.h>

namespace capsule::services {
namespace {

using namespace std::chrono_literals;

TEST(PoolUpdatePriorityTest, StarvedUpdateCompetesUntilItsTimeout) {
  PoolUpdatePriority priority;
  TimePoint now = TimePoint() + 1s;
  // A pause of the process, with one window of throttled capsules.
  for (uint32_t count = 0; count < kMaxPendingCapsules; ++count) {
    EXPECT_TRUE(priority.RecordThrottling(now += 1s));
  }
  EXPECT_TRUE(priority.IsBackground(now));
  for (uint32_t count = 0; count < PoolUpdatePriority::kMinAdmissionCount; ++count) {
    priority.RecordAdmission();
  }
  const TimePoint start_time = now;
  while (priority.IsBackground(now)) ASSERT_TRUE(priority.RecordThrottling(now += 10us));
  EXPECT_EQ(now, start_time + 10us + kUpdateStarvationTimeout);
  priority.RecordAdmission();
  EXPECT_TRUE(priority.IsBackground(now + kUpdateStarvationTimeout));
  const TimePoint admission_time = now;
  while (priority.RecordThrottling(now)) now += 10us;
  EXPECT_EQ(now, admission_time + kThrottledUpdateTimeout);
}

TEST(PoolUpdatePriorityTest, UpdateThatGetsFewAdmissionsCompetesToo) {
  for (const auto& [interval, is_starved] : {std::pair(5000us, true), {500us, false}}) {
    PoolUpdatePriority priority;
    TimePoint now = TimePoint() + 1s;
    for (const TimePoint end_time = now + 600ms; now < end_time; now += interval) {
      priority.RecordAdmission();
      for (int count = 0; count < 10; ++count) priority.RecordThrottling(now);
    }
    EXPECT_EQ(priority.IsBackground(now), !is_starved);
  }
}

}  // namespace
}  // namespace capsule::services
