// Switches on DPDK devices, with clients and endpoints on the kernel's UDP. Each switch has a
// network namespace (see start-switch), and reaches the tenants' address through a gateway.
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <deque>
#include <iostream>
#include <regex>
#include <thread>

#include "base/temporary_directory.h"
#include "capsule/channel.h"
#include "capsule/client.h"
#include "capsule/endpoint.h"
#include "fleet/profile.h"
#include "launcher/node_process.h"
#include "launcher/private_network.h"
#include "support/test_helpers.h"
#include "wire/udp_socket.h"

namespace capsule::dpdk {
namespace {

// With arp_announce, every ARP request names the gateway, as a router's does, and not the client.
constexpr const char* kNetworkScript = R"(
    ip link add capsule-node up address 02:00:00:00:00:01 type bridge
    ip link add capsule-data up address 02:00:00:00:00:02 type bridge
    ip address add 198.51.100.1/24 dev capsule-node
    ip address add 192.0.2.1/24 dev capsule-data
    echo 2 >/proc/sys/net/ipv4/conf/capsule-data/arp_announce
    ip address replace 203.0.113.1/32 dev lo
    ip route replace 192.0.2.0/24 dev capsule-data src 203.0.113.1)";

constexpr const char* kFleetText = R"(
    version = 1
    default_allowed_networks = ["203.0.113.0/24"]
    allocators = [{ id = 1, host = "198.51.100.1" }]
    switches = [
      { id = 1, rack = 0, host = "198.51.100.11", data_host = "192.0.2.11" },
      { id = 2, rack = 1, host = "198.51.100.12", data_host = "192.0.2.12" },
    ])";

void RunScript(const std::string& script) {
  ASSERT_OK_AND_ASSIGN(const CommandResult result, RunCommand({{"sh", "-ec", script}, {}, {}}));
  ASSERT_EQ(result.exit_code, 0) << result.output;
}

class DpdkClusterTest : public testing::Test {
 protected:
  void SetUp() override {
    if (access("/dev/net/tun", R_OK | W_OK) != 0) GTEST_SKIP() << MakeErrnoError("/dev/net/tun");
    if (const absl::Status status = EnterPrivateNetwork(); !status.ok()) GTEST_SKIP() << status;
    ASSERT_NO_FATAL_FAILURE(RunScript(kNetworkScript));
    ASSERT_OK(WriteFileAtomically(fleet_path_, kFleetText));
    std::filesystem::create_symlink(CAPSULE_SOURCE_DIRECTORY "/tests/dpdk/start-switch",
                                    directory_.path() / "capsule-switch");
    for (const std::string name : {"capsule-allocator", "capsule-switch-dpdk"}) {
      std::filesystem::create_symlink(CAPSULE_BINARY_DIRECTORY "/" + name,
                                      directory_.path() / name);
    }
    ASSERT_NO_FATAL_FAILURE(StartNodes());
    channel_ = Channel::Open({.timeout = std::chrono::seconds(15)}).value();
    endpoint_ = Endpoint::Open(Address::Parse("203.0.113.1:9000").value()).value();
    ASSERT_OK_AND_ASSIGN(allocation_,
                         client_->CreateAllocation(
                             {.tables = {{.row_count = 1}}, .endpoints = {"203.0.113.1:9000"}}));
  }

  void StartNodes() {
    const std::filesystem::path profile_path = directory_.path() / kProfileFileName;
    ASSERT_OK_AND_ASSIGN(fleet_, LoadFleet(fleet_path_));
    ASSERT_OK(InitializeFleet(fleet_, profile_path));
    for (const NodeId node : ListFleetNodes(fleet_)) {
      const NodeLaunchOptions options{fleet_path_, directory_.path(), directory_.path()};
      ASSERT_OK(nodes_.emplace_back(node, options).Start());
    }
    ASSERT_OK_AND_ASSIGN(client_,
                         Client::Connect(ClientOptions::FromProfile(profile_path).value()));
    ASSERT_TRUE(WaitUntil([&] {
      const absl::StatusOr<FleetInfo> info = client_->GetFleetStatus();
      return info.ok() && !info->cells.empty() &&
             std::ranges::count(info->cells[0].switches, SwitchHealth::kUp, &SwitchInfo::state) ==
                 2;
    }));
  }

  void TearDown() override {
    if (IsSkipped()) return;
    for (NodeProcess& node : nodes_) {
      EXPECT_TRUE(node.IsAlive());
      if (HasFailure()) std::cerr << ReadLogTail(node.GetLogPath(), 10) << "\n";
    }
    RunScript(
        "for name in capsule-node capsule-data node1 node2 data1 data2; do ip link delete $name; "
        "done");
  }

  // Returns /proc/net/`name` of each node's namespace.
  std::vector<std::string> ReadNetworkFiles(std::string_view name) {
    std::vector<std::string> texts;
    texts.reserve(nodes_.size());
    for (NodeProcess& node : nodes_) {
      texts.push_back(ReadFile(fmt::format("/proc/{}/net/{}", node.GetStatus().pid, name)).value());
    }
    return texts;
  }

  void ExpectIncrements(int count) {
    for (const Word final_total = total_ + count; total_ < final_total;) {
      const Completion completion = channel_->Call(allocation_, increment_, {});
      ASSERT_OK(ToStatus(completion));
      ASSERT_EQ(completion.results[0], ++total_);
    }
  }

  TemporaryDirectory directory_;
  const std::filesystem::path fleet_path_ = directory_.path() / "fleet.toml";
  Fleet fleet_;
  std::deque<NodeProcess> nodes_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Channel> channel_;
  std::unique_ptr<Endpoint> endpoint_;
  Allocation allocation_;
  const Program increment_ = *Program::Assemble(".array a\n.result x\nadd_fetch x, a[0], 1");
  Word total_ = 0;
};

TEST_F(DpdkClusterTest, RepliesAndForwardsBypassTheKernel) {
  ExpectIncrements(500);
  EXPECT_TRUE(endpoint_->Accept(allocation_).ok());
  const std::jthread server([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      for (const Forward& forward : endpoint_->Poll(std::chrono::milliseconds(10))) {
        endpoint_->Reply(forward.target, {}, forward.payload);
      }
      endpoint_->Flush();
    }
  });
  const Program forward = Program::Assemble("forward 0").value();
  for (size_t size = 0; size <= kMaxPayloadBytes; size += 23) {
    const std::string payload(size, static_cast<char>(size));
    const Completion completion = channel_->Call(allocation_, forward, {.payload = payload});
    ASSERT_OK(ToStatus(completion));
    ASSERT_EQ(completion.payload, payload);
  }
  uint64_t tap_frame_count = 0;
  for (const std::string& text : ReadNetworkFiles("dev")) {
    std::smatch match;
    if (std::regex_search(text, match, std::regex(R"(capsule0: *\d+ +(\d+)(?: +\d+){7} +(\d+))"))) {
      tap_frame_count += std::stoull(match[1]) + std::stoull(match[2]);
    }
  }
  EXPECT_THAT(tap_frame_count, testing::AllOf(testing::Gt(0), testing::Lt(250)));
}

// B1235. A link's segments would take the kernel's path, which drops frames over its limit.
TEST_F(DpdkClusterTest, RefusesTheLinksOfHostAgents) {
  for (const SwitchConfig& config : fleet_.switches) {
    const FileDescriptor link(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in name = config.data_address.ToSockaddr();
    const int result = connect(link.get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name));
    EXPECT_EQ(result == 0 ? 0 : errno, ECONNREFUSED);
  }
}

TEST_F(DpdkClusterTest, CountsExactlyAcrossMovesUnderLoad) {
  std::atomic<bool> are_moves_done = false;
  const std::jthread mover([&] {
    for (int count = 0; count < 6; ++count) EXPECT_OK(client_->MoveAllocation(allocation_.GetId()));
    are_moves_done = true;
  });
  while (!are_moves_done) ASSERT_NO_FATAL_FAILURE(ExpectIncrements(1));
  ExpectIncrements(1);
}

TEST_F(DpdkClusterTest, CarriesHandoverDatagrams) {
  // A move would also complete over TLS alone, so count the datagrams that start with "CAPH".
  RunScript(R"(nft 'table bridge test { chain forward { type filter hook forward priority 0;
                    udp dport 7410 @th,64,32 0x43415048 counter; }; }')");
  EXPECT_TRUE(WaitUntil([&] {
    ExpectIncrements(1);
    EXPECT_OK(client_->MoveAllocation(allocation_.GetId()));
    const std::string rules = RunCommand({{"nft", "list", "ruleset"}, {}, {}}).value().output;
    return std::regex_search(rules, std::regex("packets [1-9]"));
  }));
}

// It arrives in 23 IP fragments. The pipeline counts these bytes as malformed.
TEST_F(DpdkClusterTest, ReassemblesADatagramOfTheLargestHandoverSize) {
  const auto count_malformed = [&] {
    return client_->GetFleetStatus().value().cells[0].switches[0].counters.malformed;
  };
  const uint64_t earlier_count = count_malformed();
  const std::vector<std::byte> bytes(32'816);
  wire::UdpSocket::Bind({}).value()->SendDatagram({fleet_.switches[0].data_address, bytes});
  EXPECT_TRUE(WaitUntil([&] { return count_malformed() == earlier_count + 1; }));
}

TEST_F(DpdkClusterTest, FollowsANewMacAddressOfTheGateway) {
  ExpectIncrements(10);
  RunScript("ip link set capsule-data address 02:00:00:00:00:03");
  // The ARP request for this datagram announces the address, as a router does after a failover.
  const auto socket = wire::UdpSocket::Bind(Address::Parse("192.0.2.1:9001").value()).value();
  for (const SwitchConfig& config : fleet_.switches) {
    socket->SendDatagram({config.data_address, {}});
  }
  ExpectIncrements(10);
}

TEST_F(DpdkClusterTest, ReportsAWrongDeviceTapInterfaceOrCore) {
  const auto expect_error = [&](const std::string& options, const std::string& expected_message) {
    std::vector<std::string> arguments = absl::StrSplit(options + " --id 1 -- --no-huge", ' ');
    arguments.insert(arguments.begin(),
                     {directory_.path() / "capsule-switch-dpdk", "--fleet", fleet_path_});
    ASSERT_OK_AND_ASSIGN(const CommandResult result, RunCommand({arguments, {}, {}}));
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.output, testing::HasSubstr(expected_message));
  };
  expect_error("--device net_absent --tap lo", "cannot start with 'net_absent'");
  expect_error("--device net_null0 --tap absent", "no interface 'absent'");
  expect_error("--device net_null0 --tap lo", "cannot attach to 'lo'");
  expect_error("--device net_null0 --tap lo --core 99999", "core 99999");
}

}  // namespace
}  // namespace capsule::dpdk
