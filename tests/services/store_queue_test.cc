#include "services/store_queue.h"

#include <gtest/gtest.h>

namespace capsule::services {
namespace {

using std::chrono::milliseconds;

constexpr TimePoint kQueueStartTime{std::chrono::hours(1)};
constexpr milliseconds kClientTimeout{1000};
constexpr milliseconds kCallDuration{20};

// Returns the share of the store's capacity whose replies meet the timeout.
double ComputeGoodput(Duration arrival_interval, Duration round_trip_duration) {
  constexpr int kCallCount = 3000;
  StoreQueue<TimePoint> queue;
  TimePoint arrival_time = kQueueStartTime;
  int timely_count = 0;
  for (int index = 0; index < kCallCount; ++index) {
    const TimePoint now = kQueueStartTime + index * kCallDuration;
    for (; arrival_time <= now; arrival_time += arrival_interval) {
      queue.Add({arrival_time, kClientTimeout}, arrival_time);
    }
    while (queue.TakeOverdueJob(now)) {
    }
    const Duration latency = now + kCallDuration - queue.TakeNextJob(now) + round_trip_duration;
    queue.RecordService(kCallDuration);
    if (latency < kClientTimeout) ++timely_count;
  }
  return static_cast<double>(timely_count) / kCallCount;
}

TEST(StoreQueueTest, OverloadedStoreAnswersInTimeWhateverTheRoundTrip) {
  for (const int interval_ms : {1, 10, 16}) {
    for (const int round_trip_ms : {0, 200, 800}) {
      EXPECT_GT(ComputeGoodput(milliseconds(interval_ms), milliseconds(round_trip_ms)), 0.9)
          << interval_ms << " " << round_trip_ms;
    }
  }
}

TEST(StoreQueueTest, EarliestDeadlineGoesFirstUntilAJobIsOverdue) {
  StoreQueue<int> queue;
  for (const int timeout_s : {3, 1, 2, 5, 4}) {
    queue.Add({kQueueStartTime, std::chrono::seconds(timeout_s)}, timeout_s);
  }
  EXPECT_EQ(queue.TakeNextJob(kQueueStartTime), 1);
  const TimePoint now = kQueueStartTime + std::chrono::seconds(2);
  EXPECT_EQ(queue.TakeOverdueJob(now), 2);
  EXPECT_EQ(queue.TakeOverdueJob(now), std::nullopt);
  EXPECT_EQ(queue.TakeNextJob(now), 5);
}

TEST(StoreQueueTest, NewestCallGoesFirstWhateverItsTimeout) {
  StoreQueue<int> queue;
  const TimePoint now = kQueueStartTime + 2 * kClientTimeout;
  queue.Add({kQueueStartTime, kClientTimeout}, 1);
  queue.Add({kQueueStartTime, 5 * kClientTimeout}, 2);
  queue.Add({now - kCallDuration, kClientTimeout}, 3);
  queue.Add({now, kClientTimeout}, 4);
  EXPECT_EQ(queue.TakeOverdueJob(now), 1);
  EXPECT_EQ(queue.TakeNextJob(now), 4);
  EXPECT_EQ(queue.TakeNextJob(now), 3);
}

// Each client sends its next call when one has ended. The store stalls once, and then needs 0.5 ms
// for a call. Returns the time from the end of the stall to the last overdue call.
Duration ComputeRecoveryDuration(int client_count) {
  constexpr std::chrono::microseconds kServiceDuration{500};
  const TimePoint stall_end_time = kQueueStartTime + milliseconds(1200);
  StoreQueue<int> queue;
  for (int client = 0; client < client_count; ++client) {
    queue.Add({kQueueStartTime - client * kServiceDuration, kClientTimeout}, client);
  }
  TimePoint failure_time;
  for (TimePoint now = kQueueStartTime; now < stall_end_time + 30 * kClientTimeout;
       now += kServiceDuration) {
    while (const std::optional<int> client = queue.TakeOverdueJob(now)) {
      failure_time = now;
      queue.Add({now, kClientTimeout}, *client);
    }
    if (now < stall_end_time) continue;
    queue.Add({now + kServiceDuration, kClientTimeout}, queue.TakeNextJob(now));
    queue.RecordService(kServiceDuration);
  }
  return failure_time - stall_end_time;
}

TEST(StoreQueueTest, BlockingClientsStopFailingAfterAStall) {
  for (const int client_count : {16, 64, 256, 1024}) {
    EXPECT_LT(ComputeRecoveryDuration(client_count), 2 * kClientTimeout) << client_count;
  }
}

}  // namespace
}  // namespace capsule::services
