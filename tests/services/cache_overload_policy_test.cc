#include "services/cache_overload_policy.h"

#include <gtest/gtest.h>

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
};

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
