// An Endpoint on a lane, and a Poller with channels and endpoints.
#include <gmock/gmock.h>

#include "capsule/poller.h"
#include "client/scripted_lanes.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;
using lane::FrameType;
using testing::ElementsAre;

class LaneEndpointTest : public testing::Test {
 protected:
  static constexpr uint64_t kTag = 9;

  void SetUp() override {
    ASSERT_TRUE(endpoint_->Accept(allocation_, kTag).ok());
    ASSERT_TRUE(OfferLane(lane_, node_.MakeInfo().token, 15s));
  }

  bool OfferLane(ScriptedLane& lane, const wire::Token& token, Duration timeout) {
    return lane.Connect(
        node_, endpoint_->GetAddress(), lane::Role::kEndpoint, token, [this] { endpoint_->Poll(); },
        timeout);
  }

  lane::EndpointFrame MakeFields(uint64_t request_id) const {
    return {0, request_id, /*epoch=*/1, /*version=*/5,
            lane::MakeClientWord(client_->local_address(), /*lane_index=*/3)};
  }

  ReplyTarget ReceiveForward(uint64_t request_id) {
    lane_.WriteToEndpoint(FrameType::kForward, 0, MakeFields(request_id), {request_id});
    const std::span<const Forward> forwards = endpoint_->Poll(15s);
    EXPECT_EQ(forwards.size(), 1);
    if (forwards.empty()) return {};
    EXPECT_EQ(forwards[0].tag, kTag);
    EXPECT_EQ(forwards[0].words[0], request_id);
    return forwards[0].target;
  }

  // Polls the endpoint until the client has `count` replies by UDP. Returns their request IDs.
  std::vector<uint64_t> AwaitUdpReplies(size_t count) {
    std::vector<uint64_t> request_ids;
    EXPECT_TRUE(WaitUntil([&] {
      if (endpoint_ != nullptr) endpoint_->Poll();
      for (const wire::Datagram& datagram : client_->Receive(buffer_)) {
        wire::RecordReader reader(datagram.bytes);
        while (const auto reply = reader.ReadReply()) {
          EXPECT_EQ(reply->header->flags & ~wire::kDeferredFlag, wire::kEndpointFlag);
          request_ids.push_back(reply->header->request_id);
        }
      }
      return request_ids.size() >= count;
    }));
    return request_ids;
  }

  ScriptedSwitch node_;
  const Allocation allocation_{node_.MakeInfo()};
  ScriptedLane lane_;
  std::unique_ptr<Endpoint> endpoint_ = Endpoint::Open(kLoopback).value();
  const std::unique_ptr<wire::UdpSocket> client_ = wire::UdpSocket::Bind(kLoopback).value();
  wire::ReceiveBuffer buffer_;
};

TEST_F(LaneEndpointTest, RepliesReturnInTheLane) {
  const ReplyTarget first = ReceiveForward(1);
  const ReplyTarget second = ReceiveForward(2);
  EXPECT_EQ(first.client, client_->local_address());
  EXPECT_EQ(first.allocation_id, allocation_.GetId());
  endpoint_->Reply(second, std::array<Word, 1>{20});
  endpoint_->Reply(first, {});
  const std::vector<LaneEndpointReply> replies = lane_.ReadEndpointReplies();
  ASSERT_EQ(replies.size(), 2);
  EXPECT_EQ(replies[0].fields.request_id, 2);
  EXPECT_EQ(replies[0].fields.client, MakeFields(2).client);
  EXPECT_THAT(replies[0].results, ElementsAre(20));
  EXPECT_EQ(replies[0].flags, 0);
  EXPECT_EQ(replies[1].flags, wire::kDeferredFlag);
}

TEST_F(LaneEndpointTest, RemovalEndsTheLaneAndAnOfferNeedsTheSecret) {
  endpoint_->Remove(allocation_.GetId());
  ASSERT_TRUE(endpoint_->Accept(allocation_).ok());
  lane_.WriteToEndpoint(FrameType::kForward, 0, MakeFields(1), {});
  EXPECT_TRUE(endpoint_->Poll().empty());
  EXPECT_TRUE(lane_.IsDisconnected());
  ScriptedLane forged_lane;
  EXPECT_FALSE(OfferLane(forged_lane, /*token=*/{1}, 50ms));
}

TEST_F(LaneEndpointTest, AnswersAChallengeByUdpIfItsRingIsFull) {
  const ReplyTarget target = ReceiveForward(1);
  for (uint32_t count = 0; count < lane::kRingLines; ++count) endpoint_->Reply(target, {});
  const lane::AddressChallenge challenge{
      .allocation_id = allocation_.GetId(), .lane_id = ScriptedLane::kLaneId, .nonce = 3};
  node_.SendBytes(endpoint_->GetAddress(),
                  {reinterpret_cast<const char*>(&challenge), sizeof(challenge)});
  ASSERT_TRUE(WaitUntil([&] {
    endpoint_->Poll();
    node_.Receive();
    return node_.address_proof.has_value();
  }));
  EXPECT_EQ(
      node_.address_proof.value_or(lane::AddressProof()).signature,
      SignStatement(node_.MakeInfo().token, lane::Statement::kAddressWithLane, challenge.nonce));
}

TEST_F(LaneEndpointTest, ForwardOfALostEpochIsDropped) {
  AllocationInfo info = node_.MakeInfo();
  info.revision = info.epoch = 2;
  allocation_.Update(info);
  lane_.WriteToEndpoint(FrameType::kForward, 0, MakeFields(1), {});
  EXPECT_TRUE(endpoint_->Poll().empty());
  EXPECT_EQ(endpoint_->GetCounters().rejected, 1);
}

TEST_F(LaneEndpointTest, RepliesThatAClosedLaneHasNotReadGoByUdp) {
  const std::array targets = {ReceiveForward(1), ReceiveForward(2), ReceiveForward(3)};
  endpoint_->Reply(targets[0], {});
  lane_.ReadEndpointReplies();
  endpoint_->Reply(targets[1], {});
  lane_.Close();
  EXPECT_THAT(AwaitUdpReplies(1), ElementsAre(2));
  endpoint_->Reply(targets[2], {});
  EXPECT_THAT(AwaitUdpReplies(1), ElementsAre(3));
}

// B753, B757 and B771
TEST_F(LaneEndpointTest, LaneThatEndsWithoutACloseFrameLosesNoReply) {
  const std::array<std::function<void(ScriptedLane&)>, 3> ends = {
      [](ScriptedLane& lane) { lane.Crash(); },
      [this](ScriptedLane&) { endpoint_->Remove(allocation_.GetId()); },
      [this](ScriptedLane&) { endpoint_.reset(); }};
  for (const auto& end_lane : ends) {
    endpoint_ = Endpoint::Open(kLoopback).value();
    ASSERT_TRUE(endpoint_->Accept(allocation_).ok());
    ScriptedLane lane;
    ASSERT_TRUE(OfferLane(lane, node_.MakeInfo().token, 15s));
    for (const uint64_t id : {1, 2, 3})
      lane.WriteToEndpoint(FrameType::kForward, 0, MakeFields(id), {});
    const std::span<const Forward> forwards = endpoint_->Poll(15s);
    ASSERT_EQ(forwards.size(), 3);
    endpoint_->Reply(forwards[0].target, {});
    endpoint_->Reply(forwards[1].target, {});
    ASSERT_EQ(lane.ReadEndpointReplies().size(), 2);
    lane.WriteToEndpoint(FrameType::kReturnedReply, lane::kRetryFlag, MakeFields(2), {});
    endpoint_->Reply(forwards[2].target, {});
    end_lane(lane);
    EXPECT_THAT(AwaitUdpReplies(2), testing::UnorderedElementsAre(2, 3));
  }
}

// B1105
TEST_F(LaneEndpointTest, RepliesThatLeaveALaneAreAlsoRelayedByItsSwitch) {
  const std::array targets = {ReceiveForward(1), ReceiveForward(2)};
  endpoint_->Reply(targets[0], std::array<Word, 1>{10});
  lane_.Close();
  endpoint_->Poll();
  endpoint_->Reply(targets[1], std::array<Word, 1>{20});
  std::vector<ReceivedRequest> relays;
  ASSERT_TRUE(WaitUntil([&] {
    endpoint_->Poll();
    std::ranges::copy(node_.Receive(), std::back_inserter(relays));
    return relays.size() >= targets.size();
  }));
  for (const ReceivedRequest& relay : relays) {
    EXPECT_EQ(relay.header.type, wire::RecordType::kRelay);
    EXPECT_EQ(relay.target.GetEndpointSecret(), wire::DeriveForwardSecret(node_.MakeInfo().token));
    EXPECT_THAT(relay.arguments, ElementsAre(wire::PackAddress(client_->local_address()),
                                             /*version=*/5, 10 * relay.header.request_id));
  }
  EXPECT_NE(relays[0].header.request_id, relays[1].header.request_id);
}

TEST_F(LaneEndpointTest, FlushAloneDeliversAReplyWhoseLaneHasClosed) {
  const ReplyTarget target = ReceiveForward(1);
  lane_.Close();
  endpoint_->Reply(target, {});
  endpoint_->Flush();
  EXPECT_TRUE(client_->WaitUntilReadable(15s));
  EXPECT_THAT(AwaitUdpReplies(1), ElementsAre(1));
}

TEST_F(LaneEndpointTest, ReturnedReplyGoesByUdpOrIsWrittenAgain) {
  lane_.WriteToEndpoint(FrameType::kReturnedReply, 0, MakeFields(1), {});
  EXPECT_THAT(AwaitUdpReplies(1), ElementsAre(1));
  pollfd request{endpoint_->GetFileDescriptor(), POLLIN, 0};
  lane_.WriteToEndpoint(FrameType::kReturnedReply, lane::kRetryFlag, MakeFields(2), {20});
  std::vector<LaneEndpointReply> replies;
  while ((replies = lane_.ReadEndpointReplies()).empty()) {
    ASSERT_EQ(poll(&request, 1, /*timeout=*/15'000), 1);
    EXPECT_TRUE(endpoint_->Receive().empty());
  }
  EXPECT_THAT(replies[0].results, ElementsAre(20));
  EXPECT_EQ(replies[0].flags, 0);
}

// B755
TEST_F(LaneEndpointTest, RepliesWaitForRoomInTheRing) {
  constexpr size_t kCount = 30'000;
  for (size_t index = 0; index < kCount; ++index) endpoint_->Reply(ReceiveForward(index), {});
  size_t reply_count = lane_.ReadEndpointReplies().size();
  EXPECT_LT(reply_count, kCount);
  EXPECT_TRUE(WaitUntil([&] {
    endpoint_->Poll();
    return (reply_count += lane_.ReadEndpointReplies().size()) == kCount;
  }));
  EXPECT_FALSE(client_->WaitUntilReadable({}));
}

// B966
TEST_F(LaneEndpointTest, NewRepliesDoNotOvertakeThoseThatWaitForRoom) {
  ReplyTarget target = ReceiveForward(0);
  uint64_t expected_id = 0;
  for (int round = 0; round < 3; ++round) {
    for (uint32_t count = 0; count < lane::kRingLines; ++count, ++target.request_id)
      endpoint_->Reply(target, {});
    for (const LaneEndpointReply& reply : lane_.ReadEndpointReplies())
      ASSERT_EQ(reply.fields.request_id, expected_id++);
  }
  EXPECT_GT(expected_id, lane::kRingLines);
}

// B965
TEST_F(LaneEndpointTest, StoppedClientGetsOneReplyAtATimeAndDelaysNoOther) {
  constexpr uint64_t kCount = 500;
  const ReplyTarget other_target = ReceiveForward(kCount);
  const auto return_reply = [&](uint64_t request_id) {
    lane::EndpointFrame fields = MakeFields(request_id);
    fields.client = lane::MakeClientWord(client_->local_address(), /*lane_index=*/4);
    lane_.WriteToEndpoint(FrameType::kReturnedReply, lane::kRetryFlag, fields, {});
  };
  std::vector<LaneEndpointReply> replies;
  const auto has_replies = [&] {
    endpoint_->Poll();
    return !(replies = lane_.ReadEndpointReplies()).empty();
  };
  for (uint64_t id = 0; id < kCount; ++id) return_reply(id);
  endpoint_->Poll();
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(WaitUntil(has_replies));
    ASSERT_EQ(replies.size(), 1);
    EXPECT_EQ(replies[0].fields.request_id, 0);
    return_reply(0);
    endpoint_->Reply(other_target, {});
    replies = lane_.ReadEndpointReplies();
    ASSERT_EQ(replies.size(), 1);
    EXPECT_EQ(replies[0].fields.request_id, kCount);
  }
  int round_count = 0;
  for (uint64_t expected_id = 0; expected_id < kCount; ++round_count) {
    ASSERT_TRUE(WaitUntil(has_replies));
    for (const LaneEndpointReply& reply : replies)
      ASSERT_EQ(reply.fields.request_id, expected_id++);
  }
  EXPECT_LE(round_count, 6);
}

TEST_F(LaneEndpointTest, DrainedRingHasRoomWithoutAnotherReceive) {
  size_t count = 0;
  for (; lane_.HasRoom(); ++count)
    lane_.WriteToEndpoint(FrameType::kForward, 0, MakeFields(count), std::vector<Word>(32));
  while (count > 0) count -= endpoint_->Receive().size();
  EXPECT_TRUE(lane_.HasRoom(lane::kChunkCount / 2));
}

TEST_F(LaneEndpointTest, EdgeTriggeredEventLoopDrainsMoreThanOneReceive) {
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{EPOLLIN | EPOLLET, {}};
  ASSERT_EQ(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, endpoint_->GetFileDescriptor(), &event), 0);
  constexpr size_t kCount = 2400;
  for (size_t index = 0; index < kCount; ++index)
    lane_.WriteToEndpoint(FrameType::kForward, 0, MakeFields(index), {});
  for (size_t count = 0; count < kCount; count += endpoint_->Receive().size())
    ASSERT_EQ(epoll_wait(epoll.get(), &event, 1, /*timeout=*/15'000), 1);
  EXPECT_EQ(epoll_wait(epoll.get(), &event, 1, /*timeout=*/0), 0);
}

class PollerTest : public LaneEndpointTest {
 protected:
  static constexpr uint64_t kEndpointTag = 1;
  static constexpr uint64_t kChannelTag = 2;

  void SetUp() override {
    LaneEndpointTest::SetUp();
    ASSERT_TRUE(ConnectChannel(channel_lane_, node_, *channel_, allocation_));
    ASSERT_TRUE(poller_->Add(*endpoint_, kEndpointTag).ok());
    ASSERT_TRUE(poller_->Add(*channel_, kChannelTag).ok());
  }

  // Serves the members until the channel has a completion.
  Completion WaitForCompletion() {
    for (const TimePoint deadline = Clock::now() + 15s; Clock::now() < deadline;) {
      for (const uint64_t tag : poller_->Wait(15s)) {
        if (tag == kEndpointTag) {
          EXPECT_TRUE(endpoint_->Receive().empty());
        } else if (const auto completions = channel_->Poll(); !completions.empty()) {
          return completions[0];
        }
      }
    }
    ADD_FAILURE() << "no completion within 15 s";
    return {};
  }

  const Program program_;
  ScriptedLane channel_lane_;
  std::unique_ptr<Poller> poller_ = Poller::Open().value();
  std::unique_ptr<Channel> channel_ = Channel::Open({.timeout = 1s}).value();
};

TEST_F(PollerTest, ReturnsAMemberWithAFrameUntilItIsServed) {
  ASSERT_TRUE(channel_->Submit(allocation_, program_, {}));
  channel_lane_.Reply(channel_lane_.ReadCapsules().at(0), ReplyStatus::kOk);
  lane_.WriteToEndpoint(FrameType::kForward, 0, MakeFields(1), {});
  const auto wait = [&] {
    const std::span<const uint64_t> tags = poller_->Wait();
    return std::vector(tags.begin(), tags.end());
  };
  EXPECT_THAT(wait(), ElementsAre(kEndpointTag, kChannelTag));
  EXPECT_EQ(channel_->Poll().size(), 1);
  EXPECT_THAT(wait(), testing::Contains(kEndpointTag));
  EXPECT_EQ(endpoint_->Receive().size(), 1);
  EXPECT_THAT(wait(), testing::Not(testing::Contains(kEndpointTag)));
}

TEST_F(PollerTest, SleepEndsWithAFrameADatagramADeadlineOrWake) {
  ASSERT_TRUE(channel_->Submit(allocation_, program_, {}));
  EXPECT_EQ(WaitForCompletion().outcome, Outcome::kTimeout);

  const auto wait_for_endpoint = [&](const std::function<void()>& action) {
    const std::jthread thread([&] {
      std::this_thread::sleep_for(20ms);
      action();
    });
    const TimePoint start_time = Clock::now();
    std::span<const uint64_t> tags;
    while (!(tags = poller_->Wait(30s)).empty() && tags[0] == kChannelTag) channel_->Poll();
    EXPECT_LT(Clock::now() - start_time, 20s);
    return !tags.empty();
  };
  EXPECT_TRUE(
      wait_for_endpoint([&] { lane_.WriteToEndpoint(FrameType::kForward, 0, MakeFields(1), {}); }));
  EXPECT_EQ(endpoint_->Receive().size(), 1);
  // Consumes the doorbell.
  while (!poller_->Wait(1ms).empty()) endpoint_->Receive(), channel_->Poll();
  EXPECT_TRUE(wait_for_endpoint([&] { node_.SendBytes(endpoint_->GetAddress(), "text"); }));
  endpoint_->Receive();
  EXPECT_EQ(endpoint_->GetCounters().malformed_datagrams, 1);
  EXPECT_FALSE(wait_for_endpoint([&] { poller_->Wake(); }));
}

TEST_F(PollerTest, ServesAChannelWithSeveralLanes) {
  ScriptedSwitch other_node;
  const Allocation other(other_node.MakeInfo(8));
  ScriptedLane other_lane;
  ASSERT_TRUE(ConnectChannel(other_lane, other_node, *channel_, other));
  ASSERT_TRUE(channel_->Submit(other, program_, {}));
  poller_->Wait();
  other_lane.Reply(other_lane.ReadCapsules().at(0), ReplyStatus::kOk);
  EXPECT_THAT(poller_->Wait(), testing::Contains(kChannelTag));
}

TEST_F(PollerTest, MembersAndPollersMayEndInAnyOrder) {
  const auto other_poller = Poller::Open().value();
  EXPECT_EQ(other_poller->Add(*channel_, 0).code(), absl::StatusCode::kAlreadyExists);
  endpoint_.reset();
  ASSERT_TRUE(channel_->Submit(allocation_, program_, {.expect_reply = false}));
  EXPECT_EQ(WaitForCompletion().outcome, Outcome::kSent);
  poller_.reset();
  EXPECT_TRUE(other_poller->Add(*channel_, 0).ok());
  other_poller->Remove(*channel_);
  ASSERT_TRUE(channel_->Submit(allocation_, program_, {.expect_reply = false}));
  EXPECT_TRUE(other_poller->Wait().empty());
}

}  // namespace
}  // namespace capsule
