#include "net/message_bus.h"

#include <asio/ip/udp.hpp>
#include <asio/post.hpp>
#include <asio/ssl/stream.hpp>
#include <asio/write.hpp>
#include <map>
#include <thread>

#include "base/release.h"
#include "base/tcp.h"
#include "net/connection.h"
#include "security/crypto.h"
#include "support/test_helpers.h"

namespace capsule {
namespace {

using asio::ip::tcp;
using asio::ip::udp;
using net::MakeEndpoint;
using proto::NodeMessage;

NodeMessage MakeProbe(uint64_t counter) {
  NodeMessage message;
  message.mutable_probe()->set_counter(counter);
  return message;
}

NodeMessage MakeReport(uint64_t report_number) {
  NodeMessage message;
  message.mutable_report()->set_report_number(report_number);
  return message;
}

NodeMessage MakeReplicaMessage(std::string bytes) {
  NodeMessage message;
  message.set_replica_message(std::move(bytes));
  return message;
}

NodeMessage MakeTransfer() {
  NodeMessage message;
  message.mutable_transfer();
  return message;
}

class MessageBusTest : public testing::Test {
 protected:
  struct Node {
    Address address;
    std::unique_ptr<MessageBus> bus;
    std::vector<NodeMessage> inbox;
  };

  void SetUp() override { ASSERT_OK(InitializeSecrets(secrets_.path(), {})); }

  Address GetUnusedAddress() { return {GetReservedIp(used_ip_count_++), 7401}; }

  absl::Status StartBus(Node& node, NodeRole role, const std::filesystem::path& secrets) {
    const auto handler = [&node](Address sender, NodeMessage message) {
      EXPECT_EQ(sender.ToString(), message.sender());
      node.inbox.push_back(std::move(message));
    };
    CAPSULE_ASSIGN_OR_RETURN(const NodeSecrets node_secrets, LoadNodeSecrets(secrets, role));
    CAPSULE_ASSIGN_OR_RETURN(node.bus,
                             MessageBus::Create(io_context_, node.address, node_secrets, handler));
    return absl::OkStatus();
  }

  Node& AddNode(NodeRole role, const std::filesystem::path& secrets = {}) {
    const Address address = GetUnusedAddress();
    Node& node = nodes_[address];
    node.address = address;
    EXPECT_OK(StartBus(node, role, secrets.empty() ? secrets_.path() : secrets));
    return node;
  }

  template <typename Predicate>
  [[nodiscard]] bool RunUntil(Predicate predicate) {
    return WaitUntil([&] {
      io_context_.restart();
      io_context_.run_for(std::chrono::milliseconds(2));
      return predicate();
    });
  }

  [[nodiscard]] bool RunUntilReceived(const Node& node, size_t message_count) {
    return RunUntil([&] { return node.inbox.size() >= message_count; });
  }

  [[nodiscard]] bool RunUntilRejected(const Node& node, uint64_t count) {
    return RunUntil([&] { return node.bus->GetCounters().rejected >= count; });
  }

  [[nodiscard]] bool RunUntilDropped(const Node& node, uint64_t count) {
    return RunUntil([&] { return node.bus->GetCounters().dropped >= count; });
  }

  TemporaryDirectory secrets_;
  asio::io_context io_context_;
  std::map<Address, Node> nodes_;
  uint32_t used_ip_count_ = 0;
};

TEST_F(MessageBusTest, BacksOffWhileAPeerRefusesConnections) {
  const Node& node = AddNode(NodeRole::kSwitch);
  const Address peer = GetUnusedAddress();
  const TimePoint start_time = Clock::now();
  for (uint64_t count = 1; count <= 6; ++count) {
    node.bus->Send(peer, MakeReport(count));
    ASSERT_TRUE(RunUntilDropped(node, count));
  }
  EXPECT_GE(Clock::now() - start_time, std::chrono::milliseconds(10 + 20 + 40 + 80 + 100) / 2);
}

TEST_F(MessageBusTest, DeliversDatagramsWithTheSender) {
  Node& allocator = AddNode(NodeRole::kAllocator);
  Node& node = AddNode(NodeRole::kSwitch);
  allocator.bus->Send(node.address, MakeProbe(7));
  ASSERT_TRUE(RunUntilReceived(node, 1));
  EXPECT_EQ(node.inbox[0].probe().counter(), 7);
  EXPECT_EQ(node.inbox[0].sender(), allocator.address.ToString());
}

TEST_F(MessageBusTest, DeliversMessagesFromAnotherThreadInOrder) {
  constexpr size_t kMessageCount = 20000;
  Node& allocator = AddNode(NodeRole::kAllocator);
  Node& node = AddNode(NodeRole::kSwitch);
  const std::jthread sender([&] {
    for (size_t index = 0; index < kMessageCount; ++index) {
      node.bus->Send(allocator.address, MakeReport(index));
    }
  });
  ASSERT_TRUE(RunUntilReceived(allocator, kMessageCount));
  for (size_t index = 0; index < kMessageCount; ++index) {
    ASSERT_EQ(allocator.inbox[index].report().report_number(), index);
  }
}

TEST_F(MessageBusTest, ReportsProgressUntilTheMessageHasArrived) {
  Node& node = AddNode(NodeRole::kAllocator);
  const auto send_and_wait = [&] {
    auto progress = std::make_shared<SendProgress>(TimePoint::min());
    node.bus->Send(node.address, MakeReplicaMessage("tracked"), progress);
    EXPECT_TRUE(RunUntil([&] { return progress->time.load() != TimePoint::min(); }));
    return progress;
  };
  const auto first_progress = send_and_wait();
  // The second update shows that all bytes of the first message have been acknowledged.
  send_and_wait();
  const TimePoint arrival_time = first_progress->time;
  EXPECT_GT(send_and_wait()->time.load(), arrival_time);
  EXPECT_EQ(first_progress->time.load(), arrival_time);
}

TEST_F(MessageBusTest, DetectsTheClosedWindowOfAPeerThatDoesNotRead) {
  const tcp::acceptor acceptor(io_context_, MakeEndpoint<tcp>(GetUnusedAddress()));
  tcp::socket socket(io_context_);
  socket.connect(acceptor.local_endpoint());
  EXPECT_FALSE(IsPeerWindowClosed(socket.native_handle()));
  const std::string bytes(size_t{1} << 20, 'x');
  EXPECT_TRUE(WaitUntil([&] {
    send(socket.native_handle(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    return IsPeerWindowClosed(socket.native_handle());
  }));
}

TEST_F(MessageBusTest, CarriesTheLargestMessageAndDropsALargerOne) {
  Node& node = AddNode(NodeRole::kAllocator);
  NodeMessage largest = MakeReplicaMessage(GenerateRandomBytes(kMaxMessageBytes / 2));
  largest.set_protocol_version(kProtocolVersion);
  largest.set_sender(node.address.ToString());
  largest.mutable_replica_message()->append(kMaxMessageBytes - largest.ByteSizeLong(), 'x');
  ASSERT_EQ(largest.ByteSizeLong(), kMaxMessageBytes);
  node.bus->Send(node.address, MakeReplicaMessage("first"));
  node.bus->Send(node.address, largest);
  node.bus->Send(node.address, MakeReplicaMessage(largest.replica_message() + "x"));
  node.bus->Send(node.address, MakeReplicaMessage("last"));
  ASSERT_TRUE(RunUntilReceived(node, 3));
  EXPECT_TRUE(node.inbox[1].replica_message() == largest.replica_message());
  EXPECT_EQ(node.inbox[2].replica_message(), "last");
  EXPECT_EQ(node.bus->GetCounters().dropped, 1);
}

TEST_F(MessageBusTest, NeedsFewTurnsOfABusyEventLoop) {
  constexpr size_t kProbeCount = 100;
  Node& allocator = AddNode(NodeRole::kAllocator);
  allocator.bus->Send(allocator.address, MakeReplicaMessage("connect"));
  ASSERT_TRUE(RunUntilReceived(allocator, 1));
  for (size_t index = 0; index < kProbeCount; ++index) {
    allocator.bus->Send(allocator.address, MakeProbe(index));
  }
  allocator.bus->Send(allocator.address, MakeReplicaMessage(std::string(size_t{2} << 20, 'x')));
  // Other work that takes its share of every turn.
  size_t turn_count = 0;
  std::function<void()> work = [&] {
    if (allocator.inbox.size() == kProbeCount + 2 || ++turn_count == 1000)
      return io_context_.stop();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    asio::post(io_context_, work);
  };
  asio::post(io_context_, work);
  io_context_.run();
  EXPECT_LT(turn_count, kProbeCount / 2);
}

TEST_F(MessageBusTest, BoundsTheQueueOfAStalledRecipient) {
  Node& node = AddNode(NodeRole::kAllocator);
  const Address stalled = GetUnusedAddress();
  const tcp::acceptor never_accepts(io_context_, MakeEndpoint<tcp>(stalled));
  const NodeMessage message = MakeReplicaMessage(std::string(kMaxQueuedBytes / 8 - 100, 'x'));
  for (int index = 0; index < 10; ++index) node.bus->Send(stalled, message);
  io_context_.poll();
  EXPECT_EQ(node.bus->GetCounters().dropped, 2);
}

TEST_F(MessageBusTest, RefusesAnAddressThatIsInUse) {
  Node duplicate{AddNode(NodeRole::kSwitch).address, nullptr, {}};
  EXPECT_TRUE(absl::IsFailedPrecondition(StartBus(duplicate, NodeRole::kSwitch, secrets_.path())));
}

TEST_F(MessageBusTest, FirstMessageAfterAPeerRestartArrives) {
  Node& allocator = AddNode(NodeRole::kAllocator);
  Node& node = AddNode(NodeRole::kSwitch);
  node.bus->Send(allocator.address, MakeReport(1));
  ASSERT_TRUE(RunUntilReceived(allocator, 1));
  allocator.bus.reset();
  node.bus->Send(allocator.address, MakeReport(2));
  ASSERT_TRUE(RunUntil([&] {
    if (node.bus->GetCounters().dropped > 0) return true;
    node.bus->Send(allocator.address, MakeReport(2));
    return false;
  }));
  io_context_.poll();
  ASSERT_OK(StartBus(allocator, NodeRole::kAllocator, secrets_.path()));
  node.bus->Send(allocator.address, MakeReport(3));
  ASSERT_TRUE(RunUntilReceived(allocator, 2));
  EXPECT_EQ(allocator.inbox[1].report().report_number(), 3);
}

TEST_F(MessageBusTest, RejectsAllocatorMessagesFromASwitch) {
  Node& sender = AddNode(NodeRole::kSwitch);
  Node& node = AddNode(NodeRole::kSwitch);
  Node& allocator = AddNode(NodeRole::kAllocator);
  NodeMessage messages[3];
  messages[0].mutable_configure();
  messages[1].mutable_memory_command();
  messages[2].mutable_inspect();
  for (const NodeMessage& message : messages) sender.bus->Send(node.address, message);
  sender.bus->Send(node.address, MakeTransfer());
  sender.bus->Send(allocator.address, MakeReplicaMessage("request"));
  ASSERT_TRUE(RunUntilReceived(node, 1));
  ASSERT_TRUE(RunUntilRejected(allocator, 1));
  EXPECT_TRUE(node.inbox[0].has_transfer());
  EXPECT_EQ(node.bus->GetCounters().rejected, 3);
  EXPECT_TRUE(allocator.inbox.empty());
}

TEST_F(MessageBusTest, DoesNotSendAllocatorMessagesToASwitch) {
  Node& allocator = AddNode(NodeRole::kAllocator);
  Node& node = AddNode(NodeRole::kSwitch);
  allocator.bus->Send(node.address, MakeReplicaMessage("token"));
  allocator.bus->Send(node.address, MakeTransfer());
  ASSERT_TRUE(RunUntilReceived(node, 1));
  EXPECT_TRUE(node.inbox[0].has_transfer());
  EXPECT_EQ(allocator.bus->GetCounters().dropped, 1);
}

TEST_F(MessageBusTest, RejectsANodeOfAnotherFleet) {
  const TemporaryDirectory other_secrets;
  ASSERT_OK(InitializeSecrets(other_secrets.path(), {}));
  Node& foreign_node = AddNode(NodeRole::kAllocator, other_secrets.path());
  Node& node = AddNode(NodeRole::kSwitch);
  foreign_node.bus->Send(node.address, MakeProbe(1));
  foreign_node.bus->Send(node.address, MakeTransfer());
  node.bus->Send(foreign_node.address, MakeTransfer());
  ASSERT_TRUE(RunUntilRejected(node, 2));
  ASSERT_TRUE(RunUntilDropped(node, 1));
  EXPECT_TRUE(node.inbox.empty());
  EXPECT_TRUE(foreign_node.inbox.empty());
}

TEST_F(MessageBusTest, RejectsAClientWithoutACertificate) {
  Node& node = AddNode(NodeRole::kSwitch);
  asio::ssl::context context(asio::ssl::context::tls_client);
  asio::ssl::stream<tcp::socket> client(io_context_, context);
  client.next_layer().connect(MakeEndpoint<tcp>(node.address));
  client.async_handshake(asio::ssl::stream_base::client, [](const std::error_code&) {});
  EXPECT_TRUE(RunUntilRejected(node, 1));
}

TEST_F(MessageBusTest, SkipsCertificatesOnlyBetweenHoldersOfOnePrivateKey) {
  const Node& node = AddNode(NodeRole::kSwitch);
  for (const NodeRole role : {NodeRole::kSwitch, NodeRole::kAllocator}) {
    ASSERT_OK_AND_ASSIGN(const auto secrets, LoadNodeSecrets(secrets_.path(), role));
    ASSERT_OK_AND_ASSIGN(auto context, net::CreateTlsContext(secrets.tls));
    asio::ssl::stream<tcp::socket> client(io_context_, context);
    client.next_layer().connect(MakeEndpoint<tcp>(node.address));
    std::optional<std::error_code> result;
    client.async_handshake(asio::ssl::stream_base::client,
                           [&](const std::error_code& error) { result = error; });
    ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
    ASSERT_FALSE(*result);
    EXPECT_EQ(SSL_get0_peer_certificate(client.native_handle()) == nullptr,
              role == NodeRole::kSwitch);
    EXPECT_EQ(net::GetPeerRole(client.native_handle()), NodeRole::kSwitch);
  }
}

TEST_F(MessageBusTest, RejectsAlteredAndRedirectedDatagrams) {
  Node& sender = AddNode(NodeRole::kAllocator);
  Node node{GetUnusedAddress(), nullptr, {}};
  std::string datagram(1500, '\0');
  {
    udp::socket recorder(io_context_, MakeEndpoint<udp>(node.address));
    sender.bus->Send(node.address, MakeProbe(1));
    io_context_.poll();
    datagram.resize(recorder.receive(asio::buffer(datagram)));
  }
  ASSERT_OK(StartBus(node, NodeRole::kSwitch, secrets_.path()));
  udp::socket socket(io_context_, udp::v4());
  socket.send_to(asio::buffer(datagram), MakeEndpoint<udp>(sender.address));
  for (size_t index = 0; index < datagram.size(); ++index) {
    std::string altered = datagram;
    altered[index] ^= 1;
    socket.send_to(asio::buffer(altered), MakeEndpoint<udp>(node.address));
    socket.send_to(asio::buffer(datagram.data(), index), MakeEndpoint<udp>(node.address));
  }
  socket.send_to(asio::buffer(datagram), MakeEndpoint<udp>(node.address));
  ASSERT_TRUE(RunUntilReceived(node, 1));
  ASSERT_TRUE(RunUntilRejected(sender, 1));
  EXPECT_EQ(node.bus->GetCounters().rejected, 2 * datagram.size());
  EXPECT_TRUE(sender.inbox.empty());
}

TEST_F(MessageBusTest, OnlyAnAllocatorMakesAPeerConnectBack) {
  Node& allocator = AddNode(NodeRole::kAllocator);
  Node& first = AddNode(NodeRole::kSwitch);
  Node& second = AddNode(NodeRole::kSwitch);
  EXPECT_TRUE(allocator.bus->ConnectBothWays(first.address));
  EXPECT_TRUE(second.bus->ConnectBothWays(first.address));
  ASSERT_TRUE(RunUntilRejected(first, 1));
  ASSERT_TRUE(RunUntil([&] { return first.bus->GetCounters().received == 1; }));
  EXPECT_FALSE(allocator.bus->ConnectBothWays(first.address));
  EXPECT_FALSE(first.bus->ConnectBothWays(allocator.address));
  EXPECT_TRUE(first.bus->ConnectBothWays(second.address));
  EXPECT_TRUE(first.inbox.empty());
}

TEST_F(MessageBusTest, ClosesAConnectionThatAnnouncesAnOversizedFrame) {
  Node& node = AddNode(NodeRole::kSwitch);
  ASSERT_OK_AND_ASSIGN(const auto secrets, LoadNodeSecrets(secrets_.path(), NodeRole::kSwitch));
  ASSERT_OK_AND_ASSIGN(auto context, net::CreateTlsContext(secrets.tls));
  asio::ssl::stream<tcp::socket> client(io_context_, context);
  client.next_layer().connect(MakeEndpoint<tcp>(node.address));
  uint32_t length = kMaxMessageBytes + 1;
  bool closed = false;
  client.async_handshake(asio::ssl::stream_base::client, [&](const std::error_code& error) {
    ASSERT_FALSE(error);
    asio::write(client, asio::buffer(&length, sizeof(length)));
    client.async_read_some(
        asio::buffer(&length, sizeof(length)),
        [&](const std::error_code& read_error, size_t) { closed = !!read_error; });
  });
  EXPECT_TRUE(RunUntil([&] { return closed; }));
}

}  // namespace
}  // namespace capsule
