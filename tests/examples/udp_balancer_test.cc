// The UDP load balancer example, with memcached's UDP protocol as the unmodified server.
#include <gmock/gmock.h>

#include <csignal>

#include "capsule/services/sizing.h"
#include "support/cluster_fixture.h"
#include "support/server_process.h"
#include "wire/udp_socket.h"

namespace capsule {
namespace {

constexpr int kClientCount = 200;

class UdpBalancerTest : public ClusterTest {
 protected:
  // Resends until it is answered, as a UDP client does. Returns the reply without its frame header.
  std::string Exchange(wire::UdpSocket& socket, const std::string& address,
                       const std::string& command) {
    const std::array<uint16_t, 4> header = {++request_id_, 0, htons(1), 0};
    const std::string frame(reinterpret_cast<const char*>(header.data()), sizeof(header));
    const std::string request = frame + command;
    std::string reply;
    EXPECT_TRUE(WaitUntil([&] {
      socket.SendDatagram({Address::Parse(address).value(), std::as_bytes(std::span(request))});
      socket.WaitUntilReadable(std::chrono::milliseconds(1100));
      for (const wire::Datagram& datagram : socket.Receive(buffer_)) {
        const std::string text(reinterpret_cast<const char*>(datagram.bytes.data()),
                               datagram.bytes.size());
        if (text.starts_with(frame)) reply = text.substr(frame.size());
      }
      return !reply.empty();
    }));
    return reply;
  }

  // The name of the server that answers each client.
  std::string ListServers(const std::string& address) {
    std::string names;
    for (const auto& socket : sockets_) {
      const std::string reply = Exchange(*socket, address, "get name\r\n");
      names += reply.at(reply.find('\n') + 1);
    }
    return names;
  }

  std::vector<std::unique_ptr<wire::UdpSocket>> sockets_;

 private:
  wire::ReceiveBuffer buffer_;
  uint16_t request_id_ = 0;
};

TEST_F(UdpBalancerTest, ClientsKeepTheirServerAcrossAResizeAMoveAndACrash) {
  for (int index = 0; index < kClientCount; ++index) {
    sockets_.push_back(wire::UdpSocket::Bind(Address::Parse("127.0.0.1:0").value()).value());
  }
  const auto light = ServerProcess::StartMemcached(/*use_udp=*/true);
  const auto heavy = ServerProcess::StartMemcached(/*use_udp=*/true);
  ASSERT_EQ(Exchange(*sockets_[0], light->GetAddress(), "set name 0 0 1\r\nL\r\n"), "STORED\r\n");
  ASSERT_EQ(Exchange(*sockets_[0], heavy->GetAddress(), "set name 0 0 1\r\nH\r\n"), "STORED\r\n");
  ServerProcess balancer(
      {(CAPSULE_BINARY_DIRECTORY "/udp-balancer-example"), "--weights", "1,3", light->GetAddress(),
       heavy->GetAddress()},
      {"CAPSULE_PROFILE=" + (cluster().state_directory() / "profile.toml").string()});
  ASSERT_FALSE(HasFailure());

  const std::string servers = ListServers(balancer.GetAddress());
  // Five standard deviations.
  EXPECT_NEAR(std::ranges::count(servers, 'L'), kClientCount / 4.0, 31);
  const AllocationInfo info = client().ListAllocations().value().at(0);
  ASSERT_OK(
      client().ResizeAllocation(info.id, services::GetRowCounts(info.spec.tables, 9000).value()));
  EXPECT_EQ(ListServers(balancer.GetAddress()), servers);
  ASSERT_OK_AND_ASSIGN(const AllocationChange move, client().MoveAllocation(info.id));
  EXPECT_EQ(ListServers(balancer.GetAddress()), servers);
  InjectFault(FaultKind::kKill, fmt::format("switch:{}", move.info.switch_id));
  EXPECT_EQ(ListServers(balancer.GetAddress()), servers);

  balancer.process().SendSignal(SIGTERM);
  EXPECT_EQ(balancer.process().WaitForExit(std::chrono::seconds(15)), 0) << balancer.ReadLog();
  EXPECT_THAT(client().ListAllocations().value(), testing::IsEmpty());
}

}  // namespace
}  // namespace capsule
