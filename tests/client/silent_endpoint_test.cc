// The credits of an allocation of which one endpoint is dead or slow, with a simulated clock.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "client/credits.h"

namespace capsule::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 1s;
constexpr Duration kStep = 100us;

// A sender with a constant rate, whose capsules are held and refused as Admission does it.
class SimulatedSender {
 public:
  // Sends `rate` capsules a second. Returns how many were refused.
  uint32_t Run(Duration duration, double rate) {
    uint32_t refused_count = 0;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += kStep) {
      for (offered_count_ += rate * kStep / 1s; offered_count_ >= 1; --offered_count_)
        refused_count += !Submit();
      Poll();
    }
    return refused_count;
  }

  // Delays the endpoint with `service_duration`.
  void StallEndpoint(Duration duration) { service_end_time_ = now_ + duration; }
  void EndInterval() { credits_.Update(GetUsage(), now_); }
  void RecordOverdueCapsule() { credits_.RecordOverdueCapsule(GetUsage(), now_); }

  const Credits& credits() const { return credits_; }
  uint32_t detected_step_count() const { return detected_step_count_; }
  uint32_t timeout_count() const { return timeout_count_; }

  PathDelay path_delay;
  Duration round_trip = 200us;
  // This share of the capsules has `other_round_trip`. With kTimeout they get no reply.
  double other_share = 0;
  Duration other_round_trip = kTimeout;
  // Of an endpoint that serves the capsules with `round_trip` in order.
  Duration service_duration{};

 private:
  Credits::Usage GetUsage() const {
    const uint32_t in_flight_count = send_times_.size();
    return {in_flight_count + held_count_, in_flight_count, kTimeout, path_delay};
  }

  void RecordShortage() {
    if (now_ >= credits_.GetIntervalEnd()) credits_.Update(GetUsage(), now_);
    credits_.RecordShortage(now_);
  }

  bool Submit() {
    const uint32_t pending_count = GetUsage().pending_count;
    if (pending_count >= credits_.limit()) credits_.ShortenInterval();
    if (!credits_.TryJoinBacklog(pending_count, kTimeout, now_)) return false;
    if (pending_count >= credits_.limit()) RecordShortage();
    if (pending_count < credits_.limit()) {
      Send();
      return true;
    }
    if (!credits_.TryHold(held_count_, now_)) return false;
    ++held_count_;
    return true;
  }

  void Send() {
    if (random_() % 1000 < 1000 * other_share) {
      send_times_.emplace(now_ + other_round_trip, now_);
      return;
    }
    service_end_time_ = std::max(service_end_time_, now_) + service_duration;
    send_times_.emplace(service_end_time_ + round_trip, now_);
  }

  void Poll() {
    while (!send_times_.empty() && send_times_.begin()->first <= now_) {
      const Duration age = now_ - send_times_.begin()->second;
      timeout_count_ += age >= kTimeout;
      if (age < kTimeout) {
        credits_.RecordReply(Credits::Source::kEndpoint, age, kStep);
        if (now_ >= credits_.GetIntervalEnd()) credits_.Update(GetUsage(), now_);
      }
      send_times_.erase(send_times_.begin());
      if (GetUsage().pending_count == 0) credits_.RecordEmptyPath();
    }
    if (held_count_ > 0) RecordShortage();
    for (; held_count_ > 0 && send_times_.size() < credits_.limit(); --held_count_) Send();
    detected_step_count_ += credits_.HasSilentEndpoint(now_);
  }

  TimePoint now_{1h};
  Credits credits_{now_};
  // By the time of the reply or of the timeout.
  std::multimap<TimePoint, TimePoint> send_times_;
  TimePoint service_end_time_;
  uint32_t held_count_ = 0;
  uint32_t detected_step_count_ = 0;
  uint32_t timeout_count_ = 0;
  double offered_count_ = 0;
  std::mt19937 random_{1};
};

TEST(SilentEndpointTest, DeadEndpointCausesNoRefusal) {
  for (const double rate : {1000, 4000, 20'000}) {
    for (const double dead_share : {0.125, 0.33, 0.5, 0.75, 0.9, 0.98}) {
      SimulatedSender sender;
      sender.Run(1s, rate);
      sender.other_share = dead_share;
      EXPECT_EQ(sender.Run(5s, rate), 0) << "rate " << rate << ", dead_share " << dead_share;
    }
  }
}

// Ends the overload of a remote path, whose congestion no silence ends, and kills an endpoint.
SimulatedSender KillEndpointInCongestion() {
  SimulatedSender sender;
  sender.path_delay = {.timeout_us = 40'000, .round_trip_us = 200};
  sender.service_duration = 500us;
  sender.Run(2s, 4000);
  EXPECT_TRUE(sender.credits().is_congested());
  sender.service_duration = {};
  sender.other_share = 0.75;
  return sender;
}

TEST(SilentEndpointTest, CongestionEndsAlthoughAnEndpointIsDead) {
  SimulatedSender sender = KillEndpointInCongestion();
  sender.Run(2s, 4000);
  EXPECT_EQ(sender.Run(3s, 4000), 0);
}

// The expected failure of the known issue B1227.
TEST(SilentEndpointTest, CongestionEndsBeforeTheCapsulesOfADeadEndpointTimeOut) {
  SimulatedSender sender = KillEndpointInCongestion();
  sender.Run(kTimeout / 2, 4000);
  const uint32_t refused_count = sender.Run(kTimeout / 4, 4000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

TEST(SilentEndpointTest, OverdueCapsuleIsNoCongestionUntilAllRepliesHaveEndedForATimeout) {
  SimulatedSender sender;
  sender.other_share = 0.9;
  sender.Run(2s, 4000);
  sender.other_share = 1;
  sender.Run(kCreditInterval, 4000);
  sender.EndInterval();
  sender.Run(100ms, 4000);
  sender.RecordOverdueCapsule();
  EXPECT_FALSE(sender.credits().is_congested());
  sender.Run(kTimeout, 4000);
  sender.RecordOverdueCapsule();
  EXPECT_TRUE(sender.credits().is_congested());
}

TEST(SilentEndpointTest, DetectionEndsAfterTheEndpointHasReturned) {
  SimulatedSender sender;
  sender.other_share = 0.5;
  sender.Run(2s, 4000);
  sender.other_share = 0;
  sender.Run(2 * kTimeout, 4000);
  const uint32_t step_count = sender.detected_step_count();
  EXPECT_GT(step_count, 0);
  sender.Run(1s, 4000);
  EXPECT_EQ(sender.detected_step_count(), step_count);
}

TEST(SilentEndpointTest, QueueIsNoSilentEndpoint) {
  for (const Duration round_trip : {200us, 40'000us}) {
    for (const Duration service_duration : {10us, 500us, 5000us}) {
      SimulatedSender sender;
      sender.round_trip = round_trip;
      sender.service_duration = service_duration;
      for (const double load : {0.5, 2.0, 0.9, 4.0, 0.1})
        sender.Run(1s, load * 1s / service_duration);
      EXPECT_EQ(sender.detected_step_count(), 0) << round_trip << ", " << service_duration;
    }
  }
}

TEST(SilentEndpointTest, SlowEndpointBesideAFastOneIsNotSilent) {
  for (const Duration other_round_trip : {20ms, 100ms, 600ms}) {
    SimulatedSender sender;
    sender.other_share = 0.5;
    sender.other_round_trip = other_round_trip;
    // Until its first reply, it cannot be told from a dead one.
    sender.Run(other_round_trip + 20ms, 4000);
    const uint32_t step_count = sender.detected_step_count();
    sender.Run(3s, 4000);
    EXPECT_EQ(sender.detected_step_count(), step_count) << other_round_trip;
  }
}

// Sends one burst with about 500 forwards for an endpoint that needs 5 ms for each. `fast_share` of
// the burst is for an endpoint without a queue.
uint32_t CountBurstTimeouts(double fast_share, Duration stall_duration) {
  SimulatedSender sender;
  sender.service_duration = 5ms;
  sender.other_share = fast_share;
  sender.other_round_trip = 200us;
  sender.StallEndpoint(stall_duration);
  EXPECT_EQ(sender.Run(kStep, 500 / (1 - fast_share) * (1s / kStep)), 0);
  sender.Run(5s, 0);
  return sender.timeout_count();
}

// The expected failure of the known issue B1306.
TEST(SilentEndpointTest, StallOfASlowEndpointBesideAFastOneTimesOutNoForward) {
  EXPECT_EQ(CountBurstTimeouts(0.125, 0ms), 0);
  const uint32_t timeout_count = CountBurstTimeouts(0.125, 100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(timeout_count, 0), "timeout_count");
}

// The expected failure of the known issue B1307.
TEST(SilentEndpointTest, RepliesOfAFastEndpointDoNotFloodASlowOne) {
  EXPECT_EQ(CountBurstTimeouts(0.05, 0ms), 0);
  const uint32_t timeout_count = CountBurstTimeouts(0.5, 0ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(timeout_count, 0), "timeout_count");
}

}  // namespace
}  // namespace capsule::client
