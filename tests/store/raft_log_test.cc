// Logs that the test writes record by record. store_client_test scans those of etcd.
#include "store/raft_log.h"

#include <fstream>

#include "capsule/etcd.pb.h"
#include "support/test_helpers.h"

namespace capsule::store {
namespace {

using etcdserverpb::WalRecord;

class RaftLogTest : public testing::Test {
 protected:
  RaftLogTest() { StartSegment(); }

  void StartSegment() {
    segments_.emplace_back();
    AppendRecord(WalRecord::TYPE_CRC, "");
    etcdserverpb::WalMetadata metadata;
    metadata.set_member_id(77);
    AppendRecord(WalRecord::TYPE_METADATA, metadata.SerializeAsString());
  }

  void AppendEntry(LogPosition position, const std::string& payload = "") {
    etcdserverpb::RaftEntry entry;
    entry.set_term(position.term);
    entry.set_index(position.index);
    entry.GetReflection()->MutableUnknownFields(&entry)->AddLengthDelimited(4, payload);
    AppendRecord(WalRecord::TYPE_ENTRY, entry.SerializeAsString());
  }

  void AppendSnapshot(LogPosition position) {
    etcdserverpb::WalSnapshot snapshot;
    snapshot.set_term(position.term);
    snapshot.set_index(position.index);
    AppendRecord(WalRecord::TYPE_SNAPSHOT, snapshot.SerializeAsString());
  }

  LogSummary ScanLog() {
    const std::filesystem::path wal_directory = directory_.path() / "member/wal";
    std::filesystem::create_directories(wal_directory);
    for (size_t index = 0; index < segments_.size(); ++index) {
      std::ofstream(wal_directory / fmt::format("{}.wal", index)) << segments_[index];
    }
    return ScanRaftLog(directory_.path()).value();
  }

  std::vector<std::string> segments_;

 private:
  void AppendRecord(WalRecord::Type type, const std::string& data) {
    for (const uint8_t byte : data) {
      inverted_crc_ ^= byte;
      for (int bit = 0; bit < 8; ++bit) {
        inverted_crc_ = (inverted_crc_ >> 1) ^ (inverted_crc_ % 2 * 0x82f63b78);
      }
    }
    WalRecord record;
    record.set_type(type);
    record.set_crc(~inverted_crc_);
    record.set_data(data);
    std::string& segment = segments_.back();
    const uint64_t byte_count = record.ByteSizeLong();
    segment.append(reinterpret_cast<const char*>(&byte_count), sizeof(byte_count));
    record.AppendToString(&segment);
    segment.resize((segment.size() + 7) / 8 * 8);
  }

  TemporaryDirectory directory_;
  uint32_t inverted_crc_ = UINT32_MAX;
};

TEST_F(RaftLogTest, EndsAtTheEntryThatOverwroteOthers) {
  for (const LogPosition position : {LogPosition{2, 1}, {2, 2}, {2, 3}, {3, 2}})
    AppendEntry(position);
  EXPECT_EQ(ScanLog().position, (LogPosition{3, 2}));
  EXPECT_EQ(ScanLog().member_id, 77);
}

TEST_F(RaftLogTest, EndsAtASnapshotOnlyIfThatIsAheadOfTheEntries) {
  AppendEntry({2, 5});
  StartSegment();
  AppendSnapshot({2, 4});
  EXPECT_EQ(ScanLog().position, (LogPosition{2, 5}));
  AppendSnapshot({2, 7});
  EXPECT_EQ(ScanLog().position, (LogPosition{2, 7}));
  AppendEntry({2, 8});
  EXPECT_EQ(ScanLog().position, (LogPosition{2, 8}));
}

TEST_F(RaftLogTest, NoFlippedBitRaisesThePosition) {
  AppendEntry({2, 1});
  AppendEntry({2, 2});
  std::string& segment = segments_[0];
  const std::string intact = segment;
  for (size_t bit = 0; bit < 8 * intact.size(); ++bit) {
    segment = intact;
    segment[bit / 8] = static_cast<char>(segment[bit / 8] ^ (1 << bit % 8));
    ASSERT_LE(ScanLog().position, (LogPosition{2, 2})) << "bit " << bit;
  }
}

TEST_F(RaftLogTest, TellsATornWriteFromDamage) {
  AppendEntry({2, 1});
  AppendEntry({2, 2}, std::string(2000, 'x'));
  segments_[0][600] = 'y';
  EXPECT_TRUE(ScanLog().is_damaged);
  EXPECT_EQ(ScanLog().position, LogPosition());
  segments_[0].replace(512, 512, 512, '\0');
  EXPECT_FALSE(ScanLog().is_damaged);
  EXPECT_EQ(ScanLog().position, (LogPosition{2, 1}));
}

}  // namespace
}  // namespace capsule::store
