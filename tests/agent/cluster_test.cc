// A client, a switch and an endpoint on three hosts, which are network namespaces with an MTU of
// 1,280. The switch's host routes between the others.
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/uio.h>

#include <csignal>
#include <deque>
#include <future>
#include <set>

#include "capsule/channel.h"
#include "capsule/endpoint.h"
#include "fleet/profile.h"
#include "launcher/partition_network.h"
#include "port/link_mappings.h"
#include "support/cluster_fixture.h"

namespace capsule::agent {
namespace {

constexpr const char* kCliPath = CAPSULE_BINARY_DIRECTORY "/capsule";
constexpr const char* kAgentPath = CAPSULE_BINARY_DIRECTORY "/capsule-agent";
constexpr std::string_view kFleet = R"(
default_allowed_networks = ["10.0.0.0/16"]
allocators = [{ id = 1, host = "10.0.0.1" }]
switches = [{ id = 1, rack = 0, host = "10.0.0.1" }]
)";

// Host N has the address 10.0.N.2.
enum HostIndex : uint8_t { kClientHost, kEndpointHost };

class AgentClusterTest : public testing::Test {
 protected:
  struct Host {
    FileDescriptor network;
    std::unique_ptr<ChildProcess> agent;
  };

  void SetUp() override {
    if (!IsInPrivateNetwork()) GTEST_SKIP() << "the kernel refuses a private network";
    for (const HostIndex index : {kClientHost, kEndpointHost}) AddHost(index);
    ASSERT_OK(WriteFileAtomically(fleet_path_, kFleet));
    ASSERT_EQ(RunCliWithProfile(profile_path_, {"fleet", "init", fleet_path_}).exit_code, 0);
    for (const NodeId node : ListFleetNodes(LoadFleet(fleet_path_).value())) {
      nodes_.emplace_back(
          node, NodeLaunchOptions{fleet_path_, directory_.path(), CAPSULE_BINARY_DIRECTORY});
      ASSERT_OK(nodes_.back().Start());
    }
    ASSERT_TRUE(WaitUntil([&] { return CreateAllocation().ok(); }, std::chrono::seconds(60)));
    std::promise<void> is_open;
    endpoint_thread_ =
        std::jthread([&](const std::stop_token& token) { RunEndpoint(token, is_open); });
    is_open.get_future().wait();
    ASSERT_EQ(setns(hosts_[kClientHost].network.get(), CLONE_NEWNET), 0);
    channel_ = Channel::Open({.max_batch = 1, .timeout = std::chrono::seconds(15)}).value();
  }

  void TearDown() override {
    if (IsSkipped()) return;
    ASSERT_EQ(setns(switch_network_.get(), CLONE_NEWNET), 0);
    EXPECT_OK(RunIpScript("link delete host0\nlink delete host1\n"));
  }

  void AddHost(HostIndex index) {
    const int network = (hosts_[index].network = CreateNetworkNamespace().value()).get();
    EXPECT_OK(
        RunIpScript(fmt::format("link add host{0} type veth peer name eth0 netns /proc/{1}/fd/{2}\n"
                                "address add 10.0.{0}.1/24 dev host{0}\n"
                                "link set host{0} mtu 1280 up\n",
                                int{index}, getpid(), network)));
    EXPECT_OK(RunIpScript(fmt::format("link set lo up\n"
                                      "address add 10.0.{0}.2/24 dev eth0\n"
                                      "link set eth0 mtu 1280 up\n"
                                      "route add default via 10.0.{0}.1\n",
                                      int{index}),
                          network));
    StartAgent(index);
  }

  ProcessOptions MakeHostCommand(HostIndex index, std::vector<std::string> arguments) const {
    return {.arguments = std::move(arguments),
            .log_path = {},
            .environment = {},
            .network_namespace = hosts_[index].network.get()};
  }

  void StartAgent(HostIndex index) {
    hosts_[index].agent.reset();
    hosts_[index].agent =
        ChildProcess::Start(MakeHostCommand(index, {kAgentPath, "--min-rate=0"})).value();
  }

  CommandResult RunOnClientHost(const std::string& script) {
    return RunCommand(MakeHostCommand(kClientHost, {"sh", "-ec", script})).value();
  }

  absl::Status CreateAllocation() {
    CAPSULE_ASSIGN_OR_RETURN(ClientOptions options, ClientOptions::FromProfile(profile_path_));
    CAPSULE_ASSIGN_OR_RETURN(client_, Client::Connect(std::move(options)));
    CAPSULE_ASSIGN_OR_RETURN(
        allocation_, client_->CreateAllocation({.tables = {{.row_count = 1}},
                                                .endpoints = {kEndpointAddress.ToString()}}));
    return absl::OkStatus();
  }

  // Replies with the counter, the client's address and the payload.
  void RunEndpoint(const std::stop_token& token, std::promise<void>& is_open) {
    EXPECT_EQ(setns(hosts_[kEndpointHost].network.get(), CLONE_NEWNET), 0);
    const std::unique_ptr<Endpoint> endpoint = Endpoint::Open(kEndpointAddress).value();
    EXPECT_TRUE(endpoint->Accept(allocation_).ok());
    is_open.set_value();
    while (!token.stop_requested()) {
      for (const Forward& forward : endpoint->Poll(std::chrono::milliseconds(20))) {
        ++forward_count_;
        const Address client = forward.target.client;
        endpoint->Reply(forward.target, {{forward.words[0], client.ip, client.port}},
                        forward.payload);
      }
    }
  }

  // Checks that each of `count` concurrent capsules executes once, on the switch and the endpoint.
  void ExpectIncrements(size_t count, std::string_view payload = {}) {
    std::set<Word> values;
    for (size_t submitted_count = 0; values.size() < count;) {
      while (submitted_count < count &&
             channel_->Submit(allocation_, increment_, {.payload = payload})) {
        ++submitted_count;
      }
      for (const Completion& completion : channel_->Poll(std::chrono::seconds(1))) {
        ASSERT_OK(ToStatus(completion));
        ASSERT_THAT(
            std::vector(completion.results.begin(), completion.results.end()),
            testing::ElementsAre(testing::AllOf(testing::Gt(total_), testing::Le(total_ + count)),
                                 client_ip_, channel_->GetLocalAddress().port));
        ASSERT_EQ(completion.payload, payload);
        ASSERT_TRUE(values.insert(completion.results[0]).second);
      }
    }
    total_ += count;
    ASSERT_EQ(forward_count_, total_);
  }

  // By ring of this process.
  static std::map<std::byte*, uint32_t> GetReadCounts() {
    std::map<std::byte*, uint32_t> counts;
    for (port::LinkMemory* link : port::ListLinkMappings()) {
      for (std::byte* ring : link->data) {
        // The endpoint's thread may unmap it.
        const iovec local{&counts[ring], sizeof(uint32_t)};
        const iovec remote{&port::RingMemory{ring, 0}.control().read_count, sizeof(uint32_t)};
        process_vm_readv(getpid(), &local, 1, &remote, 1, 0);
      }
    }
    return counts;
  }

  // Sends capsules until each passes four rings: to and from the agents of both hosts.
  bool WaitForAgentTraffic() {
    constexpr size_t kCapsuleCount = 32;
    return WaitUntil([&] {
      auto earlier_counts = GetReadCounts();
      for (size_t count = 0; count < kCapsuleCount; ++count) ExpectIncrements(1);
      return HasFatalFailure() ||
             std::ranges::count_if(GetReadCounts(), [&](const auto& entry) {
               return entry.second >= earlier_counts[entry.first] + kCapsuleCount;
             }) == 4;
    });
  }

  static constexpr Address kEndpointAddress = {0x0a000102, 9000};

  const FileDescriptor switch_network_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  const TemporaryDirectory directory_;
  const std::filesystem::path fleet_path_ = directory_.path() / "fleet.toml";
  const std::filesystem::path profile_path_ = directory_.path() / kProfileFileName;
  std::array<Host, 2> hosts_;
  std::deque<NodeProcess> nodes_;
  std::unique_ptr<Client> client_;
  Allocation allocation_;
  const Program increment_ =
      Program::Assemble(".array a\n.result x\nadd_fetch x, a[0], 1\nforward 0").value();
  std::unique_ptr<Channel> channel_;
  // As the switch sees it.
  uint32_t client_ip_ = 0x0a000002;
  Word total_ = 0;
  std::atomic<Word> forward_count_ = 0;
  std::jthread endpoint_thread_;
};

TEST_F(AgentClusterTest, CarriesEveryPayloadSizeWithoutIpFragments) {
  ASSERT_TRUE(WaitForAgentTraffic());
  for (size_t size = 0; size <= kMaxPayloadBytes; size += 4) {
    ASSERT_NO_FATAL_FAILURE(ExpectIncrements(24, std::string(size, 'p')));
  }
  EXPECT_THAT(RunOnClientHost("nstat -as IpFragCreates IpReasmReqds IpInReceives").output,
              testing::MatchesRegex("#kernel\nIpInReceives[ 0-9.]*\n"));
}

TEST_F(AgentClusterTest, EachCapsuleExecutesOnceWhileAnAgentIsStoppedOrKilled) {
  for (const HostIndex index : {kClientHost, kEndpointHost}) {
    ASSERT_TRUE(WaitForAgentTraffic());
    hosts_[index].agent->SendSignal(SIGSTOP);
    ExpectIncrements(500);
    // It now delivers the copies that it has held.
    hosts_[index].agent->SendSignal(SIGCONT);
    ASSERT_TRUE(WaitForAgentTraffic());
    hosts_[index].agent->SendSignal(SIGKILL);
    ExpectIncrements(500);
    StartAgent(index);
  }
  EXPECT_TRUE(WaitForAgentTraffic());
}

TEST_F(AgentClusterTest, ReturnsToUdpWhenAFirewallBlocksTheAgent) {
  ASSERT_TRUE(WaitForAgentTraffic());
  ASSERT_EQ(RunOnClientHost("nft 'table ip test { chain input { type filter hook input priority 0; "
                            "udp dport 340 drop; }; }'")
                .exit_code,
            0);
  ExpectIncrements(500);
}

TEST_F(AgentClusterTest, ReturnsToUdpBehindANat) {
  ASSERT_EQ(
      RunOnClientHost("ip address add 10.0.0.3/24 dev eth0\n"
                      "nft 'table ip test { chain output { type nat hook postrouting priority 100; "
                      "ip protocol udp snat to 10.0.0.3; }; }'")
          .exit_code,
      0);
  ++client_ip_;
  // Only two rings are in use: that of the forwards, and that of the client's unconfirmed queries.
  ASSERT_TRUE(WaitUntil([&] {
    ExpectIncrements(1);
    return std::ranges::count_if(GetReadCounts(),
                                 [](const auto& entry) { return entry.second >= 12; }) == 2;
  }));
  ExpectIncrements(500);
}

TEST_F(AgentClusterTest, FleetRunStartsAnAgentOnlyOnAPrivilegedPort) {
  const ProcessOptions command =
      MakeHostCommand(kClientHost, {kCliPath, "fleet", "run", fleet_path_, "--agent",
                                    "--state-directory", directory_.path() / "client"});
  hosts_[kClientHost].agent.reset();
  RunOnClientHost("echo 340 >/proc/sys/net/ipv4/ip_unprivileged_port_start");
  const CommandResult refusal = RunCommand(command).value();
  EXPECT_NE(refusal.exit_code, 0);
  EXPECT_THAT(refusal.output, testing::HasSubstr("ip_unprivileged_port_start is 340"));

  RunOnClientHost("echo 341 >/proc/sys/net/ipv4/ip_unprivileged_port_start");
  hosts_[kClientHost].agent = ChildProcess::Start(command).value();
  // With the default --min-rate, the client's two rings carry only queries and their answers.
  const auto count_rings = [](Word min_frame_count) {
    return std::ranges::count_if(
        GetReadCounts(), [&](const auto& entry) { return entry.second >= min_frame_count; });
  };
  ASSERT_TRUE(WaitUntil([&] {
    ExpectIncrements(1);
    return total_ >= 300 && count_rings(30) >= 3;
  }));
  EXPECT_EQ(count_rings(total_ / 3), 1) << "only the endpoint's agent carries capsules";
}

TEST_F(AgentClusterTest, AppliesTheAllowedNetworksOfEachTenant) {
  const Program program = Program::Assemble(".array a\nwrite a[0], 1\ndrop").value();
  for (const bool is_allowed : {false, true}) {
    ClientOptions options = ClientOptions::FromProfile(profile_path_).value();
    const TenantLimits limits{.allowed_networks = {is_allowed ? "10.0.0.2/32" : "10.0.0.3/32"}};
    options.credential =
        client_->CreateTenant(is_allowed ? "inside" : "outside", limits).value().credential;
    const std::unique_ptr<Client> tenant = Client::Connect(options).value();
    const Allocation allocation = tenant->CreateAllocation({.tables = {{.row_count = 1}}}).value();
    ASSERT_TRUE(WaitForAgentTraffic());
    ASSERT_OK(ToStatus(channel_->Call(allocation, program, {.expect_reply = false})));
    ASSERT_TRUE(WaitForAgentTraffic());
    EXPECT_EQ(tenant->AccessMemory(allocation.GetId(), {.epoch = 1, .snapshot = true})
                  .value()
                  .arrays[0][0],
              is_allowed ? 1 : 0);
  }
}

TEST_F(AgentClusterTest, FaultyTenantCostsItsNeighborNoCapsule) {
  for (const char* fault : {"frames", "garbage"}) {
    ProcessOptions command = MakeHostCommand(
        kClientHost, {CAPSULE_BINARY_DIRECTORY "/faulty_agent_tenant", profile_path_,
                      client_->CreateTenant(fault).value().credential, fault});
    command.log_path = directory_.path() / fault;
    const auto process = ChildProcess::Start(command).value();
    ASSERT_TRUE(WaitUntil(
        [&] {
          ExpectIncrements(200);
          return ReadFile(command.log_path).value_or("").ends_with("misbehaving\n");
        },
        std::chrono::seconds(50)))
        << ReadFile(command.log_path).value_or("");
    EXPECT_TRUE(WaitForAgentTraffic());
  }
}

}  // namespace
}  // namespace capsule::agent
