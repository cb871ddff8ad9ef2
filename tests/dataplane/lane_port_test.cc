// The lanes of a running packet thread, from a tenant that speaks the format itself.
#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <deque>
#include <thread>

#include "base/process.h"
#include "dataplane/allocation_counter.h"
#include "dataplane/lane_server.h"
#include "dataplane/packet_thread_fixture.h"
#include "dataplane/queue_delay_sampler.h"
#include "lane/tenant_lane.h"
#include "pipeline/test_lane.h"
#include "support/test_helpers.h"
#include "switch_limits/limits.h"

namespace capsule::dataplane {
namespace {

using lane::FrameType;
using pipeline::ReceivedFrame;
using testing::ElementsAre;

bool WaitUntilReadable(int descriptor) {
  pollfd request{descriptor, POLLIN, 0};
  return poll(&request, 1, kTimeout / std::chrono::milliseconds(1)) == 1;
}

FileDescriptor SendClaimWithDescriptor(const lane::VerifiedOffer& offer,
                                       const FileDescriptor& descriptor) {
  FileDescriptor connection(socket(AF_UNIX, SOCK_SEQPACKET, 0));
  sockaddr_un name{AF_UNIX, {}};
  const char* end = fmt::format_to(&name.sun_path[1], "capsule-lanes-{:016x}", offer.socket_name);
  EXPECT_EQ(connect(connection.get(), reinterpret_cast<sockaddr*>(&name),
                    end - reinterpret_cast<char*>(&name)),
            0);
  lane::Claim claim = offer.MakeClaim();
  iovec data{&claim, sizeof(claim)};
  alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(int))] = {};
  const msghdr header{nullptr, 0, &data, 1, control, sizeof(control), 0};
  cmsghdr* const rights = CMSG_FIRSTHDR(&header);
  rights->cmsg_len = CMSG_LEN(sizeof(int));
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  const int value = descriptor.get();
  std::memcpy(CMSG_DATA(rights), &value, sizeof(value));
  EXPECT_EQ(sendmsg(connection.get(), &header, 0), sizeof(claim));
  return connection;
}

class RawLane {
 public:
  explicit RawLane(const lane::VerifiedOffer& offer) : lane_(lane::TenantLane::Connect(offer)) {
    WaitUntilReadable(lane_->connection_descriptor());
    if (lane_->Attach() != lane::TenantLane::AttachResult::kAttached) return;
    writer_ = lane::RingWriter(lane_->to_switch());
    reader_.emplace(lane_->to_tenant());
    epoll_event event{lane::kTenantDoorbellEvents, {}};
    epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, lane_->doorbell_descriptor(), &event);
  }

  bool is_attached() const { return reader_.has_value(); }
  lane::RingWriter& writer() { return writer_; }
  lane::TenantLane& lane() { return *lane_; }

  void Flush() {
    lane::FenceRings();
    if (writer_.TakeDoorbellRequest()) lane_->WakeSwitch();
  }
  // Returns false if the ring is full.
  bool SendCapsule(const wire::Target& target, const Program& program, uint8_t flags = 0) {
    if (!writer_.HasRoom()) return false;
    lane::WriteCapsule(writer_, flags, writer_.write_count(), target, lane::kInlineProgram, {}, {},
                       program.bytes());
    Flush();
    return true;
  }
  // Sleeps until there are frames. Returns none after a timeout.
  std::vector<ReceivedFrame> Receive() {
    for (epoll_event event;;) {
      reader_->RequestDoorbell();
      lane::FenceRings();
      if (reader_->HasFrame()) return pipeline::ReceiveFrames(*reader_);
      if (epoll_wait(epoll_.get(), &event, 1, kTimeout / std::chrono::milliseconds(1)) == 0)
        return {};
    }
  }

 private:
  const std::unique_ptr<lane::TenantLane> lane_;
  const FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  lane::RingWriter writer_;
  std::optional<lane::RingReader> reader_;
};

class LanePortTest : public PacketThreadTest {
 protected:
  LanePortTest() { thread_->SetLeaseDeadline(TimePoint::max()); }

  lane::VerifiedOffer RequestOffer(lane::Role role = lane::Role::kChannel) {
    wire::SendBuffer buffer(thread_->local_address());
    buffer.AppendControlRequest(
        {.type = wire::RecordType::kProbe, .flags = wire::kLaneRequestFlag | wire::kEndpointFlag},
        target_, {});
    client_->Send(buffer);
    while (client_->WaitUntilReadable(kTimeout)) {
      for (const wire::Datagram& datagram : client_->Receive(receive_buffer_)) {
        const std::optional<lane::Offer> offer = lane::ParseOffer(datagram.bytes);
        if (!offer || offer->ticket.role != role) continue;
        const lane::Key key =
            role == lane::Role::kChannel ? lane::MakeChannelKey(0) : target_.token;
        return VerifyOffer(*offer, datagram.peer, key).value();
      }
    }
    return {};
  }
  std::vector<Word> RunIncrement(RawLane& channel) {
    channel.SendCapsule(target_, increment_);
    return channel.Receive().at(0).results;
  }
  bool WaitForLaneCount(uint32_t count) {
    return WaitUntil([&] { return thread_->GetLaneCount() == count; });
  }
};

TEST_F(LanePortTest, DoorbellsWakeBothSides) {
  RawLane channel(RequestOffer());
  for (Word count = 1; count <= 2000; ++count) {
    // The lane leaves the scan.
    if (count % 1000 == 0) std::this_thread::sleep_for(3 * kLaneIdleCheckInterval);
    ASSERT_THAT(RunIncrement(channel), ElementsAre(count, count));
  }
  EXPECT_TRUE(WaitUntil([&] { return channel.writer().GetReleasedCount() == 2000; }));
}

TEST_F(LanePortTest, RefusesWithoutALease) {
  RawLane channel(RequestOffer());
  thread_->SetLeaseDeadline(Clock::now());
  channel.SendCapsule(target_, increment_);
  EXPECT_EQ(channel.Receive().at(0).reply.status, ReplyStatus::kNoLease);
  thread_->SetLeaseDeadline(TimePoint::max());
  EXPECT_THAT(RunIncrement(channel), ElementsAre(1, 1));
}

TEST_F(LanePortTest, LosesNoAnswerWhileTheLeaseEndsAndReturns) {
  RawLane channel(RequestOffer());
  const std::jthread renewer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      thread_->SetLeaseDeadline(Clock::now() + std::chrono::microseconds(20));
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  });
  Word executed_count = 0;
  for (uint32_t answer_count = 0; answer_count < 20000;) {
    while (channel.writer().write_count() < answer_count + 100)
      channel.SendCapsule(target_, increment_);
    const std::vector<ReceivedFrame> frames = channel.Receive();
    ASSERT_FALSE(frames.empty());
    for (const ReceivedFrame& frame : frames) {
      ++answer_count;
      if (frame.reply.status == ReplyStatus::kNoLease) continue;
      ASSERT_EQ(frame.results.at(0), ++executed_count);
    }
  }
}

TEST_F(LanePortTest, ATicketWorksOnce) {
  lane::VerifiedOffer offer = RequestOffer();
  EXPECT_TRUE(RawLane(offer).is_attached());
  EXPECT_FALSE(RawLane(offer).is_attached());
  ++offer.ticket.secret[1];
  EXPECT_FALSE(RawLane(offer).is_attached());
}

TEST_F(LanePortTest, ATicketIsUselessWithoutItsKey) {
  const lane::VerifiedOffer offer = RequestOffer(lane::Role::kEndpoint);
  lane::VerifiedOffer without_key = offer;
  without_key.key = {};
  const FileDescriptor connection = lane::Connect(offer.socket_name, without_key.MakeClaim());
  ASSERT_TRUE(WaitUntilReadable(connection.get()));
  EXPECT_FALSE(lane::ReceiveGrant(connection));
  EXPECT_TRUE(RawLane(offer).is_attached());
}

TEST_F(LanePortTest, AnUnreadGrantCountsAgainstItsTenantUntilTheSocketIsClosed) {
  const lane::VerifiedOffer offer = RequestOffer();
  std::vector<FileDescriptor> connections;
  while (connections.size() < LaneServer::kMaxLanesPerTenant) {
    const lane::VerifiedOffer next = RequestOffer();
    connections.push_back(lane::Connect(next.socket_name, next.MakeClaim()));
    ASSERT_TRUE(WaitUntilReadable(connections.back().get()));
    shutdown(connections.back().get(), SHUT_RDWR);
    // Within Pipeline::kMaxLaneOffersPerS.
    std::this_thread::sleep_for(std::chrono::milliseconds(3));
  }
  EXPECT_FALSE(RawLane(offer).is_attached());
  client_->Receive(receive_buffer_);
  connections.clear();
  EXPECT_TRUE(WaitUntil([&] {
    wire::SendBuffer probe(thread_->local_address());
    probe.AppendControlRequest({.type = wire::RecordType::kProbe, .flags = wire::kLaneRequestFlag},
                               target_, {});
    client_->Send(probe);
    return client_->WaitUntilReadable(std::chrono::milliseconds(10));
  }));
}

TEST_F(LanePortTest, ADescriptorThatBlocksWhenClosedDelaysNoOtherLane) {
  // The last close of `sender` waits until `listener` is closed.
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address = kLoopback.ToSockaddr();
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  ASSERT_EQ(bind(listener.get(), name, size) | listen(listener.get(), 1), 0);
  ASSERT_EQ(getsockname(listener.get(), name, &size), 0);
  FileDescriptor sender(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(connect(sender.get(), name, size), 0);
  for (const std::vector<char> data(1 << 20);
       send(sender.get(), data.data(), data.size(), MSG_DONTWAIT) > 0;) {
  }
  const linger option{1, /*l_linger=*/100};
  ASSERT_EQ(setsockopt(sender.get(), SOL_SOCKET, SO_LINGER, &option, sizeof(option)), 0);
  {
    const FileDescriptor connection = SendClaimWithDescriptor(RequestOffer(), sender);
    ASSERT_TRUE(WaitForLaneCount(1));
    sender = FileDescriptor();
  }
  ASSERT_TRUE(WaitForLaneCount(0));
  RawLane channel(RequestOffer());
  ASSERT_TRUE(channel.is_attached());
  EXPECT_THAT(RunIncrement(channel), ElementsAre(1, 1));
}

TEST_F(LanePortTest, KeepsTheRepliesOfAClosedLaneUntilItsTenantDisconnects) {
  RawLane channel(RequestOffer());
  ASSERT_TRUE(WaitForLaneCount(1));
  constexpr size_t kCapsuleCount = 1500;
  const Program reply = pipeline::AssembleOrAbort("reply");
  for (size_t count = 0; count < kCapsuleCount; ++count)
    ASSERT_TRUE(channel.SendCapsule(target_, reply));
  channel.writer().Publish(lane::FrameHeader(FrameType::kReply), 1);
  channel.Flush();
  ASSERT_TRUE(WaitForLaneCount(0));
  EXPECT_EQ(channel.Receive().size(), kCapsuleCount + 1);
  channel.lane().Disconnect();
  EXPECT_TRUE(WaitUntil([&] { return !lane::RingReader(channel.lane().to_tenant()).HasFrame(); }));
}

TEST_F(LanePortTest, RelaysBetweenAnEndpointAndAChannel) {
  RawLane endpoint(RequestOffer(lane::Role::kEndpoint));
  RawLane channel(RequestOffer());
  ASSERT_TRUE(WaitForLaneCount(2));
  const Program forward = pipeline::AssembleOrAbort("forward 0");
  channel.SendCapsule(target_, forward);
  lane::WriteEndpointReply(endpoint.writer(), FrameType::kEndpointReply, 0,
                           endpoint.Receive().at(0).fields, {{7}}, {});
  endpoint.Flush();
  EXPECT_THAT(channel.Receive().at(0).results, ElementsAre(7));

  endpoint.lane().Disconnect();
  ASSERT_TRUE(WaitForLaneCount(1));
  channel.SendCapsule(target_, forward);
  EXPECT_EQ(channel.Receive().at(0).reply.status, ReplyStatus::kNeedsUdp);
}

TEST_F(LanePortTest, RepliesOfABackloggedTenantPrecedeItsNewCapsules) {
  RawLane endpoint(RequestOffer(lane::Role::kEndpoint));
  RawLane channel(RequestOffer());
  ASSERT_TRUE(WaitForLaneCount(2));
  channel.SendCapsule(target_, pipeline::AssembleOrAbort("forward 0"));
  const lane::EndpointFrame fields = endpoint.Receive().at(0).fields;
  const Program reply = pipeline::AssembleOrAbort("reply");
  // The thread usually sleeps until the doorbells. If it does not, the replies are first anyway.
  std::this_thread::sleep_for(std::chrono::milliseconds(5));
  constexpr size_t kCount = 1000;
  for (size_t count = 0; count < kCount; ++count) {
    lane::WriteEndpointReply(endpoint.writer(), FrameType::kEndpointReply, 0, fields, {{7}}, {});
  }
  for (size_t count = 0; count < kCount; ++count) {
    lane::WriteCapsule(channel.writer(), 0, count, target_, lane::kInlineProgram, {}, {},
                       reply.bytes());
  }
  endpoint.Flush();
  channel.Flush();
  size_t relayed_count = 0;
  size_t overtaking_count = 0;
  while (relayed_count < kCount) {
    const std::vector<ReceivedFrame> frames = channel.Receive();
    ASSERT_FALSE(frames.empty());
    for (const ReceivedFrame& frame : frames) {
      if (relayed_count < kCount) ++(frame.results.empty() ? overtaking_count : relayed_count);
    }
  }
  EXPECT_LT(overtaking_count, kCount / 2);
}

TEST_F(LanePortTest, ExecutesTheFramesOfATenantThatHasEnded) {
  const Program add = pipeline::AssembleOrAbort(".array a\n.local x\nadd_fetch x, a[0], 1\ndrop");
  {
    RawLane channel(RequestOffer());
    ASSERT_TRUE(WaitForLaneCount(1));
    for (int count = 0; count < 1000; ++count)
      ASSERT_TRUE(channel.SendCapsule(target_, add, lane::kOneWayFlag));
  }
  ASSERT_TRUE(WaitForLaneCount(0));
  RawLane channel(RequestOffer());
  EXPECT_THAT(RunIncrement(channel), ElementsAre(1001, 1));
}

TEST_F(LanePortTest, ALaneThatIsNotReadBlocksNoOtherAndLosesNothing) {
  RawLane stopped(RequestOffer());
  RawLane other(RequestOffer());
  const Program reply = pipeline::AssembleOrAbort("reply");
  // More than the ring to the tenant holds.
  constexpr size_t kCapsuleCount = 4000;
  for (size_t count = 0; count < kCapsuleCount; ++count) {
    while (!stopped.SendCapsule(target_, reply)) std::this_thread::yield();
  }
  EXPECT_THAT(RunIncrement(other), ElementsAre(1, 1));
  for (size_t count = 0; count < kCapsuleCount;) {
    const std::vector<ReceivedFrame> frames = stopped.Receive();
    ASSERT_FALSE(frames.empty());
    for (const ReceivedFrame& frame : frames) ASSERT_EQ(frame.reply.request_id, count++);
  }
}

TEST_F(LanePortTest, AMalformedFrameClosesItsLane) {
  RawLane channel(RequestOffer());
  RunIncrement(channel);
  channel.writer().Publish(lane::FrameHeader(FrameType::kReply), 1);
  channel.SendCapsule(target_, increment_);
  const ReceivedFrame frame = channel.Receive().at(0);
  EXPECT_EQ(frame.type, FrameType::kClose);
  EXPECT_EQ(frame.first_unread.frame_number, 1);
  EXPECT_TRUE(WaitForLaneCount(0));
}

TEST_F(LanePortTest, AStoppingSwitchSaysWhatItHasRead) {
  RawLane channel(RequestOffer());
  RunIncrement(channel);
  thread_.reset();
  EXPECT_EQ(channel.Receive().at(0).first_unread.frame_number, 1);
}

TEST_F(LanePortTest, ATenantGetsALimitedNumberOfLanes) {
  ReserveFileDescriptors();
  thread_ = *PacketThread::Start({.address = kLoopback});
  RunOnPacketThread([&](Pipeline& pipeline) {
    bounds_.access = std::make_shared<pipeline::Access>(pipeline::Access{
        .token = target_.token, .replaced_tokens = {}, .endpoints = {}, .allowed_networks = {{}}});
    pipeline.Publish(bounds_);
  });
  std::vector<lane::VerifiedOffer> offers;
  for (uint32_t count = 0; count <= LaneServer::kMaxLanesPerTenant; ++count) {
    offers.push_back(RequestOffer());
    std::this_thread::sleep_for(Duration(std::chrono::seconds(1)) / Pipeline::kMaxLaneOffersPerS);
  }
  std::deque<RawLane> lanes;
  for (const lane::VerifiedOffer& offer : offers) lanes.emplace_back(offer);
  EXPECT_EQ(std::ranges::count(lanes, true, &RawLane::is_attached), LaneServer::kMaxLanesPerTenant);
}

TEST(QueueDelaySamplerTest, TimesTheLastFrameAlthoughTheLaneNeverEmpties) {
  using std::chrono::milliseconds;
  pipeline::TestSwitch test_switch;
  const pipeline::Bounds bounds = pipeline::MakeBounds(1, 1, 1);
  pipeline::TestLane lane(test_switch.pipeline(), bounds);
  const Program program = pipeline::AssembleOrAbort("reply");
  for (int count = 0; count < 3; ++count) lane.WriteCapsule(GetTarget(bounds), program);
  QueueDelaySampler sampler;
  TimePoint now(std::chrono::seconds(10));
  for (int step = 1; step < 200; ++step) {
    sampler.Start(lane.switch_lane(), now);
    lane.WriteCapsule(GetTarget(bounds), program);
    lane.Serve(/*keeps_lease=*/true, /*max_count=*/1);
    ASSERT_EQ(sampler.MeasureDelay(now += milliseconds(1)), milliseconds(std::min(step, 3)));
  }
}

TEST_F(LanePortTest, AllocatesNothingForAFrame) {
  RawLane channel(RequestOffer());
  RunIncrement(channel);
  uint64_t earlier_count = 0;
  uint64_t count = 0;
  RunOnPacketThread([&](Pipeline& /*pipeline*/) { earlier_count = GetThreadAllocationCount(); });
  for (int round = 0; round < 200; ++round) RunIncrement(channel);
  RunOnPacketThread([&](Pipeline& /*pipeline*/) { count = GetThreadAllocationCount(); });
  EXPECT_EQ(count, earlier_count);
}

}  // namespace
}  // namespace capsule::dataplane
