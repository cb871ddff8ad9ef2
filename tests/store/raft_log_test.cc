// Logs that the test writes record by record. store_client_test scans those of etcd.
#include "store/raft_log.h"

#include "capsule/etcd.pb.h"
#include "store/store_client.h"
#include "support/test_helpers.h"

namespace capsule::store {
namespace {

using etcdserverpb::WalRecord;

class RaftLogTest : public testing::Test {
 protected:
  void AppendSwap(LogPosition position, const std::string& expected, const std::string& value) {
    etcdserverpb::InternalRaftRequest request;
    *request.mutable_txn() = MakeTxnRequest({"head", expected, {{"head", value}}, {}});
    etcdserverpb::RaftEntry entry;
    entry.set_term(position.term);
    entry.set_index(position.index);
    entry.set_data(request.SerializeAsString());
    AppendRecord(WalRecord::TYPE_ENTRY, entry);
  }

  void CommitSwap(LogPosition position, const std::string& expected, const std::string& value) {
    AppendSwap(position, expected, value);
    etcdserverpb::RaftHardState state;
    state.set_commit_index(position.index);
    AppendRecord(WalRecord::TYPE_STATE, state);
  }

  void AppendSnapshot(LogPosition position) {
    etcdserverpb::WalSnapshot snapshot;
    snapshot.set_term(position.term);
    snapshot.set_index(position.index);
    AppendRecord(WalRecord::TYPE_SNAPSHOT, snapshot);
  }

  // Empty if the scan finds none.
  std::string ScanHead() {
    const std::filesystem::path wal_directory = directory_.path() / "member/wal";
    std::filesystem::create_directories(wal_directory);
    EXPECT_OK(WriteFileAtomically(wal_directory / "0.wal", segment_));
    std::string head;
    EXPECT_OK(ScanRaftLog(directory_.path(),
                          [&](const std::string&, const std::string& value) { head = value; }));
    return head;
  }

 private:
  void AppendRecord(WalRecord::Type type, const google::protobuf::MessageLite& data) {
    WalRecord record;
    record.set_type(type);
    record.set_data(data.SerializeAsString());
    const uint64_t byte_count = record.ByteSizeLong();
    segment_.append(reinterpret_cast<const char*>(&byte_count), sizeof(byte_count));
    record.AppendToString(&segment_);
    segment_.resize((segment_.size() + 7) / 8 * 8);
  }

  TemporaryDirectory directory_;
  std::string segment_;
};

TEST_F(RaftLogTest, SkipsAFailedCampaign) {
  CommitSwap({2, 1}, "", "first");
  CommitSwap({2, 2}, "first", "renewal");
  CommitSwap({2, 3}, "first", "campaign");
  EXPECT_EQ(ScanHead(), "renewal");
}

TEST_F(RaftLogTest, SkipsBothTransactionsOfADeposedLeader) {
  CommitSwap({2, 1}, "", "first");
  CommitSwap({2, 2}, "first", "campaign");
  CommitSwap({2, 3}, "first", "second");
  CommitSwap({2, 4}, "second", "third");
  EXPECT_EQ(ScanHead(), "campaign");
}

TEST_F(RaftLogTest, AppliesATransactionOnlyAfterItsPredecessor) {
  CommitSwap({2, 1}, "", "first");
  AppendSwap({2, 2}, "second", "third");
  EXPECT_EQ(ScanHead(), "first");
  AppendSwap({2, 3}, "first", "second");
  EXPECT_EQ(ScanHead(), "second");
  AppendSwap({2, 4}, "second", "third");
  EXPECT_EQ(ScanHead(), "third");
}

TEST_F(RaftLogTest, ContinuesAfterACommittedTransactionThatOvertookItsPredecessor) {
  CommitSwap({2, 1}, "", "first");
  CommitSwap({2, 2}, "second", "third");
  CommitSwap({2, 3}, "first", "second");
  CommitSwap({2, 4}, "third", "fourth");
  EXPECT_EQ(ScanHead(), "second");
  CommitSwap({2, 5}, "second", "third");
  CommitSwap({2, 6}, "third", "fourth");
  CommitSwap({2, 7}, "fourth", "fifth");
  EXPECT_EQ(ScanHead(), "fifth");
}

TEST_F(RaftLogTest, SkipsOverwrittenEntries) {
  CommitSwap({2, 1}, "", "first");
  AppendSwap({2, 2}, "first", "second");
  AppendSwap({2, 3}, "second", "third");
  AppendSwap({3, 2}, "first", "campaign");
  EXPECT_EQ(ScanHead(), "campaign");
}

TEST_F(RaftLogTest, StartsInTheMiddleAtACommittedValueThatIsCompared) {
  CommitSwap({2, 50}, "first", "failed campaign");
  CommitSwap({2, 51}, "renewal", "second");
  EXPECT_EQ(ScanHead(), "");
  AppendSwap({2, 52}, "missing", "eighth");
  AppendSwap({2, 53}, "eighth", "ninth");
  EXPECT_EQ(ScanHead(), "");
  AppendSwap({2, 54}, "second", "third");
  EXPECT_EQ(ScanHead(), "third");
}

TEST_F(RaftLogTest, StartsAtNoTransactionThatOvertookItsPredecessor) {
  CommitSwap({2, 50}, "second", "third");
  CommitSwap({2, 51}, "first", "second");
  CommitSwap({2, 52}, "third", "fourth");
  EXPECT_EQ(ScanHead(), "");
  CommitSwap({2, 53}, "second", "third");
  CommitSwap({2, 54}, "fourth", "fifth");
  EXPECT_EQ(ScanHead(), "third");
}

TEST_F(RaftLogTest, LeavesAChainOfDelayedCopiesForALongerOne) {
  CommitSwap({2, 50}, "first", "second");
  CommitSwap({2, 51}, "second", "third");
  CommitSwap({2, 52}, "seventh", "eighth");
  CommitSwap({2, 53}, "eighth", "ninth");
  CommitSwap({2, 54}, "ninth", "tenth");
  EXPECT_EQ(ScanHead(), "tenth");
  CommitSwap({2, 55}, "eighth", "ninth");
  CommitSwap({2, 56}, "ninth", "failed campaign");
  EXPECT_EQ(ScanHead(), "tenth");
}

TEST_F(RaftLogTest, StartsAgainOnlyAfterASnapshotFromTheLeader) {
  CommitSwap({2, 1}, "", "first");
  AppendSnapshot({2, 1});
  EXPECT_EQ(ScanHead(), "first");
  AppendSnapshot({2, 7});
  CommitSwap({2, 8}, "seventh", "eighth");
  CommitSwap({2, 9}, "eighth", "ninth");
  EXPECT_EQ(ScanHead(), "ninth");
}

}  // namespace
}  // namespace capsule::store
