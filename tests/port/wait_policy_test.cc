#include "port/wait_policy.h"

#include <gtest/gtest.h>

namespace capsule::port {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

class WaitPolicyTest : public testing::Test {
 protected:
  struct Counts {
    int yield_count = 0;
    int sleep_count = 0;
  };

  // Data arrives `wait_duration` after the start of each wait.
  Counts RunWaits(int wait_count, Duration wait_duration, Duration yield_duration) {
    Counts counts;
    for (int index = 0; index < wait_count; ++index) {
      const TimePoint arrival_time = now_ + wait_duration;
      policy_.BeginWait(now_);
      for (; now_ < arrival_time && policy_.ShouldYield(now_); now_ += yield_duration) {
        ++counts.yield_count;
      }
      if (now_ < arrival_time) {
        ++counts.sleep_count;
        now_ = arrival_time + microseconds(50);
      }
      policy_.EndWait(now_);
    }
    return counts;
  }

  TimePoint now_ = TimePoint(std::chrono::seconds(1));
  WaitPolicy policy_;
};

TEST_F(WaitPolicyTest, QuietThreadSleepsAndRarelyYields) {
  const Counts counts = RunWaits(1000, milliseconds(2), microseconds(1));
  EXPECT_EQ(counts.sleep_count, 1000);
  EXPECT_LT(counts.yield_count, 500);
}

TEST_F(WaitPolicyTest, ThreadStopsSleepingOnceItsWaitsAreShort) {
  RunWaits(100, milliseconds(2), microseconds(1));
  EXPECT_LT(RunWaits(1000, microseconds(20), microseconds(1)).sleep_count, 20);
}

TEST_F(WaitPolicyTest, ThreadYieldsThroughLongerWaitsOnACrowdedCore) {
  EXPECT_EQ(RunWaits(100, milliseconds(1), microseconds(1)).sleep_count, 100);
  EXPECT_LT(RunWaits(1000, milliseconds(1), microseconds(100)).sleep_count, 50);
}

TEST_F(WaitPolicyTest, ThreadSleepsBesideOneThatNeverYields) {
  EXPECT_LT(RunWaits(100'000, microseconds(20), milliseconds(3)).yield_count, 20);
}

TEST_F(WaitPolicyTest, ThreadYieldsAgainWhenItsSleepsEndLateToo) {
  RunWaits(1000, microseconds(20), milliseconds(3));
  policy_.BeginWait(now_);
  ASSERT_FALSE(policy_.ShouldYield(now_));
  policy_.EndWait(now_ + milliseconds(3), /*deadline=*/now_ + milliseconds(1));
  now_ += milliseconds(3);
  EXPECT_EQ(RunWaits(100, microseconds(500), microseconds(100)).sleep_count, 0);
}

}  // namespace
}  // namespace capsule::port
