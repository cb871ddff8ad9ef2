#include "services/cache_overload_policy.h"

#include <gtest/gtest.h>

#include <deque>

namespace capsule::services {
namespace {

class OverloadPolicyTest : public testing::Test {
 protected:
  using Milliseconds = std::chrono::milliseconds;

  static constexpr TimePoint kStartTime{std::chrono::hours(1)};
  static constexpr Milliseconds kTimeout{1000};
  static constexpr Milliseconds kServiceDuration{20};

  // Simulates a FIFO queue. Returns the share of the store's calls whose reply meets the timeout.
  static double ComputeTimelyShare(Duration arrival_interval, Duration round_trip_duration) {
    OverloadPolicy policy;
    int served_count = 0;
    int timely_count = 0;
    TimePoint now = kStartTime;
    for (int index = 0; index < 10'000; ++index) {
      const RequestTiming request = {kStartTime + index * arrival_interval, kTimeout};
      now = std::max(now, request.receive_time);
      if (!policy.AdmitRequest(request, now)) continue;
      now += kServiceDuration;
      policy.RecordService(kServiceDuration);
      ++served_count;
      if (now - request.receive_time + round_trip_duration < kTimeout) ++timely_count;
    }
    EXPECT_EQ(now - kStartTime, served_count * kServiceDuration) << "the store was idle";
    return static_cast<double>(timely_count) / served_count;
  }

  // Simulates the event loop of a CacheOrigin, which receives no request during a batch of calls.
  // Returns the share of the store's capacity whose replies meet the timeout.
  static double ComputeEventLoopGoodput(Duration arrival_interval, Duration round_trip_duration) {
    constexpr int kCallCount = 10'000;
    OverloadPolicy policy;
    int timely_count = 0;
    TimePoint arrival_time = kStartTime;
    for (TimePoint now = kStartTime; now < kStartTime + kCallCount * kServiceDuration;) {
      now = std::max(now, arrival_time);
      for (const TimePoint batch_time = now; arrival_time <= batch_time;
           arrival_time += arrival_interval) {
        if (!policy.AdmitRequest({batch_time, kTimeout}, now)) continue;
        now += kServiceDuration;
        policy.RecordService(kServiceDuration);
        if (now - arrival_time + round_trip_duration < kTimeout) ++timely_count;
      }
    }
    return static_cast<double>(timely_count) / kCallCount;
  }
};

TEST_F(OverloadPolicyTest, RoundTripMayExceedHalfOfTimeout) {
  for (const int interval_ms : {1, 10, 16}) {
    EXPECT_GT(ComputeTimelyShare(Milliseconds(interval_ms), Milliseconds(800)), 0.6) << interval_ms;
    EXPECT_GT(ComputeEventLoopGoodput(Milliseconds(interval_ms), Milliseconds(700)), 0.7)
        << interval_ms;
  }
}

TEST_F(OverloadPolicyTest, BlockingClientsStopFailingAfterAnOverload) {
  OverloadPolicy policy;
  std::deque<TimePoint> receive_times(128, kStartTime);
  const TimePoint overload_end_time = kStartTime + 60 * kTimeout;
  TimePoint refusal_time;
  for (TimePoint now = kStartTime; now < overload_end_time + 60 * kTimeout;
       receive_times.pop_front()) {
    if (policy.AdmitRequest({receive_times.front(), kTimeout}, now)) {
      const Duration duration = now < overload_end_time ? kServiceDuration : Milliseconds(5);
      now += duration;
      policy.RecordService(duration);
    } else {
      refusal_time = now;
    }
    receive_times.push_back(now);
  }
  EXPECT_GT(refusal_time, overload_end_time - 2 * kTimeout);
  EXPECT_LT(refusal_time, overload_end_time + 17 * kTimeout);
}

TEST_F(OverloadPolicyTest, MostRepliesReachDistantClientsInTime) {
  for (const Milliseconds arrival_interval : {Milliseconds(2), Milliseconds(16)}) {
    EXPECT_EQ(ComputeTimelyShare(arrival_interval, Milliseconds(0)), 1);
    EXPECT_GT(ComputeTimelyShare(arrival_interval, Milliseconds(100)), 0.8);
    EXPECT_GT(ComputeTimelyShare(arrival_interval, Milliseconds(200)), 0.6);
  }
}

TEST_F(OverloadPolicyTest, OverdueRequestShedsNoLaterRequestAndNoneWithALongerTimeout) {
  OverloadPolicy policy;
  const TimePoint now = kStartTime + 3 * kTimeout;
  EXPECT_TRUE(policy.AdmitRequest({now - Milliseconds(900), kTimeout}, now));

  EXPECT_FALSE(policy.AdmitRequest({kStartTime, kTimeout}, now));

  EXPECT_TRUE(policy.AdmitRequest({kStartTime, 4 * kTimeout}, now));
  EXPECT_FALSE(policy.AdmitRequest({now - Milliseconds(600), kTimeout}, now));
  EXPECT_TRUE(policy.AdmitRequest({now - Milliseconds(400), kTimeout}, now + Milliseconds(500)));
}

}  // namespace
}  // namespace capsule::services
