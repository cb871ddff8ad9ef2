// Channels and endpoints with real pipelines, on networks that lose, repeat, reorder and filter.
#include <numeric>
#include <set>

#include "capsule/endpoint.h"
#include "client/emulated_network.h"
#include "client/scripted_switch.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;

constexpr NetworkConditions kLossyConditions = {
    .loss = 0.05, .duplication = 0.05, .reordering = 0.1, .reorder_delay = 2ms};

class LossyNetworkTest : public testing::Test {
 protected:
  LossyNetworkTest() { EXPECT_TRUE(endpoint_->Accept(network_.allocation()).ok()); }

  bool Submit(bool is_forwarded, std::string_view payload = {}, bool idempotent = false) {
    const Word argument = is_forwarded ? 1 : 0;
    return channel_->Submit(network_.allocation(), program_,
                            {.arguments = {&argument, 1},
                             .payload = payload,
                             .tag = argument,
                             .idempotent = idempotent});
  }

  // The endpoint echoes. Each capsule must get a total of its own.
  void RunTurn() {
    network_.RunTurn();
    for (const Forward& forward : endpoint_->Poll()) {
      EXPECT_TRUE(forwarded_totals_.insert(forward.words[0]).second);
      if (is_endpoint_answering_) endpoint_->Reply(forward.target, forward.words, forward.payload);
    }
    for (const Completion& completion : channel_->Poll()) {
      ++outcome_counts_[completion.outcome];
      if (!completion.IsOk()) continue;
      EXPECT_EQ(completion.outcome == Outcome::kEndpointReplied, completion.tag == 1);
      EXPECT_TRUE(totals_.insert(completion.results[0]).second);
      payloads_.emplace(completion.payload);
    }
  }

  void RunUntilIdle() {
    while (channel_->GetPendingCount() > 0) RunTurn();
  }

  // Every second one is forwarded.
  void RunCapsules(size_t count) {
    for (size_t index = 0; index < count; RunTurn()) {
      for (int burst = 0; burst < 8 && index < count && Submit(index % 2 == 1); ++burst) ++index;
    }
  }

  void ExpectEachExecutedOnce(size_t count) {
    RunUntilIdle();
    EXPECT_EQ(totals_.size(), count);
    EXPECT_EQ(network_.GetWord(0), count);
  }

  void RestartEndpoint() {
    const Address address = endpoint_->GetAddress();
    endpoint_.reset();
    endpoint_ = Endpoint::Open(address).value();
    EXPECT_TRUE(endpoint_->Accept(network_.allocation()).ok());
  }

  Program program_ = pipeline::AssembleOrAbort(R"(
      .array counts
      .argument is_forwarded
      .result total
        add_fetch total, counts[0], 1
        jne is_forwarded, 0, pass
        reply
      pass:
        forward 0)");
  std::unique_ptr<Endpoint> endpoint_ = Endpoint::Open(kLoopback).value();
  EmulatedNetwork network_{{}, endpoint_->GetAddress()};
  std::unique_ptr<Channel> channel_ = Channel::Open({.timeout = 15s}).value();
  bool is_endpoint_answering_ = true;
  std::set<Word> totals_;
  std::set<Word> forwarded_totals_;
  std::set<std::string> payloads_;
  std::map<Outcome, size_t> outcome_counts_;
};

TEST_F(LossyNetworkTest, EveryCapsuleIsAnsweredAndExecutesOnceAcrossMoves) {
  network_.conditions = kLossyConditions;
  for (int move = 0; move < 20; ++move) {
    RunCapsules(500);
    while (channel_->GetPendingCount() > 50) RunTurn();
    network_.MoveAllocation();
  }
  ExpectEachExecutedOnce(10000);
  EXPECT_EQ(forwarded_totals_.size(), 5000);
  EXPECT_GT(channel_->GetCounters().recovered_datagrams, 0);
  EXPECT_GT(channel_->GetCounters().redirects, 0);
  EXPECT_GT(endpoint_->GetCounters().duplicates, 0);
}

TEST_F(LossyNetworkTest, EndpointRepliesCrossANat) {
  network_.conditions.has_nat = true;
  for (int count = 0; count < 200; ++count) {
    RunCapsules(2);
    RunUntilIdle();
  }
  ExpectEachExecutedOnce(400);
  // After a few trials, only a retransmission asks for a direct reply too.
  EXPECT_LT(network_.direct_reply_count(), 20 + channel_->GetCounters().retransmitted_datagrams);
}

TEST_F(LossyNetworkTest, EndpointRepliesCrossANatThatAppearsLater) {
  RunCapsules(100);
  RunUntilIdle();
  network_.conditions = kLossyConditions;
  network_.conditions.has_nat = true;
  RunCapsules(1000);
  ExpectEachExecutedOnce(1100);
}

TEST_F(LossyNetworkTest, PayloadsOfEverySizeFitTheSmallestMtu) {
  std::set<std::string> expected_payloads;
  for (const bool has_nat : {false, true}) {
    network_.conditions = kLossyConditions;
    network_.conditions.has_nat = has_nat;
    for (size_t size = 1000; size <= kMaxPayloadBytes; ++size) {
      std::string payload(size, '\0');
      std::iota(payload.begin(), payload.end(), size + (has_nat ? 1 : 0));
      while (!Submit(/*is_forwarded=*/true, payload)) RunTurn();
      expected_payloads.insert(payload);
      RunTurn();
    }
  }
  ExpectEachExecutedOnce(expected_payloads.size());
  EXPECT_TRUE(payloads_ == expected_payloads);
  constexpr size_t kIpAndUdpHeaderBytes = 28;
  EXPECT_LE(network_.max_datagram_bytes() + kIpAndUdpHeaderBytes, 1280);
}

TEST_F(LossyNetworkTest, IdleChannelCarriesOnAfterItsSenderIsEvicted) {
  RunCapsules(10);
  RunUntilIdle();
  network_.EvictSenders();
  // The switch's proof that nothing was executed has a margin for clock drift.
  const TimePoint idle_end = Clock::now() + 20ms;
  while (Clock::now() < idle_end) RunTurn();
  RunCapsules(10);
  ExpectEachExecutedOnce(20);
}

TEST_F(LossyNetworkTest, CapsuleWhoseSenderIsEvictedEndsAsUnknown) {
  channel_ = Channel::Open({.timeout = 1s}).value();
  is_endpoint_answering_ = false;
  ASSERT_TRUE(Submit(/*is_forwarded=*/true));
  while (network_.GetWord(0) == 0 && channel_->GetPendingCount() > 0) RunTurn();
  network_.EvictSenders();
  RunUntilIdle();
  EXPECT_EQ(outcome_counts_[Outcome::kTimeout], 1);
  EXPECT_EQ(network_.GetWord(0), 1);
}

TEST_F(LossyNetworkTest, RestartedEndpointGetsOnlyAnIdempotentCapsuleAgain) {
  channel_ = Channel::Open({.timeout = 2s, .retry_interval = 500ms}).value();
  is_endpoint_answering_ = false;
  ASSERT_TRUE(Submit(/*is_forwarded=*/true, "write"));
  ASSERT_TRUE(Submit(/*is_forwarded=*/true, "read", /*idempotent=*/true));
  while (forwarded_totals_.size() < 2 && channel_->GetPendingCount() > 0) RunTurn();
  RestartEndpoint();
  is_endpoint_answering_ = true;
  RunUntilIdle();
  EXPECT_EQ(payloads_, std::set<std::string>{"read"});
  EXPECT_EQ(outcome_counts_[Outcome::kTimeout], 1);
}

TEST_F(LossyNetworkTest, SilentEndpointDoesNotHoldUpTheSwitchsReplies) {
  channel_ = Channel::Open({.max_batch = 1, .timeout = 15s}).value();
  is_endpoint_answering_ = false;
  // Many more datagrams than the initial window.
  for (int count = 0; count < 500; ++count) ASSERT_TRUE(Submit(/*is_forwarded=*/true));
  ASSERT_TRUE(Submit(/*is_forwarded=*/false));
  while (outcome_counts_.empty()) RunTurn();
  EXPECT_EQ(outcome_counts_, (std::map<Outcome, size_t>{{Outcome::kReplied, 1}}));
}

TEST_F(LossyNetworkTest, OverloadedPathGivesBackpressureInsteadOfTimeouts) {
  channel_ = Channel::Open({.timeout = 4s, .max_pending = 1 << 20}).value();
  network_.conditions = {.bytes_per_s = 1e6, .max_queueing_delay = 10ms};
  // One that can forward would wait for credits. They keep the path's queue from overflowing, and
  // refuse nothing while the backlog is constant.
  program_ = pipeline::AssembleOrAbort(
      ".array counts\n.argument unused\n.result total\nadd_fetch total, counts[0], 1");
  size_t count = 0;
  // The backlog always exceeds what the path carries in a second.
  while (count < 1 << 19 && Submit(/*is_forwarded=*/false)) {
    ++count;
    while (channel_->GetPendingCount() > 45000) RunTurn();
  }
  EXPECT_LT(count, 1 << 19);
  ExpectEachExecutedOnce(count);
  EXPECT_GT(channel_->GetCounters().recovered_datagrams, 0);
}

TEST_F(LossyNetworkTest, OverloadedPathCausesNoTimeoutForAProgramThatCanForward) {
  channel_ = Channel::Open({.timeout = 4s, .max_pending = 1 << 20}).value();
  network_.conditions = {.bytes_per_s = 1e6, .max_queueing_delay = 10ms};
  size_t count = 0;
  while (count < 1 << 17 && Submit(/*is_forwarded=*/false)) {
    ++count;
    while (channel_->GetPendingCount() > 45000) RunTurn();
  }
  ExpectEachExecutedOnce(count);
  EXPECT_GT(count, 0);
}

TEST(ChannelWindowTest, BurstOfLossesHalvesItAndALateFirstReplyRestoresIt) {
  ScriptedSwitch node;
  const Allocation allocation(node.MakeInfo());
  const Program program;
  const auto channel = Channel::Open({.max_batch = 1, .timeout = 15s}).value();
  node.Connect(*channel);
  // Submits `count` capsules. Returns those that the window lets through.
  const auto send_capsules = [&](int count) {
    channel->Poll();
    while (count-- > 0) EXPECT_TRUE(channel->Submit(allocation, program, {}));
    return node.Receive();
  };
  const std::vector<ReceivedRequest> requests = send_capsules(64);
  ASSERT_EQ(requests.size(), 64);
  for (const ReceivedRequest& request : requests) {
    node.Reply(request, ReplyStatus::kOk, {}, 0,
               wire::kEndpointFlag | wire::kResentFlag | wire::kRelayFlag);
  }
  const std::vector<ReceivedRequest> later_requests = send_capsules(33);
  ASSERT_EQ(later_requests.size(), 32);
  node.Reply(requests[0], ReplyStatus::kOk, {}, 0, wire::kEndpointFlag);
  node.Reply(later_requests[0], ReplyStatus::kOk);
  // That delivery has added one to the window, and 31 datagrams are in flight.
  EXPECT_EQ(send_capsules(100).size(), 65 - 31);
}

}  // namespace
}  // namespace capsule
