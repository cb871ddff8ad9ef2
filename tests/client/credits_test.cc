// The credits of an allocation: their controller on a simulated path, and their effect on a
// Channel.
#include "client/credits.h"

#include <gtest/gtest-spi.h>

#include <deque>
#include <random>

#include "client/scripted_switch.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;
using client::Credits;

// A sender with a constant rate, a queue with a constant service rate, and a fixed delay.
class SimulatedPath {
 public:
  struct Result {
    uint64_t delivered_count = 0;
    uint64_t refused_count = 0;
    // Of the delivered capsules: those whose round trip has exceeded kTargetRoundTrip.
    uint64_t late_count = 0;
    Duration max_round_trip{};
  };

  // The rates are in capsules for each step.
  Result Run(Duration duration, double offered_rate, double service_rate) {
    Result result;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += kStep) {
      for (offered_ += offered_rate; offered_ >= 1; --offered_) {
        if (send_times_.size() == window) continue;
        const bool has_credit = send_times_.size() < credits_.limit();
        if (!has_credit) {
          credits_.ShortenInterval();
          credits_.RecordShortage(now_);
        }
        if (has_credit || !credits_.is_congested()) {
          send_times_.push_back(now_);
        } else {
          ++result.refused_count;
        }
      }
      service_ = std::min(service_ + service_rate, service_rate + 1);
      for (; service_ >= 1 && !send_times_.empty() && send_times_[0] + delay <= now_; --service_) {
        credits_.RecordReply(source, now_ - send_times_[0], kStep);
        result.max_round_trip = std::max(result.max_round_trip, now_ - send_times_[0]);
        result.late_count += now_ - send_times_[0] > kTargetRoundTrip ? 1 : 0;
        send_times_.pop_front();
        ++result.delivered_count;
      }
      const uint32_t count = send_times_.size();
      if (now_ >= credits_.GetIntervalEnd()) credits_.Update({count, count, 1s, path_delay}, now_);
    }
    return result;
  }

  // The capsules in flight time out.
  void RecordOverdueCapsule() {
    const uint32_t count = send_times_.size();
    credits_.RecordOverdueCapsule({count, count, 1s, path_delay}, now_);
    send_times_.clear();
  }

  static constexpr Duration kStep = 100us;
  // For 99% of the admitted capsules, also in overload.
  static constexpr Duration kTargetRoundTrip = 3ms;
  Duration delay = 200us;
  client::PathDelay path_delay;
  // The sender's own limit.
  size_t window = SIZE_MAX;
  Credits::Source source = Credits::Source::kSwitch;

 private:
  TimePoint now_{1h};
  Credits credits_{now_};
  std::deque<TimePoint> send_times_;
  double offered_ = 0;
  double service_ = 0;
};

TEST(CreditsTest, OverloadKeepsTheRateAndAShortQueueAndEnds) {
  for (const Duration delay : {200us, 20'000us}) {
    SimulatedPath path;
    path.delay = delay;
    EXPECT_EQ(path.Run(1s, 90, 100).refused_count, 0);
    path.Run(300ms, 200, 100);
    const SimulatedPath::Result overload = path.Run(1s, 200, 100);
    EXPECT_GT(overload.delivered_count, 900'000);
    EXPECT_LT(overload.max_round_trip, delay * 3 / 2 + 3ms);
    path.Run(100ms, 50, 100);
    EXPECT_EQ(path.Run(1s, 90, 100).refused_count, 0);
  }
}

TEST(CreditsTest, OverloadIsRecognizedWithinMilliseconds) {
  SimulatedPath path;
  path.Run(1s, 5, 10);
  EXPECT_LT(path.Run(10ms, 40, 10).max_round_trip, 10ms);
  EXPECT_LT(path.Run(100ms, 40, 10).max_round_trip, 30ms);
  EXPECT_LT(path.Run(1s, 40, 10).max_round_trip, 5ms);
}

// The expected failure of the known issue B458. A busy tenant offers six times its share.
TEST(CreditsTest, AdmittedCapsulesMeetTheTargetRoundTripFromTheStartOfAnOverload) {
  SimulatedPath path;
  ASSERT_EQ(path.Run(1s, 5, 10).late_count, 0);

  const SimulatedPath::Result overload = path.Run(100ms, 60, 10);

  ASSERT_GT(overload.delivered_count, 9000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(overload.late_count, overload.delivered_count / 100),
                          "late_count");
}

// B670: the base round trip became negative, which kept the limit at its minimum and could cause a
// division by zero.
TEST(CreditsTest, RarePollsDoNotLowerTheBaseRoundTrip) {
  TimePoint now{1h};
  Credits credits(now);
  const auto run_interval = [&](Duration endpoint_round_trip, Duration poll_interval) {
    credits.RecordShortage(now);
    credits.RecordReply(Credits::Source::kSwitch, 100us, poll_interval);
    credits.RecordReply(Credits::Source::kEndpoint, endpoint_round_trip, poll_interval);
    credits.Update({1000, client::kMinCredits, 1s}, now += client::kCreditInterval);
  };
  for (int count = 0; count < 200; ++count) run_interval(500ms, 15ms);
  ASSERT_EQ(credits.limit(), client::kMinCredits);
  for (int count = 0; count < 10; ++count) run_interval(100us, {});
  EXPECT_GT(credits.limit(), client::kMinCredits);
}

// B752: the time of a poll preceded a send.
TEST(CreditsTest, NegativeRoundTripIsNoBaseRoundTrip) {
  TimePoint now{1h};
  Credits credits(now);
  credits.RecordReply(Credits::Source::kSwitch, -15ms, {});
  for (uint32_t interval = 0; interval < 10; ++interval) {
    credits.RecordShortage(now);
    for (uint32_t count = 0; count < credits.limit(); ++count)
      credits.RecordReply(Credits::Source::kSwitch, 100us, {});
    credits.Update({1000 * (interval + 1), credits.limit(), 1s}, now += client::kCreditInterval);
  }
  EXPECT_FALSE(credits.is_congested());
  EXPECT_GE(credits.limit(), client::kInitialCredits);
}

// Changes the round trip every 50 ms, within 3 to 50 ms. The path carries 100,000 capsules/s.
SimulatedPath::Result RunWithJitter(SimulatedPath& path, Duration duration, double offered_rate) {
  std::mt19937 random(1);
  SimulatedPath::Result sum;
  path.path_delay = {.timeout_us = 400'000};
  for (; duration > 0ms; duration -= 50ms) {
    path.delay = 3ms + random() % 48 * 1ms;
    const SimulatedPath::Result result = path.Run(50ms, offered_rate, 10);
    sum.delivered_count += result.delivered_count;
    sum.refused_count += result.refused_count;
    sum.max_round_trip = std::max(sum.max_round_trip, result.max_round_trip);
  }
  return sum;
}

TEST(CreditsTest, JitterAndStallsRefuseNothing) {
  SimulatedPath path;
  EXPECT_EQ(RunWithJitter(path, 5s, 7).refused_count, 0);
  EXPECT_EQ(path.Run(300ms, 2, 0).refused_count, 0);
  EXPECT_EQ(RunWithJitter(path, 5s, 2).refused_count, 0);
}

// B968
TEST(CreditsTest, LongerRouteIsNoQueueOnceTheProbesShowIt) {
  SimulatedPath path;
  path.path_delay = {.timeout_us = 500'000, .round_trip_us = 200};
  path.Run(1s, 0.1, 10);
  path.delay = 150ms;
  path.Run(800ms, 0.1, 10);
  path.path_delay.round_trip_us = 150'000;
  // The link's pacing adds to the round trip.
  std::mt19937 random(1);
  uint64_t refused_count = 0;
  for (int step = 0; step < 100; ++step) {
    path.delay = 150ms + random() % 120 * 1ms;
    const SimulatedPath::Result result = path.Run(200ms, 0.1, 10);
    refused_count += step >= 20 ? result.refused_count : 0;
  }
  EXPECT_EQ(refused_count, 0);
}

TEST(CreditsTest, OverloadOfAJitteryPathKeepsTheRateAndBoundsTheWait) {
  SimulatedPath path;
  RunWithJitter(path, 1s, 5);
  EXPECT_LT(RunWithJitter(path, 1s, 20).max_round_trip, 500ms);
  const SimulatedPath::Result overload = RunWithJitter(path, 5s, 20);
  EXPECT_GT(overload.delivered_count, 450'000);
  EXPECT_LT(overload.max_round_trip, 250ms);
  RunWithJitter(path, 1s, 1);
  EXPECT_LT(RunWithJitter(path, 1s, 1).max_round_trip, 60ms);
}

TEST(CreditsTest, StarvedLinkIsNotFloodedAndRegainsItsRate) {
  SimulatedPath path;
  path.path_delay = {.timeout_us = 500'000};
  path.delay = 10ms;
  path.Run(1s, 5, 10);
  EXPECT_EQ(path.Run(500ms, 5, 0).refused_count, 0);
  path.RecordOverdueCapsule();
  EXPECT_GT(path.Run(2s, 5, 0).refused_count, 99'000);
  path.Run(500ms, 5, 10);
  EXPECT_EQ(path.Run(1s, 5, 10).refused_count, 0);
}

TEST(CreditsTest, HeldCapsulesAreLimitedToWhatThePathDeliversInAnEighthOfTheTimeout) {
  TimePoint now{1h};
  Credits credits(now);
  for (int interval = 0; interval < 20; ++interval) {
    EXPECT_TRUE(interval > 12 || credits.TryHold(10'000, now));
    for (int count = 0; count < 40; ++count) credits.RecordReply(Credits::Source::kDelayed, {}, {});
    credits.Update({10'000, 64, 1s}, now += client::kCreditInterval);
  }
  EXPECT_TRUE(credits.TryHold(499, now));
  EXPECT_FALSE(credits.TryHold(500, now));
  // The sender still has its backlog when the held capsules have left.
  credits.Update({64, 64, 1s}, now += client::kCreditInterval);
  EXPECT_FALSE(credits.TryHold(500, now));
  credits.Update({64, 64, 1s}, now += 1s);
  EXPECT_TRUE(credits.TryHold(10'000, now));
}

// B671
TEST(CreditsTest, EndpointThatRunsAsRarelyAsItsCallerIsNoQueue) {
  TimePoint now{1h};
  Credits credits(now);
  credits.RecordReply(Credits::Source::kEndpoint, 100us, {});
  for (uint32_t interval = 0; interval < 10; ++interval) {
    credits.RecordShortage(now);
    for (uint32_t count = 0; count < credits.limit(); ++count)
      credits.RecordReply(Credits::Source::kEndpoint, 10ms, 5ms);
    credits.Update({1000 * (interval + 1), credits.limit(), 1s}, now += client::kCreditInterval);
  }
  EXPECT_FALSE(credits.is_congested());
  EXPECT_GT(credits.limit(), 10'000);
}

TEST(CreditsTest, SenderWithItsOwnWindowIsNotRefused) {
  for (const size_t window : {48, 256, 5000}) {
    SimulatedPath path;
    path.window = window;
    EXPECT_EQ(path.Run(100ms, window, 10'000).refused_count, 0);
    EXPECT_EQ(path.Run(1s, window, 1).refused_count, 0) << window;
  }
}

TEST(CreditsTest, GrowingBacklogOfHeldCapsulesIsCongestionAlthoughTheQueueComesAndGoes) {
  TimePoint now{1h};
  Credits credits(now);
  for (uint32_t interval = 0; interval < 6; ++interval) {
    credits.RecordShortage(now);
    credits.RecordReply(Credits::Source::kEndpoint, interval % 2 == 0 ? 100us : 5ms, {});
    credits.Update({1000 * (interval + 1), credits.limit(), 1s}, now += client::kCreditInterval);
  }
  EXPECT_TRUE(credits.is_congested());
}

TEST(CreditsTest, CongestionOutlastsAnEmptyPathButNotAPauseOfTheSender) {
  TimePoint now{1h};
  Credits credits(now);
  for (uint32_t interval = 0; interval < 4; ++interval) {
    credits.RecordShortage(now);
    credits.RecordReply(Credits::Source::kSwitch, interval == 0 ? 100us : 5ms, {});
    credits.Update({1000 * (interval + 1), credits.limit(), 1s}, now += client::kCreditInterval);
  }
  credits.RecordEmptyPath();
  credits.RecordShortage(now);
  EXPECT_TRUE(credits.is_congested());
  credits.RecordEmptyPath();
  credits.RecordShortage(now + 2 * client::kCreditInterval);
  EXPECT_FALSE(credits.is_congested());
  EXPECT_GE(credits.limit(), client::kInitialCredits);
}

TEST(CreditsTest, RecurringOverloadIsRecognizedBeforeItsBacklogGrowsAgain) {
  SimulatedPath path;
  path.Run(100ms, 0.5, 1);
  EXPECT_GT(path.Run(1s, 1.2, 1).max_round_trip, 25ms);
  path.Run(100ms, 0.5, 1);
  EXPECT_LT(path.Run(1s, 1.2, 1).max_round_trip, 10ms);
  // A second later, a small backlog is accepted again.
  path.Run(1100ms, 0.5, 1);
  EXPECT_EQ(path.Run(100ms, 1.2, 1).refused_count, 0);
}

TEST(CreditsTest, PauseRefusesNothing) {
  SimulatedPath path;
  path.Run(100ms, 5, 100);
  EXPECT_EQ(path.Run(80ms, 5, 0).refused_count, 0);
  EXPECT_EQ(path.Run(100ms, 5, 100).refused_count, 0);
}

// Returns how long the limit stays unchanged after the endpoint's last reply.
Duration MeasureToleratedSilence(std::initializer_list<int> reply_counts) {
  TimePoint now{1h};
  Credits credits(now);
  const TimePoint burst_time = now;
  const auto run_interval = [&](int reply_count) {
    credits.RecordShortage(now);
    // The endpoint answers its oldest capsules, and the switch's reply shows a path without a
    // queue.
    if (reply_count > 0) credits.RecordReply(Credits::Source::kSwitch, 100us, {});
    for (int count = 0; count < reply_count; ++count)
      credits.RecordReply(Credits::Source::kEndpoint, now + 5ms - burst_time, {});
    credits.Update({2000, credits.limit(), 1s}, now += client::kCreditInterval);
  };
  for (const int reply_count : reply_counts) run_interval(reply_count);
  const TimePoint start = now;
  for (const uint32_t limit = credits.limit(); credits.limit() == limit && now < start + 2s;)
    run_interval(0);
  return now - start;
}

TEST(CreditsTest, PauseOfASlowEndpointDoesNotFloodIt) {
  EXPECT_EQ(MeasureToleratedSilence({2, 2, 2}), 500ms);
}

TEST(CreditsTest, DeathOfAFastEndpointHoldsUpCapsulesBriefly) {
  EXPECT_EQ(MeasureToleratedSilence({5000, 5000, 1}), 50ms);
}

TEST(CreditsTest, DeferredRepliesAreNoSignOfAQueue) {
  SimulatedPath path;
  path.source = Credits::Source::kEndpoint;
  path.Run(100ms, 1, 100);
  path.source = Credits::Source::kDelayed;
  path.delay = 700ms;
  EXPECT_EQ(path.Run(3s, 1, 100).refused_count, 0);
}

class ChannelCreditsTest : public testing::Test {
 protected:
  ChannelCreditsTest() { node_.Connect(*channel_); }

  ScriptedSwitch node_;
  const Allocation allocation_{node_.MakeInfo()};
  const Program program_ = Program::Assemble("forward 0").value();
  const std::unique_ptr<Channel> channel_ = Channel::Open({.timeout = 60s}).value();
};

TEST_F(ChannelCreditsTest, BurstOfForwardsWaitsButAFollowUpDoesNot) {
  constexpr size_t kCount = 500;
  for (size_t count = 0; count < kCount; ++count)
    ASSERT_TRUE(channel_->Submit(allocation_, program_, {}));
  ASSERT_TRUE(channel_->Submit(allocation_, program_, {.is_follow_up = true}));
  channel_->Flush();
  size_t received_count = node_.Receive().size();
  EXPECT_EQ(received_count, client::kInitialCredits + 1);
  // An endpoint may answer only once it has them all.
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(channel_->Poll().empty());
    return (received_count += node_.Receive().size()) == kCount + 1;
  }));
}

TEST_F(ChannelCreditsTest, StandingQueueRefusesOnlyNewWork) {
  std::deque<ReceivedRequest> queue;
  // Answers one capsule for every two that are submitted.
  ASSERT_TRUE(WaitUntil([&] {
    for (int count = 0; count < 2; ++count) {
      if (!channel_->Submit(allocation_, program_, {})) return true;
    }
    channel_->Poll();
    std::ranges::copy(node_.Receive(), std::back_inserter(queue));
    if (queue.empty()) return false;
    node_.Reply(queue.front(), ReplyStatus::kOk, {}, /*epoch=*/0, wire::kEndpointFlag);
    queue.pop_front();
    return false;
  }));
  EXPECT_LT(channel_->GetPendingCount(), 1000);
  EXPECT_TRUE(channel_->Submit(allocation_, program_, {.is_follow_up = true}));
  EXPECT_TRUE(channel_->Submit(Allocation(node_.MakeInfo(8)), program_, {}));
}

}  // namespace
}  // namespace capsule
