// The share of a burst that each priority gets.
#include "pipeline/rate_limiter.h"

#include <gtest/gtest.h>

namespace capsule::pipeline {
namespace {

TEST(BackgroundCapsuleTest, LeavesMostOfTheBurstToOtherCapsules) {
  constexpr uint32_t kRatePerS = 2000;
  const TimePoint now{std::chrono::hours(1)};
  RateLimiter bucket;
  ASSERT_TRUE(bucket.TryAcquire(now, kRatePerS, Priority::kBackground));
  while (bucket.TryAcquire(now, kRatePerS, Priority::kBackground)) {
  }
  int foreground_count = 0;
  while (bucket.TryAcquire(now, kRatePerS)) ++foreground_count;
  EXPECT_NEAR(foreground_count, 160, 1);
}

TEST(PriorityCapsuleTest, GetsTheWholeRateBesideAFloodAndAddsNothingToTheBurst) {
  for (const uint32_t rate_per_s : {100U, 2000U, 300'000U}) {
    TimePoint now{std::chrono::hours(1)};
    RateLimiter bucket;
    uint32_t normal_count = 0;
    uint32_t priority_count = 0;
    for (int time_ms = 0; time_ms <= 10'000; ++time_ms, now += std::chrono::milliseconds(1)) {
      while (bucket.TryAcquire(now, rate_per_s)) ++normal_count;
      // The longest interval between the probes of a parked capsule.
      while (time_ms % 20 == 0 && bucket.TryAcquire(now, rate_per_s, Priority::kHigh)) {
        ++priority_count;
      }
    }
    EXPECT_EQ(priority_count, 10 * rate_per_s);
    EXPECT_EQ(normal_count, rate_per_s / 10);
  }
}

TEST(PriorityCapsuleTest, ReserveWastesNoRateAndEnds) {
  constexpr uint32_t kRatePerS = 2000;
  TimePoint now{std::chrono::hours(1)};
  RateLimiter bucket;
  const auto count_tokens = [&](Duration delay) {
    now += delay;
    int count = 0;
    while (bucket.TryAcquire(now, kRatePerS)) ++count;
    return count;
  };
  EXPECT_EQ(count_tokens({}), 200);
  EXPECT_FALSE(bucket.TryAcquire(now, kRatePerS, Priority::kHigh));
  EXPECT_EQ(count_tokens(std::chrono::milliseconds(25)), 0);
  EXPECT_EQ(count_tokens(std::chrono::milliseconds(50)), 100);
  EXPECT_EQ(count_tokens(RateLimiter::kReserveDuration), 200);
}

}  // namespace
}  // namespace capsule::pipeline
