// Hosts that answer no ARP request must not cost a live host any datagram of the same socket.
#include "net/datagram_socket.h"
#include "support/ethernet_fixture.h"
#include "wire/udp_socket.h"

namespace capsule {
namespace {

constexpr uint16_t kPort = 9000;
constexpr uint32_t kDeadHostCount = 32;
constexpr size_t kRoundCount = 50;

class DeadPeerTest : public EthernetTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(EthernetTest::SetUp());
    RunOnRemoteHost([&] { receiver_ = wire::UdpSocket::Bind({0, kPort}).value(); });
    sender_ = wire::UdpSocket::Bind({}).value();
    LimitSendBuffer(sender_->descriptor());
  }

  size_t CountReceivedDatagrams() { return received_count_ += receiver_->Receive(buffer_).size(); }

  void SendToDeadHosts() {
    for (uint32_t index = 0; index < kDeadHostCount; ++index) SendToHost(kFirstDeadIp + index);
  }
  void SendToHost(uint32_t ip) {
    sender_->SendDatagram({{ip, kPort}, std::as_bytes(std::span(payload_))});
  }

  const std::string payload_ = std::string(1000, 'x');
  std::unique_ptr<wire::UdpSocket> sender_;

 private:
  std::unique_ptr<wire::UdpSocket> receiver_;
  wire::ReceiveBuffer buffer_;
  size_t received_count_ = 0;
};

TEST_F(DeadPeerTest, SingleDatagramsReachALiveHost) {
  for (size_t round = 0; round < kRoundCount; ++round) SendToDeadHosts();
  for (size_t round = 0; round < kRoundCount; ++round) {
    SendToDeadHosts();
    SendToHost(kRemoteIp);
    ASSERT_TRUE(WaitUntil([&] { return CountReceivedDatagrams() == round + 1; })) << round;
  }
}

TEST_F(DeadPeerTest, SegmentedBatchesReachAHostBehindAGateway) {
  RunOnRemoteHost([] { RunCommand("ip link set lo up && ip addr add 10.8.0.1/32 dev lo"); });
  RunCommand("ip route add 10.8.0.0/16 via 10.9.0.2 && ip route add 10.7.0.0/16 via 10.9.0.3");
  constexpr uint32_t kLiveIp = 0x0a080001;
  SendToHost(kLiveIp);
  ASSERT_TRUE(WaitUntil([&] { return CountReceivedDatagrams() == 1; }));
  std::vector<wire::SendBuffer> buffers(kDeadHostCount + 1);
  for (uint32_t index = 0; index < kDeadHostCount; ++index) {
    buffers[index].set_destination({(index % 2 == 0 ? kFirstDeadIp : 0x0a070000) + index, kPort});
    while (buffers[index].AppendReply({}, {})) {
    }
  }
  buffers.back().set_destination({kLiveIp, kPort});
  buffers.back().AppendReply({}, {});
  for (size_t round = 0; round < kRoundCount; ++round) {
    sender_->Send(buffers);
    ASSERT_TRUE(WaitUntil([&] { return CountReceivedDatagrams() == round + 2; })) << round;
  }
}

TEST_F(DeadPeerTest, AHostThatReturnsIsReachedWhileOthersFillTheBuffer) {
  RunCommand(
      "ip ntable change name arp_cache dev eth0 retrans 60000 && "
      "ip neigh add 10.9.0.2 dev eth0 nud failed");
  for (size_t round = 0; round < kRoundCount; ++round) SendToDeadHosts();
  EXPECT_TRUE(WaitUntil([&] {
    SendToHost(kRemoteIp);
    return CountReceivedDatagrams() > 0;
  }));
}

TEST_F(DeadPeerTest, NodeMessagesReachALiveHost) {
  ASSERT_OK_AND_ASSIGN(const auto socket,
                       net::DatagramSocket::Bind({kLocalIp, 0}, std::string(32, 'k')));
  LimitSendBuffer(socket.descriptor());
  for (size_t round = 0; round < kRoundCount; ++round) {
    for (uint32_t index = 0; index < kDeadHostCount; ++index) {
      socket.Send({kFirstDeadIp + index, kPort}, "probe");
    }
    ASSERT_TRUE(socket.Send({kRemoteIp, kPort}, "probe")) << round;
    ASSERT_TRUE(WaitUntil([&] { return CountReceivedDatagrams() == round + 1; })) << round;
  }
}

}  // namespace
}  // namespace capsule
