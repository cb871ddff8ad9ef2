// What a tenant can make the agent do. A listener of the test stands for the other address.
#include "agent/agent.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/temporary_directory.h"
#include "lane/unix_socket.h"
#include "relay/limits.h"

namespace capsule::agent {
namespace {

bool WaitUntilReadable(const FileDescriptor& descriptor, int timeout_ms = 20'000) {
  pollfd request{descriptor.get(), POLLIN, 0};
  return poll(&request, 1, timeout_ms) > 0;
}

std::optional<relay::Challenge> ReceiveChallenge(const FileDescriptor& connection) {
  relay::Challenge challenge{};
  if (!WaitUntilReadable(connection) || !lane::ReceiveMessage(connection, challenge, {}))
    return std::nullopt;
  return challenge;
}

// Whether the connection ends without another message.
bool EndsSilently(const FileDescriptor& connection) {
  char byte = 0;
  return WaitUntilReadable(connection) && recv(connection.get(), &byte, 1, 0) == 0;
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
    request_.lane.switch_address = wire::PackAddress(Address::FromSockaddr(address));
  }

  void StartAgent() {
    agent_ = Agent::Open(options_).value();
    thread_ = std::jthread([this](const std::stop_token& token) { agent_->Run(token); });
  }

  // Sends `request_` on a new `connection`. The server greets, accepts the first streams and ends
  // the link. Returns what it has received. The agent may give up on a slow server, so it repeats.
  std::vector<Word> ImitateSwitch(FileDescriptor& connection) {
    std::vector<Word> input;
    while (input.empty()) {
      connection = lane::ConnectAndSend(options_.socket_path, request_);
      if (!WaitUntilReadable(connection) || !WaitUntilReadable(listener_, 100)) continue;
      relay::Link link(relay::Side::kSwitch,
                       FileDescriptor(accept(listener_.get(), nullptr, nullptr)));
      link.AddRecord(relay::RecordType::kGreeting, 0, relay::kGreetingWord);
      for (uint32_t stream_id = 1; stream_id < 4; ++stream_id)
        link.AddRecord(relay::RecordType::kAccept, stream_id, relay::Acceptance{});
      link.SendNow();
      Word word = 0;
      while (recv(link.descriptor(), &word, sizeof(word), MSG_WAITALL) == sizeof(word)) {
        input.push_back(word);
        shutdown(link.descriptor(), SHUT_WR);
      }
    }
    return input;
  }

  const TemporaryDirectory directory_;
  Agent::Options options_{.socket_path = directory_.path() / "lanes" / "agent"};
  const FileDescriptor listener_{socket(AF_INET, SOCK_STREAM, 0)};
  relay::AgentRequest request_;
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
  const FileDescriptor connection = lane::ConnectAndSend(options_.socket_path, request_);
  ASSERT_TRUE(ReceiveChallenge(connection)) << "it must not depend on the server's answer";
  ASSERT_TRUE(EndsSilently(connection)) << "nor must the end of the connection";
  ASSERT_TRUE(WaitUntilReadable(listener_));
  const FileDescriptor server(accept(listener_.get(), nullptr, nullptr));
  std::string banner = "220 mail.example ready\r\n";
  send(server.get(), banner.data(), banner.size(), MSG_NOSIGNAL);
  EXPECT_LE(recv(server.get(), banner.data(), banner.size(), 0), 0);
}

TEST_F(AgentTest, RelaysNothingBetweenAServerAndATenantWithoutItsSecret) {
  options_.switch_networks = {{INADDR_LOOPBACK, UINT32_MAX}};
  StartAgent();
  FileDescriptor connection;
  const std::vector<Word> input = ImitateSwitch(connection);
  ASSERT_EQ(input.size() % 3, 0);
  const std::optional<relay::Challenge> challenge = ReceiveChallenge(connection);
  std::vector<relay::Challenge> hashes;
  for (size_t index = 0; index < input.size(); index += 3) {
    ASSERT_EQ(std::bit_cast<relay::RecordHeader>(input[index]).type, relay::RecordType::kSecret);
    hashes.push_back(relay::ComputeChallenge(
        relay::ParseBody<relay::ReachSecret>(std::span(input).subspan(index + 1, 2)).value()));
  }
  EXPECT_THAT(hashes, testing::Contains(challenge));
  EXPECT_TRUE(EndsSilently(connection));
}

TEST(ReachSecretTest, IsValidForOneAddressAndOneAgentForAShortTime) {
  const relay::ReachSecretSource source;
  const TimePoint now = Clock::now();
  const relay::ReachSecret secret = source.DeriveSecret(/*switch_address=*/1, now);
  EXPECT_TRUE(source.IsValid(secret, 1, now + relay::kReachSecretInterval));
  EXPECT_FALSE(source.IsValid(secret, 1, now + 2 * relay::kReachSecretInterval));
  EXPECT_FALSE(source.IsValid(secret, 2, now));
  EXPECT_FALSE(relay::ReachSecretSource().IsValid(secret, 1, now));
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
