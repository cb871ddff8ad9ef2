// The share of a burst that each priority gets, and the relays that exceed a rate limit.
#include "pipeline/rate_limiter.h"

#include <gtest/gtest.h>

#include "pipeline/test_lane.h"

namespace capsule::pipeline {
namespace {

TEST(BackgroundCapsuleTest, LeavesMostOfTheBurstToOtherCapsules) {
  constexpr uint32_t kRatePerS = 2000;
  const TimePoint now{std::chrono::hours(1)};
  RateLimiter bucket;
  ASSERT_TRUE(bucket.TryAcquire(now, kRatePerS, Priority::kBackground));
  while (bucket.TryAcquire(now, kRatePerS, Priority::kBackground)) {
  }
  int foreground_count = 0;
  while (bucket.TryAcquire(now, kRatePerS)) ++foreground_count;
  EXPECT_NEAR(foreground_count, 160, 1);
}

TEST(PriorityCapsuleTest, GetsTheWholeRateBesideAFloodAndAddsNothingToTheBurst) {
  for (const uint32_t rate_per_s : {100U, 2000U, 300'000U}) {
    TimePoint now{std::chrono::hours(1)};
    RateLimiter bucket;
    uint32_t normal_count = 0;
    uint32_t priority_count = 0;
    for (int time_ms = 0; time_ms <= 10'000; ++time_ms, now += std::chrono::milliseconds(1)) {
      while (bucket.TryAcquire(now, rate_per_s)) ++normal_count;
      // The longest interval between the probes of a parked capsule.
      while (time_ms % 20 == 0 && bucket.TryAcquire(now, rate_per_s, Priority::kHigh)) {
        ++priority_count;
      }
    }
    EXPECT_EQ(priority_count, 10 * rate_per_s);
    EXPECT_EQ(normal_count, rate_per_s / 10);
  }
}

TEST(PriorityCapsuleTest, ReserveWastesNoRateAndEnds) {
  constexpr uint32_t kRatePerS = 2000;
  TimePoint now{std::chrono::hours(1)};
  RateLimiter bucket;
  const auto count_tokens = [&](Duration delay) {
    now += delay;
    int count = 0;
    while (bucket.TryAcquire(now, kRatePerS)) ++count;
    return count;
  };
  EXPECT_EQ(count_tokens({}), 200);
  EXPECT_FALSE(bucket.TryAcquire(now, kRatePerS, Priority::kHigh));
  EXPECT_EQ(count_tokens(std::chrono::milliseconds(25)), 0);
  EXPECT_EQ(count_tokens(std::chrono::milliseconds(50)), 100);
  EXPECT_EQ(count_tokens(RateLimiter::kReserveDuration), 200);
}

class RateLimitTest : public testing::Test {
 protected:
  RateLimitTest() {
    Access access = *bounds_.access;
    access.max_packets_per_s = 10 * kBurstCount;
    bounds_.access = std::make_shared<Access>(access);
    AdvanceTime({});
    switch_.pipeline().Publish(bounds_);
  }

  void AdvanceTime(Duration duration) { switch_.pipeline().SetTime(now_ += duration, 0); }

  static constexpr uint32_t kBurstCount = 1000;

  TimePoint now_{std::chrono::seconds(100)};
  TestSwitch switch_;
  Bounds bounds_ = MakeBounds(1, 1, 100);
  const wire::Target target_ = GetTarget(bounds_);
};

TEST_F(RateLimitTest, ThrottledCapsuleWithPriorityGetsTheNextTokens) {
  const Program program = AssembleOrAbort(".argument value\nreply");
  TestLane channel(switch_.pipeline(), bounds_);
  const auto run_in_lane = [&](uint8_t flags) {
    channel.WriteCapsule(target_, program, {0}, flags);
    channel.Serve();
    return channel.ReceiveOnlyFrame().reply.status;
  };
  for (uint32_t count = 0; count < kBurstCount; ++count)
    ASSERT_EQ(run_in_lane(0), ReplyStatus::kOk);
  EXPECT_EQ(run_in_lane(lane::kPriorityFlag), ReplyStatus::kThrottled);
  AdvanceTime(std::chrono::milliseconds(20));
  EXPECT_EQ(run_in_lane(0), ReplyStatus::kThrottled);
  EXPECT_EQ(switch_.RunCapsule(target_, program, {0}).header.status, ReplyStatus::kThrottled);
  EXPECT_EQ(run_in_lane(lane::kPriorityFlag), ReplyStatus::kOk);

  wire::SendBuffer buffer({}, 1);
  buffer.AppendCapsule(target_, 0, program, std::vector<Word>{0});
  std::vector<std::byte> datagram(buffer.bytes().begin(), buffer.bytes().end());
  datagram[sizeof(wire::DatagramHeader) + sizeof(wire::SenderRecord) + program.bytes().size() +
           offsetof(wire::RequestHeader, hints)] = std::byte{wire::kPriorityHint};
  switch_.SubmitDatagram(datagram);
  EXPECT_EQ(switch_.TakeOutput().replies.at(0).header.status, ReplyStatus::kOk);
}

// As when a lane ends while its endpoint holds replies.
TEST_F(RateLimitTest, EachForwardAllowsOneRelayBeyondTheRateLimit) {
  constexpr size_t kForwardCount = 2500;
  const Program program = AssembleOrAbort(".argument value\nforward 0");
  TestLane channel(switch_.pipeline(), bounds_);
  TestLane endpoint(switch_.pipeline(), bounds_, lane::Role::kEndpoint);
  for (size_t count = 0; count < kForwardCount; ++count) {
    AdvanceTime(std::chrono::microseconds(100));
    channel.WriteCapsule(target_, program, {0});
    channel.Serve();
    ASSERT_EQ(endpoint.ReceiveOnlyFrame().type, lane::FrameType::kForward);
  }
  wire::Target target = target_;
  target.token = wire::MakeEndpointToken(target.token, wire::DeriveForwardSecret(target.token));
  for (size_t count = 0; count < 2 * kForwardCount; ++count) {
    wire::SendBuffer buffer({}, 1);
    buffer.AppendControlRequest({.type = wire::RecordType::kRelay}, target,
                                std::array<Word, 2>{wire::PackAddress(kClient), 1});
    switch_.SubmitDatagram(buffer.bytes(), kEndpoint);
  }
  EXPECT_EQ(switch_.TakeOutput().replies.size(), kBurstCount + kForwardCount);
}

}  // namespace
}  // namespace capsule::pipeline
