#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pipeline/test_lane.h"

namespace capsule::pipeline {
namespace {

using lane::FrameType;
using lane::Role;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class PipelineLaneTest : public testing::Test {
 protected:
  PipelineLaneTest() {
    pipeline_.SetTime(now_, 0);
    pipeline_.Publish(bounds_);
  }

  Word GetCount() { return switch_.GetWord(bounds_, 0, 0); }
  void AdvanceTime(Duration duration) { pipeline_.SetTime(now_ += duration, 0); }
  void ChangeAccess(auto change) {
    Access access = *bounds_.access;
    change(access);
    bounds_.access = std::make_shared<Access>(access);
    pipeline_.Publish(bounds_);
  }
  // Serves capsules until one must wait, and returns how many have executed.
  Word ServeUntilBlocked(const Program& program) {
    do {
      channel_.WriteCapsule(target_, program, {0});
    } while (channel_.Serve() == FrameResult::kConsumed);
    return GetCount();
  }
  lane::EndpointFrame SendForward(TestLane& endpoint) {
    channel_.WriteCapsule(target_, forward_, {0});
    channel_.Serve();
    return endpoint.ReceiveOnlyFrame().fields;
  }
  bool IsClosingAfter(TestLane& lane, Duration idle_duration) {
    pipeline_.lanes().CloseIfUnused(lane.switch_lane(), now_, now_ + idle_duration);
    return lane.writer().IsClosing();
  }

  const Program count_ =
      AssembleOrAbort(".array a\n.argument row\n.result total\nadd_fetch total, a[row], 1");
  const Program forward_ = AssembleOrAbort(
      ".array a\n.argument row\n.result total\nadd_fetch total, a[row], 1\nforward 0");
  TimePoint now_{std::chrono::seconds(100)};
  std::vector<lane::OfferRequest> offers_;
  TestSwitch switch_{
      {.offer_lane = [this](const lane::OfferRequest& offer) { offers_.push_back(offer); }}};
  Pipeline& pipeline_ = switch_.pipeline();
  Bounds bounds_ = MakeBounds(1, 1, 100);
  const wire::Target target_ = GetTarget(bounds_);
  TestLane channel_{pipeline_, bounds_};
};

TEST_F(PipelineLaneTest, AnswersAsForADatagram) {
  wire::Target wrong_token = target_;
  ++wrong_token.token[15];
  wire::Target wrong_epoch = target_;
  ++wrong_epoch.epoch;
  wire::Target unknown = target_;
  ++unknown.allocation_id;
  const Program read = AssembleOrAbort(".array a\n.argument row\n.result word\nread word, a[row]");
  const Program two_arrays = AssembleOrAbort(".array a\n.array b\n.argument row\nwrite b[row], 1");
  switch_.GetWord(bounds_, 0, 3) = 17;
  for (const wire::Target& target : {target_, wrong_token, wrong_epoch, unknown}) {
    for (const Program* program : {&read, &two_arrays}) {
      for (const std::vector<Word>& arguments : {std::vector<Word>{3}, {100}, {}}) {
        for (const uint8_t flags : {uint8_t{0}, wire::kTraceFlag, wire::kEndpointFlag}) {
          const Reply expected = switch_.RunCapsule(target, *program, arguments, flags);
          const ReceivedFrame frame = channel_.RunCapsule(target, *program, arguments, flags);
          ASSERT_EQ(std::memcmp(&frame.reply, &expected.header, sizeof(frame.reply)), 0);
          ASSERT_EQ(frame.results, expected.results);
          ASSERT_EQ(frame.payload, ToVector(std::as_bytes(std::span(expected.trace))));
        }
      }
    }
  }
}

TEST_F(PipelineLaneTest, RunsTheBytesThatASegmentHoldsForEachCapsule) {
  for (Word increment = 1; increment <= 300; ++increment) {
    const Program program = AssembleOrAbort(
        fmt::format(".array a\n.result total\nadd_fetch total, a[0], {}", 1000 + increment));
    std::memcpy(channel_.memory().programs.data(), program.bytes().data(), program.bytes().size());
    const Word expected = GetCount() + 1000 + increment;
    lane::WriteCapsule(channel_.writer(), 0, 0, target_, 0, {}, {});
    channel_.Serve();
    ASSERT_THAT(channel_.ReceiveOnlyFrame().results, ElementsAre(expected));
  }
}

TEST_F(PipelineLaneTest, ChangesAfterTheReadOfAFrameHaveNoEffect) {
  channel_.WriteCapsule(target_, count_, {0});
  SwitchLane& lane = channel_.switch_lane();
  ASSERT_EQ(pipeline_.SubmitFrame(lane, lane.reader.LoadHeader()), FrameResult::kConsumed);
  std::fill_n(channel_.memory().to_switch.begin(), 64, ~Word{1});
  channel_.Serve();
  const ReceivedFrame frame = channel_.ReceiveOnlyFrame();
  EXPECT_EQ(frame.reply.request_id, 0);
  EXPECT_THAT(frame.results, ElementsAre(1));
}

TEST_F(PipelineLaneTest, RefusesAnOversizedProgram) {
  channel_.memory().programs[0] =
      std::bit_cast<Word>(isa::ProgramHeader{.instruction_count = 255, .constant_count = 255});
  lane::WriteCapsule(channel_.writer(), 0, 0, target_, 0, {}, {});
  channel_.Serve();
  EXPECT_EQ(channel_.ReceiveOnlyFrame().reply.status, ReplyStatus::kInvalidProgram);
}

TEST_F(PipelineLaneTest, ACapsuleOfAnotherTenantIsMalformed) {
  const Bounds other = MakeBounds(2, 1, 100, 1);
  pipeline_.Publish(other);
  channel_.WriteCapsule(GetTarget(other), count_, {0});
  EXPECT_EQ(channel_.Serve(), FrameResult::kMalformed);
  EXPECT_EQ(switch_.CountNonzeroWords(), 0);
}

TEST_F(PipelineLaneTest, AppliesAllowedNetworksAndAnswersEveryThrottledCapsule) {
  ChangeAccess([](Access& access) { access.max_packets_per_s = 100; });
  for (int count = 0; count < 30; ++count) channel_.WriteCapsule(target_, count_, {0});
  channel_.Serve();
  const std::vector<ReceivedFrame> frames = channel_.Receive();
  ASSERT_THAT(frames, SizeIs(30));
  EXPECT_EQ(std::ranges::count(frames, ReplyStatus::kThrottled,
                               [](const ReceivedFrame& frame) { return frame.reply.status; }),
            20);
  AdvanceTime(std::chrono::seconds(1));
  ChangeAccess([](Access& access) { access.allowed_networks = {{0x0a000000, 0xff000000}}; });
  channel_.WriteCapsule(target_, count_, {0});
  channel_.Serve();
  EXPECT_THAT(channel_.Receive(), IsEmpty());
  EXPECT_EQ(GetCount(), 10);
}

TEST_F(PipelineLaneTest, ExecutesNothingWhoseReplyMightNotFit) {
  const Word executed_count = ServeUntilBlocked(count_);
  EXPECT_GT(executed_count, 2000);
  EXPECT_THAT(channel_.Receive(), SizeIs(executed_count));
  EXPECT_EQ(channel_.Serve(), FrameResult::kConsumed);
  EXPECT_THAT(channel_.ReceiveOnlyFrame().results, ElementsAre(executed_count + 1));
}

TEST_F(PipelineLaneTest, HoldsOutputUntilTheLeaseReturns) {
  channel_.WriteCapsule(target_, count_, {0});
  channel_.WriteCapsule(target_, count_, {0});
  channel_.Serve(/*keeps_lease=*/false);
  pipeline_.set_holds_lease(false);
  channel_.WriteCapsule(target_, count_, {0});
  EXPECT_EQ(channel_.Serve(), FrameResult::kBlocked);
  EXPECT_THAT(channel_.Receive(), IsEmpty());
  pipeline_.lanes().ReleaseHeldLanes();
  EXPECT_THAT(channel_.Receive(), SizeIs(2));
  channel_.Serve();
  EXPECT_EQ(channel_.ReceiveOnlyFrame().reply.status, ReplyStatus::kNoLease);
}

TEST_F(PipelineLaneTest, NeverReleasesHeldOutputOfAnEndedEpoch) {
  TestLane second(pipeline_, bounds_);
  channel_.WriteCapsule(target_, count_, {0});
  channel_.Serve(/*keeps_lease=*/false);
  ++bounds_.epoch;
  pipeline_.Publish(bounds_);
  second.WriteCapsule(GetTarget(bounds_), count_, {0});
  second.Serve(/*keeps_lease=*/false);
  pipeline_.Remove(bounds_.allocation_id);
  pipeline_.lanes().ReleaseHeldLanes();
  for (TestLane* lane : {&channel_, &second}) {
    EXPECT_THAT(lane->Receive(), IsEmpty());
    EXPECT_EQ(lane->switch_lane().state, SwitchLane::State::kClosed);
  }
}

TEST_F(PipelineLaneTest, TheCloseFrameNamesTheFirstUnreadCapsule) {
  for (int count = 0; count < 3; ++count) channel_.WriteCapsule(target_, count_, {0});
  channel_.Serve(/*keeps_lease=*/true, /*max_count=*/2);
  pipeline_.lanes().Close(channel_.switch_lane());
  EXPECT_TRUE(channel_.writer().IsClosing());
  const std::vector<ReceivedFrame> frames = channel_.Receive();
  ASSERT_THAT(frames, SizeIs(3));
  EXPECT_EQ(frames[2].type, FrameType::kClose);
  EXPECT_EQ(frames[2].first_unread.frame_number, 2);
  EXPECT_EQ(GetCount(), 2);
}

TEST_F(PipelineLaneTest, ForwardsAndRelaysTheReply) {
  TestLane endpoint(pipeline_, bounds_, Role::kEndpoint);
  const std::vector payload(kMaxPayloadBytes - 1, std::byte{5});
  channel_.WriteCapsule(target_, forward_, {4}, 0, payload);
  channel_.Serve();
  const ReceivedFrame forward = endpoint.ReceiveOnlyFrame();
  EXPECT_EQ(forward.type, FrameType::kForward);
  EXPECT_EQ(wire::UnpackAddress(forward.fields.client), kClient);
  EXPECT_THAT(forward.arguments, ElementsAre(4));
  EXPECT_THAT(forward.results, ElementsAre(1));
  EXPECT_EQ(forward.payload, payload);

  // A deferred reply arrives although the allocation has moved.
  bounds_.state = ServingState::kMoved;
  pipeline_.Publish(bounds_);
  endpoint.WriteReply(forward.fields, {8, 9}, payload);
  endpoint.Serve();
  const ReceivedFrame reply = channel_.ReceiveOnlyFrame();
  EXPECT_EQ(reply.reply.flags, wire::kEndpointFlag);
  EXPECT_EQ(reply.reply.epoch, target_.epoch);
  EXPECT_THAT(reply.results, ElementsAre(8, 9));
  EXPECT_EQ(reply.payload, payload);
  EXPECT_THAT(switch_.TakeDatagrams(), IsEmpty());
}

TEST_F(PipelineLaneTest, ReturnsAReplyThatItCannotDeliver) {
  TestLane endpoint(pipeline_, bounds_, Role::kEndpoint);
  TestLane foreign(pipeline_, MakeBounds(2, 1, 100, 1));
  ServeUntilBlocked(count_);
  const Word client = channel_.switch_lane().client;
  for (const Word word : {client, client + 1, foreign.switch_lane().client,
                          endpoint.switch_lane().client, ~Word{0}}) {
    endpoint.WriteReply({.header = 0, .request_id = 6, .epoch = 0, .version = 0, .client = word},
                        {8});
    endpoint.Serve();
    const ReceivedFrame frame = endpoint.ReceiveOnlyFrame();
    EXPECT_EQ(frame.type, FrameType::kReturnedReply);
    EXPECT_EQ(frame.flags, word == client ? lane::kRetryFlag : 0);
    EXPECT_EQ(frame.fields.request_id, 6);
    EXPECT_THAT(frame.results, ElementsAre(8));
  }
  EXPECT_THAT(foreign.Receive(), IsEmpty());
}

TEST_F(PipelineLaneTest, RefusesWhatMayForwardUntilEveryEndpointHasALane) {
  constexpr Address kSecond{kEndpoint.ip, kEndpoint.port + 1};
  ChangeAccess([&](Access& access) { access.endpoints = {kEndpoint, {}, kSecond, kSecond}; });
  TestLane first(pipeline_, bounds_, Role::kEndpoint);
  EXPECT_EQ(channel_.RunCapsule(target_, forward_, {0}).reply.status, ReplyStatus::kNeedsUdp);
  ASSERT_THAT(offers_, SizeIs(1));
  EXPECT_EQ(wire::UnpackAddress(offers_[0].ticket.peer), kSecond);
  EXPECT_EQ(offers_[0].shared_key, target_.token);
  {
    TestLane second(pipeline_, bounds_, Role::kEndpoint, kSecond);
    second.memory().to_tenant_control.is_attached = 0;
    EXPECT_EQ(channel_.RunCapsule(target_, forward_, {0}).reply.status, ReplyStatus::kNeedsUdp);
    EXPECT_THAT(channel_.RunCapsule(target_, count_, {0}).results, ElementsAre(1));
    second.memory().to_tenant_control.is_attached = 1;
    channel_.WriteCapsule(target_, forward_, {0});
    channel_.Serve();
    EXPECT_THAT(first.ReceiveOnlyFrame().results, ElementsAre(2));
  }
  EXPECT_EQ(channel_.RunCapsule(target_, forward_, {0}).reply.status, ReplyStatus::kNeedsUdp);
  EXPECT_EQ(GetCount(), 2);
}

TEST_F(PipelineLaneTest, WaitsForAFullEndpointOnlyWhileItReads) {
  TestLane endpoint(pipeline_, bounds_, Role::kEndpoint);
  const Word executed_count = ServeUntilBlocked(forward_);
  AdvanceTime(LaneTable::kEndpointStallTimeout / 2);
  EXPECT_EQ(channel_.Serve(), FrameResult::kBlocked);
  AdvanceTime(LaneTable::kEndpointStallTimeout / 2);
  EXPECT_EQ(channel_.Serve(), FrameResult::kConsumed);
  EXPECT_EQ(channel_.ReceiveOnlyFrame().reply.status, ReplyStatus::kNeedsUdp);
  EXPECT_EQ(GetCount(), executed_count);
  EXPECT_THAT(endpoint.Receive(), SizeIs(executed_count));
  channel_.WriteCapsule(target_, forward_, {0});
  channel_.Serve();
  EXPECT_THAT(endpoint.Receive(), SizeIs(1));
}

TEST_F(PipelineLaneTest, AFullEndpointOnAnotherHostHoldsUpALaneBrieflyAndCausesUdpLate) {
  const TestLane endpoint(pipeline_, bounds_, Role::kEndpoint, kEndpoint, /*is_relayed=*/true);
  const Word executed_count = ServeUntilBlocked(forward_);
  AdvanceTime(LaneTable::kMaxEndpointWait / 2);
  EXPECT_EQ(channel_.Serve(), FrameResult::kBlocked);
  AdvanceTime(LaneTable::kMaxEndpointWait / 2);
  EXPECT_EQ(channel_.Serve(), FrameResult::kConsumed);
  const wire::ReplyHeader refusal = channel_.ReceiveOnlyFrame().reply;
  EXPECT_EQ(refusal.status, ReplyStatus::kBusy);
  EXPECT_EQ(refusal.flags, wire::kEndpointFlag);
  EXPECT_EQ(channel_.RunCapsule(target_, forward_, {0}).reply.status, ReplyStatus::kBusy);
  EXPECT_THAT(channel_.RunCapsule(target_, count_, {0}).results, ElementsAre(executed_count + 1));
  AdvanceTime(LaneTable::kRelayedEndpointStallTimeout - LaneTable::kMaxEndpointWait - Duration(1));
  channel_.WriteCapsule(target_, forward_, {0});
  EXPECT_EQ(channel_.Serve(), FrameResult::kBlocked);
  AdvanceTime(Duration(1));
  EXPECT_EQ(channel_.Serve(), FrameResult::kConsumed);
  EXPECT_EQ(channel_.ReceiveOnlyFrame().reply.status, ReplyStatus::kNeedsUdp);
}

TEST_F(PipelineLaneTest, ForwardsAOneWayCapsuleByUdpIfItsEndpointHasNoLane) {
  for (int count = 0; count < 2; ++count)
    channel_.WriteCapsule(target_, forward_, {0}, lane::kOneWayFlag);
  channel_.Serve();
  EXPECT_THAT(channel_.Receive(), IsEmpty());
  const std::vector<Forward> forwards = switch_.TakeOutput().forwards;
  ASSERT_THAT(forwards, SizeIs(2));
  EXPECT_EQ(forwards[0].header.client(), kClient);
  EXPECT_TRUE(pipeline_.senders().HasIssuedStream(forwards[0].header.stream_id));
  EXPECT_EQ(forwards[1].header.stream_id, forwards[0].header.stream_id);
  EXPECT_GT(forwards[1].header.number, forwards[0].header.number);
}

TEST_F(PipelineLaneTest, ClosesTheLaneOfAReplacedOrRemovedEndpoint) {
  TestLane first(pipeline_, bounds_, Role::kEndpoint);
  TestLane second(pipeline_, bounds_, Role::kEndpoint);
  EXPECT_TRUE(first.writer().IsClosing());
  pipeline_.Publish(bounds_);
  EXPECT_FALSE(second.writer().IsClosing());
  ChangeAccess([](Access& access) { access.endpoints = {}; });
  EXPECT_TRUE(second.writer().IsClosing());
  EXPECT_TRUE(TestLane(pipeline_, bounds_, Role::kEndpoint).writer().IsClosing());
}

TEST_F(PipelineLaneTest, NoChangeOfTheAllocationClosesALaneThatOwesAReply) {
  const Bounds original = bounds_;
  const std::vector<std::function<void()>> changes = {
      [&] { pipeline_.Remove(bounds_.allocation_id); },
      [&] {
        pipeline_.Remove(bounds_.allocation_id);
        bounds_.state = ServingState::kMoved;
        pipeline_.Publish(bounds_);
      },
      [&] { ChangeAccess([](Access& access) { access.endpoints = {kClient}; }); },
      [&] { ChangeAccess([](Access& access) { ++access.token[0]; }); },
      [&] {
        ++bounds_.version;
        pipeline_.Publish(bounds_);
      }};
  for (const std::function<void()>& change : changes) {
    SCOPED_TRACE(&change - changes.data());
    pipeline_.Publish(bounds_ = original);
    TestLane endpoint(pipeline_, bounds_, Role::kEndpoint);
    const lane::EndpointFrame fields = SendForward(endpoint);
    change();
    ASSERT_FALSE(endpoint.writer().IsClosing());
    endpoint.WriteReply(fields, {8});
    endpoint.Serve();
    EXPECT_THAT(channel_.ReceiveOnlyFrame().results, ElementsAre(8));
  }
}

TEST_F(PipelineLaneTest, RetiredLaneClosesAfterItsLastReplyOrATimeout) {
  for (const bool replies : {true, false}) {
    pipeline_.Publish(bounds_);
    TestLane endpoint(pipeline_, bounds_, Role::kEndpoint);
    const std::array fields = {SendForward(endpoint), SendForward(endpoint)};
    pipeline_.Remove(bounds_.allocation_id);
    endpoint.WriteReply(fields[0], {});
    endpoint.Serve();
    EXPECT_FALSE(IsClosingAfter(endpoint, LaneTable::kOutstandingForwardTimeout - Duration(1)));
    if (replies) endpoint.WriteReply(fields[1], {});
    endpoint.Serve();
    EXPECT_TRUE(
        IsClosingAfter(endpoint, replies ? Duration(0) : LaneTable::kOutstandingForwardTimeout));
    EXPECT_THAT(channel_.Receive(), SizeIs(replies ? 2 : 1));
  }
}

TEST_F(PipelineLaneTest, RetiredLaneStaysForAReplyThatWasReturnedForARetry) {
  TestLane endpoint(pipeline_, bounds_, Role::kEndpoint);
  const lane::EndpointFrame fields = SendForward(endpoint);
  ServeUntilBlocked(count_);
  pipeline_.Remove(bounds_.allocation_id);
  endpoint.WriteReply(fields, {});
  endpoint.Serve();
  ASSERT_EQ(endpoint.ReceiveOnlyFrame().flags, lane::kRetryFlag);
  EXPECT_FALSE(IsClosingAfter(endpoint, Duration(0)));
}

TEST_F(PipelineLaneTest, RetiredLaneGetsForwardsOnlyOnceItsAllocationReturns) {
  TestLane endpoint(pipeline_, bounds_, Role::kEndpoint);
  SendForward(endpoint);
  ChangeAccess([](Access& access) { access.endpoints = {kClient}; });
  EXPECT_EQ(channel_.RunCapsule(target_, forward_, {0}).reply.status, ReplyStatus::kNeedsUdp);
  pipeline_.Remove(bounds_.allocation_id);
  ChangeAccess([](Access& access) { access.endpoints = {kEndpoint}; });
  SendForward(endpoint);
  EXPECT_FALSE(IsClosingAfter(endpoint, LaneTable::kOutstandingForwardTimeout));
  pipeline_.Remove(bounds_.allocation_id);
  ++bounds_.tenant_id;
  pipeline_.Publish(bounds_);
  EXPECT_TRUE(endpoint.writer().IsClosing());
}

TEST_F(PipelineLaneTest, IdleChannelKeepsItsLaneForAReplyAndThenForwardsNothing) {
  TestLane endpoint(pipeline_, bounds_, Role::kEndpoint);
  const lane::EndpointFrame fields = SendForward(endpoint);
  EXPECT_FALSE(IsClosingAfter(channel_, LaneTable::kIdleTimeout));
  endpoint.WriteReply(fields, {});
  endpoint.Serve();
  EXPECT_THAT(channel_.Receive(), SizeIs(1));
  EXPECT_FALSE(IsClosingAfter(channel_, LaneTable::kIdleTimeout - Duration(1)));
  EXPECT_TRUE(IsClosingAfter(channel_, LaneTable::kIdleTimeout));
  EXPECT_EQ(channel_.RunCapsule(target_, forward_, {0}).reply.status, ReplyStatus::kNeedsUdp);
  EXPECT_THAT(channel_.RunCapsule(target_, count_, {0}).results, ElementsAre(2));
}

TEST_F(PipelineLaneTest, ClosesALaneWhoseLinkComesFromOutsideTheAllowedNetworks) {
  ChangeAccess(
      [](Access& access) { access.allowed_networks = {{kClient.ip & 0xffffff00, 0xffffff00}}; });
  TestLane relayed(pipeline_, {{wire::PackAddress(kClient), bounds_.allocation_id,
                                bounds_.tenant_id, Role::kChannel, /*is_relayed=*/1}});
  relayed.memory().to_switch_control.link_ip = kClient.ip ^ 1;
  EXPECT_THAT(relayed.RunCapsule(target_, count_, {0}).results, ElementsAre(1));
  ChangeAccess([](Access& access) { access.allowed_networks = {{kClient.ip, UINT32_MAX}}; });
  relayed.WriteCapsule(target_, count_, {0});
  EXPECT_EQ(relayed.Serve(), FrameResult::kMalformed);
  EXPECT_EQ(GetCount(), 1);
}

TEST_F(PipelineLaneTest, ClosesALaneThatWasSetUpFromAnAddressThatIsNoLongerAllowed) {
  ChangeAccess([](Access& access) { access.allowed_networks = {{kClient.ip ^ 1, UINT32_MAX}}; });
  TestLane relayed(pipeline_, {{wire::PackAddress(kClient), bounds_.allocation_id,
                                bounds_.tenant_id, Role::kChannel, /*is_relayed=*/1}});
  relayed.memory().to_switch_control.link_ip = kClient.ip ^ 1;
  relayed.WriteCapsule(target_, count_, {0});
  EXPECT_EQ(relayed.Serve(), FrameResult::kMalformed);
  EXPECT_EQ(GetCount(), 0);
}

TEST_F(PipelineLaneTest, OffersLanesOnlyForAValidToken) {
  const auto request_lane = [&](const wire::Target& target,
                                uint8_t flags = wire::kLaneRequestFlag | wire::kEndpointFlag) {
    wire::SendBuffer buffer;
    buffer.AppendControlRequest(
        {.type = wire::RecordType::kProbe, .flags = flags, .request_id = 77}, target, {});
    switch_.SubmitBuffer(buffer);
    return switch_.TakeOutput().replies;
  };
  wire::Target wrong_token = target_;
  ++wrong_token.token[0];
  request_lane(wrong_token);
  EXPECT_THAT(offers_, IsEmpty());
  request_lane(target_, wire::kLaneRequestFlag);
  ASSERT_THAT(offers_, SizeIs(1));
  EXPECT_EQ(offers_[0].ticket.role, Role::kChannel);
  offers_.clear();
  EXPECT_THAT(request_lane(target_), IsEmpty());
  ASSERT_THAT(offers_, SizeIs(2));
  EXPECT_EQ(offers_[0].ticket.role, Role::kEndpoint);
  EXPECT_EQ(wire::UnpackAddress(offers_[1].ticket.peer), kClient);
  EXPECT_EQ(offers_[1].shared_key, lane::MakeChannelKey(77));
}

}  // namespace
}  // namespace capsule::pipeline
