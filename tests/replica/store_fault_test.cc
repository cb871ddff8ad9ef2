// Faults of allocators and their disks, under a workload whose acknowledged changes must survive.
#include <asio/ip/tcp.hpp>
#include <csignal>
#include <fstream>

#include "control_fixture.h"
#include "etcd_probe.h"

namespace capsule {
namespace {

constexpr std::string_view kHeldBack = "holding back the etcd member";
constexpr std::string_view kFirstIsAbsent = "allocator 1 does not answer";
constexpr std::string_view kServes = "the etcd member serves";

class StoreFaultTest : public ControlTest {
 protected:
  void SetUp() override {
    ControlTest::SetUp();
    if (HasFatalFailure() || IsSkipped()) return;
    WaitForEveryMember();
    workload_.emplace(cluster().GetClientOptions());
    workload_->WaitForChanges();
  }

  void TearDown() override {
    if (workload_) {
      workload_->WaitForChanges();
      workload_->StopAndVerify();
    }
    ControlTest::TearDown();
  }

  // Acknowledges changes on allocators 1 and 2 only, applies `disk_fault` to 2 and kills 1. Then 2
  // and 3 are a majority that lacks those changes, and they must wait for 1.
  void CheckStaleMajorityIsHeldBack(FaultKind disk_fault,
                                    const std::function<void()>& make_changes) {
    ASSERT_OK(cluster().SaveDisk(MakeAllocatorId(2)));
    InjectFaultInto(FaultKind::kKill, {3});
    make_changes();
    InjectFaultInto(disk_fault, {2});
    InjectFaultInto(FaultKind::kKill, {1});
    Restart({2, 3});
    for (const uint32_t id : {2, 3}) {
      ASSERT_TRUE(WaitForLog(id, kFirstIsAbsent));
      EXPECT_EQ(CountLogMatches(id, kServes), 1);
    }
    Restart({1});
    WaitForEveryMember();
  }

  // A member that has rejoined must be able to form a majority with each of the others.
  void CheckMemberVotes(uint32_t id) {
    WaitForEveryMember();
    InjectFaultInto(FaultKind::kKill, {id % 3 + 1});
  }

  std::optional<ChurnWorkload> workload_;
};

TEST_F(StoreFaultTest, FailsOverWithinOneSecondWhenTheEtcdLeaderDiesToo) {
  for (int round = 0; round < 3; ++round) {
    const uint32_t leader_id = cluster().ResolveTarget("allocator:leader").value().at(0).id;
    ASSERT_OK(MoveEtcdLeader(cluster().GetFleet(), leader_id));
    workload_->WaitForChanges();
    InjectFaultInto(FaultKind::kKill, {leader_id});
    workload_->WaitForChanges();
    Restart({leader_id});
    WaitForEveryMember();
  }
  EXPECT_LT(workload_->GetMaxLatency() / std::chrono::milliseconds(1), 1000);
}

TEST_F(StoreFaultTest, ReportsTheCrashOfAKilledReplicaButNotOfAPausedOne) {
  constexpr std::string_view kCrashReport = "the process of allocator 1 has ended";
  const Address address = cluster().GetFleet().allocators[0].api_address;
  ASSERT_TRUE(WaitForLog(2, "monitoring the allocator at " + address.ToString()));
  InjectFaultInto(FaultKind::kPause, {1});
  workload_->WaitForChanges();
  EXPECT_EQ(CountLogMatches(2, kCrashReport), 0);
  InjectFaultInto(FaultKind::kKill, {1});
  EXPECT_TRUE(WaitForLog(2, kCrashReport));
}

TEST_F(StoreFaultTest, ADeposedLeaderChangesNothingWhenItResumes) {
  const std::vector<NodeId> leader = InjectFault(FaultKind::kPause, "allocator:leader");
  workload_->WaitForChanges();
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kPause, leader));
}

TEST_F(StoreFaultTest, RestartsAnEtcdMemberThatDiesAlone) {
  ASSERT_EQ(kill(cluster().ListNodes().at(0).etcd_pid, SIGKILL), 0);
  ASSERT_TRUE(WaitForLog(1, kServes, 2));
  CheckMemberVotes(1);
}

TEST_F(StoreFaultTest, AMemberWithAnEmptyDirectoryCatchesUpAsALearner) {
  InjectFaultInto(FaultKind::kWipeDisk, {2});
  Restart({2});
  ASSERT_TRUE(WaitForLog(2, "has caught up and now votes"));
  CheckMemberVotes(2);
}

TEST_F(StoreFaultTest, AMemberWithAnOldDirectoryCatchesUp) {
  for (const uint32_t id : {1, 2}) {
    ASSERT_OK(cluster().SaveDisk(MakeAllocatorId(id)));
    workload_->WaitForChanges();
    InjectFaultInto(FaultKind::kRestoreDisk, {id});
    Restart({id});
    WaitForEveryMember();
  }
  CheckMemberVotes(2);
}

TEST_F(StoreFaultTest, AnEmptyDirectoryAndALaggingMemberWaitForTheCurrentOne) {
  CheckStaleMajorityIsHeldBack(FaultKind::kWipeDisk, [&] { workload_->WaitForChanges(); });
}

TEST_F(StoreFaultTest, AnOldDirectoryAndALaggingMemberWaitForTheCurrentOne) {
  CheckStaleMajorityIsHeldBack(FaultKind::kRestoreDisk, [&] { workload_->WaitForChanges(); });
}

TEST_F(StoreFaultTest, OneCurrentMemberRestoresTwoEmptyOnes) {
  // While allocator 2 is down, every acknowledged write is on allocator 1.
  InjectFaultInto(FaultKind::kWipeDisk, {2});
  workload_->WaitForChanges();
  InjectFaultInto(FaultKind::kWipeDisk, {3});
  Restart({2, 3});
  WaitForEveryMember();
}

// No switch hears of these changes.
TEST_F(StoreFaultTest, KeepsTenantChangesThatOnlyAnAbsentMemberStillHas) {
  workload_->StopAndVerify();
  workload_.reset();
  const std::string credential = CreateTenant({.name = "alpha"});
  CheckStaleMajorityIsHeldBack(FaultKind::kWipeDisk,
                               [&] { ASSERT_OK(client().DeleteTenant("alpha")); });
  EXPECT_THAT(Connect(credential)->ListAllocations(), HasCode(absl::StatusCode::kUnauthenticated));
}

TEST_F(StoreFaultTest, KeepsAHealthyDirectoryWhenEtcdCannotStart) {
  InjectFaultInto(FaultKind::kKill, {2});
  const Address address = cluster().GetFleet().allocators[1].etcd_peer_address;
  asio::io_context io_context;
  asio::ip::tcp::acceptor port_holder(io_context, {asio::ip::address_v4(address.ip), address.port});
  Restart({2});
  ASSERT_TRUE(WaitForStoreProblem(2, "address already in use"));
  ASSERT_TRUE(WaitForLog(2, "etcd exited", 2));
  port_holder.close();
  CheckMemberVotes(2);
  EXPECT_FALSE(std::filesystem::exists(GetDataDirectory(2) / "etcd.replaced"));
}

TEST_F(StoreFaultTest, ReplacesADirectoryWithADamagedLogOrDatabase) {
  for (size_t count = 0;
       const char* file : {"wal/0000000000000000-0000000000000000.wal", "snap/db"}) {
    InjectFaultInto(FaultKind::kKill, {2});
    std::fstream(GetDataDirectory(2) / "etcd/member" / file).seekp(64) << std::string(8192, 'x');
    Restart({2});
    ASSERT_TRUE(WaitForLog(2, "has caught up and now votes", ++count)) << file;
  }
  CheckMemberVotes(2);
}

TEST_F(StoreFaultTest, LosesNoAcknowledgedChangeWhenEveryNodeIsKilled) {
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK(cluster().RecoverFromFault(FaultKind::kKill, InjectFault(FaultKind::kKill, "all")));
    workload_->WaitForChanges();
  }
}

// Nothing shows that two directories are current.
TEST_F(StoreFaultTest, WaitsForEveryAllocatorAfterEveryNodeIsKilled) {
  std::vector<NodeId> nodes = InjectFault(FaultKind::kKill, "all");
  std::erase(nodes, MakeAllocatorId(1));
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kKill, nodes));
  ASSERT_TRUE(WaitForLog(2, kFirstIsAbsent));
  EXPECT_TRUE(WaitForStoreProblem(3, "--trust-data-directory"));
  EXPECT_GE(CountLogMatches(2, kHeldBack), 1);
  Restart({1});
}

class PartitionedStoreTest : public StoreFaultTest {
 protected:
  LocalClusterOptions GetClusterOptions() const override { return {.partitionable = true}; }
};

TEST_F(PartitionedStoreTest, TheMajorityCarriesOnWhileEachLeaderIsCutOff) {
  for (int round = 0; round < 2; ++round) {
    const std::vector<NodeId> leader = InjectFault(FaultKind::kPartition, "allocator:leader");
    workload_->WaitForChanges();
    ASSERT_OK(cluster().RecoverFromFault(FaultKind::kPartition, leader));
    workload_->WaitForChanges();
  }
}

}  // namespace
}  // namespace capsule
