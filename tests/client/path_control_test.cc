// The parts of retransmission, congestion control and deduplication that do no I/O.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "client/congestion_window.h"
#include "client/forward_filter.h"
#include "client/retransmission_timer.h"

namespace capsule::client {
namespace {

using namespace std::chrono_literals;
using Verdict = ForwardFilter::Verdict;

TEST(RetransmissionTimerTest, StallsRaiseTheTimeoutAndALossRestoresIt) {
  RetransmissionTimer timer;
  const auto record_round_trips = [&] {
    for (int count = 0; count < 100; ++count) timer.RecordRoundTrip(1ms);
  };
  record_round_trips();
  EXPECT_EQ(timer.timeout(), 1500us);
  timer.RecordNeedlessRetransmission(6ms);
  record_round_trips();
  EXPECT_EQ(timer.timeout(), 12ms);
  timer.RecordNeedlessRetransmission(1s);
  EXPECT_EQ(timer.timeout(), kMaxRetransmissionFloor);
  timer.RecordLoss();
  EXPECT_EQ(timer.timeout(), 1500us);
}

// One round trip on a path that drops what exceeds `capacity` datagrams.
void RunRoundTrip(CongestionWindow& window, uint32_t capacity) {
  const uint32_t size = window.size();
  for (uint32_t index = 0; index < size; ++index) {
    index < capacity ? window.RecordDelivery(/*is_limiting=*/true)
                     : window.RecordLoss(/*queued_fraction=*/0);
  }
}

TEST(CongestionWindowTest, FollowsTheCapacityOfThePath) {
  CongestionWindow window;
  for (const auto& [capacity, round_trip_count] : {std::pair(1000, 6), {10, 3}, {300, 310}}) {
    for (int count = 0; count < round_trip_count; ++count) RunRoundTrip(window, capacity);
    EXPECT_NEAR(window.size(), capacity + 1, 1);
  }
}

TEST(CongestionWindowTest, DrainsAQueueOnceInARoundTrip) {
  CongestionWindow window;
  window.RecordLoss(/*queued_fraction=*/0.5);
  EXPECT_EQ(window.size(), 56);
  window.RecordLoss(/*queued_fraction=*/0.5);
  EXPECT_EQ(window.size(), 55);
}

TEST(CongestionWindowTest, GrowsOnlyWhileItIsTheLimit) {
  CongestionWindow window;
  for (int count = 0; count < 1000; ++count) window.RecordDelivery(/*is_limiting=*/false);
  EXPECT_EQ(window.size(), CongestionWindow::kInitialSize);
  for (int count = 0; count < 1000; ++count) window.RecordDelay();
  EXPECT_EQ(window.size(), CongestionWindow::kMinSizeAfterDelay);
}

TEST(CongestionWindowTest, StopsGrowingWhileThePathHasAQueue) {
  CongestionWindow window;
  for (int count = 0; count < 3000; ++count) window.RecordDelivery(/*is_limiting=*/true, 3ms);
  EXPECT_EQ(window.size(), CongestionWindow::kMaxSizeWithQueue);
  for (int count = 0; count < 3000; ++count) window.RecordDelivery(/*is_limiting=*/true, 1ms);
  EXPECT_EQ(window.size(), CongestionWindow::kMaxSize);
}

// The switch's clock is an hour ahead of the endpoint's.
class ForwardFilterTest : public testing::Test {
 protected:
  static uint64_t GetSwitchClockNs(Duration time) { return (1h + time) / 1ns; }

  Verdict Admit(uint64_t stream_id, uint64_t number, Duration execution_time, Duration now) {
    const wire::ForwardHeader header{.stream_id = stream_id,
                                     .number = number,
                                     .execution_time_ns = GetSwitchClockNs(execution_time)};
    return filter_.AdmitForward(header, TimePoint(now)).verdict;
  }

  void QueryClock(uint64_t stream_id, Duration now, Duration delay = 0s) {
    filter_.RecordClock(stream_id, /*tenant_id=*/1, GetSwitchClockNs(now + delay), TimePoint(now),
                        TimePoint(now + delay));
  }

  ForwardFilter filter_{TimePoint(10s), {.tenant_window_count = 1}};
};

TEST_F(ForwardFilterTest, AdmitsOnlyWhatWasExecutedAfterItsStart) {
  EXPECT_EQ(Admit(7, 2, 11s, 12s), Verdict::kNeedsClock);
  QueryClock(7, 12s, /*delay=*/3s);
  EXPECT_EQ(Admit(7, 2, 11s, 15s), Verdict::kNeedsClock);
  QueryClock(7, 15s);
  EXPECT_EQ(Admit(7, 2, 11s, 15s), Verdict::kNew);
  EXPECT_EQ(Admit(7, 2, 11s, 15s), Verdict::kDuplicate);
  EXPECT_EQ(Admit(7, 1, 9999ms, 15s), Verdict::kNeedsClock);
}

TEST_F(ForwardFilterTest, AdmitsEachOfManyReorderedAndRepeatedForwardsOnce) {
  QueryClock(7, 12s);
  std::mt19937 random(1);
  std::set<uint64_t> numbers;
  for (uint64_t count = 0, first_sequence = 1; count < 50'000; ++count) {
    if (random() % 16 == 0) first_sequence += random() % 7;
    const uint64_t sequence = first_sequence + random() % 6;
    const wire::ForwardHeader header{
        .unacknowledged_count = static_cast<uint32_t>(sequence - first_sequence),
        .stream_id = 7,
        .number = sequence << wire::kForwardPositionBits | random() % 5 * 16,
        .execution_time_ns = GetSwitchClockNs(12s)};
    ASSERT_EQ(filter_.AdmitForward(header, TimePoint(13s)).verdict,
              numbers.insert(header.number).second ? Verdict::kNew : Verdict::kDuplicate);
  }
}

TEST_F(ForwardFilterTest, ForwardOfAnEvictedStreamIsNotAdmittedAgain) {
  QueryClock(7, 12s);
  EXPECT_EQ(Admit(7, 1, 12s, 13s), Verdict::kNew);
  QueryClock(8, 14s);
  EXPECT_EQ(Admit(8, 1, 12s, 14s), Verdict::kNew);
  QueryClock(7, 20s);
  EXPECT_EQ(Admit(7, 1, 12s, 20s), Verdict::kNeedsClock);
  EXPECT_EQ(Admit(7, 2, 19s, 20s), Verdict::kNew);
}

}  // namespace
}  // namespace capsule::client
