// A tenant's own relay with a simulated clock. A listener of the test stands for the switch.
#include "relay/relay.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include "lane/unix_socket.h"
#include "relay/limits.h"
#include "relay/tunnel.h"
#include "wire/udp_socket.h"

namespace capsule::relay {
namespace {

class OwnRelayTest : public testing::Test {
 protected:
  // The TCP port refuses connections until a listen.
  OwnRelayTest() {
    sockaddr_in address;
    do {
      udp_socket_ = wire::UdpSocket::Bind({INADDR_LOOPBACK, 0}).value();
      address = udp_socket_->local_address().ToSockaddr();
    } while (bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0);
    request_.switch_address = wire::PackAddress(udp_socket_->local_address());
  }

  void RequestLane() {
    std::array<int, 2> pair = {};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, pair.data()), 0);
    tenant_ = FileDescriptor(pair[0]);
    relay_.AddClient({FileDescriptor(pair[1]), request_}, now_);
  }

  // The relay's clock stands still meanwhile.
  bool ServeUntilReadable(int descriptor) {
    pollfd request{descriptor, POLLIN, 0};
    for (const TimePoint deadline = Clock::now() + std::chrono::seconds(20);
         Clock::now() < deadline;) {
      relay_.ServeTurn(now_);
      if (poll(&request, 1, /*timeout=*/1) > 0) return true;
    }
    return false;
  }

  std::optional<EndReason> AwaitEndReason() {
    ServeUntilReadable(tenant_.get());
    return lane::PeekMessage<EndReason>(tenant_);
  }

  const FileDescriptor listener_{socket(AF_INET, SOCK_STREAM, 0)};
  std::unique_ptr<wire::UdpSocket> udp_socket_;
  LaneRequest request_{.ticket = {.secret = {3, 4}}, .generation = 2};
  FileDescriptor tenant_;
  TimePoint now_ = Clock::now();
  std::optional<EndReason> reported_reason_;
  Relay relay_{Relay::Kind::kInProcess,
               [this](Word, EndReason reason, size_t) { reported_reason_ = reason; }};
};

TEST_F(OwnRelayTest, AsksForATunnelAtOnceIfTcpIsRefused) {
  RequestLane();
  ASSERT_TRUE(ServeUntilReadable(udp_socket_->descriptor()));
  wire::ReceiveBuffer buffer;
  const TunnelDatagram datagram =
      ParseTunnelDatagram(udp_socket_->Receive(buffer).front().bytes).value();
  EXPECT_EQ(datagram.header.type, TunnelHeader::Type::kRequest);
  EXPECT_TRUE(std::ranges::equal(datagram.body, std::as_bytes(std::span(request_.ticket.secret))));
}

TEST_F(OwnRelayTest, KeepsTryingUntilItsTimeoutIfBothProtocolsAreRefused) {
  // A socket that is connected to itself takes no datagram of another, and keeps the port in use.
  const sockaddr_in address = udp_socket_->local_address().ToSockaddr();
  ASSERT_EQ(connect(udp_socket_->descriptor(), reinterpret_cast<const sockaddr*>(&address),
                    sizeof(address)),
            0);
  RequestLane();
  pollfd request{tenant_.get(), POLLIN, 0};
  for (const TimePoint end = now_ + kLinkTimeout; now_ < end; now_ += kLinkCheckInterval) {
    relay_.ServeTurn(now_);
    ASSERT_EQ(poll(&request, 1, /*timeout=*/1), 0);
  }
  EXPECT_EQ(AwaitEndReason(), EndReason::kNoGreeting);
}

TEST_F(OwnRelayTest, SendsNothingToASwitchOfAnotherVersion) {
  ASSERT_EQ(listen(listener_.get(), 1), 0);
  RequestLane();
  ASSERT_TRUE(ServeUntilReadable(listener_.get()));
  Link link(Side::kSwitch, FileDescriptor(accept(listener_.get(), nullptr, nullptr)));
  link.AddRecord(RecordType::kGreeting, /*stream_id=*/0, kGreetingWord - (Word{1} << 32));
  link.SendNow();
  EXPECT_EQ(AwaitEndReason(), EndReason::kOtherVersion);
  EXPECT_EQ(reported_reason_, EndReason::kOtherVersion);
  char byte = 0;
  EXPECT_EQ(recv(link.descriptor(), &byte, sizeof(byte), 0), 0);
}

TEST_F(OwnRelayTest, SendsHeartbeatsOnALinkWithoutStreams) {
  ASSERT_EQ(listen(listener_.get(), 1), 0);
  RequestLane();
  ASSERT_TRUE(ServeUntilReadable(listener_.get()));
  Link link(Side::kSwitch,
            FileDescriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK)));
  link.AddRecord(RecordType::kGreeting, /*stream_id=*/0, kGreetingWord);
  link.AddRecord(RecordType::kEnd, /*stream_id=*/1);
  link.SendNow();
  ASSERT_TRUE(ServeUntilReadable(tenant_.get()));
  for (int count = 0; count < 2; ++count) relay_.ServeTurn(now_ += kLinkCheckInterval);
  const auto buffer = std::make_unique<Link::ReceiveBuffer>();
  // The link owes an echo.
  while (link.GetSendTime() == TimePoint::max()) {
    ASSERT_TRUE(ServeUntilReadable(link.descriptor()));
    link.Receive(*buffer, [](RecordHeader, std::span<const Word>) { return true; });
    ASSERT_FALSE(link.has_failed());
  }
}

}  // namespace
}  // namespace capsule::relay
