// What a tenant can make the agent do. A listener of the test stands for the other address.
#include "agent/agent.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/temporary_directory.h"
#include "lane/unix_socket.h"

namespace capsule::agent {
namespace {

bool WaitUntilReadable(const FileDescriptor& descriptor, int timeout_ms = 20'000) {
  pollfd request{descriptor.get(), POLLIN, 0};
  return poll(&request, 1, timeout_ms) > 0;
}

class AgentTest : public testing::Test {
 protected:
  AgentTest() {
    sockaddr_in address = Address{INADDR_LOOPBACK, 0}.ToSockaddr();
    socklen_t size = sizeof(address);
    auto* const name = reinterpret_cast<sockaddr*>(&address);
    EXPECT_EQ(bind(listener_.get(), name, size), 0);
    EXPECT_EQ(listen(listener_.get(), 1), 0);
    getsockname(listener_.get(), name, &size);
    request_.switch_address = wire::PackAddress(Address::FromSockaddr(address));
  }

  void StartAgent() {
    agent_ = Agent::Open(options_).value();
    thread_ = std::jthread([this](const std::stop_token& token) { agent_->Run(token); });
  }

  const TemporaryDirectory directory_;
  Agent::Options options_{.socket_path = directory_.path() / "lanes" / "agent"};
  const FileDescriptor listener_{socket(AF_INET, SOCK_STREAM, 0)};
  relay::LaneRequest request_;
  std::unique_ptr<Agent> agent_;
  std::jthread thread_;
};

TEST_F(AgentTest, ConnectsToNoAddressOutsideTheSwitchNetworks) {
  StartAgent();
  ASSERT_TRUE(WaitUntilReadable(lane::ConnectAndSend(options_.socket_path, request_)));
  EXPECT_FALSE(WaitUntilReadable(listener_, 0));
}

TEST_F(AgentTest, SendsNoByteToAServerThatIsNoSwitch) {
  options_.switch_networks = {{INADDR_LOOPBACK, UINT32_MAX}};
  StartAgent();
  const TimePoint start = Clock::now();
  const FileDescriptor connection = lane::ConnectAndSend(options_.socket_path, request_);
  ASSERT_TRUE(WaitUntilReadable(listener_));
  const FileDescriptor server(accept(listener_.get(), nullptr, nullptr));
  std::string banner = "220 mail.example ready\r\n";
  send(server.get(), banner.data(), banner.size(), MSG_NOSIGNAL);
  EXPECT_LE(recv(server.get(), banner.data(), banner.size(), 0), 0);
  ASSERT_TRUE(WaitUntilReadable(connection));
  EXPECT_GE(Clock::now() - start, std::chrono::seconds(2)) << "the time must reveal no server";
}

TEST_F(AgentTest, ConnectsAgainWithoutAGreeting) {
  options_.switch_networks = {{INADDR_LOOPBACK, UINT32_MAX}};
  StartAgent();
  const FileDescriptor connection = lane::ConnectAndSend(options_.socket_path, request_);
  ASSERT_TRUE(WaitUntilReadable(listener_));
  const FileDescriptor silent_server(accept(listener_.get(), nullptr, nullptr));
  EXPECT_TRUE(WaitUntilReadable(listener_));
}

TEST_F(AgentTest, SilentConnectionsDisplaceEachOtherAndBlockNoRequest) {
  StartAgent();
  std::vector<FileDescriptor> connections;
  while (connections.size() < 100) connections.push_back(lane::ConnectTo(options_.socket_path));
  EXPECT_TRUE(WaitUntilReadable(connections.front()));
  EXPECT_TRUE(WaitUntilReadable(lane::ConnectAndSend(options_.socket_path, request_)));
}

TEST_F(AgentTest, ReplacesTheSocketOfADeadAgentButNotOfALiveOne) {
  std::filesystem::create_directory(options_.socket_path.parent_path());
  ASSERT_TRUE(lane::ListenAt(options_.socket_path).is_open());
  StartAgent();
  EXPECT_FALSE(Agent::Open(options_).ok());
  EXPECT_TRUE(lane::ConnectTo(options_.socket_path).is_open());
}

}  // namespace
}  // namespace capsule::agent
