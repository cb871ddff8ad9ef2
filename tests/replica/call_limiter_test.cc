#include "replica/call_limiter.h"

#include <gtest/gtest.h>

#include <vector>

namespace capsule::replica {
namespace {

constexpr TimePoint kStart{std::chrono::hours(1)};

TEST(CallLimiterTest, PacesCallsAfterABurstWithoutDelayingOtherTenants) {
  CallLimiter limiter;
  for (uint32_t index = 0; index < kCallBurstCount; ++index) {
    ASSERT_EQ(limiter.Admit(1, kStart)->delay, Duration::zero());
  }
  EXPECT_EQ(limiter.Admit(1, kStart)->delay, kCallInterval);
  limiter.Prune(kStart);
  EXPECT_EQ(limiter.Admit(1, kStart)->delay, 2 * kCallInterval);
  EXPECT_EQ(limiter.Admit(2, kStart)->delay, Duration::zero());
  EXPECT_EQ(limiter.Admit(1, kStart + 3 * kCallInterval)->delay, Duration::zero());
}

TEST(CallLimiterTest, RefusesACallUntilOneInProgressEnds) {
  CallLimiter limiter;
  std::vector<CallLimiter::Admission> calls(kMaxCallsInProgress);
  for (CallLimiter::Admission& call : calls) call = limiter.Admit(1, kStart).value();
  const TimePoint later = kStart + std::chrono::hours(1);
  limiter.Prune(later);
  EXPECT_TRUE(absl::IsUnavailable(limiter.Admit(1, later).status()));
  EXPECT_TRUE(limiter.Admit(2, later).ok());
  calls.pop_back();
  EXPECT_TRUE(limiter.Admit(1, later).ok());
}

}  // namespace
}  // namespace capsule::replica
