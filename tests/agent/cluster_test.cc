// A client, a switch and an endpoint on three hosts, which are network namespaces. The switch's
// host routes between the others.
#include <gmock/gmock.h>

#include <csignal>
#include <deque>
#include <set>

#include "capsule/channel.h"
#include "capsule/endpoint.h"
#include "fleet/profile.h"
#include "launcher/partition_network.h"
#include "loadgen/host_network.h"
#include "support/cluster_fixture.h"

namespace capsule::agent {
namespace {

using loadgen::HostScope;

constexpr const char* kCliPath = CAPSULE_BINARY_DIRECTORY "/capsule";
constexpr std::string_view kFleet = R"(
default_allowed_networks = ["172.16.0.0/16", "192.168.0.0/16"]
allocators = [{ id = 1, host = "172.16.0.1" }]
switches = [{ id = 1, rack = 0, host = "172.16.0.1" }]
)";
constexpr uint16_t kEndpointPort = 9000;

// Host N has the address 172.16.N.2.
enum HostIndex : uint8_t { kClientHost, kEndpointHost };

// In the network namespace of the calling thread.
std::string ReadReceivedDatagramCount() {
  const std::string text = ReadFile("/proc/thread-self/net/snmp").value();
  std::istringstream line(text.substr(text.rfind("\nUdp: ")));
  std::string field;
  for (int index = 0; index < 2; ++index) line >> field;
  return field;
}

bool HasRelayThread() {
  return std::ranges::any_of(
      std::filesystem::directory_iterator("/proc/self/task"), [](const auto& task) {
        return ReadFile(task.path() / "comm").value_or("") == "capsule-relay\n";
      });
}

class AgentClusterTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!IsInPrivateNetwork()) GTEST_SKIP() << "the kernel refuses a private network";
    network_ = loadgen::HostNetwork::Create(2, HasContainers(), {}, CAPSULE_BINARY_DIRECTORY,
                                            directory_.path())
                   .value();
    {
      // First, because an endpoint refuses a forward that it cannot prove to be younger than
      // itself.
      const HostScope scope(GetHost(kEndpointHost));
      endpoint_ = Endpoint::Open({GetHost(kEndpointHost).local_ip, kEndpointPort}).value();
    }
    ASSERT_OK(WriteFileAtomically(fleet_path_, kFleet));
    ASSERT_EQ(RunCliWithProfile(profile_path_, {"fleet", "init", fleet_path_}).exit_code, 0);
    for (const NodeId node : ListFleetNodes(LoadFleet(fleet_path_).value())) {
      nodes_.emplace_back(
          node, NodeLaunchOptions{fleet_path_, directory_.path(), CAPSULE_BINARY_DIRECTORY});
      ASSERT_OK(nodes_.back().Start());
    }
    ASSERT_TRUE(WaitUntil([&] { return CreateAllocation().ok(); }, std::chrono::seconds(60)));
    ASSERT_OK(endpoint_->Accept(allocation_));
    endpoint_thread_ = std::jthread([&](const std::stop_token& token) { RunEndpoint(token); });
    const HostScope scope(GetHost(kClientHost));
    channel_ = Channel::Open({.max_batch = 1, .timeout = std::chrono::seconds(15)}).value();
  }

  void TearDown() override {
    if (IsSkipped()) return;
    EXPECT_OK(RunIpScript("link delete hostac100002\nlink delete hostac100102\n"));
  }

  virtual bool HasContainers() const { return false; }
  loadgen::TenantHost GetHost(HostIndex index) const {
    loadgen::TenantHost host = network_->GetHosts()[index];
    // A user namespace has no second user.
    host.is_unprivileged = false;
    return host;
  }
  ChildProcess& GetAgent(HostIndex index) const { return *network_->GetAgents()[index]; }

  void AddFirewallRule(HostIndex index, const std::string& rule) const {
    ASSERT_OK(RunNftScript(
        fmt::format("add table ip test\n"
                    "add chain ip test input {{ type filter hook input priority 0; }}\n"
                    "add rule ip test input {}\n",
                    rule),
        GetHost(index).network_namespace));
  }

  absl::Status CreateAllocation() {
    CAPSULE_ASSIGN_OR_RETURN(ClientOptions options, ClientOptions::FromProfile(profile_path_));
    CAPSULE_ASSIGN_OR_RETURN(client_, Client::Connect(std::move(options)));
    const Address endpoint{GetHost(kEndpointHost).public_ip, kEndpointPort};
    CAPSULE_ASSIGN_OR_RETURN(
        allocation_, client_->CreateAllocation(
                         {.tables = {{.row_count = 1}}, .endpoints = {endpoint.ToString()}}));
    return absl::OkStatus();
  }

  // Replies with the counter, the client's IP address and the payload.
  void RunEndpoint(const std::stop_token& token) {
    const HostScope scope(GetHost(kEndpointHost));
    while (!token.stop_requested()) {
      for (const Forward& forward : endpoint_->Poll(std::chrono::milliseconds(200))) {
        ++forward_count_;
        endpoint_->Reply(forward.target, {{forward.words[0], forward.target.client.ip}},
                         forward.payload);
      }
    }
  }

  // Checks that each of `count` concurrent capsules executes once, on the switch and the endpoint.
  // Calls `inject_fault` while some of them are in flight.
  void ExpectIncrements(size_t count, std::string_view payload = {},
                        std::function<void()> inject_fault = nullptr) {
    std::set<Word> values;
    for (size_t submitted_count = 0; values.size() < count;) {
      std::optional<HostScope> scope(GetHost(kClientHost));
      while (submitted_count < count && submitted_count < values.size() + 256 &&
             channel_->Submit(allocation_, increment_, {.payload = payload})) {
        ++submitted_count;
      }
      if (inject_fault != nullptr && !values.empty()) {
        scope.reset();
        std::exchange(inject_fault, nullptr)();
        scope.emplace(GetHost(kClientHost));
      }
      for (const Completion& completion : channel_->Poll(std::chrono::seconds(1))) {
        ASSERT_OK(ToStatus(completion));
        ASSERT_THAT(
            std::vector(completion.results.begin(), completion.results.end()),
            testing::ElementsAre(testing::AllOf(testing::Gt(total_), testing::Le(total_ + count)),
                                 GetHost(kClientHost).public_ip));
        ASSERT_EQ(completion.payload, payload);
        ASSERT_TRUE(values.insert(completion.results[0]).second);
      }
    }
    total_ += count;
    ASSERT_EQ(forward_count_, total_);
  }

  // Sends capsules until they use neither UDP nor a relay in this process.
  bool WaitForLanes() {
    return WaitUntil([&] {
      // A capsule that came by UDP is forwarded by UDP.
      const HostScope scope(GetHost(kEndpointHost));
      const std::string earlier_count = ReadReceivedDatagramCount();
      for (size_t count = 0; count < 32; ++count) ExpectIncrements(1);
      return HasFatalFailure() ||
             (ReadReceivedDatagramCount() == earlier_count && !HasRelayThread());
    });
  }

  void ExpectIncrementsDuringAgentFaults() {
    for (const HostIndex index : {kClientHost, kEndpointHost}) {
      for (const int signal_number : {SIGSTOP, SIGKILL, SIGTERM}) {
        ASSERT_TRUE(WaitForLanes());
        ASSERT_NO_FATAL_FAILURE(
            ExpectIncrements(3000, {}, [&] { GetAgent(index).SendSignal(signal_number); }));
        // A stopped agent then delivers the frames that it has held.
        GetAgent(index).SendSignal(SIGCONT);
        ASSERT_OK(signal_number == SIGSTOP ? absl::OkStatus() : network_->RestartAgent(index));
        // The lanes return to the agent under load.
        ASSERT_TRUE(WaitUntil([&] {
          ExpectIncrements(3000);
          return HasFatalFailure() || !HasRelayThread();
        }));
      }
    }
  }

  void ExpectIncrementsWhileTcpIsBlocked(const std::string& verdict) {
    for (const HostIndex index : {kClientHost, kEndpointHost}) {
      ASSERT_TRUE(WaitForLanes());
      ASSERT_NO_FATAL_FAILURE(ExpectIncrements(
          3000, {}, [&] { AddFirewallRule(index, "meta l4proto tcp " + verdict); }));
      ASSERT_NO_FATAL_FAILURE(ExpectIncrements(500));
      ASSERT_OK(RunNftScript("delete table ip test\n", GetHost(index).network_namespace));
    }
    EXPECT_TRUE(WaitForLanes());
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path fleet_path_ = directory_.path() / "fleet.toml";
  const std::filesystem::path profile_path_ = directory_.path() / kProfileFileName;
  std::unique_ptr<loadgen::HostNetwork> network_;
  std::deque<NodeProcess> nodes_;
  std::unique_ptr<Client> client_;
  Allocation allocation_;
  const Program increment_ =
      Program::Assemble(".array a\n.result x\nadd_fetch x, a[0], 1\nforward 0").value();
  std::unique_ptr<Channel> channel_;
  std::unique_ptr<Endpoint> endpoint_;
  Word total_ = 0;
  std::atomic<Word> forward_count_ = 0;
  std::jthread endpoint_thread_;
};

// The client and the endpoint are behind a NAT, with the socket directory mounted.
class ContainerClusterTest : public AgentClusterTest {
  bool HasContainers() const override { return true; }
};

TEST_F(AgentClusterTest, CarriesEveryPayloadSizeWithoutIpFragments) {
  ASSERT_OK(RunIpScript("link set eth0 mtu 1280\n", GetHost(kClientHost).network_namespace));
  ASSERT_TRUE(WaitForLanes());
  for (size_t size = 0; size <= kMaxPayloadBytes; size += 4) {
    ASSERT_NO_FATAL_FAILURE(ExpectIncrements(24, std::string(size, 'p')));
  }
  ProcessOptions command{
      .arguments = {"nstat", "-as", "IpFragCreates", "IpReasmReqds", "IpInReceives"},
      .log_path = {},
      .environment = {},
      .network_namespace = GetHost(kClientHost).network_namespace};
  EXPECT_THAT(RunCommand(command).value().output,
              testing::MatchesRegex("#kernel\nIpInReceives[ 0-9.]*\n"));
}

TEST_F(AgentClusterTest, EachCapsuleExecutesOnceWhileAnAgentIsStoppedOrKilled) {
  ExpectIncrementsDuringAgentFaults();
}

TEST_F(ContainerClusterTest, EachCapsuleExecutesOnceWhileAnAgentIsStoppedOrKilled) {
  ExpectIncrementsDuringAgentFaults();
}

TEST_F(AgentClusterTest, EachCapsuleExecutesOnceOnALossyPathWhileAnAgentIsKilled) {
  ASSERT_TRUE(WaitForLanes());
  for (const HostIndex index : {kClientHost, kEndpointHost})
    AddFirewallRule(index, "tcp flags ! syn numgen inc mod 50 0 drop");
  for (const HostIndex index : {kClientHost, kEndpointHost})
    ExpectIncrements(3000, {}, [&] { GetAgent(index).SendSignal(SIGKILL); });
}

TEST_F(AgentClusterTest, EachCapsuleExecutesOnceWhenAFirewallBlocksTcpInMidFlight) {
  ExpectIncrementsWhileTcpIsBlocked("drop");
}

TEST_F(ContainerClusterTest, EachCapsuleExecutesOnceWhenAFirewallRejectsTcpInMidFlight) {
  ExpectIncrementsWhileTcpIsBlocked("reject with tcp reset");
}

TEST_F(AgentClusterTest, EachCapsuleExecutesOnceWhenTcpIsBlockedOnAnIdleAndLossyPath) {
  ASSERT_TRUE(WaitForLanes());
  for (const HostIndex index : {kClientHost, kEndpointHost}) {
    AddFirewallRule(index, "meta l4proto tcp drop");
    AddFirewallRule(index, "meta l4proto udp numgen inc mod 10 0 drop");
  }
  ExpectIncrements(500, std::string(kMaxPayloadBytes, 'p'));
}

TEST_F(AgentClusterTest, StaysOnUdpWhenAFirewallBlocksTheAgent) {
  AddFirewallRule(kClientHost, "meta l4proto tcp drop");
  for (int round = 0; round < 10; ++round) ExpectIncrements(500);
}

TEST_F(ContainerClusterTest, AgentRelaysNothingToAPortThatOnlyItsHostReaches) {
  AddFirewallRule(kClientHost, "meta l4proto tcp drop");
  for (int round = 0; round < 100; ++round) {
    const HostScope scope(GetHost(kClientHost));
    const std::string earlier_count = ReadReceivedDatagramCount();
    ExpectIncrements(64);
    ASSERT_NE(ReadReceivedDatagramCount(), earlier_count);
  }
}

TEST_F(AgentClusterTest, FleetRunStartsAnAgent) {
  GetAgent(kClientHost).SendSignal(SIGTERM);
  ASSERT_EQ(GetAgent(kClientHost).WaitForExit(std::chrono::seconds(20)), 0);
  ProcessOptions command{
      .arguments = {kCliPath, "fleet", "run", fleet_path_, "--agent", "--state-directory",
                    directory_.path() / "client"},
      .log_path = {},
      .environment = {"CAPSULE_SOCKET_DIRECTORY=" + (directory_.path() / "sockets-0").string()},
      .network_namespace = GetHost(kClientHost).network_namespace};
  const auto supervisor = ChildProcess::Start(command).value();
  ASSERT_TRUE(WaitForLanes());
  command.arguments.back() += "2";
  const CommandResult refusal = RunCommand(command).value();
  EXPECT_NE(refusal.exit_code, 0);
  EXPECT_THAT(refusal.output, testing::HasSubstr("Address already in use"));
}

TEST_F(AgentClusterTest, AppliesTheAllowedNetworksOfEachTenant) {
  const Program add = Program::Assemble(".array a\n.local x\nadd_fetch x, a[0], 1\ndrop").value();
  const TenantLimits outside{.allowed_networks = {"172.16.0.3"}};
  ClientOptions options = ClientOptions::FromProfile(profile_path_).value();
  options.credential = client_->CreateTenant("second", outside).value().credential;
  const std::unique_ptr<Client> tenant = Client::Connect(options).value();
  const Allocation allocation = tenant->CreateAllocation({.tables = {{.row_count = 1}}}).value();
  const auto channel = [&] {
    const HostScope scope(GetHost(kClientHost));
    return Channel::Open({.timeout = std::chrono::milliseconds(100)}).value();
  }();
  const auto read_word = [&] {
    return tenant->AccessMemory(allocation.GetId(), {.epoch = 1, .snapshot = true})
        .value()
        .arrays[0][0];
  };
  // Enough to ask for a lane. The round trips of the first tenant follow them through the agent.
  constexpr Word kCount = 12;
  const auto count_executed_capsules = [&] {
    const Word earlier_word = read_word();
    for (Word count = 0; count < kCount; ++count) {
      const HostScope scope(GetHost(kClientHost));
      channel->Call(allocation, add, {.expect_reply = false});
    }
    // After a stall of the agent, a lane returns to it only while its channel is polled.
    EXPECT_TRUE(WaitUntil([&] {
      ExpectIncrements(1);
      const HostScope scope(GetHost(kClientHost));
      channel->Poll();
      return HasFatalFailure() || !HasRelayThread();
    }));
    EXPECT_TRUE(WaitForLanes());
    return read_word() - earlier_word;
  };
  EXPECT_EQ(count_executed_capsules(), 0);

  ASSERT_OK(client_->UpdateTenant("second", {.limits = {.allowed_networks = {"172.16.0.2"}}}));
  const Program reply = Program::Assemble("reply").value();
  ASSERT_TRUE(WaitUntil([&] {
    const HostScope scope(GetHost(kClientHost));
    const std::string earlier_count = ReadReceivedDatagramCount();
    return channel->Call(allocation, reply, {}).outcome == Outcome::kReplied &&
           ReadReceivedDatagramCount() == earlier_count;
  })) << "the second tenant has no lane";
  EXPECT_EQ(count_executed_capsules(), kCount);

  // The lane stays open.
  ASSERT_OK(client_->UpdateTenant("second", {.limits = outside}));
  EXPECT_EQ(count_executed_capsules(), 0);
}

TEST_F(AgentClusterTest, OneWayCapsulesOfAChannelThatNeverPollsSurviveItsAgent) {
  const Program program =
      Program::Assemble(".array a\n.result x\nadd_fetch x, a[0], 1\ndrop").value();
  ASSERT_TRUE(WaitForLanes());
  GetAgent(kClientHost).SendSignal(SIGKILL);
  {
    const HostScope scope(GetHost(kClientHost));
    ASSERT_TRUE(WaitUntil([&] {
      total_ += channel_->Submit(allocation_, program, {.expect_reply = false}) ? 1 : 0;
      channel_->Flush();
      return HasRelayThread();
    }));
  }
  EXPECT_TRUE(WaitUntil([&] {
    const HostScope scope(GetHost(kClientHost));
    channel_->Flush();
    return client_->AccessMemory(allocation_.GetId(), {.epoch = 1, .snapshot = true})
               .value()
               .arrays[0][0] == total_;
  }));
}

TEST_F(AgentClusterTest, FaultyTenantCostsItsNeighborNoCapsule) {
  // The tenant runs as another user.
  ASSERT_EQ(chmod(directory_.path().c_str(), 0755), 0);
  for (const char* fault : {"frames", "garbage", "holes"}) {
    const ProcessOptions command{
        .arguments = {CAPSULE_BINARY_DIRECTORY "/faulty_tenant", profile_path_,
                      client_->CreateTenant(fault).value().credential, fault},
        .log_path = directory_.path() / fault,
        .environment = {"CAPSULE_SOCKET_DIRECTORY=" + (directory_.path() / "sockets-0").string()},
        .network_namespace = GetHost(kClientHost).network_namespace};
    const auto process = ChildProcess::Start(command).value();
    ASSERT_TRUE(WaitUntil(
        [&] {
          ExpectIncrements(200);
          return ReadFile(command.log_path).value_or("").ends_with("misbehaving\n");
        },
        std::chrono::seconds(50)))
        << ReadFile(command.log_path).value_or("");
    EXPECT_TRUE(WaitForLanes()) << fault;
  }
}

}  // namespace
}  // namespace capsule::agent
