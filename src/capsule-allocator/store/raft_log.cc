#include "store/raft_log.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "capsule/etcd.pb.h"

namespace capsule::store {
namespace {

namespace fs = std::filesystem;
using etcdserverpb::WalRecord;

// etcd refuses larger records.
constexpr uint64_t kMaxRecordBytes = uint64_t{10} << 20;
constexpr size_t kSectorBytes = 512;
constexpr uint32_t kCrc32cPolynomial = 0x82f63b78;

constexpr std::array<uint32_t, 256> kCrcTable = [] {
  std::array<uint32_t, 256> table{};
  for (uint32_t byte = 0; byte < table.size(); ++byte) {
    uint32_t& crc = table[byte] = byte;
    for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1) ^ (crc % 2 * kCrc32cPolynomial);
  }
  return table;
}();

uint32_t ExtendCrc32c(uint32_t crc, std::string_view data) {
  crc = ~crc;
  for (const uint8_t byte : data) crc = kCrcTable[(crc ^ byte) & 0xff] ^ (crc >> 8);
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

absl::StatusOr<LogSummary> ScanRaftLog(const fs::path& member_directory) {
  LogSummary summary;
  LogPosition newest_snapshot;
  etcdserverpb::RaftEntry entry;
  etcdserverpb::WalSnapshot snapshot;
  etcdserverpb::WalMetadata metadata;
  for (std::vector<fs::path> segments = ListSegments(member_directory);
       !segments.empty() && summary.position == LogPosition(); segments.pop_back()) {
    SegmentReader reader(segments.back());
    if (!reader.is_open()) return MakeErrnoError("cannot open {}", segments.back().string());
    for (WalRecord record; reader.ReadRecord(record);) {
      const std::string& data = record.data();
      if (record.type() == WalRecord::TYPE_ENTRY && entry.ParseFromString(data)) {
        // An entry truncates every earlier one with the same or a higher index.
        summary.position = {entry.term(), entry.index()};
      } else if (record.type() == WalRecord::TYPE_SNAPSHOT && snapshot.ParseFromString(data)) {
        newest_snapshot = std::max(newest_snapshot, {snapshot.term(), snapshot.index()});
      } else if (record.type() == WalRecord::TYPE_METADATA && metadata.ParseFromString(data)) {
        summary.member_id = metadata.member_id();
      }
    }
    if (reader.is_damaged()) return LogSummary{{}, summary.member_id, /*is_damaged=*/true};
  }
  // A snapshot from the leader replaces the log. One taken locally lies behind its end.
  summary.position = std::max(summary.position, newest_snapshot);
  return summary;
}

}  // namespace capsule::store
