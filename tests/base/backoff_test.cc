#include "base/backoff.h"

#include <gtest/gtest.h>

#include <set>

namespace capsule {
namespace {

TEST(BackoffTest, DoublesUpToTheMaximumWithJitter) {
  using std::chrono::seconds;
  Backoff backoff(seconds(2), seconds(10));
  std::set<Duration> delays;
  for (int round = 0; round < 20; ++round, backoff.Reset()) {
    for (const int limit_s : {2, 4, 8, 10, 10}) {
      const Duration delay = backoff.TakeDelay();
      EXPECT_GE(delay, seconds(limit_s / 2));
      EXPECT_LE(delay, seconds(limit_s));
      delays.insert(delay);
    }
  }
  EXPECT_GT(delays.size(), 50);
}

}  // namespace
}  // namespace capsule
