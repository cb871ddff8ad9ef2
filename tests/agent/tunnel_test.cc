// Bundles, the program dictionary and the agent's registry, on the loopback interface of a private
// network.
#include "port/tunnel.h"

#include <gmock/gmock.h>

#include <random>

#include "agent/merge_policy.h"
#include "agent/overflow_queues.h"
#include "agent/socket_registry.h"
#include "launcher/private_network.h"
#include "port/tunnel_routes.h"
#include "support/test_helpers.h"

namespace capsule::port {
namespace {

using Bytes = std::vector<std::byte>;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Address kAgent = {0x7f000002, kAgentPort};
constexpr Address kClient = {kAgent.ip, 5000};
constexpr Address kSwitch = {0x7f000003, 7410};

std::unique_ptr<wire::UdpSocket> BindSocket(Address address) {
  return wire::UdpSocket::Bind(address).value();
}

// Has a capsule for each constant, with a program that returns it.
Bytes MakeRequestBody(const std::vector<int>& constants, uint8_t flags = 0) {
  wire::SendBuffer buffer;
  for (const int constant : constants) {
    buffer.AppendCapsule({}, 1, *Program::Assemble(fmt::format(".result x\nmov x, {}", constant)),
                         {}, {}, flags);
  }
  return {buffer.bytes().begin() + sizeof(wire::DatagramHeader), buffer.bytes().end()};
}

class PrivateNetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    if (const absl::Status status = EnterPrivateNetwork(); !status.ok()) GTEST_SKIP() << status;
    agent_socket_ = BindSocket(kAgent);
  }

  // Returns what has been sent to `socket`. An empty datagram marks the end.
  static std::vector<Bytes> ReceiveDatagrams(wire::UdpSocket& socket) {
    socket.SendDatagram({socket.local_address(), {}});
    std::vector<Bytes> datagrams;
    for (wire::ReceiveBuffer buffer(1); socket.WaitUntilReadable(std::chrono::seconds(20));) {
      for (const wire::Datagram& datagram : socket.Receive(buffer)) {
        if (datagram.bytes.empty()) return datagrams;
        datagrams.emplace_back(datagram.bytes.begin(), datagram.bytes.end());
      }
    }
    return datagrams;
  }

  std::unique_ptr<wire::UdpSocket> agent_socket_;
  TimePoint now_ = Clock::now();
};

class TunnelTest : public PrivateNetworkTest {
 protected:
  void SetUp() override {
    PrivateNetworkTest::SetUp();
    if (IsSkipped()) return;
    switch_socket_ = BindSocket(kSwitch);
    agent_ = std::make_unique<Tunnel>(*agent_socket_, Tunnel::Side::kAgent);
    switch_ = std::make_unique<Tunnel>(*switch_socket_, Tunnel::Side::kSwitch);
    agent_->AddPeer(kSwitch, 0);
    switch_->AddPeer(kAgent, 0);
    ASSERT_THAT(SendBodies({body_}), IsEmpty()) << "the peer has not shown that it takes bundles";
    ASSERT_THAT(SendToAgent(kSwitch), ElementsAre(kSwitch));
  }

  // Returns the sources that the agent accepts.
  std::vector<Address> SendToAgent(Address source) {
    switch_->AddMessage(kAgent, {MessageType::kConfirm, source, kClient, body_});
    switch_->SendAllOutput();
    std::vector<Address> sources;
    for (const Bytes& bundle : ReceiveDatagrams(*agent_socket_)) {
      agent_->SplitBundle({kSwitch, bundle},
                          [&](const TunnelMessage& message) { sources.push_back(message.source); });
    }
    return sources;
  }

  // Returns the bundles.
  std::vector<Bytes> SendBodies(const std::vector<Bytes>& bodies, Address source = kClient) {
    for (const Bytes& body : bodies)
      agent_->AddMessage(kSwitch, {MessageType::kDatagram, source, kSwitch, body});
    agent_->SendAllOutput();
    return ReceiveDatagrams(*switch_socket_);
  }

  std::vector<Bytes> SplitBundles(const std::vector<Bytes>& bundles, Address source = kAgent) {
    std::vector<Bytes> bodies;
    for (const Bytes& bundle : bundles) {
      if (!IsBundle(bundle)) continue;
      switch_->SplitBundle({source, bundle}, [&](const TunnelMessage& message) {
        EXPECT_EQ(message.source.ip, source.ip);
        EXPECT_LE(message.body.size(), kMaxBodyBytes);
        bodies.emplace_back(message.body.begin(), message.body.end());
      });
    }
    return bodies;
  }

  const Bytes body_ = MakeRequestBody({7});
  std::unique_ptr<wire::UdpSocket> switch_socket_;
  std::unique_ptr<Tunnel> agent_;
  std::unique_ptr<Tunnel> switch_;
};

TEST_F(TunnelTest, OmitsKnownProgramsAndFillsBundles) {
  const std::vector<Bytes> bodies(93, body_);
  EXPECT_THAT(SplitBundles(SendBodies({body_})), ElementsAre(body_));
  const std::vector<Bytes> bundles = SendBodies(bodies);
  EXPECT_THAT(bundles, ElementsAre(testing::SizeIs(testing::Le(16 + 24 + 93 * 10))));
  EXPECT_EQ(SplitBundles(bundles), bodies);
}

TEST_F(TunnelTest, LimitsTheQueriesOfAPeerUntilItIsTrusted) {
  const auto make_queries = [&](std::span<const std::byte> body) {
    for (int count = 0; count < 10; ++count) {
      agent_->AddMessage(kSwitch, {MessageType::kQuery, kClient, kSwitch, body});
    }
    return SendBodies({});
  };
  EXPECT_THAT(SplitBundles(make_queries(body_)), IsEmpty());
  const std::vector<Bytes> queries = make_queries(Bytes(sizeof(Cookie), std::byte{1}));
  const TimePoint start_time = Clock::now();
  EXPECT_EQ(SplitBundles(queries).size(), 1);
  const size_t count = SplitBundles(std::vector(5000, queries.at(0))).size();
  const std::chrono::duration<double> duration = Clock::now() - start_time;
  EXPECT_LE(count, (duration.count() + 0.1) * Tunnel::kMaxUntrustedQueriesPerS);
  switch_->TrustPeer(kAgent);
  EXPECT_EQ(SplitBundles(queries).size(), 10);
}

TEST_F(TunnelTest, RestoresDatagramsWhileProgramsAreEvicted) {
  std::mt19937 random(1);
  for (int round = 0; round < 40; ++round) {
    std::vector<Bytes> bodies(100);
    for (Bytes& body : bodies) {
      std::vector<int> constants(1 + random() % (kMaxReferenceCount + 2));
      for (int& constant : constants) constant = random() % (2 * kDictionarySize);
      body = MakeRequestBody(constants);
    }
    ASSERT_EQ(SplitBundles(SendBodies(bodies)), bodies);
  }
}

TEST_F(TunnelTest, RestoresArbitraryBodiesThatFitABundle) {
  std::mt19937_64 random(1);
  size_t full_body_count = 0;
  for (int round = 0; round < 300; ++round) {
    std::vector<Bytes> bodies;
    while (bodies.size() < 30) {
      const bool is_full = random() % 4 == 0;
      std::vector<Word> words(is_full ? kMaxBodyBytes / sizeof(Word)
                                      : 1 + random() % (1 + round / 2));
      for (Word& word : words)
        word = random() >> random() % (1 + round % 64) << random() % (1 + round % 61);
      const std::span body = std::as_bytes(std::span(words));
      if (!FitsBundle(body)) continue;
      bodies.emplace_back(body.begin(), body.end());
      full_body_count += is_full ? 1 : 0;
    }
    ASSERT_EQ(SplitBundles(SendBodies(bodies)), bodies);
  }
  EXPECT_GT(full_body_count, 1000);
}

TEST_F(TunnelTest, DropsOnlyTheBodyThatFitsNoBundle) {
  const Bytes dense_body(kMaxBodyBytes, std::byte{0xff});
  EXPECT_FALSE(FitsBundle(dense_body));
  EXPECT_THAT(SplitBundles(SendBodies({body_, dense_body, body_})), ElementsAre(body_, body_));
}

TEST_F(TunnelTest, BundleSizeDoesNotRevealAnotherTenantsData) {
  constexpr Word kSecret = 0x1122334455667788;
  const auto measure_bundles = [&](Word guess) {
    for (const uint16_t tenant_id : {1, 2}) {
      const Word word = tenant_id == 1 ? kSecret : guess;
      wire::SendBuffer buffer;
      buffer.AppendProbe(
          {1, 1, 1, std::bit_cast<wire::Token>(std::array<Word, 2>{word, tenant_id})}, word);
      agent_->AddMessage(
          kSwitch,
          {MessageType::kDatagram, {kClient.ip, tenant_id}, kSwitch, buffer.bytes().subspan(8)});
      buffer.Clear();
      buffer.AppendReply({}, {&word, 1});
      switch_->AddMessage(
          kAgent, {MessageType::kConfirm, kSwitch, kClient, buffer.bytes().subspan(8), tenant_id});
    }
    agent_->SendAllOutput();
    switch_->SendAllOutput();
    return std::pair(ReceiveDatagrams(*switch_socket_).at(0).size(),
                     ReceiveDatagrams(*agent_socket_).at(0).size());
  };
  EXPECT_EQ(measure_bundles(kSecret), measure_bundles(~kSecret));
}

TEST_F(TunnelTest, RetransmissionReplacesALostDefinition) {
  SendBodies({body_});
  const Bytes resent_body = MakeRequestBody({7}, wire::kResentFlag);
  EXPECT_THAT(SplitBundles(SendBodies({body_, resent_body, body_})),
              ElementsAre(resent_body, body_));
}

TEST_F(TunnelTest, LostDefinitionIsRepeatedWithoutARetransmission) {
  agent_->SendDueOutput(now_);
  SendBodies({body_});
  agent_->SendDueOutput(now_ + std::chrono::milliseconds(25));
  EXPECT_THAT(SplitBundles(SendBodies({body_, body_})), ElementsAre(body_, body_));

  switch_ = std::make_unique<Tunnel>(*switch_socket_, Tunnel::Side::kSwitch);
  agent_->SendDueOutput(now_ + std::chrono::milliseconds(50));
  EXPECT_THAT(SplitBundles(SendBodies({body_, body_})), ElementsAre(body_, body_));
}

TEST_F(TunnelTest, RestartedAgentNeverRefersToAnEarlierProgram) {
  SplitBundles(SendBodies({MakeRequestBody({8})}));
  agent_ = std::make_unique<Tunnel>(*agent_socket_, Tunnel::Side::kAgent);
  agent_->AddPeer(kSwitch, 0);
  SendToAgent(kSwitch);
  ASSERT_EQ(SendBodies({body_}).size(), 1);
  EXPECT_THAT(SplitBundles(SendBodies({body_})), IsEmpty());
}

TEST_F(TunnelTest, OnlyAnAgentNamesOtherPorts) {
  EXPECT_THAT(SplitBundles(SendBodies({body_}), {kAgent.ip, 5001}), IsEmpty());
  EXPECT_THAT(SendToAgent({kSwitch.ip, 7412}), IsEmpty());
}

TEST_F(TunnelTest, RefusesOtherAndTranslatedIps) {
  EXPECT_THAT(SendBodies({body_}, {kAgent.ip + 5, kClient.port}), IsEmpty());
  EXPECT_THAT(SplitBundles(SendBodies({body_}), {kAgent.ip + 5, kAgentPort}), IsEmpty());
}

TEST_F(TunnelTest, DelaysOutputOnlyAboveTheSendRate) {
  const auto is_delayed = [&] {
    agent_->AddMessage(kSwitch, {MessageType::kDatagram, kClient, kSwitch, body_});
    agent_->SendDueOutput(now_);
    return agent_->HasOutput();
  };
  for (int count = 0; count <= Tunnel::kMaxSendBurst; ++count) ASSERT_FALSE(is_delayed());
  EXPECT_TRUE(is_delayed());
  now_ += kTunnelSendInterval;
  EXPECT_FALSE(is_delayed());
}

TEST_F(TunnelTest, WaitsLongerAfterSendsThatMergedManyMessages) {
  const auto send_messages = [&] {
    for (int count = 0; count < 20; ++count)
      agent_->AddMessage(kSwitch, {MessageType::kDatagram, kClient, kSwitch, body_});
    agent_->SendDueOutput(now_);
    return agent_->next_send_time();
  };
  const TimePoint first_time = send_messages();
  EXPECT_EQ(send_messages() - first_time, std::chrono::microseconds(250));
}

TEST_F(TunnelTest, BoundsTheMessagesOfCorruptBundles) {
  const Bytes bundle = SendBodies({MakeRequestBody({1, 2}), MakeRequestBody({2, 1, 3})}).at(0);
  std::mt19937 random(1);
  size_t message_count = 0;
  for (int round = 0; round < 50'000; ++round) {
    Bytes corrupt_bundle = bundle;
    for (int count = 0; count < 4; ++count)
      corrupt_bundle[random() % bundle.size()] = static_cast<std::byte>(random());
    message_count += SplitBundles({corrupt_bundle}).size();
  }
  EXPECT_GT(message_count, 0);
}

class FakeRoutes final : public TunnelRoutes {
 public:
  explicit FakeRoutes(wire::UdpSocket& socket) : TunnelRoutes(socket, Role::kClient) {}

  bool confirms_queries = true;

 private:
  bool PrepareTunnel(Address /*destination*/, TimePoint /*now*/) override { return true; }
  bool SendMessage(const Envelope& envelope, uint32_t /*tenant_id*/,
                   std::span<const std::byte> body, TimePoint /*now*/) override {
    if (envelope.type == MessageType::kQuery && confirms_queries)
      HandleAnswer(MessageType::kConfirm, envelope.address(), body);
    return true;
  }
};

TEST_F(PrivateNetworkTest, RouteSurvivesAPauseOfItsSenderButNotUnconfirmedQueries) {
  FakeRoutes routes(*agent_socket_);
  wire::SendBuffer buffer(Address{0xc0000201, 7410});
  buffer.AppendCapsule({}, 1, *Program::Assemble("reply"), {});
  const auto send_after = [&](Duration gap) {
    return routes.SendByTunnel({wire::PackAddress(buffer.destination())}, buffer, now_ += gap);
  };
  constexpr std::chrono::milliseconds kGap{1};
  for (int count = 0; count < 25; ++count) ASSERT_FALSE(send_after(kGap));
  for (int count = 0; count < 200; ++count) ASSERT_TRUE(send_after(kGap));
  routes.confirms_queries = false;
  EXPECT_TRUE(send_after(500 * kGap));
  for (int count = 1; count < 100; ++count) ASSERT_TRUE(send_after(kGap));
  EXPECT_FALSE(send_after(kGap));
}

TEST(MergePolicyTest, StartsAtTheRateAndEndsBelowHalfOfIt) {
  agent::MergePolicy policy(/*min_rate_per_s=*/40'000);
  TimePoint now = Clock::now();
  const auto record_intervals = [&](int interval_count, uint32_t datagram_count) {
    int merged_count = 0;
    for (; interval_count > 0; --interval_count) {
      now += agent::kMergeRateInterval;
      if (policy.RecordDatagrams(datagram_count, now)) ++merged_count;
    }
    return merged_count;
  };
  EXPECT_EQ(record_intervals(100, 1999), 0);
  EXPECT_EQ(record_intervals(1, 2000), 1);
  EXPECT_EQ(record_intervals(100, 1000), 100);
  EXPECT_EQ(record_intervals(100, 999), 19);
}

class SocketRegistryTest : public PrivateNetworkTest {
 protected:
  void SetUp() override {
    PrivateNetworkTest::SetUp();
    if (IsSkipped()) return;
    client_ = BindSocket(kClient);
    receiver_ = LocalSocket::OpenReceiver();
    links_ = std::make_unique<LinkTable>(*agent_socket_, Role::kAgent);
    registry_ = std::make_unique<agent::SocketRegistry>(*links_);
    registry_->HandleMessage(kClient, {.type = LinkMessage::Type::kLinkRequest}, now_);
    cookie_ = ParseLinkMessage(ReceiveDatagrams(*client_).at(0)).value().cookie;
  }

  // Returns whether kClient has a link afterwards.
  bool AcceptOffer(Address source) {
    registry_->HandleMessage(source,
                             {.type = LinkMessage::Type::kAccept,
                              .cookie = cookie_,
                              .local_address = receiver_.address()},
                             now_);
    return registry_->FindLink(kClient) != nullptr;
  }

  std::unique_ptr<wire::UdpSocket> client_;
  LocalSocket receiver_;
  std::unique_ptr<LinkTable> links_;
  std::unique_ptr<agent::SocketRegistry> registry_;
  uint64_t cookie_ = 0;
};

TEST_F(SocketRegistryTest, RefusesAnAcceptanceFromAnotherSocket) {
  EXPECT_FALSE(AcceptOffer(BindSocket({kClient.ip, 0})->local_address()));
}

TEST_F(SocketRegistryTest, FramesBeyondAFullRingWaitInOrderUntilTheSocketStalls) {
  ASSERT_TRUE(AcceptOffer(kClient));
  std::optional<Link> client_link;
  receiver_.Receive([&](const ReceivedLink& link) {
    client_link.emplace(Link::Side::kAcceptor, kAgent, link.description, MapLinkMemory(link.memory),
                        now_);
  });
  RingReader& reader = client_link.value().reader;
  agent::OverflowQueues queues(*links_, *registry_);
  const auto write_frames = [&](Word count) {
    for (Word number = 0; number < count; ++number) {
      queues.WriteOrEnqueueFrame(*registry_->FindLink(kClient),
                                 std::as_bytes(std::span(&number, 1)), now_);
    }
  };
  const auto count_frames = [&] {
    Word count = 0;
    for (; reader.HasFrame(); reader.ConsumeFrame(), queues.WriteQueuedFrames(now_)) {
      std::span frame = reader.GetFrame().bytes;
      EXPECT_EQ(ConsumeValue<Word>(frame), count++);
    }
    return count;
  };
  write_frames(20'000);
  EXPECT_EQ(count_frames(), 20'000);
  write_frames(20'000);
  queues.WriteQueuedFrames(now_ += agent::kStallTimeout);
  EXPECT_TRUE(queues.empty());
  EXPECT_LE(count_frames(), kRingBytes / kCacheLineBytes);
}

TEST_F(SocketRegistryTest, RevokesTheLinkWhenAnotherSocketTakesTheAddress) {
  ASSERT_TRUE(AcceptOffer(kClient));
  registry_->CheckOwners(now_ += agent::kOwnerCheckInterval);
  ASSERT_EQ(links_->polled_links().size(), 1);
  client_.reset();
  client_ = BindSocket(kClient);
  registry_->CheckOwners(now_ += agent::kOwnerCheckInterval);
  EXPECT_EQ(registry_->FindLink(kClient), nullptr);
  EXPECT_TRUE(links_->polled_links().empty());
}

}  // namespace
}  // namespace capsule::port
