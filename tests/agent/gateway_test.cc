// A packet thread, whose relays are played by the test.
#include <sys/socket.h>

#include <thread>

#include "base/temporary_directory.h"
#include "dataplane/packet_thread_fixture.h"
#include "lane/doorbell.h"
#include "lane/frames.h"
#include "lane/socket_directory.h"
#include "lane/tenant_lane.h"
#include "relay/link.h"
#include "relay/reach_proof.h"
#include "relay/tunnel.h"
#include "switch_limits/limits.h"

namespace capsule::dataplane {
namespace {

using relay::RecordType;

// A link with one stream.
class TestRelay {
 public:
  explicit TestRelay(Address address) : link_(relay::Side::kTenant, relay::OpenLinkSocket()) {
    const sockaddr_in name = address.ToSockaddr();
    std::ignore =
        connect(link_.descriptor(), reinterpret_cast<const sockaddr*>(&name), sizeof(name));
    EXPECT_EQ(AwaitRecord(), RecordType::kGreeting);
  }

  // Through a tunnel.
  TestRelay(Address address, const lane::Ticket& ticket)
      : link_(relay::Side::kTenant, FileDescriptor()) {
    FileDescriptor socket;
    tunnel_.emplace(
        relay::TunnelClient::Options{wire::PackAddress(address), {{1, 2}, ticket.secret}}, socket,
        Clock::now());
    link_.ReplaceSocket(std::move(socket));
    ServeUntil([&] { return type_.has_value() || link_.has_failed(); });
    type_.reset();
  }

  RecordType Open(const lane::VerifiedOffer& offer, uint64_t generation) {
    link_.AddRecord(
        RecordType::kOpen, 1,
        relay::LaneRequest{0, offer.ticket, generation,
                           SignStatement(offer.key, lane::Statement::kClaim, generation)});
    link_.SendNow();
    return AwaitRecord();
  }

  // Requires RecordType::kAccept from Open.
  void Start(relay::MirroredLane& lane, lane::RingPosition read_position) {
    lane.SetInputPosition(read_position);
    lane.StartOutput(acceptance_.position);
    link_.AddRecord(RecordType::kStart, 1, read_position);
    link_.AddLane(lane);
  }

  void ServeUntil(absl::FunctionRef<bool()> is_done) {
    for (const TimePoint deadline = Clock::now() + kTimeout; !is_done();) {
      ASSERT_LT(Clock::now(), deadline);
      if (tunnel_) tunnel_->Serve(Clock::now());
      pollfd request{link_.descriptor(), POLLIN, 0};
      if (poll(&request, 1, /*timeout=*/1) <= 0) continue;
      link_.Receive(buffer_, [&](relay::RecordHeader header, std::span<const Word> body) {
        acceptance_ = relay::ParseBody<relay::Acceptance>(body).value_or(acceptance_);
        type_ = header.type;
        return true;
      });
    }
  }

  RecordType AwaitRecord() {
    ServeUntil([&] { return type_.has_value(); });
    return std::exchange(type_, std::nullopt).value_or(RecordType{});
  }

  const relay::Acceptance& acceptance() const { return acceptance_; }
  bool has_record() const { return type_.has_value(); }
  relay::Link& link() { return link_; }

 private:
  relay::Link link_;
  std::optional<relay::TunnelClient> tunnel_;
  relay::Link::ReceiveBuffer buffer_ = {};
  std::optional<RecordType> type_;
  relay::Acceptance acceptance_ = {};
};

class GatewayTest : public PacketThreadTest {
 protected:
  GatewayTest() {
    RestartSwitch();
    mirror_.SetMemory(lane::Mapping(lane::CreateLaneFile(), 0), lane::CreateDoorbell(), 0);
    writer_ = lane::RingWriter(mirror_.mapping().to_switch());
    reader_ = lane::RingReader(mirror_.mapping().to_tenant());
  }

  // On a port that is free for both UDP and TCP.
  void RestartSwitch() {
    for (thread_.reset(); thread_ == nullptr;) {
      const FileDescriptor reservation = relay::OpenLinkSocket();
      sockaddr_in address = kLoopback.ToSockaddr();
      socklen_t size = sizeof(address);
      ASSERT_EQ(bind(reservation.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
      getsockname(reservation.get(), reinterpret_cast<sockaddr*>(&address), &size);
      thread_ = PacketThread::Start({.address = Address::FromSockaddr(address)}).value_or(nullptr);
    }
    thread_->SetLeaseDeadline(TimePoint::max());
    RunOnPacketThread([&](Pipeline& pipeline) {
      pipeline.Publish(bounds_);
      numbering_.sender_id = pipeline.OpenSender(bounds_.tenant_id);
    });
  }

  lane::VerifiedOffer RequestOffer() {
    wire::SendBuffer probe(thread_->local_address());
    probe.AppendControlRequest({.type = wire::RecordType::kProbe, .flags = wire::kLaneRequestFlag},
                               target_, {});
    client_->Send(probe);
    EXPECT_TRUE(client_->WaitUntilReadable(kTimeout));
    const lane::Offer offer =
        lane::ParseOffer(client_->Receive(receive_buffer_).front().bytes).value();
    return VerifyOffer(offer, thread_->local_address(), lane::MakeChannelKey(0)).value();
  }

  void WriteIncrement() {
    lane::WriteCapsule(writer_, 0, writer_.write_count(), target_, lane::kInlineProgram, {}, {},
                       increment_.bytes());
  }

  // Returns the counter.
  Word ReadReply(TestRelay& relay) {
    relay.link().SendNow();
    relay.ServeUntil([&] { return reader_.HasFrame(); });
    const lane::FrameHeader header = reader_.LoadHeader();
    const std::optional<wire::ReplyView> reply = lane::ParseReply(header, reader_.frame());
    reader_.Consume(header);
    return reply ? reply->results[0] : 0;
  }

  relay::MirroredLane mirror_{relay::Side::kTenant, 1};
  lane::RingWriter writer_;
  lane::RingReader reader_{{}};
};

TEST_F(GatewayTest, NextRelayGetsTheLostReplyAndRepeatsNoCapsule) {
  const lane::VerifiedOffer offer = RequestOffer();
  TestRelay stalled(thread_->local_address());
  ASSERT_EQ(stalled.Open(offer, 1), RecordType::kAccept);
  stalled.Start(mirror_, {});
  WriteIncrement();
  stalled.link().SendNow();
  // The reply arrives, but not in the tenant's memory.
  stalled.ServeUntil([&] { return reader_.HasFrame(); });
  lane::StoreHeader(const_cast<Word*>(reader_.frame()), 0);

  TestRelay next(thread_->local_address());
  ASSERT_EQ(next.Open(offer, 2), RecordType::kAccept);
  WriteIncrement();
  stalled.link().SendNow();
  stalled.link().RemoveLane(mirror_);
  EXPECT_EQ(stalled.AwaitRecord(), RecordType::kEnd);
  next.Start(mirror_, reader_.GetPosition());
  EXPECT_EQ(ReadReply(next), 1);
  EXPECT_EQ(ReadReply(next), 2);
  EXPECT_EQ(Increment().results[0], 3);
  EXPECT_EQ(TestRelay(thread_->local_address()).Open(offer, 2), RecordType::kEnd);
}

TEST_F(GatewayTest, KeepsALaneWhoseFirstRelayEndsBeforeItsStart) {
  const lane::VerifiedOffer offer = RequestOffer();
  ASSERT_EQ(TestRelay(thread_->local_address()).Open(offer, 1), RecordType::kAccept);
  // The tenant writes as soon as it has the grant.
  WriteIncrement();
  std::this_thread::sleep_for(10 * kRemoteLaneCheckInterval);

  TestRelay next(thread_->local_address());
  ASSERT_EQ(next.Open(offer, 2), RecordType::kAccept);
  next.Start(mirror_, {});
  EXPECT_EQ(ReadReply(next), 1);
}

TEST_F(GatewayTest, AnswersAChallengeBeforeOrAfterTheAgentSendsItsSecret) {
  TestRelay agent(thread_->local_address());
  TestRelay early_tenant(thread_->local_address());
  const relay::ReachSecret secret = {1};
  const relay::Challenge challenge = relay::ComputeChallenge(secret);
  early_tenant.link().AddRecord(RecordType::kChallenge, 0, challenge);
  // The refusal follows the challenge, and shows that the switch has read it.
  ASSERT_EQ(early_tenant.Open({}, /*generation=*/2), RecordType::kEnd);
  agent.link().AddRecord(RecordType::kSecret, 0, secret);
  agent.link().AddRecord(RecordType::kSecret, 0, relay::ReachSecret{2});
  ASSERT_EQ(agent.Open({}, /*generation=*/2), RecordType::kEnd);
  EXPECT_EQ(early_tenant.AwaitRecord(), RecordType::kSecret);

  const FileDescriptor connection =
      relay::ConnectLinkSocket(wire::PackAddress(thread_->local_address()));
  std::optional<relay::ReachSecret> answer;
  agent.ServeUntil(
      [&] { return (answer = relay::FetchReachSecret(connection, challenge)).has_value(); });
  EXPECT_EQ(answer, secret);
}

TEST_F(GatewayTest, KeepsALaneWhoseTenantAbandonsALaterRequest) {
  const lane::VerifiedOffer offer = RequestOffer();
  ASSERT_EQ(TestRelay(thread_->local_address()).Open(offer, 1), RecordType::kAccept);
  TestRelay abandoned(thread_->local_address());
  ASSERT_EQ(abandoned.Open(offer, 2), RecordType::kAccept);
  abandoned.link().AddRecord(RecordType::kEnd, 1);
  abandoned.link().SendNow();
  ASSERT_EQ(abandoned.AwaitRecord(), RecordType::kEnd);
  EXPECT_EQ(TestRelay(thread_->local_address()).Open(offer, 3), RecordType::kAccept);
}

TEST_F(GatewayTest, LaneContinuesThroughATunnel) {
  const lane::VerifiedOffer offer = RequestOffer();
  EXPECT_TRUE(TestRelay(thread_->local_address(), offer.ticket).link().has_failed())
      << "without a lane";
  TestRelay blocked(thread_->local_address());
  ASSERT_EQ(blocked.Open(offer, 1), RecordType::kAccept);
  blocked.Start(mirror_, {});
  WriteIncrement();
  ASSERT_EQ(ReadReply(blocked), 1);
  for (int count = 0; count < 100; ++count) WriteIncrement();
  blocked.link().SendNow();

  TestRelay next(thread_->local_address(), offer.ticket);
  ASSERT_EQ(next.Open(offer, 2), RecordType::kAccept);
  next.Start(mirror_, reader_.GetPosition());
  for (int count = 0; count < 100; ++count) WriteIncrement();
  for (Word value = 2; value <= 201; ++value) ASSERT_EQ(ReadReply(next), value);
  EXPECT_EQ(Increment().results[0], 202);
}

TEST_F(GatewayTest, TunnelNeedsTheSwitchIdAndSendsOneDatagramForEachRequestUntilThen) {
  const lane::VerifiedOffer offer = RequestOffer();
  ASSERT_EQ(TestRelay(thread_->local_address()).Open(offer, 1), RecordType::kAccept);
  struct {
    relay::TunnelHeader header;
    relay::TicketSecret secret;
  } request{{.type = relay::TunnelHeader::Type::kRequest, .relay_id = 7}, offer.ticket.secret};
  const wire::Datagram datagram{thread_->local_address(), std::as_bytes(std::span(&request, 1))};
  client_->SendDatagram(datagram);
  request.header.type = relay::TunnelHeader::Type::kSegment;
  client_->SendDatagram(datagram);
  ASSERT_TRUE(client_->WaitUntilReadable(kTimeout));
  const std::span<const wire::Datagram> answers = client_->Receive(receive_buffer_);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_LE(answers[0].bytes.size(), datagram.bytes.size());
  EXPECT_FALSE(client_->WaitUntilReadable(std::chrono::milliseconds(100)));
}

TEST_F(GatewayTest, RefusesATicketThatItHasNotIssued) {
  for (const bool changes_secret : {false, true}) {
    lane::VerifiedOffer offer = RequestOffer();
    changes_secret ? ++offer.ticket.secret[1] : ++offer.ticket.tenant_id;
    EXPECT_EQ(TestRelay(thread_->local_address()).Open(offer, 1), RecordType::kEnd);
  }
}

TEST_F(GatewayTest, EveryRequestNeedsTheKeyOfItsLane) {
  const lane::VerifiedOffer offer = RequestOffer();
  lane::VerifiedOffer without_key = offer;
  without_key.key = {};
  for (const uint64_t generation : {1, 2}) {
    EXPECT_EQ(TestRelay(thread_->local_address()).Open(without_key, generation), RecordType::kEnd);
    TestRelay relay(thread_->local_address());
    ASSERT_EQ(relay.Open(offer, generation), RecordType::kAccept);
    EXPECT_EQ(relay.acceptance().signature,
              SignStatement(offer.key, lane::Statement::kGrant, generation));
  }
}

TEST_F(GatewayTest, EndsALaneThatGetsMoreFramesThanItsRingHolds) {
  TestRelay relay(thread_->local_address());
  ASSERT_EQ(relay.Open(RequestOffer(), 1), RecordType::kAccept);
  relay.Start(mirror_, {});
  // The switch reads no more once the unreleased replies have filled their ring.
  relay.ServeUntil([&] {
    for (int count = 0; count < 100 && writer_.write_count() - mirror_.output_frame_number() < 100;
         ++count) {
      mirror_.mapping().to_switch().control->released_count = mirror_.output_frame_number();
      if (writer_.HasRoom()) WriteIncrement();
    }
    relay.link().SendNow();
    return relay.has_record();
  });
  EXPECT_EQ(relay.AwaitRecord(), RecordType::kEnd);
}

TEST_F(GatewayTest, ExecutesTheLastFramesOfATenantThatLeavesAndReleasesItsLane) {
  TestRelay relay(thread_->local_address());
  ASSERT_EQ(relay.Open(RequestOffer(), 1), RecordType::kAccept);
  relay.Start(mirror_, {});
  WriteIncrement();
  ASSERT_EQ(ReadReply(relay), 1);
  relay.ServeUntil([&] { return thread_->GetLaneCount() == 1; });
  WriteIncrement();
  relay.link().SendNow();
  relay.link().AddRecord(RecordType::kEnd, 1);
  relay.link().SendNow();
  relay.ServeUntil([&] { return thread_->GetLaneCount() == 0; });
  EXPECT_EQ(Increment().results[0], 3);
}

TEST_F(GatewayTest, StoppingSwitchSendsACloseFrame) {
  TestRelay relay(thread_->local_address());
  ASSERT_EQ(relay.Open(RequestOffer(), 1), RecordType::kAccept);
  relay.Start(mirror_, {});
  WriteIncrement();
  ASSERT_EQ(ReadReply(relay), 1);
  thread_.reset();
  relay.ServeUntil([&] { return reader_.HasFrame(); });
  const auto position = lane::ParseClose(reader_.LoadHeader(), reader_.frame());
  EXPECT_EQ(position.value_or(lane::RingPosition()).frame_number, 1);
  EXPECT_TRUE(writer_.IsClosing());
}

TEST_F(GatewayTest, ContainerFindsTheSwitchInTheSocketDirectory) {
  const TemporaryDirectory directory;
  setenv("CAPSULE_SOCKET_DIRECTORY", directory.path().c_str(), /*replace=*/1);
  RestartSwitch();
  lane::VerifiedOffer offer = RequestOffer();
  // As in another network namespace, the abstract name does not exist.
  ++offer.socket_name;
  const auto lane = lane::TenantLane::Connect(offer);
  unsetenv("CAPSULE_SOCKET_DIRECTORY");
  ASSERT_NE(lane, nullptr);
  pollfd request{lane->connection_descriptor(), POLLIN, 0};
  ASSERT_EQ(poll(&request, 1, kTimeout / std::chrono::milliseconds(1)), 1);
  EXPECT_EQ(lane->Attach(), lane::TenantLane::AttachResult::kAttached);
  thread_.reset();
  EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
}

}  // namespace
}  // namespace capsule::dataplane
