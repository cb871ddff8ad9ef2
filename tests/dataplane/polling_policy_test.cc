#include "dataplane/polling_policy.h"

#include <gtest/gtest.h>

namespace capsule::dataplane {
namespace {

using namespace std::chrono_literals;

// A packet thread on a simulated clock.
class SimulatedLoop {
 public:
  explicit SimulatedLoop(Duration poll_duration = 1ms) : policy_(poll_duration) {}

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
      policy_.RecordTurn(now_ += step, rate_per_s * step / 1s);
    }
    return 1.0 * polling_duration / duration;
  }

 private:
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

}  // namespace
}  // namespace capsule::dataplane
