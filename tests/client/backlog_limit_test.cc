// The limit on a backlog that outlasts its timeout, with the credits on a simulated path.
#include "client/backlog_limit.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>

#include "client/credits.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;
using client::Credits;

// A sender that keeps up to `window` capsules pending, and a queue that also serves those that have
// timed out.
class SlowQueue {
 public:
  struct Result {
    int replied_count = 0;
    int timeout_count = 0;
    int refused_count = 0;
    // From Submit to the reply.
    Duration max_latency{};
  };

  Result Run(Duration duration, double replies_per_s) {
    Result result;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      while (GetPendingCount() < window) {
        if (Submit()) continue;
        ++result.refused_count;
        break;
      }
      for (; !held_.empty() && sent_.size() < credits_.limit(); held_.pop_front())
        sent_.push_back({held_.front(), now_});
      service_ = std::min(service_ + replies_per_s / 1000, replies_per_s / 1000 + 1);
      for (; service_ >= 1 && expired_count_ > 0; --service_) --expired_count_;
      for (; service_ >= 1 && !sent_.empty() && sent_[0].send_time + delay <= now_; --service_) {
        credits_.RecordReply(forwards ? Credits::Source::kEndpoint : Credits::Source::kSwitch,
                             now_ - sent_[0].send_time, {});
        result.max_latency = std::max(result.max_latency, now_ - sent_[0].submit_time);
        ++result.replied_count;
        sent_.pop_front();
      }
      for (; !sent_.empty() && sent_[0].send_time + kTimeout <= now_; sent_.pop_front()) {
        credits_.RecordOverdueCapsule(GetUsage(), now_);
        credits_.RecordTimeout(/*is_queued=*/!forwards && expired_count_ > 0 && replies_per_s > 0,
                               GetUsage(), now_);
        ++expired_count_;
        ++result.timeout_count;
      }
      if (!held_.empty()) credits_.RecordShortage(now_);
      if (now_ >= credits_.GetIntervalEnd()) credits_.Update(GetUsage(), now_);
      if (GetPendingCount() == 0) credits_.RecordEmptyPath();
    }
    return result;
  }

  uint32_t window = 250;
  bool forwards = false;
  Duration delay = 1ms;

 private:
  struct Capsule {
    TimePoint submit_time;
    TimePoint send_time;
  };
  static constexpr Duration kTimeout = 1s;

  uint32_t GetPendingCount() const { return held_.size() + sent_.size(); }
  Credits::Usage GetUsage() const {
    return {
        GetPendingCount(), static_cast<uint32_t>(sent_.size()), kTimeout, {.timeout_us = 100'000}};
  }
  // As Admission.
  bool Submit() {
    if (!credits_.TryJoinBacklog(GetPendingCount(), kTimeout, now_)) return false;
    const bool is_short =
        GetPendingCount() >= credits_.limit() && (forwards || credits_.is_congested());
    if (is_short) credits_.RecordShortage(now_);
    if (is_short && !credits_.TryHold(held_.size(), now_)) return false;
    is_short&& forwards ? held_.push_back(now_) : sent_.push_back({now_, now_});
    return true;
  }

  TimePoint now_{1h};
  Credits credits_{now_};
  std::deque<TimePoint> held_;
  std::deque<Capsule> sent_;
  int expired_count_ = 0;
  double service_ = 0;
};

// B881
TEST(BacklogLimitTest, FloodOfAPathThatCarriesFewCapsulesIsRefusedInsteadOfTimingOut) {
  for (const auto& [window, replies_per_s] : {std::pair(250, 100), {48, 20}, {10'000, 20}}) {
    SCOPED_TRACE(window);
    SlowQueue queue;
    queue.window = 48;
    queue.Run(1s, 100'000);
    queue.window = window;
    queue.Run(5s + 2s * window / replies_per_s, replies_per_s);
    const SlowQueue::Result overload = queue.Run(30s, replies_per_s);
    EXPECT_EQ(overload.timeout_count, 0);
    EXPECT_GT(overload.replied_count, 29 * replies_per_s);
    queue.window = 250;
    queue.Run(2s, 100'000);
    EXPECT_EQ(queue.Run(1s, 100'000).refused_count, 0);
  }
}

TEST(BacklogLimitTest, PathThatCarriesOnlyExpiredCapsulesAfterAnOutageRecovers) {
  SlowQueue queue;
  queue.Run(1s, 100'000);
  queue.Run(2s, 0);
  queue.Run(20s, 100);
  const SlowQueue::Result result = queue.Run(10s, 100);
  EXPECT_EQ(result.timeout_count, 0);
  EXPECT_GT(result.replied_count, 990);
}

TEST(BacklogLimitTest, DeferredRepliesRaiseTheLimit) {
  client::BacklogLimit limit;
  const TimePoint start_time{1h};
  limit.RecordTimeout(/*is_queued=*/true, 20, 1s, start_time);
  limit.RecordTimeout(/*is_queued=*/true, 20, 1s, start_time + 1s);
  ASSERT_EQ(limit.limit(), 10);

  limit.RecordInterval({.duration = 100ms,
                        .reply_count = 10,
                        .min_delay = Duration::max(),
                        .held_count = 0,
                        .round_trip = 1ms,
                        .timeout = 1s},
                       start_time + 2s);

  EXPECT_EQ(limit.limit(), 20);
}

// B901
TEST(BacklogLimitTest, ForwardsWaitForASlowEndpointForLessThanTheirTimeoutOnceItsRateIsKnown) {
  SlowQueue queue;
  queue.forwards = true;
  EXPECT_EQ(queue.Run(5s, 100).timeout_count, 0);
  for (const uint32_t burst_count : {250, 2000}) {
    queue.window = burst_count;
    const SlowQueue::Result result = queue.Run(10s, 100);
    EXPECT_LT(result.max_latency, 1s);
    EXPECT_GT(result.replied_count, 990);
    queue.window = 0;
    queue.Run(3s, 100);
  }
}

// The expected failure of the known issue B1123.
TEST(BacklogLimitTest, StallOfASlowEndpointAtTheStartOfTheFirstBurstTimesOutNoForward) {
  const auto count_timeouts = [](Duration stall_duration) {
    SlowQueue queue;
    queue.forwards = true;
    queue.window = 2000;
    queue.Run(stall_duration, 0);
    // No capsule follows the burst.
    queue.window = 0;
    return queue.Run(15s, 200).timeout_count;
  };
  EXPECT_EQ(count_timeouts(40ms), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_timeouts(80ms), 0), "count_timeouts");
}

TEST(BacklogLimitTest, OutageOrLongDelayLimitsNoSmallBacklog) {
  for (const Duration delay : {1ms, 900ms}) {
    SlowQueue queue;
    queue.delay = delay;
    for (const Duration outage : {0ms, 900ms, 3000ms}) {
      EXPECT_EQ(queue.Run(outage, 0).refused_count, 0);
      EXPECT_EQ(queue.Run(5s, 100'000).refused_count, 0);
    }
  }
}

TEST(BacklogLimitTest, StallWhileCapsulesAreHeldIsNoSlowEndpoint) {
  client::BacklogLimit backlog;
  TimePoint now{1h};
  for (const uint32_t reply_count : {1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1})
    backlog.RecordInterval({100ms, reply_count, 1ms, /*held_count=*/200, {}, 1s}, now += 100ms);
  EXPECT_EQ(backlog.limit(), client::BacklogLimit::kNone);
}

TEST(BacklogLimitTest, EndsAfterTenTimeoutsWithoutARefusal) {
  client::BacklogLimit backlog;
  TimePoint now{1h};
  for (int count = 0; count < 10; ++count)
    backlog.RecordInterval({100ms, 1, 1ms, /*held_count=*/200, {}, 1s}, now += 100ms);
  EXPECT_FALSE(backlog.TryAdmit(100, 1s, now += 9s));
  EXPECT_FALSE(backlog.TryAdmit(100, 1s, now += 9s));
  EXPECT_TRUE(backlog.TryAdmit(100, 1s, now += 10s));
}

}  // namespace
}  // namespace capsule
