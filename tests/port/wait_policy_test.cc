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
      policy_.BeginWait(now_, is_scheduled_ ? arrival_time : TimePoint::max());
      for (; now_ < arrival_time && policy_.ShouldYield(now_); now_ += yield_duration) {
        ++counts.yield_count;
      }
      if (now_ < arrival_time) {
        ++counts.sleep_count;
        now_ = arrival_time + wakeup_delay_;
        run_delay_ += wakeup_delay_ - microseconds(50);
      }
      policy_.EndWait(now_);
    }
    return counts;
  }

  TimePoint now_ = TimePoint(std::chrono::seconds(1));
  bool is_scheduled_ = false;
  // Beyond 50 us, the thread waits for its core.
  Duration wakeup_delay_ = microseconds(50);
  static inline Duration run_delay_{0};
  WaitPolicy policy_{[] { return run_delay_; }};
};

TEST_F(WaitPolicyTest, QuietThreadSleepsAndRarelyYields) {
  const Counts counts = RunWaits(1000, milliseconds(2), microseconds(1));
  EXPECT_EQ(counts.sleep_count, 1000);
  EXPECT_LT(counts.yield_count, 500);
}

TEST_F(WaitPolicyTest, ThreadSleepsIfYieldsWouldCostMore) {
  int yield_count = 0;
  for (int request = 0; request < 100; ++request) {
    yield_count += RunWaits(1, milliseconds(2), microseconds(1)).yield_count;
    yield_count += RunWaits(3, microseconds(90), microseconds(1)).yield_count;
  }
  EXPECT_LT(yield_count, 300);
}

TEST_F(WaitPolicyTest, ThreadStopsSleepingOnceItsWaitsAreShort) {
  RunWaits(100, milliseconds(2), microseconds(1));
  EXPECT_LT(RunWaits(1000, microseconds(20), microseconds(1)).sleep_count, 20);
}

TEST_F(WaitPolicyTest, ThreadYieldsThroughLongerWaitsOnACrowdedCore) {
  EXPECT_EQ(RunWaits(100, milliseconds(1), microseconds(1)).sleep_count, 100);
  EXPECT_LT(RunWaits(1000, milliseconds(1), microseconds(300)).sleep_count, 50);
}

TEST_F(WaitPolicyTest, ThreadSleepsBesideOneThatNeverYields) {
  EXPECT_LT(RunWaits(100'000, microseconds(20), milliseconds(3)).yield_count, 20);
}

TEST_F(WaitPolicyTest, ThreadsWhoseSleepsEndLateTooYieldAgainAtTheSameTime) {
  RunWaits(1000, microseconds(20), milliseconds(3));
  wakeup_delay_ = milliseconds(3);
  const TimePoint trial_start(3 * WaitPolicy::kTrialInterval);
  ASSERT_LT(now_, trial_start - milliseconds(100));
  while (now_ < trial_start) RunWaits(1, microseconds(20), milliseconds(3));
  // The backlogs drain, and the yields become faster.
  EXPECT_EQ(RunWaits(10, microseconds(20), milliseconds(3)).sleep_count, 0);
  EXPECT_EQ(RunWaits(1000, microseconds(500), microseconds(100)).sleep_count, 0);
}

TEST_F(WaitPolicyTest, ThreadMostlySleepsBesideSeveralThatNeverYield) {
  wakeup_delay_ = microseconds(500);
  const TimePoint start = now_;
  const Counts counts = RunWaits(10'000, microseconds(20), milliseconds(8));
  EXPECT_LT(counts.yield_count * milliseconds(8), (now_ - start) / 5);
}

TEST_F(WaitPolicyTest, ScheduledThreadKeepsYieldingWhenItsCrowdedCoreSaturates) {
  is_scheduled_ = true;
  RunWaits(100, microseconds(20), microseconds(700));
  EXPECT_EQ(RunWaits(2000, microseconds(20), milliseconds(5)).sleep_count, 0);
}

TEST_F(WaitPolicyTest, SlowYieldsAmongManyThreadsSuspendOnlyIfTheyLast) {
  RunWaits(100, microseconds(20), microseconds(700));
  EXPECT_EQ(RunWaits(100, microseconds(20), milliseconds(5)).sleep_count, 0);
  RunWaits(200, microseconds(20), milliseconds(5));
  EXPECT_LT(RunWaits(10'000, microseconds(20), milliseconds(5)).yield_count, 20);
}

}  // namespace
}  // namespace capsule::port
