#include "dataplane/polling_policy.h"

#include <gtest/gtest.h>

namespace capsule::dataplane {
namespace {

using namespace std::chrono_literals;
using enum PollingPolicy::IdleAction;

// A packet thread on a simulated clock.
class SimulatedLoop {
 public:
  explicit SimulatedLoop(Duration poll_duration = 1ms)
      : policy_(poll_duration, [this] { return conditions_; }) {}

  // Returns the fraction of `duration` in which the thread polled.
  double RunTraffic(double rate_per_s, Duration duration, Duration yield_duration = 200us,
                    Duration turn_duration = 0us) {
    Duration polling_duration{0};
    for (const TimePoint end = now_ + duration; now_ < end;) {
      const bool is_polling = policy_.ShouldPoll(now_ += turn_duration);
      const Duration step = is_polling ? yield_duration : 200us;
      if (is_polling) {
        policy_.RecordYield(now_, now_ + step);
        polling_duration += turn_duration + step;
      }
      conditions_.run_delay += duration_cast<Duration>(step * run_delay_fraction_);
      policy_.RecordTurn(now_ += step, rate_per_s * step / 1s, ring_count_);
    }
    return 1.0 * polling_duration / duration;
  }

  void SetConditions(size_t ring_count, bool is_pinned = false, double run_delay_fraction = 0) {
    ring_count_ = ring_count;
    conditions_.is_pinned = is_pinned;
    run_delay_fraction_ = run_delay_fraction;
  }

  PollingPolicy::IdleAction RunTurn(Duration delay, uint64_t capsule_count) {
    policy_.RecordTurn(now_ += delay, capsule_count, ring_count_);
    return policy_.SelectIdleAction(now_);
  }

  // Returns the fraction of the time in which the thread did not sleep.
  double RunCalls(Duration interval) {
    constexpr int kCallCount = 10'000;
    Duration spin_duration{0};
    for (int count = 0; count < kCallCount; ++count) {
      const TimePoint start = now_;
      for (auto action = RunTurn(0us, 1); action == kSpin && now_ < start + interval;) {
        action = RunTurn(1us, 0);
      }
      spin_duration += std::exchange(now_, start + interval) - start;
    }
    return 1.0 * spin_duration / (kCallCount * interval);
  }

 private:
  size_t ring_count_ = 0;
  double run_delay_fraction_ = 0;
  CoreConditions conditions_;
  PollingPolicy policy_;
  TimePoint now_ = TimePoint(1h);
};

TEST(PollingPolicyTest, PollsOnlyUnderLoad) {
  SimulatedLoop loop;
  EXPECT_EQ(loop.RunTraffic(40'000, 1s), 0);
  EXPECT_GT(loop.RunTraffic(60'000, 1s), 0.97);
  EXPECT_EQ(loop.RunTraffic(40'000, 1s), 1);
  EXPECT_LT(loop.RunTraffic(20'000, 1s), 0.03);
}

TEST(PollingPolicyTest, SleepsOnePollDurationAfterTheLastBatch) {
  SimulatedLoop loop;
  loop.RunTraffic(300'000, 1s);
  EXPECT_DOUBLE_EQ(loop.RunTraffic(0, 1s), 0.001);
}

TEST(PollingPolicyTest, ZeroPollDurationDisablesPolling) {
  EXPECT_EQ(SimulatedLoop(0us).RunTraffic(300'000, 1s), 0);
}

TEST(PollingPolicyTest, SleepsWhileAnotherThreadOccupiesTheCore) {
  SimulatedLoop loop;
  EXPECT_LT(loop.RunTraffic(300'000, 1s, /*yield_duration=*/3ms), 0.25);
  EXPECT_LT(loop.RunTraffic(300'000, 10s, /*yield_duration=*/3ms), 0.007);
  EXPECT_GT(loop.RunTraffic(300'000, 10s), 0.89);
}

TEST(PollingPolicyTest, KeepsPollingWhileOtherSwitchesOfTheCoreDrainABacklog) {
  SimulatedLoop loop;
  loop.RunTraffic(300'000, 1s);
  loop.RunTraffic(300'000, 100ms, /*yield_duration=*/1200us);
  EXPECT_EQ(loop.RunTraffic(300'000, 1s), 1);
}

TEST(PollingPolicyTest, KeepsPollingWhileEightSwitchesOverloadTheCore) {
  SimulatedLoop loop;
  loop.RunTraffic(300'000, 1s);
  EXPECT_EQ(loop.RunTraffic(300'000, 12s, /*yield_duration=*/1050us, /*turn_duration=*/150us), 1);
}

TEST(PollingPolicyTest, KeepsPollingAfterOccasionalStalls) {
  SimulatedLoop loop;
  loop.RunTraffic(300'000, 1s);
  for (int count = 0; count < 20; ++count) {
    loop.RunTraffic(300'000, 70ms, /*yield_duration=*/70ms);
    EXPECT_EQ(loop.RunTraffic(300'000, 100ms), 1);
  }
}

TEST(PollingPolicyTest, OnlyAPinnedSwitchWithRingsPollsAtALowRate) {
  SimulatedLoop loop;
  loop.SetConditions(/*ring_count=*/0, /*is_pinned=*/true);
  EXPECT_EQ(loop.RunTraffic(10'000, 1s), 0);
  loop.SetConditions(/*ring_count=*/1, /*is_pinned=*/false);
  EXPECT_EQ(loop.RunTraffic(10'000, 1s), 0);
  loop.SetConditions(/*ring_count=*/1, /*is_pinned=*/true);
  EXPECT_GT(loop.RunTraffic(10'000, 1s), 0.85);
  EXPECT_LT(loop.RunTraffic(0, 1s), 0.01);
}

TEST(PollingPolicyTest, SwitchWithManyRingsUsesATimerWhileItWaitsForCores) {
  SimulatedLoop loop;
  loop.SetConditions(/*ring_count=*/60, /*is_pinned=*/false, /*run_delay_fraction=*/0.3);
  loop.RunTraffic(300'000, 1s);
  EXPECT_EQ(loop.RunTraffic(300'000, 1s), 0);
  EXPECT_EQ(loop.RunTurn(200us, 0), kTimedSleep);
  EXPECT_EQ(loop.RunTurn(1ms, 0), kSleepUntilWoken);
  loop.SetConditions(/*ring_count=*/60);
  EXPECT_GT(loop.RunTraffic(300'000, 1s), 0.75);
}

TEST(PollingPolicyTest, FewCallersNeverWaitForATimer) {
  SimulatedLoop loop;
  loop.SetConditions(/*ring_count=*/4, /*is_pinned=*/false, /*run_delay_fraction=*/0.3);
  loop.RunTraffic(20'000, 1s);
  EXPECT_EQ(loop.RunTurn(200us, 0), kSleepUntilWoken);
}

TEST(PollingPolicyTest, SpinsOnlyWhileThatCostsLessThanWakeups) {
  SimulatedLoop loop;
  EXPECT_EQ(loop.RunCalls(25us), 0);
  loop.SetConditions(/*ring_count=*/1);
  EXPECT_EQ(loop.RunCalls(25us), 1);
  EXPECT_LT(loop.RunCalls(45us), 0.02);
  EXPECT_LT(loop.RunCalls(1ms), 0.006);
  EXPECT_GT(loop.RunCalls(25us), 0.9);
}

TEST(PollingPolicyTest, ZeroPollDurationDisablesSpinning) {
  SimulatedLoop loop(0us);
  loop.SetConditions(/*ring_count=*/1);
  EXPECT_EQ(loop.RunCalls(25us), 0);
}

}  // namespace
}  // namespace capsule::dataplane
