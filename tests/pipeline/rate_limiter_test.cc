// The share of a burst that background capsules get.
#include "pipeline/rate_limiter.h"

#include <gtest/gtest.h>

namespace capsule::pipeline {
namespace {

TEST(BackgroundCapsuleTest, LeavesMostOfTheBurstToOtherCapsules) {
  constexpr uint32_t kRatePerS = 2000;
  const TimePoint now{std::chrono::hours(1)};
  RateLimiter bucket;
  ASSERT_TRUE(bucket.TryAcquire(now, kRatePerS, /*is_background=*/true));
  while (bucket.TryAcquire(now, kRatePerS, /*is_background=*/true)) {
  }
  int foreground_count = 0;
  while (bucket.TryAcquire(now, kRatePerS)) ++foreground_count;
  EXPECT_NEAR(foreground_count, 160, 1);
}

}  // namespace
}  // namespace capsule::pipeline
