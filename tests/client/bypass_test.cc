// Capsules that reach their endpoint without the switch.
#include <gmock/gmock.h>

#include "capsule/endpoint.h"
#include "client/scripted_switch.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;

class BypassTest : public testing::Test {
 protected:
  void SetUp() override {
    info.spec.endpoints = {endpoint->GetAddress().ToString(), "",
                           endpoint->GetAddress().ToString()};
    allocation = Allocation(info);
    EXPECT_TRUE(endpoint->Accept(allocation).ok());
    target.Connect(*channel);
  }

  Forward AwaitForward() {
    std::span<const Forward> forwards;
    EXPECT_TRUE(WaitUntil([&] {
      EXPECT_TRUE(channel->Poll().empty());
      return !(forwards = endpoint->Poll()).empty();
    }));
    EXPECT_EQ(forwards.size(), 1);
    return forwards.empty() ? Forward() : forwards[0];
  }

  void ExpectBypassedReply(const Forward& forward) {
    EXPECT_TRUE(forward.bypassed);
    endpoint->Reply(forward.target, {}, "answer");
    endpoint->Flush();
    const Completion completion = AwaitCompletion(*channel);
    EXPECT_EQ(completion.outcome, Outcome::kEndpointReplied);
    EXPECT_TRUE(completion.bypassed);
    EXPECT_EQ(completion.payload, "answer");
  }

  // The endpoint must be older than the channel's answer to its clock query is late.
  static void AgeEndpoint() { std::this_thread::sleep_for(1s); }

  void LoseEpoch() {
    ++info.revision;
    ++info.epoch;
    allocation.Update(info);
  }

  void SetSwitchAvailable(bool is_available) {
    info.switch_address = is_available ? target.address() : Address();
    ++info.revision;
    ++info.version;
    allocation.Update(info);
    ASSERT_EQ(allocation.IsSwitchAvailable(), is_available);
  }

  const Request read = {.idempotent = true, .bypass = Bypass::kIfUnavailable};
  const Program program;
  ScriptedSwitch target;
  AllocationInfo info = target.MakeInfo();
  Allocation allocation;
  const std::unique_ptr<Endpoint> endpoint = Endpoint::Open(kLoopback).value();
  std::unique_ptr<Channel> channel = Channel::Open({.timeout = 15s}).value();
};

TEST_F(BypassTest, IsDeliveredOnceDespiteRetransmissions) {
  LoseEpoch();
  ASSERT_TRUE(channel->Submit(allocation, program, read));
  ExpectBypassedReply(AwaitForward());
  const uint64_t duplicate_count = endpoint->GetCounters().duplicates;
  const std::array<Word, 2> words = {4, 5};
  ASSERT_TRUE(channel->Submit(allocation, program,
                              {.arguments = std::span(words).first(1),
                               .payload = "question",
                               .bypass = Bypass::kAlways,
                               .bypass_endpoint_index = 2,
                               .bypass_words = words}));
  const Forward forward = AwaitForward();
  EXPECT_THAT(forward.arguments, testing::ElementsAre(4));
  EXPECT_THAT(forward.words, testing::ElementsAre(4, 5));
  EXPECT_EQ(forward.payload, "question");
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(channel->Poll().empty());
    EXPECT_TRUE(endpoint->Poll().empty());
    return endpoint->GetCounters().duplicates >= duplicate_count + 2;
  }));
  ExpectBypassedReply(forward);
  EXPECT_TRUE(target.Receive().empty());
}

TEST_F(BypassTest, FollowsAReplyWhoseEpochIsLostBeforeItsDelivery) {
  ASSERT_TRUE(channel->Submit(allocation, program, read));
  target.Reply(target.ReceiveOne(*channel), ReplyStatus::kOk, {123});
  LoseEpoch();
  ExpectBypassedReply(AwaitForward());
}

TEST_F(BypassTest, FollowsAnAttemptThatTheSwitchLeavesUnanswered) {
  for (const bool loses_epoch : {false, true}) {
    ASSERT_TRUE(channel->Submit(allocation, program, read));
    target.ReceiveOne(*channel);
    if (loses_epoch) LoseEpoch();
    ExpectBypassedReply(AwaitForward());
    target.Receive();
  }
}

TEST_F(BypassTest, DoesNotFollowAttemptsThatTheSwitchHasForwarded) {
  ASSERT_TRUE(channel->Submit(allocation, program, read));
  // The attempts span 350 ms.
  for (int count = 0; count < 3; ++count) {
    target.Reply(target.ReceiveOne(*channel), ReplyStatus::kDuplicate);
  }
  target.Reply(target.ReceiveOne(*channel), ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kReplied);
}

TEST_F(BypassTest, FailsWithoutAnEndpointOrItsReply) {
  channel = Channel::Open({.timeout = 30ms}).value();
  const auto call = [&](const Request& request) {
    return channel->Call(allocation, program, request).outcome;
  };
  EXPECT_EQ(call({.bypass = Bypass::kAlways}), Outcome::kTimeout);
  EXPECT_EQ(call({.bypass = Bypass::kAlways, .bypass_endpoint_index = 1}), Outcome::kUnavailable);
  EXPECT_EQ(call({.bypass = Bypass::kAlways, .bypass_endpoint_index = 3}), Outcome::kUnavailable);
  EXPECT_EQ(call({.bypass = Bypass::kIfUnavailable}), Outcome::kInvalid);
  info.state = AllocationState::kDeleted;
  allocation.Update(info);
  EXPECT_EQ(call(read), Outcome::kRejected);
}

TEST_F(BypassTest, IfLostWaitsForTheReturnOrTheLossOfTheSwitch) {
  AgeEndpoint();
  EXPECT_EQ(
      channel->Call(allocation, program, {.idempotent = true, .bypass = Bypass::kIfLost}).outcome,
      Outcome::kInvalid);
  SetSwitchAvailable(false);
  ASSERT_TRUE(channel->Submit(allocation, program, {.bypass = Bypass::kIfLost}));
  EXPECT_TRUE(channel->Poll(150ms).empty());
  EXPECT_TRUE(endpoint->Poll().empty());
  SetSwitchAvailable(true);
  target.Reply(target.ReceiveOne(*channel), ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kReplied);

  SetSwitchAvailable(false);
  ASSERT_TRUE(channel->Submit(allocation, program, {.bypass = Bypass::kIfLost}));
  LoseEpoch();
  ExpectBypassedReply(AwaitForward());
}

TEST_F(BypassTest, IfLostDoesNotBypassOnceItHasBeenSent) {
  ASSERT_TRUE(channel->Submit(allocation, program, {.bypass = Bypass::kIfLost}));
  target.ReceiveOne(*channel);
  LoseEpoch();
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kLost);
  EXPECT_TRUE(endpoint->Poll().empty());
}

TEST_F(BypassTest, WaitingOneWayPacketIsSentByALatePoll) {
  channel = Channel::Open({.timeout = 500ms}).value();
  target.Connect(*channel);
  SetSwitchAvailable(false);
  ASSERT_TRUE(
      channel->Submit(allocation, program, {.expect_reply = false, .bypass = Bypass::kIfLost}));
  channel->Flush();
  SetSwitchAvailable(true);
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kSent);
  EXPECT_EQ(target.Receive().size(), 1);
}

TEST_F(BypassTest, RevisionMustMatchTheRecord) {
  AgeEndpoint();
  SetSwitchAvailable(false);
  Request request{.bypass = Bypass::kAlways, .bypass_revision = info.revision};
  ASSERT_TRUE(channel->Submit(allocation, program, request));
  ExpectBypassedReply(AwaitForward());

  SetSwitchAvailable(false);
  ASSERT_TRUE(channel->Submit(allocation, program, request));
  EXPECT_TRUE(channel->Poll(20ms).empty());
  EXPECT_TRUE(endpoint->Poll().empty());
  LoseEpoch();
  ExpectBypassedReply(AwaitForward());

  ++info.spec.metadata_version;
  SetSwitchAvailable(false);
  EXPECT_EQ(channel->Call(allocation, program, request).outcome, Outcome::kLost);
}

TEST_F(BypassTest, IdempotentOneWayCapsuleNeedsNoPoll) {
  LoseEpoch();
  ASSERT_TRUE(channel->Submit(
      allocation, program,
      {.idempotent = true, .expect_reply = false, .bypass = Bypass::kIfUnavailable}));
  channel->Flush();
  EXPECT_EQ(endpoint->Poll(15s).size(), 1);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kSent);
}

TEST_F(BypassTest, OtherOneWayCapsuleStaysPendingUntilTheClockQuery) {
  AgeEndpoint();
  ASSERT_TRUE(
      channel->Submit(allocation, program, {.expect_reply = false, .bypass = Bypass::kAlways}));
  channel->Flush();
  ASSERT_TRUE(channel->Poll().empty());
  size_t forward_count = 0;
  EXPECT_TRUE(WaitUntil([&] {
    for (const Completion& completion : channel->Poll())
      EXPECT_EQ(completion.outcome, Outcome::kSent);
    forward_count += endpoint->Poll().size();
    return forward_count == 1 && channel->GetPendingCount() == 0;
  }));
}

TEST_F(BypassTest, FlushWaitsForTheClockQueryOfEveryEndpoint) {
  const auto idle_endpoint = Endpoint::Open(kLoopback).value();
  info.spec.endpoints[1] = idle_endpoint->GetAddress().ToString();
  ++info.revision;
  allocation.Update(info);
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) endpoint->Poll(1ms);
  });
  for (const uint8_t index : {0, 1}) {
    ASSERT_TRUE(channel->Submit(
        allocation, program,
        {.expect_reply = false, .bypass = Bypass::kAlways, .bypass_endpoint_index = index}));
  }
  const TimePoint start_time = Clock::now();
  channel->Flush();
  EXPECT_GE(Clock::now() - start_time, 50ms);
}

TEST_F(BypassTest, ClockQueryMayComeFromAnotherAddressOfTheEndpoint) {
  const auto wildcard_endpoint = Endpoint::Open({}).value();
  info.spec.endpoints[0] =
      Address{GetReservedIp(1), wildcard_endpoint->GetAddress().port}.ToString();
  ++info.revision;
  allocation.Update(info);
  EXPECT_TRUE(wildcard_endpoint->Accept(allocation).ok());
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) wildcard_endpoint->Poll(1ms);
  });
  EXPECT_EQ(channel->Call(allocation, program, {.expect_reply = false, .bypass = Bypass::kAlways})
                .outcome,
            Outcome::kSent);
}

TEST_F(BypassTest, EndpointMayBeRegisteredUnderSeveralAddresses) {
  const auto wildcard_endpoint = Endpoint::Open({}).value();
  EXPECT_TRUE(wildcard_endpoint->Accept(allocation).ok());
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) wildcard_endpoint->Poll(1ms);
  });
  for (const uint32_t ip : {GetReservedIp(1), GetReservedIp(2)}) {
    info.spec.endpoints[0] = Address{ip, wildcard_endpoint->GetAddress().port}.ToString();
    ++info.revision;
    allocation.Update(info);
    const Request request = {.expect_reply = false, .bypass = Bypass::kAlways};
    EXPECT_EQ(channel->Call(allocation, program, request).outcome, Outcome::kSent);
  }
}

}  // namespace
}  // namespace capsule
