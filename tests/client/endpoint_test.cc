#include "capsule/endpoint.h"

#include "client/scripted_switch.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;

class EndpointTest : public testing::Test {
 protected:
  void SetUp() override {
    const Word argument = 5;
    ASSERT_TRUE(
        channel->Submit(allocation, program, {.arguments = {&argument, 1}, .payload = "ping"}));
    request = source.ReceiveOne(*channel);
    EXPECT_TRUE(endpoint->Accept(allocation, 77).ok());
  }

  // Returns once the endpoint has accepted or dropped a forward.
  std::span<const Forward> AwaitForwards() {
    const auto count_forwards = [&counters = endpoint->GetCounters()] {
      return counters.accepted + counters.rejected + counters.duplicates;
    };
    const uint64_t earlier_count = count_forwards();
    std::span<const Forward> forwards;
    EXPECT_TRUE(WaitUntil([&] {
      source.Receive();
      forwards = endpoint->Receive();
      return count_forwards() > earlier_count;
    }));
    return forwards;
  }

  bool IsDelivered(const wire::Token& token, const wire::Token& previous_token) {
    source.Forward(request, endpoint->GetAddress(), token, previous_token);
    return !AwaitForwards().empty();
  }

  ScriptedSwitch source;
  AllocationInfo info = source.MakeInfo();
  Allocation allocation{info};
  const Program program = Program::Assemble(".argument key\nforward 0").value();
  std::unique_ptr<Channel> channel = Channel::Open({.timeout = 60s}).value();
  std::unique_ptr<Endpoint> endpoint = Endpoint::Open(kLoopback).value();
  ReceivedRequest request;
};

TEST_F(EndpointTest, ReceiveLeavesRepliesQueued) {
  source.Forward(request, endpoint->GetAddress(), info.token, info.token);
  const auto forwards = AwaitForwards();
  ASSERT_EQ(forwards.size(), 1);
  EXPECT_FALSE(endpoint->MayHaveMoreForwards());
  ASSERT_TRUE(endpoint->Reply(forwards[0].target, {}));
  EXPECT_TRUE(endpoint->Receive().empty());
  EXPECT_TRUE(channel->Poll(20ms).empty());
  endpoint->Flush();
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kEndpointReplied);
}

TEST_F(EndpointTest, AnswersTheClientDirectly) {
  source.Forward(request, endpoint->GetAddress(), info.token, info.token);
  const auto forwards = AwaitForwards();
  ASSERT_EQ(forwards.size(), 1);
  EXPECT_EQ(forwards[0].tag, 77);
  EXPECT_EQ(forwards[0].arguments[0], 5);
  EXPECT_EQ(forwards[0].words[0], 99);
  EXPECT_EQ(forwards[0].payload, "ping");
  EXPECT_FALSE(endpoint->Reply(forwards[0].target, {}, std::string(1500, 'x')));
  ASSERT_TRUE(endpoint->Reply(forwards[0].target, forwards[0].words, "pong"));
  endpoint->Flush();

  const Completion completion = AwaitCompletion(*channel);
  EXPECT_EQ(completion.outcome, Outcome::kEndpointReplied);
  EXPECT_EQ(completion.results[0], 99);
  EXPECT_EQ(completion.payload, "pong");
}

TEST_F(EndpointTest, RepeatedForwardGetsTheFirstReplyAndIsNotDelivered) {
  const Address client = std::exchange(request.client, {kLoopback.ip, endpoint->GetAddress().port});
  source.Forward(request, endpoint->GetAddress(), info.token, info.token);
  ASSERT_TRUE(endpoint->Reply(AwaitForwards()[0].target, {}, "pong"));
  request.client = client;
  --source.forward_number;
  EXPECT_FALSE(IsDelivered(info.token, info.token));
  EXPECT_EQ(AwaitCompletion(*channel).payload, "pong");
}

TEST_F(EndpointTest, RejectsAForwardWithoutTheSecret) {
  EXPECT_FALSE(IsDelivered({9}, {9}));
  EXPECT_FALSE(IsDelivered({}, {}));
  EXPECT_EQ(endpoint->GetCounters().rejected, 2);
}

TEST_F(EndpointTest, KeepsItsAllocationWhenAnotherFleetHasTheSameId) {
  AllocationInfo other = info;
  other.token = {9};
  ++other.switch_address.port;
  EXPECT_TRUE(absl::IsAlreadyExists(endpoint->Accept(Allocation(other))));
  EXPECT_TRUE(IsDelivered(info.token, info.token));
  endpoint->Remove(info.id);
  EXPECT_TRUE(endpoint->Accept(Allocation(other)).ok());
}

TEST_F(EndpointTest, AcceptsForwardsThroughoutATokenRotation) {
  const wire::Token previous_token = std::exchange(info.token, {9});
  EXPECT_TRUE(IsDelivered(info.token, previous_token));
  ++info.revision;
  allocation.Update(info);
  EXPECT_TRUE(IsDelivered(info.token, info.token));
  EXPECT_FALSE(IsDelivered(previous_token, previous_token));
}

TEST_F(EndpointTest, RejectsALostEpoch) {
  info.revision = info.epoch = 2;
  allocation.Update(info);
  EXPECT_FALSE(IsDelivered(info.token, info.token));
}

TEST_F(EndpointTest, RejectsARemovedAllocation) {
  endpoint->Remove(info.id);
  EXPECT_FALSE(IsDelivered(info.token, info.token));
}

}  // namespace
}  // namespace capsule
