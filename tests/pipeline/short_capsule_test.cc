// Capsules that take their target from the previous request of the datagram.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pipeline/test_switch.h"

namespace capsule::pipeline {
namespace {

using enum ReplyStatus;
using testing::ElementsAre;

class ShortCapsuleTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr size_t kShortCapsuleBytes = 24;

  ShortCapsuleTest() { switch_.pipeline().Publish(bounds_); }

  // One capsule with the target, and a short one.
  void AppendPair(const wire::Target& target, Word amount = 1) {
    buffer_.AppendCapsule(target, next_request_id_++, program_, {{amount}});
    const size_t previous_size = buffer_.bytes().size();
    buffer_.AppendCapsule(target, next_request_id_++, program_, {{amount}});
    EXPECT_EQ(buffer_.bytes().size(), previous_size + kShortCapsuleBytes);
  }

  // Sets the size in the header of `datagram`. Returns the statuses in the order of request IDs.
  std::vector<ReplyStatus> RunDatagram(std::vector<std::byte> datagram) {
    reinterpret_cast<wire::DatagramHeader*>(datagram.data())->size = datagram.size();
    switch_.SubmitDatagram(datagram);
    const Output output = switch_.TakeOutput();
    std::vector<ReplyStatus> statuses(output.replies.size());
    for (const Reply& reply : output.replies)
      statuses.at(reply.header.request_id) = reply.header.status;
    return statuses;
  }

  const Program program_ =
      AssembleOrAbort(".array data\n.argument amount\nfetch_add old, data[0], amount");
  Bounds bounds_ = MakeBounds(1, 1, 10);
  const wire::Target target_ = GetTarget(bounds_);
  TestSwitch switch_{{.min_group_size = GetParam()}};
  wire::SendBuffer buffer_;
  uint64_t next_request_id_ = 0;
};

INSTANTIATE_TEST_SUITE_P(MinGroupSizes, ShortCapsuleTest, testing::ValuesIn(kMinGroupSizes));

TEST_P(ShortCapsuleTest, HasThePreviousTargetEvenIfThatWasRefused) {
  const Bounds other = MakeBounds(2, 1, 10, 1);
  switch_.pipeline().Publish(other);
  wire::Target forged = GetTarget(other);
  ++forged.token[15];
  AppendPair(target_, 1);
  AppendPair(forged, 10);
  AppendPair(target_, 100);
  AppendPair(GetTarget(other), 1000);
  EXPECT_THAT(RunDatagram(ToVector(buffer_.bytes())),
              ElementsAre(kOk, kOk, kAccessDenied, kAccessDenied, kOk, kOk, kOk, kOk));
  EXPECT_EQ(switch_.GetWord(bounds_, 0, 0), 202);
  EXPECT_EQ(switch_.GetWord(other, 0, 0), 2000);
}

TEST_P(ShortCapsuleTest, CountsTowardTheRateLimit) {
  Access access = *bounds_.access;
  access.max_packets_per_s = 30;
  bounds_.access = std::make_shared<Access>(access);
  switch_.pipeline().Publish(bounds_);
  AppendPair(target_);
  for (uint64_t id = 2; id < 5; ++id) buffer_.AppendCapsule(target_, id, program_, {{1}});
  EXPECT_THAT(RunDatagram(ToVector(buffer_.bytes())),
              ElementsAre(kOk, kOk, kOk, kThrottled, kThrottled));
  EXPECT_EQ(switch_.pipeline().counters(), (CapsuleCounts{.executed = 3, .throttled = 2}));
}

TEST_P(ShortCapsuleTest, TakesNoTargetFromAnEarlierDatagram) {
  AppendPair(target_);
  std::vector<std::byte> datagram = ToVector(buffer_.bytes());
  RunDatagram(datagram);
  const auto short_capsule = datagram.end() - kShortCapsuleBytes;
  datagram.erase(short_capsule - kShortCapsuleBytes - sizeof(wire::Target), short_capsule);
  EXPECT_THAT(RunDatagram(datagram), ElementsAre());
  EXPECT_EQ(switch_.pipeline().counters(), (CapsuleCounts{.executed = 2, .malformed = 1}));
}

TEST_P(ShortCapsuleTest, IsMalformedIfShorterThanItsAnswer) {
  buffer_.AppendCapsule(target_, 0, Program(), {});
  std::vector<std::byte> datagram = ToVector(buffer_.bytes());
  const wire::RequestHeader header{.type = wire::RecordType::kShortCapsule, .request_id = 1};
  std::ranges::copy(std::as_bytes(std::span(&header, 1)), std::back_inserter(datagram));
  EXPECT_THAT(RunDatagram(datagram), ElementsAre(kOk));
  EXPECT_EQ(switch_.pipeline().counters().malformed, 1);
}

}  // namespace
}  // namespace capsule::pipeline
