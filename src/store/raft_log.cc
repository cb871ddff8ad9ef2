#include "store/raft_log.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <vector>

#include "base/file.h"
#include "capsule/etcd.pb.h"

namespace capsule::store {
namespace {

namespace fs = std::filesystem;

// etcd refuses larger records.
constexpr uint64_t kMaxRecordBytes = uint64_t{10} << 20;
// The newest segment may have been started a moment ago.
constexpr size_t kScannedSegmentCount = 2;

// A frame is a little-endian 64-bit length, of which the low 56 bits count the record's bytes,
// then the record, padded to a multiple of 8 bytes. Preallocated space is zero.
bool ReadRecord(std::istream& segment, std::string& buffer, etcdserverpb::WalRecord& record) {
  uint64_t length_field = 0;
  if (!segment.read(reinterpret_cast<char*>(&length_field), sizeof(length_field))) return false;
  const uint64_t record_bytes = length_field & ((uint64_t{1} << 56) - 1);
  if (record_bytes == 0 || record_bytes > kMaxRecordBytes) return false;
  buffer.resize((record_bytes + 7) / 8 * 8);
  return segment.read(buffer.data(), std::ssize(buffer)) &&
         record.ParseFromArray(buffer.data(), static_cast<int>(record_bytes));
}

class LogReplay {
 public:
  void AddRecord(const etcdserverpb::WalRecord& record) {
    if (record.type() == etcdserverpb::WalRecord::TYPE_ENTRY) {
      etcdserverpb::RaftEntry entry;
      if (entry.ParseFromString(record.data())) AddEntry(entry);
    } else if (record.type() == etcdserverpb::WalRecord::TYPE_STATE) {
      etcdserverpb::RaftHardState state;
      if (state.ParseFromString(record.data())) CommitUpTo(state.commit_index());
    } else if (record.type() == etcdserverpb::WalRecord::TYPE_SNAPSHOT) {
      etcdserverpb::WalSnapshot snapshot;
      if (snapshot.ParseFromString(record.data())) AddSnapshot({snapshot.term(), snapshot.index()});
    }
  }

  LogPosition Finish(const PutVisitor& visit_put) {
    for (GuardUpdate& update : uncommitted_updates_) ApplyIfGuardHolds(update);
    for (const auto& [key, chains] : guards_) {
      const auto longest = std::ranges::max_element(chains, {}, &Chain::length);
      if (longest != chains.end() && longest->length > 0) visit_put(key, longest->last_value);
    }
    return position_;
  }

 private:
  struct GuardUpdate {
    uint64_t log_index = 0;
    std::string key;
    // Empty: the key must be absent.
    std::string expected_value;
    std::string value;
  };

  // A chain starts with a transaction that compares an unknown value, and goes on with each that
  // compares the chain's last. Delayed copies that failed can form one too, but only a short one.
  struct Chain {
    std::string first_expected_value;
    std::string last_value;
    // The number of comparisons that are seen to hold.
    size_t length = 0;
  };

  void AddEntry(const etcdserverpb::RaftEntry& entry) {
    // An entry truncates every earlier record with the same or a higher index.
    position_ = {entry.term(), entry.index()};
    while (!uncommitted_updates_.empty() &&
           uncommitted_updates_.back().log_index >= entry.index()) {
      uncommitted_updates_.pop_back();
    }
    etcdserverpb::InternalRaftRequest request;
    if (entry.type() == 0 && request.ParseFromString(entry.data())) AddTransaction(request.txn());
  }

  void AddTransaction(const etcdserverpb::TxnRequest& transaction) {
    for (const etcdserverpb::RequestOp& operation : transaction.success()) {
      if (operation.has_request_txn()) AddTransaction(operation.request_txn());
      const etcdserverpb::PutRequest& put = operation.request_put();
      if (transaction.compare_size() == 1 && transaction.compare(0).key() == put.key()) {
        uncommitted_updates_.push_back(
            {position_.index, put.key(), transaction.compare(0).value(), put.value()});
      }
    }
  }

  // A snapshot from the leader replaces the log. One taken locally lies behind its end.
  void AddSnapshot(LogPosition position) {
    if (position <= position_) return;
    *this = {};
    position_ = position;
  }

  void CommitUpTo(uint64_t commit_index) {
    commit_index_ = commit_index;
    for (; !uncommitted_updates_.empty() && uncommitted_updates_.front().log_index <= commit_index;
         uncommitted_updates_.pop_front()) {
      ApplyIfGuardHolds(uncommitted_updates_.front());
    }
  }

  void ApplyIfGuardHolds(GuardUpdate& update) {
    const auto [guard, is_first_update] = guards_.try_emplace(update.key);
    std::vector<Chain>& chains = guard->second;
    // These began with a transaction that overtook this one, and so failed.
    std::erase_if(chains,
                  [&](const Chain& chain) { return chain.first_expected_value == update.value; });
    const auto chain = std::ranges::find(chains, update.expected_value, &Chain::last_value);
    if (chain != chains.end()) {
      chain->last_value = std::move(update.value);
      ++chain->length;
    } else if (is_first_update && update.expected_value.empty()) {
      chains.push_back({"", std::move(update.value), 1});
    } else if (update.log_index <= commit_index_) {
      // Only if committed: a deposed Raft leader may log a transaction without its predecessor.
      chains.push_back({std::move(update.expected_value), std::move(update.value), 0});
    }
  }

  LogPosition position_;
  uint64_t commit_index_ = 0;
  // In log order. A later record may still truncate them.
  std::deque<GuardUpdate> uncommitted_updates_;
  // The chains of each guard key, oldest first.
  absl::flat_hash_map<std::string, std::vector<Chain>> guards_;
};

}  // namespace

// A name starts with the segment's number in fixed-width hexadecimal.
std::vector<fs::path> ListSegments(const fs::path& member_directory) {
  std::vector<fs::path> segments;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(member_directory / "member" / "wal", error)) {
    if (entry.path().extension() == ".wal") segments.push_back(entry.path());
  }
  std::ranges::sort(segments);
  return segments;
}

bool HasRaftLog(const fs::path& member_directory) {
  return !ListSegments(member_directory).empty();
}

absl::StatusOr<LogPosition> ScanRaftLog(const fs::path& member_directory,
                                        const PutVisitor& visit_put) {
  const std::vector<fs::path> segments = ListSegments(member_directory);
  LogReplay replay;
  std::string buffer;
  etcdserverpb::WalRecord record;
  for (size_t index = segments.size() - std::min(segments.size(), kScannedSegmentCount);
       index < segments.size(); ++index) {
    std::ifstream segment(segments[index], std::ios::binary);
    if (!segment) return MakeErrnoError("cannot open {}", segments[index].string());
    while (ReadRecord(segment, buffer, record)) replay.AddRecord(record);
  }
  return replay.Finish(visit_put);
}

}  // namespace capsule::store
