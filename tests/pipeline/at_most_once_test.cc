// Sender IDs, repeated datagrams, and the requests of endpoints.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pipeline/test_switch.h"

namespace capsule::pipeline {
namespace {

using namespace std::chrono_literals;
using enum ReplyStatus;
using testing::ElementsAre;
using testing::IsEmpty;
using Bytes = std::vector<std::byte>;

class AtMostOnceTest : public testing::TestWithParam<uint32_t> {
 protected:
  AtMostOnceTest() {
    pipeline_.SetTime(TimePoint(1s), 0);
    pipeline_.Publish(bounds_);
    numbering_.sender_id = pipeline_.OpenSender(bounds_.tenant_id);
  }

  Bytes MakeDatagram(const Program& program, uint8_t flags = 0) {
    buffer_.Clear();
    buffer_.AppendCapsule(target_, numbering_.next_sequence, program, {}, {}, flags);
    return ToVector(buffer_.bytes());
  }

  Output Deliver(std::span<const std::byte> datagram, Address source = kClient) {
    switch_.SubmitUnchanged(datagram, source);
    return switch_.TakeOutput();
  }

  ReplyStatus GetStatus(const Bytes& datagram) {
    return Deliver(datagram).replies.at(0).header.status;
  }
  Word GetTotal() { return switch_.GetWord(bounds_, 0, 0); }

  Output SendRelay(const std::vector<Word>& arguments) {
    buffer_.Clear();
    buffer_.AppendControlRequest({.type = wire::RecordType::kRelay, .request_id = 5}, target_,
                                 arguments);
    return Deliver(buffer_.bytes(), kEndpoint);
  }

  const std::string increment_source_ = ".array a\n.result total\nadd_fetch total, a[0], 1\n";
  const Program increment_ = AssembleOrAbort(increment_source_);
  const Program forward_ = AssembleOrAbort(increment_source_ + "forward 0");
  Bounds bounds_ = MakeBounds(1, 1, 10);
  wire::Target target_ = GetTarget(bounds_);
  TestSwitch switch_{{.min_group_size = GetParam(),
                      .sender_limits = {.tenant_window_count = 1, .tenant_chunk_count = 8}}};
  Pipeline& pipeline_ = switch_.pipeline();
  wire::SendBuffer buffer_;
  wire::Numbering& numbering_ = buffer_.numbering();
};

INSTANTIATE_TEST_SUITE_P(MinGroupSizes, AtMostOnceTest, testing::ValuesIn(kMinGroupSizes));

TEST_P(AtMostOnceTest, CapsuleWithoutASenderIdOnlyObtainsOne) {
  numbering_.sender_id = 0;
  const Reply reply = Deliver(MakeDatagram(increment_)).replies.at(0);
  EXPECT_EQ(reply.header.status, kUnknownSender);
  EXPECT_EQ(GetTotal(), 0);
  target_.token = {};
  EXPECT_EQ(GetStatus(MakeDatagram(increment_)), kAccessDenied);
  target_ = GetTarget(bounds_);
  numbering_.sender_id = reply.results.at(0);
  EXPECT_EQ(GetStatus(MakeDatagram(increment_)), kOk);
}

TEST_P(AtMostOnceTest, CopyGetsTheFirstReplyAtItsOwnAddressWhileTheFirstIsInFlight) {
  const Bytes datagram = MakeDatagram(increment_, wire::kTraceFlag);
  switch_.SubmitUnchanged(datagram);
  const Address rebound{kClient.ip, 4001};
  const Output output = Deliver(datagram, rebound);
  ASSERT_EQ(output.replies.size(), 2);
  EXPECT_EQ(output.replies[1].destination, rebound);
  EXPECT_THAT(output.replies[1].results, ElementsAre(1));
  EXPECT_EQ(output.replies[1].trace, output.replies[0].trace);
  EXPECT_EQ(GetTotal(), 1);
}

TEST_P(AtMostOnceTest, CopyAfterAMoveRepeatsTheForwardInsteadOfRedirecting) {
  const Bytes datagram = MakeDatagram(forward_);
  const Output first = Deliver(datagram);
  bounds_.state = ServingState::kMoved;
  pipeline_.Publish(bounds_);
  pipeline_.SetTime(TimePoint(2s), 0);
  const Output second = Deliver(datagram);
  EXPECT_EQ(second.datagrams.at(0).bytes, first.datagrams.at(0).bytes);
  EXPECT_EQ(second.replies.at(0).header.status, kDuplicate);
}

TEST_P(AtMostOnceTest, FormerSwitchRepeatsAndRelaysOnlyUntilItsForwardingLeaseEnds) {
  const Bytes datagram = MakeDatagram(forward_);
  ASSERT_EQ(Deliver(datagram).forwards.size(), 1);
  bounds_.state = ServingState::kMoved;
  bounds_.forwarding_expiry = TimePoint(2s);
  pipeline_.Publish(bounds_);
  target_.token = wire::MakeEndpointToken(target_.token, wire::DeriveForwardSecret(target_.token));
  for (const TimePoint now : {TimePoint(2s) - 1ns, TimePoint(2s), TimePoint(4s)}) {
    pipeline_.SetTime(now, 0);
    const size_t expected_count = now < bounds_.forwarding_expiry ? 1 : 0;
    EXPECT_EQ(Deliver(datagram).forwards.size(), expected_count);
    EXPECT_EQ(SendRelay({wire::PackAddress(kClient), 3}).datagrams.size(), expected_count);
  }
}

TEST_P(AtMostOnceTest, FormerSwitchRepeatsAReplyOnlyUntilItsForwardingLeaseEnds) {
  const Bytes datagram = MakeDatagram(increment_);
  ASSERT_EQ(GetStatus(datagram), kOk);
  bounds_.state = ServingState::kMoved;
  bounds_.forwarding_expiry = TimePoint(2s);
  pipeline_.Publish(bounds_);
  pipeline_.SetTime(TimePoint(2s) - 1ns, 0);
  EXPECT_EQ(GetStatus(datagram), kOk);
  pipeline_.SetTime(TimePoint(2s), 0);
  EXPECT_EQ(GetStatus(datagram), kDuplicate);
  EXPECT_EQ(GetStatus(MakeDatagram(increment_)), kMoved);
}

TEST_P(AtMostOnceTest, CopyOfARefusedDatagramStaysRefused) {
  pipeline_.Remove(1);
  const Bytes unknown = MakeDatagram(increment_);
  EXPECT_EQ(GetStatus(unknown), kUnknownAllocation);
  pipeline_.Publish(bounds_);
  pipeline_.set_holds_lease(false);
  const Bytes unleased = MakeDatagram(increment_);
  EXPECT_EQ(GetStatus(unleased), kNoLease);
  pipeline_.set_holds_lease(true);
  EXPECT_EQ(GetStatus(unknown), kUnknownAllocation);
  EXPECT_EQ(GetStatus(unleased), kNoLease);
  EXPECT_EQ(GetTotal(), 0);
}

TEST_P(AtMostOnceTest, CopyOfAnExecutedDatagramIsNeverCalledUnexecuted) {
  const Bytes datagram = MakeDatagram(increment_);
  EXPECT_EQ(GetStatus(datagram), kOk);
  pipeline_.set_holds_lease(false);
  EXPECT_EQ(GetStatus(datagram), kDuplicate);
  pipeline_.set_holds_lease(true);
  ++bounds_.epoch;
  pipeline_.Publish(bounds_);
  EXPECT_EQ(GetStatus(datagram), kDuplicate);
  pipeline_.Remove(1);
  EXPECT_EQ(GetStatus(datagram), kDuplicate);
  pipeline_.OpenSender(bounds_.tenant_id);
  EXPECT_EQ(GetStatus(datagram), kUnknownSender);
}

TEST_P(AtMostOnceTest, CopyWhoseReplyIsGoneIsRefused) {
  for (const bool acknowledges : {false, true}) {
    const Bytes datagram = MakeDatagram(increment_);
    Deliver(datagram);
    for (int count = 0; count < 300; ++count) {
      if (acknowledges) numbering_.first_unacknowledged = numbering_.next_sequence;
      Deliver(MakeDatagram(increment_));
      EXPECT_EQ(GetStatus(datagram), acknowledges || count >= 7 ? kTooOld : kOk) << count;
    }
  }
  EXPECT_EQ(GetTotal(), 602);
}

TEST_P(AtMostOnceTest, RestartedSwitchRefusesTheSendersOfItsPredecessor) {
  TestSwitch successor;
  successor.pipeline().SetTime(TimePoint(5s), 0);
  successor.pipeline().Publish(bounds_);
  successor.pipeline().OpenSender(bounds_.tenant_id);
  successor.pipeline().SetTime(TimePoint(7s), 0);
  successor.SubmitUnchanged(MakeDatagram(increment_));
  const wire::ReplyHeader reply = successor.TakeOnlyReply().header;
  EXPECT_EQ(reply.status, kUnknownSender);
  EXPECT_EQ(reply.version, 2'000'000);
  EXPECT_EQ(successor.CountNonzeroWords(), 0);
}

TEST_P(AtMostOnceTest, RepeatedAnswersHaveARateLimitOfTheirOwn) {
  Access access = *bounds_.access;
  access.max_packets_per_s = 100;
  bounds_.access = std::make_shared<Access>(access);
  pipeline_.Publish(bounds_);
  const Bytes datagram = MakeDatagram(increment_);
  for (int count = 0; count < 3000; ++count) switch_.SubmitUnchanged(datagram);
  EXPECT_EQ(switch_.TakeOutput().replies.size(), 1 + Pipeline::kMinOverheadPerS / 10);
  EXPECT_EQ(GetStatus(MakeDatagram(increment_)), kOk);
}

TEST_P(AtMostOnceTest, RelayNeedsTheSecretAndAClientInTheAllowedNetworks) {
  target_.token = wire::MakeEndpointToken(target_.token, wire::DeriveForwardSecret(target_.token));
  EXPECT_EQ(GetStatus(MakeDatagram(increment_)), kAccessDenied);
  const Reply reply = SendRelay({wire::PackAddress(kClient), 3, 42}).replies.at(0);
  EXPECT_EQ(reply.destination, kClient);
  EXPECT_EQ(reply.header.flags, wire::kEndpointFlag);
  EXPECT_EQ(reply.header.version, 3);
  EXPECT_THAT(reply.results, ElementsAre(42));
  EXPECT_THAT(SendRelay({wire::PackAddress({0x0a000001, 53}), 3}).datagrams, IsEmpty());
  EXPECT_THAT(SendRelay({wire::PackAddress(kClient)}).datagrams, IsEmpty());
  target_.token = {};
  EXPECT_EQ(SendRelay({wire::PackAddress(kClient), 3}).replies.at(0).destination, kEndpoint);
}

TEST_P(AtMostOnceTest, DatagramAboveTheLimitIsMalformed) {
  Bytes datagram = MakeDatagram(increment_);
  datagram.resize(kMaxDatagramBytes + 1);
  EXPECT_THAT(Deliver(datagram).datagrams, IsEmpty());
  EXPECT_EQ(pipeline_.counters(), CapsuleCounts{.malformed = 1});
}

TEST_P(AtMostOnceTest, Version1CapsuleIsRefusedInVersion1) {
  Bytes datagram = MakeDatagram(increment_);
  const auto records = datagram.begin() + sizeof(wire::DatagramHeader);
  datagram.erase(records, records + sizeof(wire::SenderRecord));
  new (datagram.data())
      wire::DatagramHeader{.version = 1, .size = static_cast<uint16_t>(datagram.size())};
  switch_.SubmitUnchanged(datagram);
  const Bytes answer = switch_.TakeDatagrams().at(0).bytes;
  const wire::ReplyView reply = wire::RecordReader(answer, /*version=*/1).ReadReply().value();
  EXPECT_EQ(reply.header->status, kUnsupportedVersion);
  EXPECT_EQ(reply.header->request_id, 1);
  EXPECT_EQ(GetTotal(), 0);
}

TEST_P(AtMostOnceTest, CopyIsNotForwardedToARemovedEndpoint) {
  const Bytes datagram = MakeDatagram(forward_);
  ASSERT_EQ(Deliver(datagram).forwards.size(), 1);
  auto access = std::make_shared<Access>(*bounds_.access);
  access->endpoints = {Address{}};
  bounds_.access = access;
  pipeline_.Publish(bounds_);
  const Output output = Deliver(datagram);
  EXPECT_THAT(output.forwards, IsEmpty());
  EXPECT_EQ(output.replies.at(0).header.status, kDuplicate);
}

TEST_P(AtMostOnceTest, HandoverDatagramMayExceedTheLimit) {
  struct Receiver final : HandoverReceiver {
    bool HandleDatagram(const HandoverHeader& /*header*/, std::span<const std::byte> payload,
                        Pipeline& /*pipeline*/) override {
      payload_size = payload.size();
      return true;
    }
    size_t payload_size = 0;
  };
  const auto receiver = std::make_shared<Receiver>();
  bounds_.handover_receiver = receiver;
  pipeline_.Publish(bounds_);
  Bytes datagram(sizeof(HandoverHeader) + 32768);
  new (datagram.data()) HandoverHeader{.allocation_id = bounds_.allocation_id};
  Deliver(datagram);
  EXPECT_EQ(receiver->payload_size, 32768);
  EXPECT_EQ(pipeline_.counters(), CapsuleCounts());
}

}  // namespace
}  // namespace capsule::pipeline
