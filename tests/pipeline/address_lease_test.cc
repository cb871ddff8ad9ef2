// When an endpoint's lane gets forwards, and how many challenges that takes.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "pipeline/test_lane.h"

namespace capsule::pipeline {
namespace {

using namespace std::chrono_literals;

class AddressLeaseTest : public testing::Test {
 protected:
  AddressLeaseTest() {
    pipeline_.SetTime(now_, 0);
    pipeline_.Publish(bounds_);
    endpoint_.emplace(pipeline_, bounds_, lane::Role::kEndpoint);
  }

  void AdvanceTime(Duration duration) { pipeline_.SetTime(now_ += duration, 0); }
  void RotateToken(Duration grace_period) {
    Access access = *bounds_.access;
    if (grace_period > 0s) access.replaced_tokens.emplace_back(access.token, now_ + grace_period);
    ++access.token[9];
    bounds_.access = std::make_shared<Access>(access);
    pipeline_.Publish(bounds_);
  }
  // Returns whether the endpoint's lane got the forward.
  bool SendForward() {
    channel_.WriteCapsule(GetTarget(bounds_), forward_);
    channel_.Serve();
    const std::vector<ReceivedFrame> forwards = endpoint_->Receive();
    for (const ReceivedFrame& forward : forwards) endpoint_->WriteReply(forward.fields, {});
    endpoint_->Serve();
    EXPECT_EQ(channel_.ReceiveOnlyFrame().reply.status,
              forwards.empty() ? ReplyStatus::kNeedsUdp : ReplyStatus::kOk);
    return !forwards.empty();
  }
  void AnswerInLane(const lane::AddressChallenge& challenge, const wire::Token& token) {
    const auto proof =
        std::bit_cast<lane::AddressProof::Words>(ProveAddress(challenge, token, /*has_lane=*/true));
    lane::WriteEndpointReply(endpoint_->writer(), lane::FrameType::kAddressProof, 0, {}, proof, {});
    EXPECT_EQ(endpoint_->Serve(), FrameResult::kConsumed);
  }
  // With the forward secret alone, which every holder of the address can learn.
  void SendByUdp(std::span<const Word> arguments, uint64_t request_id = 0) {
    wire::Target target = GetTarget(bounds_);
    target.token = wire::MakeEndpointToken(target.token, wire::DeriveForwardSecret(target.token));
    wire::SendBuffer buffer;
    buffer.AppendControlRequest({.type = wire::RecordType::kClockQuery,
                                 .flags = wire::kLaneRequestFlag,
                                 .request_id = request_id},
                                target, arguments);
    switch_.SubmitBuffer(buffer);
    switch_.TakeOutput();
  }
  void SendByUdp(const lane::AddressProof& proof) {
    SendByUdp(std::bit_cast<lane::AddressProof::Words>(proof));
  }
  void ReportStart(const wire::Token& token, uint64_t lane_id) {
    const Word signature = SignStatement(token, lane::Statement::kEndpointStart, lane_id);
    SendByUdp({&signature, 1}, lane_id);
  }
  // Sends a forward every 10 ms, and returns how many were diverted.
  int RunTraffic(Duration duration, double loss_fraction = 0, Duration round_trip = 0s) {
    int diverted_count = 0;
    for (const TimePoint end = now_ + duration; now_ < end; AdvanceTime(10ms)) {
      diverted_count += SendForward() ? 0 : 1;
      for (; !challenges_.empty() &&
             TimePoint(std::chrono::nanoseconds(challenges_.front().time_ns)) + round_trip <= now_;
           challenges_.pop_front()) {
        if (!std::bernoulli_distribution(loss_fraction)(random_))
          AnswerInLane(challenges_.front(), bounds_.access->token);
      }
    }
    return diverted_count;
  }

  const Program forward_ = AssembleOrAbort("forward 0");
  TimePoint now_{100s};
  std::mt19937 random_{1};
  std::deque<lane::AddressChallenge> challenges_;
  size_t challenge_count_ = 0;
  size_t offer_count_ = 0;
  TestSwitch switch_{{.offer_lane = [this](const lane::OfferRequest&) { ++offer_count_; },
                      .send_challenge =
                          [this](Address, const lane::AddressChallenge& challenge) {
                            challenges_.push_back(challenge);
                            ++challenge_count_;
                          }}};
  Pipeline& pipeline_ = switch_.pipeline();
  Bounds bounds_ = MakeBounds(1, 1, 100);
  TestLane channel_{pipeline_, bounds_};
  std::optional<TestLane> endpoint_;
};

TEST_F(AddressLeaseTest, ABusyLaneCostsOneChallengeInTwoSeconds) {
  EXPECT_EQ(RunTraffic(61s), 0);
  EXPECT_EQ(challenge_count_, 30);
}

TEST_F(AddressLeaseTest, CongestionDivertsNothingAndAddsFewChallenges) {
  EXPECT_EQ(RunTraffic(600s, /*loss_fraction=*/0.3, /*round_trip=*/800ms), 0);
  EXPECT_LT(challenge_count_, 2 * 600);
}

TEST_F(AddressLeaseTest, AFloodedSocketDivertsNothing) {
  EXPECT_EQ(RunTraffic(120s, /*loss_fraction=*/0.9), 0);
}

TEST_F(AddressLeaseTest, AnOutageOfSevenSecondsDivertsNothing) {
  RunTraffic(3990ms);
  EXPECT_EQ(RunTraffic(7s, /*loss_fraction=*/1) + RunTraffic(20s), 0);
}

TEST_F(AddressLeaseTest, UrgentChallengesOfAllLanesShareABudget) {
  std::deque<TestLane> endpoints;
  std::vector<wire::Target> targets;
  for (AllocationId id = 2; id < 102; ++id) {
    Bounds bounds = bounds_;
    bounds.allocation_id = id;
    pipeline_.Publish(bounds);
    endpoints.emplace_back(pipeline_, bounds, lane::Role::kEndpoint);
    targets.push_back(GetTarget(bounds));
  }
  AdvanceTime(AddressLease::kDuration);
  for (int count = 0; count < 100; ++count, AdvanceTime(50ms)) {
    for (const wire::Target& target : targets) channel_.RunCapsule(target, forward_);
  }
  EXPECT_LT(challenge_count_, 6 * (targets.size() + LaneTable::kMaxUrgentChallengesPerS));
  EXPECT_EQ(offer_count_, 0);
}

TEST_F(AddressLeaseTest, ALapseOnlyDivertsNewForwards) {
  AdvanceTime(AddressLease::kDuration - 1ms);
  EXPECT_TRUE(SendForward());
  AdvanceTime(1ms);
  EXPECT_FALSE(SendForward());
  channel_.WriteCapsule(GetTarget(bounds_), forward_, {}, lane::kOneWayFlag);
  channel_.Serve();
  EXPECT_EQ(switch_.TakeOutput().forwards.size(), 1);

  AdvanceTime(1h);
  pipeline_.lanes().CloseIfUnused(endpoint_->switch_lane(), now_, now_);
  AnswerInLane(challenges_.back(), bounds_.access->token);
  EXPECT_FALSE(SendForward()) << "after the answer to an old challenge";
  AnswerInLane(challenges_.back(), bounds_.access->token);
  EXPECT_TRUE(SendForward());
}

TEST_F(AddressLeaseTest, AProofNeedsTheNonceAndTheToken) {
  AdvanceTime(AddressLease::kDuration);
  ASSERT_FALSE(SendForward());
  const wire::Token token = bounds_.access->token;
  lane::AddressChallenge guess = challenges_.back();
  ++guess.nonce;
  for (const bool has_lane : {false, true}) {
    SendByUdp(ProveAddress(guess, token, has_lane));
    lane::AddressProof proof = ProveAddress(challenges_.back(), wire::Token(), has_lane);
    proof.forward_secret = wire::DeriveForwardSecret(token);
    SendByUdp(proof);
  }
  EXPECT_FALSE(SendForward());
  SendByUdp(ProveAddress(challenges_.back(), token, /*has_lane=*/true));
  EXPECT_TRUE(SendForward());
}

TEST_F(AddressLeaseTest, TheStartOfAnEndpointWithoutALaneSuspendsTheLease) {
  AdvanceTime(1ms);
  ReportStart(wire::Token(), /*lane_id=*/1);
  ReportStart(bounds_.access->token, endpoint_->switch_lane().lease.lane_id());
  EXPECT_TRUE(SendForward());
  ReportStart(bounds_.access->token, /*lane_id=*/1);
  EXPECT_FALSE(SendForward());
  AnswerInLane(challenges_.back(), bounds_.access->token);
  EXPECT_TRUE(SendForward());
}

TEST_F(AddressLeaseTest, AnotherHolderEndsTheLaneAtOnce) {
  AdvanceTime(1ms);
  ASSERT_TRUE(SendForward());
  ReportStart(bounds_.access->token, /*lane_id=*/1);
  ASSERT_EQ(challenges_.size(), 1);
  SendByUdp(ProveAddress(challenges_.back(), bounds_.access->token, /*has_lane=*/false));
  EXPECT_FALSE(SendForward());
  EXPECT_TRUE(endpoint_->writer().IsClosing());
  EXPECT_EQ(offer_count_, 1);
}

TEST_F(AddressLeaseTest, TheEndOfItsTokenStopsForwardsAtOnceAndThenClosesTheLane) {
  for (const Duration grace_period : {0ms, 3010ms}) {
    endpoint_.emplace(pipeline_, bounds_, lane::Role::kEndpoint);
    const wire::Token token = bounds_.access->token;
    AdvanceTime(1ms);
    RotateToken(grace_period);
    for (const TimePoint end = now_ + grace_period; now_ < end; AdvanceTime(10ms)) {
      ASSERT_TRUE(SendForward());
      AnswerInLane(challenges_.back(), token);
    }
    EXPECT_FALSE(SendForward());
    AnswerInLane(challenges_.back(), token);
    EXPECT_FALSE(SendForward());
    pipeline_.lanes().CloseIfUnused(endpoint_->switch_lane(), now_, now_ + LaneTable::kIdleTimeout);
    EXPECT_TRUE(endpoint_->writer().IsClosing());
  }
}

TEST_F(AddressLeaseTest, ALaneContinuesWithTheNextToken) {
  RunTraffic(100ms);
  RotateToken(/*grace_period=*/200ms);
  EXPECT_EQ(RunTraffic(20s), 0);
  RotateToken(/*grace_period=*/0s);
  EXPECT_EQ(RunTraffic(20s), 1);
}

TEST_F(AddressLeaseTest, ADelayedClaimDoesNotReplaceALaterLane) {
  TestLane delayed(pipeline_, {{wire::PackAddress(kEndpoint), bounds_.allocation_id,
                                bounds_.tenant_id, lane::Role::kEndpoint},
                               bounds_.access->token,
                               now_ - 1s});
  EXPECT_TRUE(delayed.writer().IsClosing());
  EXPECT_TRUE(SendForward());
}

}  // namespace
}  // namespace capsule::pipeline
