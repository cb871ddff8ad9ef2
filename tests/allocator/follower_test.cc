// Replicas that follow the ledger, and what their takeover reads.
#include "allocator/fleet_fixture.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

class FollowerTest : public testing::Test {
 protected:
  // Creates, moves, resizes and deletes, and restarts a switch.
  void RunChanges() {
    std::vector<proto::Allocation> allocations(12);
    for (proto::Allocation& allocation : allocations) allocation = fleet_.Create(1000);
    std::vector<std::shared_ptr<Call>> calls;
    for (size_t index = 0; index < allocations.size(); index += 3) {
      calls.push_back(fleet_.Submit(MakeDelete(allocations[index])));
      calls.push_back(fleet_.Submit(MakeMove(allocations[index + 1])));
      calls.push_back(fleet_.Submit(MakeResize(allocations[index + 2], {5000})));
      calls.push_back(fleet_.Submit(MakeCreate(1000)));
    }
    for (const auto& call : calls) EXPECT_OK(GetStatus(fleet_.Wait(call)));
    const proto::Allocation victim = fleet_.Get(allocations[1]);
    fleet_.RestartSwitch(victim.switch_id());
    fleet_.WaitUntilServing(victim, 2);
    fleet_.RunFor(milliseconds(500));
  }

  // Without the traffic, which is not stored.
  std::string DescribeAllocations() {
    proto::AllocationList list = fleet_.List();
    for (proto::Allocation& allocation : *list.mutable_allocations()) {
      allocation.clear_counters();
      allocation.clear_is_rate_unknown();
    }
    return list.DebugString();
  }

  // Returns the number of reads of the ledger until the next leader has answered.
  uint64_t FailOver() {
    const std::string expected = DescribeAllocations();
    const uint64_t read_count = fleet_.ledger_read_count;
    fleet_.KillReplica(*fleet_.FindLeader());
    EXPECT_EQ(DescribeAllocations(), expected);
    const uint64_t takeover_read_count = fleet_.ledger_read_count - read_count;
    fleet_.ExpectConsistent();
    return takeover_read_count;
  }

  RunningFleet fleet_;
};

TEST_F(FollowerTest, ATakeoverReadsNothing) {
  RunChanges();
  EXPECT_EQ(fleet_.ledger_read_count, TestFleet::kReplicaCount);
  EXPECT_EQ(FailOver(), 0);
  RunChanges();
  EXPECT_EQ(FailOver(), 0);
}

TEST_F(FollowerTest, OnlyASwitchThatIsBehindGetsACompleteConfigure) {
  RunChanges();
  const proto::Allocation allocation = fleet_.Create(1000);
  const uint64_t term = fleet_.GetCellStatus().term();
  // By incarnation.
  std::set<uint64_t> configured;
  std::set<uint64_t> completely_configured;
  fleet_.node_message_filter = [&](const proto::NodeMessage& message) {
    const proto::Configure& configure = message.configure();
    if (configure.term() <= term) return !message.has_configure();
    configured.insert(configure.incarnation());
    if (configure.complete()) completely_configured.insert(configure.incarnation());
    return true;
  };
  const auto resize = fleet_.Submit(MakeResize(allocation, {1001}));
  fleet_.RunFor(milliseconds(20));
  fleet_.KillReplica(*fleet_.FindLeader());
  EXPECT_OK(GetStatus(fleet_.Wait(resize)));
  EXPECT_EQ(configured.size(), fleet_.switch_count());
  EXPECT_EQ(completely_configured.size(), 1);
  fleet_.ExpectConsistent();
}

TEST_F(FollowerTest, AFormerLeaderFollowsAgain) {
  const uint32_t first_id = *fleet_.FindLeader();
  TestFleet::Replica& first = fleet_.GetReplica(first_id);
  first.authority->TransferLeadership(first.now, 2);
  fleet_.RunFor(seconds(2));
  RunChanges();
  fleet_.KillReplica(3);
  EXPECT_EQ(FailOver(), 0);
  EXPECT_EQ(fleet_.FindLeader(), first_id);
}

TEST_F(FollowerTest, TheFirstBatchOfATermRepeatsTheLastChanges) {
  RunChanges();
  const proto::Allocation deleted = fleet_.Create(1000);
  fleet_.RunFor(seconds(1));
  const uint64_t sequence = fleet_.GetCellStatus().sequence();
  const proto::Allocation created = fleet_.Create(1000);
  fleet_.RunChange(MakeDelete(deleted));
  fleet_.RunFor(milliseconds(200));
  fleet_.KillReplica(*fleet_.FindLeader());
  std::optional<proto::ChangeBatch> first_batch;
  fleet_.on_change_batch = [&](const proto::ChangeBatch& batch) {
    if (!first_batch) first_batch = batch;
  };
  ASSERT_TRUE(fleet_.RunUntil([&] { return first_batch.has_value(); }));
  EXPECT_LE(first_batch->base_sequence(), sequence);
  std::map<AllocationId, proto::AllocationState> states;
  for (const proto::Allocation& one : first_batch->allocations()) states[one.id()] = one.state();
  EXPECT_THAT(states,
              testing::ElementsAre(testing::Pair(deleted.id(), proto::ALLOCATION_STATE_DELETED),
                                   testing::Pair(created.id(), proto::ALLOCATION_STATE_SERVING)));
}

TEST_F(FollowerTest, ATakeoverWithASilentWatchReadsTheLedger) {
  fleet_.SilenceWatches();
  RunChanges();
  EXPECT_GT(FailOver(), 0);
}

// B1122. A replica that has just restarted watches another member, which may stop with the leader.
TEST_F(FollowerTest, ATakeoverDoesNotWaitForAWatchThatHasLongMissedTheLastHead) {
  const uint32_t leader_id = *fleet_.FindLeader();
  fleet_.SilenceWatches();
  fleet_.Create(1000);
  const uint64_t election_count = fleet_.event_counts["leader_elected"];
  fleet_.GetReplica(leader_id).is_paused = true;
  const auto has_successor = [&] { return fleet_.event_counts["leader_elected"] > election_count; };
  EXPECT_TRUE(fleet_.RunUntil(has_successor, kElectionTimeout + kRankOneDelay + milliseconds(120)));
}

// Changes the first transaction that writes an allocation.
class DamagedWatchTest : public FollowerTest,
                         public testing::WithParamInterface<bool (*)(StoreResult&)> {};

TEST_P(DamagedWatchTest, TheTransactionIsNotApplied) {
  int64_t damaged_revision = 0;
  fleet_.watch_filter = [&](StoreResult& result) {
    if (damaged_revision == 0 && result.entries.size() > 1 &&
        ParseAllocationKey(result.entries[1].key)) {
      damaged_revision = result.revision;
    }
    return result.revision != damaged_revision || GetParam()(result);
  };
  fleet_.Create(1000);
  fleet_.RunFor(seconds(2));
  EXPECT_EQ(fleet_.ledger_read_count, 2 * TestFleet::kReplicaCount - 1);
  RunChanges();
  EXPECT_EQ(FailOver(), 0);
}

bool DropTransaction(StoreResult&) { return false; }

bool DropRecord(StoreResult& result) {
  result.entries.erase(result.entries.begin() + 1);
  return true;
}

bool ChangeValue(StoreResult& result) {
  result.entries[1].value[1] ^= 2;
  return true;
}

bool ChangeKey(StoreResult& result) {
  result.entries[1].key.back() = '9';
  return true;
}

INSTANTIATE_TEST_SUITE_P(Damage, DamagedWatchTest,
                         testing::Values(DropTransaction, DropRecord, ChangeValue, ChangeKey));

TEST_F(FollowerTest, AnotherReadReplacesEveryRecordThatHasChangedSince) {
  RunChanges();
  fleet_.SilenceWatches();
  const proto::AllocationList list = fleet_.List();
  for (const proto::Allocation& allocation : list.allocations()) {
    if (allocation.id() % 2 == 0) fleet_.RunChange(MakeDelete(allocation));
  }
  RunChanges();
  fleet_.watch_filter = nullptr;
  fleet_.RunFor(seconds(3));
  EXPECT_EQ(FailOver(), 0);
}

}  // namespace
}  // namespace capsule::allocator
