#include "store/raft_log.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <deque>
#include <fstream>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "allocator_limits/limits.h"
#include "base/file.h"
#include "capsule/etcd.pb.h"

namespace capsule::store {
namespace {

namespace fs = std::filesystem;
using etcdserverpb::WalRecord;

// etcd refuses larger records.
constexpr uint64_t kMaxRecordBytes = uint64_t{10} << 20;
constexpr size_t kSectorBytes = 512;
// The ID of a request is within this distance of its start or its end.
constexpr size_t kRequestIdBytes = 32;
// For each power of two, so many of the newest indexes that are multiples of it are checkpoints.
constexpr uint64_t kCheckpointsPerStride = 8;
constexpr uint64_t kMaxTermCheckpoints = 64;
// Every cell writes its head at least once in so many entries.
constexpr size_t kProgressEntryCount = 1024;
constexpr uint32_t kCrc32cPolynomial = 0x82f63b78;

// Table N has the CRC of a byte that N zero bytes follow.
constexpr auto kCrcTables = [] {
  std::array<std::array<uint32_t, 256>, 8> tables{};
  for (size_t zero_count = 0; zero_count < tables.size(); ++zero_count) {
    for (uint32_t byte = 0; byte < 256; ++byte) {
      uint32_t& crc = tables[zero_count][byte] =
          zero_count == 0 ? byte : tables[zero_count - 1][byte];
      for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1) ^ (crc % 2 * kCrc32cPolynomial);
    }
  }
  return tables;
}();

uint32_t ExtendCrc32c(uint32_t crc, std::string_view data) {
  static_assert(std::endian::native == std::endian::little);
  crc = ~crc;
  for (uint64_t word = 0; data.size() >= sizeof(word); data.remove_prefix(sizeof(word))) {
    std::memcpy(&word, data.data(), sizeof(word));
    word ^= std::exchange(crc, 0);
#pragma GCC unroll 8
    for (size_t index = 0; index < 8; ++index)
      crc ^= kCrcTables[7 - index][word >> 8 * index & 0xff];
  }
  for (const uint8_t byte : data) crc = kCrcTables[0][(crc ^ byte) & 0xff] ^ (crc >> 8);
  return ~crc;
}

// A segment is preallocated with zeros, and a disk writes whole sectors. So a write that a crash
// interrupted leaves some sector's part of `frame`, which starts at `file_offset`, all zero.
bool IsTorn(std::string_view frame, size_t file_offset) {
  while (!frame.empty()) {
    const std::string_view part = frame.substr(0, kSectorBytes - file_offset % kSectorBytes);
    if (part.find_first_not_of('\0') == std::string_view::npos) return true;
    frame.remove_prefix(part.size());
    file_offset += part.size();
  }
  return false;
}

// A frame is a little-endian 64-bit length, of which the low 56 bits count the record's bytes,
// then the record, padded to a multiple of 8 bytes.
class SegmentReader {
 public:
  explicit SegmentReader(const fs::path& path) : file_(path, std::ios::binary) {}

  bool is_open() const { return file_.is_open(); }
  bool is_damaged() const { return is_damaged_ || file_.bad(); }

  // Returns false at the end of the valid records.
  bool ReadRecord(WalRecord& record) {
    uint64_t length_field = 0;
    if (!file_.read(reinterpret_cast<char*>(&length_field), sizeof(length_field))) return false;
    offset_ += sizeof(length_field);
    const uint64_t record_bytes = length_field & ((uint64_t{1} << 56) - 1);
    is_damaged_ = record_bytes > kMaxRecordBytes;
    if (record_bytes == 0 || is_damaged_) return false;
    frame_.resize((record_bytes + 7) / 8 * 8);
    if (!file_.read(frame_.data(), std::ssize(frame_))) return false;
    if (!record.ParseFromArray(frame_.data(), static_cast<int>(record_bytes)) ||
        (record.type() != WalRecord::TYPE_CRC &&
         record.crc() != ExtendCrc32c(crc_, record.data()))) {
      is_damaged_ = !IsTorn(frame_, offset_);
      return false;
    }
    crc_ = record.crc();
    offset_ += frame_.size();
    return true;
  }

 private:
  std::ifstream file_;
  std::string frame_;
  size_t offset_ = 0;
  uint32_t crc_ = 0;
  bool is_damaged_ = false;
};

// An entry, a snapshot or, with only an index, a commit.
struct LogEvent {
  WalRecord::Type type;
  LogPosition position;
  // Of an entry that has a request.
  std::optional<uint32_t> checksum{};
  // Of an entry that adds or removes a voter. 0: none.
  uint64_t added_voter_id = 0;
  uint64_t removed_member_id = 0;
};

struct Segment {
  etcdserverpb::WalMetadata metadata;
  std::vector<LogEvent> events;
  // Of the last kProgressEntryCount entries.
  std::deque<std::string> requests;
  size_t entry_count = 0;
  bool is_damaged = false;
};

void AddEntry(etcdserverpb::RaftEntry& entry, Segment& segment) {
  ++segment.entry_count;
  segment.events.push_back({WalRecord::TYPE_ENTRY, {entry.term(), entry.index()}});
  using Change = etcdserverpb::MembershipChange;
  if (Change change; entry.type() == etcdserverpb::RaftEntry::TYPE_MEMBERSHIP_CHANGE &&
                     change.ParseFromString(entry.data())) {
    LogEvent& event = segment.events.back();
    if (change.type() == Change::TYPE_ADD_VOTER) event.added_voter_id = change.member_id();
    if (change.type() == Change::TYPE_REMOVE_MEMBER) event.removed_member_id = change.member_id();
  }
  const std::string_view request = entry.data();
  if (request.empty() || entry.term() <= kBootstrapTerm) return;
  const size_t byte_count = std::min(request.size(), kRequestIdBytes);
  segment.events.back().checksum = ExtendCrc32c(ExtendCrc32c(0, request.substr(0, byte_count)),
                                                request.substr(request.size() - byte_count));
  if (segment.requests.size() == kProgressEntryCount) segment.requests.pop_front();
  segment.requests.push_back(std::move(*entry.mutable_data()));
}

absl::StatusOr<Segment> ReadSegment(const fs::path& path) {
  SegmentReader reader(path);
  if (!reader.is_open()) return MakeErrnoError("cannot open {}", path.string());
  Segment segment;
  etcdserverpb::RaftEntry entry;
  etcdserverpb::WalSnapshot snapshot;
  etcdserverpb::RaftState state;
  for (WalRecord record; reader.ReadRecord(record);) {
    const std::string& data = record.data();
    if (record.type() == WalRecord::TYPE_ENTRY && entry.ParseFromString(data)) {
      AddEntry(entry, segment);
    } else if (record.type() == WalRecord::TYPE_SNAPSHOT && snapshot.ParseFromString(data)) {
      segment.events.push_back({record.type(), {snapshot.term(), snapshot.index()}});
    } else if (record.type() == WalRecord::TYPE_STATE && state.ParseFromString(data)) {
      segment.events.push_back({record.type(), {0, state.commit_index()}});
    } else if (record.type() == WalRecord::TYPE_METADATA) {
      segment.metadata.ParseFromString(data);
    }
  }
  segment.is_damaged = reader.is_damaged();
  return segment;
}

// Sets the position, and returns the committed entries.
std::vector<LogEvent> ReplayEvents(const std::deque<Segment>& segments, LogPosition& position) {
  std::vector<LogEvent> entries;
  const auto truncate_after = [&entries](uint64_t index) {
    while (!entries.empty() && entries.back().position.index > index) entries.pop_back();
  };
  uint64_t commit_index = 0;
  LogPosition newest_snapshot;
  for (const Segment& segment : segments) {
    for (const LogEvent& event : segment.events) {
      if (event.type == WalRecord::TYPE_STATE) {
        commit_index = event.position.index;
      } else if (event.type == WalRecord::TYPE_ENTRY) {
        truncate_after(event.position.index - 1);
        position = entries.emplace_back(event).position;
      } else {
        newest_snapshot = std::max(newest_snapshot, event.position);
        if (event.position.index > commit_index) truncate_after(commit_index);
      }
    }
  }
  // A snapshot from the leader replaces the log. One taken locally lies behind its end.
  position = std::max(position, newest_snapshot);
  truncate_after(commit_index);
  return entries;
}

std::vector<LogCheckpoint> SelectCheckpoints(const std::vector<LogEvent>& entries) {
  std::vector<LogCheckpoint> checkpoints;
  LogPosition previous;
  bool starts_term = false;
  uint64_t previous_term = 0;
  for (const LogEvent& entry : entries) {
    const LogPosition position = entry.position;
    if (position.term != previous.term) previous_term = previous.term;
    starts_term =
        position.index == previous.index + 1 && (starts_term || position.term != previous.term);
    previous = position;
    if (!entry.checksum || position.index == 0) continue;
    const LogPosition last = entries.back().position;
    if ((last.index - position.index) >> std::countr_zero(position.index) < kCheckpointsPerStride ||
        (starts_term && last.term - position.term < kMaxTermCheckpoints)) {
      checkpoints.push_back(
          {position, *entry.checksum, starts_term, starts_term ? previous_term : 0});
    }
    starts_term = false;
  }
  return checkpoints;
}

// The store client nests the transactions that it merges.
uint64_t FindProgress(const etcdserverpb::TxnRequest& transaction,
                      const ParseProgress& parse_progress) {
  uint64_t progress = 0;
  for (const etcdserverpb::RequestOp& operation : transaction.success()) {
    const etcdserverpb::PutRequest& put = operation.request_put();
    progress = std::max(progress, operation.has_request_txn()
                                      ? FindProgress(operation.request_txn(), parse_progress)
                                      : parse_progress(put.key(), put.value()));
  }
  return progress;
}

void AddWriteHashes(const etcdserverpb::TxnRequest& transaction, WriteHashes& hashes) {
  for (const auto* branch : {&transaction.success(), &transaction.failure()}) {
    for (const etcdserverpb::RequestOp& operation : *branch) {
      const etcdserverpb::PutRequest& put = operation.request_put();
      if (operation.has_request_put()) hashes.insert(ComputeWriteHash(put.key(), put.value()));
      if (operation.has_request_txn()) AddWriteHashes(operation.request_txn(), hashes);
    }
  }
}

// Oldest first, because a name consists of numbers in fixed-width hexadecimal.
std::vector<fs::path> ListFiles(const fs::path& directory, std::string_view extension) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().extension() == extension) paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

// Of the newest intact snapshot file. Empty if there is none.
etcdserverpb::RaftSnapshot::Metadata ReadSnapshotMetadata(const fs::path& member_directory) {
  etcdserverpb::SnapshotFile file;
  etcdserverpb::RaftSnapshot snapshot;
  for (auto paths = ListFiles(member_directory / "member" / "snap", ".snap"); !paths.empty();
       paths.pop_back()) {
    const absl::StatusOr<std::string> contents = ReadFile(paths.back());
    if (contents.ok() && file.ParseFromString(*contents) && !file.data().empty() &&
        file.crc() == ExtendCrc32c(0, file.data()) && snapshot.ParseFromString(file.data())) {
      return snapshot.metadata();
    }
  }
  return {};
}

std::set<uint64_t> ListVoters(const etcdserverpb::RaftSnapshot::Metadata& snapshot,
                              const std::vector<LogEvent>& entries) {
  const auto& initial_ids = snapshot.membership().voter_ids();
  std::set<uint64_t> voter_ids(initial_ids.begin(), initial_ids.end());
  for (const LogEvent& entry : entries) {
    if (entry.added_voter_id != 0 && entry.position.index > snapshot.index()) {
      voter_ids.insert(entry.added_voter_id);
    }
  }
  // etcd never accepts the ID of a removed member again.
  for (const LogEvent& entry : entries) voter_ids.erase(entry.removed_member_id);
  return voter_ids;
}

}  // namespace

std::vector<fs::path> ListSegments(const fs::path& member_directory) {
  return ListFiles(member_directory / "member" / "wal", ".wal");
}

bool HasRaftLog(const fs::path& member_directory) {
  return !ListSegments(member_directory).empty();
}

absl::StatusOr<LogSummary> ScanRaftLog(const fs::path& member_directory,
                                       const ParseProgress& parse_progress) {
  LogSummary summary;
  std::deque<Segment> segments;
  size_t entry_count = 0;
  for (std::vector<fs::path> paths = ListSegments(member_directory);
       !paths.empty() && entry_count < kMinScannedEntryCount; paths.pop_back()) {
    absl::StatusOr<Segment> segment = ReadSegment(paths.back());
    // Once there is an entry, an earlier segment adds only checkpoints. etcd may have purged it.
    if (entry_count > 0 && (!segment.ok() || segment->is_damaged)) break;
    CAPSULE_RETURN_IF_ERROR(segment.status());
    summary.member_id = segment->metadata.member_id();
    summary.cluster_id = segment->metadata.cluster_id();
    summary.is_damaged = segment->is_damaged;
    if (summary.is_damaged) return summary;
    entry_count += segment->entry_count;
    segments.push_front(*std::move(segment));
  }
  const std::vector<LogEvent> entries = ReplayEvents(segments, summary.position);
  summary.checkpoints = SelectCheckpoints(entries);
  summary.voter_ids = ListVoters(ReadSnapshotMetadata(member_directory), entries);
  if (!entries.empty()) summary.commit_index = entries.back().position.index;
  if (!parse_progress) return summary;
  etcdserverpb::RaftRequest request;
  for (const Segment& segment : segments) {
    for (const std::string& data : segment.requests) {
      if (!request.ParseFromString(data)) continue;
      summary.ledger_progress =
          std::max(summary.ledger_progress, FindProgress(request.txn(), parse_progress));
    }
  }
  return summary;
}

LogPosition ReadSnapshotPosition(const fs::path& member_directory) {
  const auto snapshot = ReadSnapshotMetadata(member_directory);
  return {snapshot.term(), snapshot.index()};
}

size_t ComputeWriteHash(const std::string& key, const std::string& value) {
  return std::hash<std::string>()(fmt::format("{} {}{}", key.size(), key, value));
}

std::optional<WriteHashes> ReadLoggedWrites(const fs::path& member_directory, uint64_t first_index,
                                            uint64_t last_index) {
  WriteHashes hashes;
  etcdserverpb::RaftRequest request;
  uint64_t next_index = first_index;
  etcdserverpb::RaftEntry entry;
  etcdserverpb::RaftState state;
  etcdserverpb::WalSnapshot snapshot;
  for (const fs::path& path : ListSegments(member_directory)) {
    SegmentReader reader(path);
    for (WalRecord record; reader.ReadRecord(record);) {
      if (record.type() == WalRecord::TYPE_STATE) state.ParseFromString(record.data());
      // A snapshot from the leader replaces entries.
      if (record.type() == WalRecord::TYPE_SNAPSHOT && snapshot.ParseFromString(record.data()) &&
          snapshot.index() >= first_index && snapshot.index() > state.commit_index()) {
        return std::nullopt;
      }
      if (record.type() != WalRecord::TYPE_ENTRY || !entry.ParseFromString(record.data()) ||
          entry.index() < first_index) {
        continue;
      }
      if (entry.index() > next_index) return std::nullopt;
      next_index = entry.index() + 1;
      if (!request.ParseFromString(entry.data())) continue;
      const etcdserverpb::PutRequest& put = request.put();
      if (request.has_put()) hashes.insert(ComputeWriteHash(put.key(), put.value()));
      AddWriteHashes(request.txn(), hashes);
    }
  }
  if (next_index <= last_index) return std::nullopt;
  return hashes;
}

}  // namespace capsule::store
