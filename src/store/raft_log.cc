#include "store/raft_log.h"

#include <algorithm>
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

// Oldest first: a name starts with the segment's number in fixed-width hexadecimal.
std::vector<fs::path> ListSegments(const fs::path& member_directory) {
  std::vector<fs::path> segments;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(member_directory / "member" / "wal", error)) {
    if (entry.path().extension() == ".wal") segments.push_back(entry.path());
  }
  std::ranges::sort(segments);
  return segments;
}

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

void VisitPuts(const etcdserverpb::TxnRequest& transaction, const PutVisitor& visit_put) {
  for (const etcdserverpb::RequestOp& operation : transaction.success()) {
    if (operation.has_request_put()) {
      visit_put(operation.request_put().key(), operation.request_put().value());
    } else if (operation.has_request_txn()) {
      VisitPuts(operation.request_txn(), visit_put);
    }
  }
}

void ApplyRecord(const etcdserverpb::WalRecord& record, const PutVisitor& visit_put,
                 LogPosition& position) {
  if (record.type() == etcdserverpb::WalRecord::TYPE_SNAPSHOT) {
    // A snapshot from the leader replaces the log. One taken locally lies behind its end.
    etcdserverpb::WalSnapshot snapshot;
    if (snapshot.ParseFromString(record.data())) {
      position = std::max(position, {snapshot.term(), snapshot.index()});
    }
  }
  etcdserverpb::RaftEntry entry;
  if (record.type() != etcdserverpb::WalRecord::TYPE_ENTRY ||
      !entry.ParseFromString(record.data())) {
    return;
  }
  // An entry truncates every earlier record with the same or a higher index.
  position = {entry.term(), entry.index()};
  etcdserverpb::InternalRaftRequest request;
  if (entry.type() != 0 || !request.ParseFromString(entry.data())) return;
  VisitPuts(request.txn(), visit_put);
}

}  // namespace

bool HasRaftLog(const fs::path& member_directory) {
  return !ListSegments(member_directory).empty();
}

absl::StatusOr<LogPosition> ScanRaftLog(const fs::path& member_directory,
                                        const PutVisitor& visit_put) {
  const std::vector<fs::path> segments = ListSegments(member_directory);
  LogPosition position;
  std::string buffer;
  etcdserverpb::WalRecord record;
  for (size_t index = segments.size() - std::min(segments.size(), kScannedSegmentCount);
       index < segments.size(); ++index) {
    std::ifstream segment(segments[index], std::ios::binary);
    if (!segment) return MakeErrnoError("cannot open {}", segments[index].string());
    while (ReadRecord(segment, buffer, record)) ApplyRecord(record, visit_put, position);
  }
  return position;
}

}  // namespace capsule::store
