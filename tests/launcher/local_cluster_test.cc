// Each fault kind against real processes, judged by what a client sees.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <csignal>

#include "base/file.h"
#include "capsule/channel.h"
#include "capsule/services/heavy_hitters.h"
#include "support/cluster_fixture.h"

namespace capsule {
namespace {

using services::HeavyHitters;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kReadyTimeout = seconds(30);

AllocationSpec MakeSpec() { return {.tables = *HeavyHitters::MakeTables(4096)}; }

class FaultTest : public ClusterTest {
 protected:
  void SetUp() override {
    ClusterTest::SetUp();
    if (HasFatalFailure() || IsSkipped()) return;
    ASSERT_OK_AND_ASSIGN(channel_, Channel::Open());
    ASSERT_OK_AND_ASSIGN(allocation_, client().CreateAllocation(MakeSpec()));
    ASSERT_EQ(Increment(), 1);
  }

  // The count after this capsule, or 0 without a reply.
  uint64_t Increment() {
    const auto count = HeavyHitters::Open(allocation_)->Add(*channel_, /*key=*/1);
    return count.ok() ? count->total : 0;
  }

  std::string GetOwnSwitch() const {
    return fmt::format("switch:{}", allocation_.GetInfo().switch_id);
  }

  void Recover(FaultKind kind, const std::vector<NodeId>& nodes) {
    ASSERT_OK(cluster().RecoverFromFault(kind, nodes));
    ASSERT_OK(cluster().WaitUntilReady(kReadyTimeout));
  }

  void ExpectEmptyContentsInNextEpoch() {
    ASSERT_TRUE(WaitUntil([&] { return allocation_.IsLost(); }));
    ASSERT_TRUE(WaitUntil([&] {
      return allocation_.GetInfo().state == AllocationState::kServing &&
             allocation_.GetInfo().epoch == 2;
    }));
    allocation_.AdoptEpoch(2);
    EXPECT_EQ(Increment(), 1);
  }

  // After `kind` has set allocator 1 back, it must hold the whole ledger before it counts toward a
  // quorum: allocator 2 is killed next, and allocator 1 is needed for every commit.
  void ExpectLedgerSurvives(FaultKind kind) {
    ASSERT_OK_AND_ASSIGN(const Allocation later, client().CreateAllocation(MakeSpec()));
    Recover(kind, InjectFault(kind, "allocator:1"));
    InjectFault(FaultKind::kKill, "allocator:2");
    EXPECT_OK(client().CreateAllocation(MakeSpec()));
    EXPECT_OK(client().GetAllocation(later.GetId()));
    EXPECT_EQ(Increment(), 2);
  }

  NodeStatus GetNodeStatus(NodeId node) {
    const std::vector<NodeStatus> statuses = cluster().ListNodes();
    return *std::ranges::find(statuses, node, &NodeStatus::node);
  }

  std::unique_ptr<Channel> channel_;
  Allocation allocation_;
};

TEST_F(FaultTest, KilledSwitchLosesItsContentsAndRejoins) {
  const std::vector<NodeId> nodes = InjectFault(FaultKind::kPowerOff, GetOwnSwitch());
  EXPECT_EQ(GetNodeStatus(nodes.at(0)).pid, 0);
  EXPECT_GT(GetNodeStatus(nodes.at(0)).cpu_seconds, 0);
  ExpectEmptyContentsInNextEpoch();
  EXPECT_THAT(allocation_.GetInfo().loss_reason, testing::EndsWith("stopped answering"));
  Recover(FaultKind::kPowerOff, nodes);
  EXPECT_OK(client().MoveAllocation(allocation_.GetId(), nodes.at(0).id));
  EXPECT_EQ(Increment(), 2);
}

TEST_F(FaultTest, CrashesOfAllSwitchesAreReportedWithoutARestart) {
  std::vector<NodeId> nodes;
  for (const NodeStatus& status : cluster().ListNodes()) {
    if (status.node.role != NodeRole::kSwitch) continue;
    ASSERT_EQ(kill(status.pid, SIGKILL), 0);
    nodes.push_back(status.node);
  }
  ASSERT_TRUE(WaitUntil([&] { return allocation_.IsLost(); }));
  EXPECT_THAT(allocation_.GetInfo().loss_reason, testing::EndsWith("exited"));
  ASSERT_OK(cluster().InjectFault(FaultKind::kKill, nodes));
  Recover(FaultKind::kKill, nodes);
}

TEST_F(FaultTest, TheReportCommandWorksOnlyForASwitchThatHasEnded) {
  ProcessOptions options;
  options.arguments = {(CAPSULE_BINARY_DIRECTORY "/capsule-switch"),    "--fleet",
                       cluster().state_directory() / "fleet.toml",      "--id",
                       std::to_string(allocation_.GetInfo().switch_id), "--report-exit"};
  EXPECT_THAT(RunCommand(options)->output, testing::HasSubstr("is running"));
  EXPECT_EQ(Increment(), 2);
  InjectFault(FaultKind::kPowerOff, "switch:all");
  ASSERT_TRUE(WaitUntil([&] { return RunCommand(options)->exit_code == 0; }));
  EXPECT_EQ(client().GetAllocation(allocation_.GetId())->epoch, 2);
}

TEST_F(FaultTest, InstantRestartOfASwitchIsALoss) {
  Recover(FaultKind::kKill, InjectFault(FaultKind::kKill, GetOwnSwitch()));
  ExpectEmptyContentsInNextEpoch();
}

TEST_F(FaultTest, ShortPauseOfASwitchCostsNoState) {
  const std::vector<NodeId> nodes = InjectFault(FaultKind::kPause, GetOwnSwitch());
  std::this_thread::sleep_for(milliseconds(200));
  Recover(FaultKind::kPause, nodes);
  EXPECT_EQ(Increment(), 2);
}

TEST_F(FaultTest, LongPauseOfASwitchIsALoss) {
  const std::vector<NodeId> nodes = InjectFault(FaultKind::kPause, GetOwnSwitch());
  ExpectEmptyContentsInNextEpoch();
  Recover(FaultKind::kPause, nodes);
  EXPECT_EQ(Increment(), 2);
}

TEST_F(FaultTest, KillOfTheLeaderEndsItsEtcdMemberAndFailsOver) {
  ASSERT_OK_AND_ASSIGN(const auto leader, cluster().ResolveTarget("allocator:leader"));
  const pid_t etcd_pid = GetNodeStatus(leader[0]).etcd_pid;
  ASSERT_NE(etcd_pid, 0);
  ASSERT_OK(cluster().InjectFault(FaultKind::kKill, leader));
  EXPECT_NE(kill(etcd_pid, 0), 0);
  EXPECT_OK(client().CreateAllocation(MakeSpec()));
  Recover(FaultKind::kKill, leader);
  EXPECT_EQ(Increment(), 2);
}

TEST_F(FaultTest, PauseOfTheLeaderStopsItsEtcdMemberAndFailsOver) {
  const std::vector<NodeId> leader = InjectFault(FaultKind::kPause, "allocator:leader");
  const pid_t etcd_pid = GetNodeStatus(leader.at(0)).etcd_pid;
  EXPECT_TRUE(ReadFile(fmt::format("/proc/{}/stat", etcd_pid))->find(") T ") != std::string::npos);
  EXPECT_OK(client().CreateAllocation(MakeSpec()));
  Recover(FaultKind::kPause, leader);
  EXPECT_EQ(Increment(), 2);
}

TEST_F(FaultTest, AllocatorWithAWipedDiskCatchesUp) { ExpectLedgerSurvives(FaultKind::kWipeDisk); }

TEST_F(FaultTest, AllocatorWithAnOldDiskCatchesUp) {
  const NodeId node{NodeRole::kAllocator, 1};
  EXPECT_TRUE(absl::IsFailedPrecondition(cluster().InjectFault(FaultKind::kRestoreDisk, {node})));
  ASSERT_OK(cluster().SaveDisk(node));
  ExpectLedgerSurvives(FaultKind::kRestoreDisk);
}

TEST_F(FaultTest, PartitionNeedsAPartitionableCluster) {
  EXPECT_TRUE(absl::IsFailedPrecondition(
      cluster().InjectFault(FaultKind::kPartition, {{NodeRole::kSwitch, 1}})));
}

TEST_F(FaultTest, AddedSwitchServes) {
  ASSERT_OK_AND_ASSIGN(const SwitchConfig added, cluster().AddSwitch(/*rack=*/9));
  ASSERT_OK(cluster().WaitUntilReady(kReadyTimeout));
  ASSERT_OK(client().MoveAllocation(allocation_.GetId(), added.id));
  EXPECT_EQ(allocation_.GetInfo().rack, 9);
  EXPECT_EQ(Increment(), 2);
}

TEST_F(FaultTest, RollingRestartKeepsContents) {
  uint64_t expected_count = 1;
  for (const NodeId node : ListFleetNodes(cluster().GetFleet())) {
    const std::string id = std::to_string(node.id);
    const bool is_switch = node.role == NodeRole::kSwitch;
    if (is_switch) {
      ASSERT_EQ(RunCli({"switch", "drain", id}).exit_code, 0);
    }
    ASSERT_OK(cluster().InjectFault(FaultKind::kKill, {node}));
    Recover(FaultKind::kKill, {node});
    if (is_switch) {
      ASSERT_EQ(RunCli({"switch", "add", id}).exit_code, 0);
    }
    EXPECT_EQ(Increment(), ++expected_count) << node.ToString();
  }
  EXPECT_EQ(allocation_.GetInfo().epoch, 1);
  EXPECT_EQ(RunCli({"verify"}).exit_code, 0);
}

class PartitionTest : public FaultTest {
 protected:
  LocalClusterOptions GetClusterOptions() const override {
    return {.switch_count = 8, .rack_count = 4, .partitionable = true};
  }
};

TEST_F(PartitionTest, IsolatedRackAnswersClientsUntilItsLeasesExpire) {
  const AllocationInfo old_info = allocation_.GetInfo();
  const std::vector<NodeId> rack =
      InjectFault(FaultKind::kPartition, fmt::format("rack:{}", old_info.rack));
  ExpectEmptyContentsInNextEpoch();
  EXPECT_NE(allocation_.GetInfo().rack, old_info.rack);
  // A client that missed the notice still reaches the old switch, which refuses the capsule.
  const Completion completion = channel_->Call(Allocation(old_info), Program(), {});
  EXPECT_FALSE(completion.IsOk());
  EXPECT_NE(completion.status, ReplyStatus::kOk);
  Recover(FaultKind::kPartition, rack);
  EXPECT_OK(client().MoveAllocation(allocation_.GetId(), old_info.switch_id));
  EXPECT_EQ(Increment(), 2);
}

TEST_F(PartitionTest, IsolatedLeaderIsReplacedAndStillAcceptsConnections) {
  const std::vector<NodeId> leader = InjectFault(FaultKind::kPartition, "allocator:leader");
  ASSERT_OK(cluster().WaitUntilReady(kReadyTimeout));
  EXPECT_OK(client().CreateAllocation(MakeSpec()));
  const sockaddr_in address =
      cluster().GetFleet().FindAllocator(leader.at(0).id)->api_address.ToSockaddr();
  const FileDescriptor connection(socket(AF_INET, SOCK_STREAM, 0));
  EXPECT_EQ(connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
            0);
  Recover(FaultKind::kPartition, leader);
  EXPECT_EQ(Increment(), 2);
}

TEST_F(PartitionTest, WithoutAQuorumNothingIsGrantedAndSwitchesServe) {
  const std::vector<NodeId> first = InjectFault(FaultKind::kPartition, "allocator:1");
  const std::vector<NodeId> second = InjectFault(FaultKind::kPartition, "allocator:2");
  ClientOptions options = cluster().GetClientOptions();
  options.timeout = seconds(3);
  ASSERT_OK_AND_ASSIGN(const auto other_client, Client::Connect(options));
  EXPECT_FALSE(other_client->CreateAllocation(MakeSpec()).ok());
  EXPECT_EQ(Increment(), 2);
  Recover(FaultKind::kPartition, {first.at(0), second.at(0)});
  EXPECT_OK(client().CreateAllocation(MakeSpec()));
  EXPECT_EQ(Increment(), 3);
}

}  // namespace
}  // namespace capsule
