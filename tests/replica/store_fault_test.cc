// Faults of allocators and their disks, under a workload whose acknowledged changes must survive.
#include <csignal>

#include "allocator/ledger_format.h"
#include "control_fixture.h"
#include "etcd_probe.h"
#include "store/store_client.h"

namespace capsule {
namespace {

constexpr std::string_view kHeldBack = "holding back the etcd member";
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
  void CheckStaleMajorityIsHeldBack(FaultKind disk_fault) {
    ASSERT_OK(cluster().SaveDisk(MakeAllocatorId(2)));
    InjectFaultInto(FaultKind::kKill, {3});
    if (workload_) {
      workload_->WaitForChanges();
    } else {
      ASSERT_OK(client().CreateAllocation(MakeSpec(1)));
    }
    InjectFaultInto(disk_fault, {2});
    InjectFaultInto(FaultKind::kKill, {1});
    Restart({2, 3});
    for (const uint32_t id : {2, 3}) {
      ASSERT_TRUE(WaitForLog(id, "the switches of cell 0 have seen sequence"));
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

  // Repeats the call, because a change of the etcd leader fails it.
  template <typename Request, typename Response>
  Response CallThirdMember(rpc::Method<Request, Response> method, const Request& request) {
    absl::StatusOr<Response> response;
    EXPECT_TRUE(WaitUntil([&] {
      response = CallEtcdMember(cluster().GetFleet(), 3, method, request);
      return response.ok();
    }));
    return response.value();
  }

  // Logs a campaign that loses to the leader's next renewal.
  void SendFailingCampaign() {
    const std::string key = allocator::GetHeadKey(0);
    const auto read_head = [&] {
      etcdserverpb::RangeRequest request;
      request.set_key(key);
      return CallThirdMember(store::kRangeMethod, request).kvs(0).value();
    };
    const std::string old_value = read_head();
    ASSERT_TRUE(WaitUntil([&] { return read_head() != old_value; }));
    ASSERT_OK_AND_ASSIGN(proto::LedgerHead head, allocator::ParseHead(old_value));
    head.set_term(head.term() + 1);
    head.set_sequence(head.sequence() + 1);
    const auto campaign =
        store::MakeTxnRequest({key, old_value, {{key, head.SerializeAsString()}}, {}});
    ASSERT_FALSE(CallThirdMember(store::kTxnMethod, campaign).succeeded());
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
  // Until replica 2 has started its cells and connected.
  std::this_thread::sleep_for(std::chrono::seconds(1));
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
  CheckStaleMajorityIsHeldBack(FaultKind::kWipeDisk);
}

TEST_F(StoreFaultTest, AnOldDirectoryAndALaggingMemberWaitForTheCurrentOne) {
  CheckStaleMajorityIsHeldBack(FaultKind::kRestoreDisk);
}

// The campaign's head has the sequence that the next change gets.
TEST_F(StoreFaultTest, AFailedCampaignDoesNotMakeALaggingLogCurrent) {
  workload_->StopAndVerify();
  workload_.reset();
  // Until the leader has recorded the completion of the workload's changes.
  std::this_thread::sleep_for(std::chrono::seconds(1));
  ASSERT_NO_FATAL_FAILURE(SendFailingCampaign());
  ASSERT_OK_AND_ASSIGN(const auto before, client().ListAllocations());
  CheckStaleMajorityIsHeldBack(FaultKind::kRestoreDisk);
  ASSERT_OK_AND_ASSIGN(const auto after, client().ListAllocations());
  EXPECT_EQ(after.size(), before.size() + 1);
}

TEST_F(StoreFaultTest, OneCurrentMemberRestoresTwoEmptyOnes) {
  // While allocator 2 is down, every acknowledged write is on allocator 1.
  InjectFaultInto(FaultKind::kWipeDisk, {2});
  workload_->WaitForChanges();
  InjectFaultInto(FaultKind::kWipeDisk, {3});
  Restart({2, 3});
  WaitForEveryMember();
}

TEST_F(StoreFaultTest, TwoCurrentMembersResumeWithoutTheThird) {
  InjectFaultInto(FaultKind::kKill, {1, 2, 3});
  Restart({2, 3});
}

TEST_F(StoreFaultTest, LosesNoAcknowledgedChangeWhenEveryNodeIsKilled) {
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK(cluster().RecoverFromFault(FaultKind::kKill, InjectFault(FaultKind::kKill, "all")));
    workload_->WaitForChanges();
  }
}

// The switches have forgotten the sequence, so nothing shows that two directories are current.
TEST_F(StoreFaultTest, WaitsForEveryAllocatorAfterEveryNodeIsKilled) {
  std::vector<NodeId> nodes = InjectFault(FaultKind::kKill, "all");
  std::erase(nodes, MakeAllocatorId(1));
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kKill, nodes));
  ASSERT_TRUE(WaitForLog(2, "too few switches remember"));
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
