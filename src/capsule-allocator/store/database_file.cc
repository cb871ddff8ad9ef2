#include "store/database_file.h"

#include <endian.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <map>
#include <unordered_map>

#include "store/record_checksums.h"

namespace capsule::store {
namespace {

// The structures of bbolt's format version 2.
struct PageHeader {
  uint64_t id;
  uint16_t flags;
  uint16_t element_count;
  uint32_t overflow_count;
};
struct MetaPage {
  PageHeader header;
  uint32_t magic, version, page_bytes, flags;
  uint64_t root_page_id, sequence, freelist_page_id, page_count, transaction_id;
};
struct BranchElement {
  uint32_t key_offset, key_bytes;
  uint64_t page_id;
};
struct LeafElement {
  uint32_t flags, key_offset, key_bytes, value_bytes;
};
struct BucketHeader {
  // 0: the only page follows this header.
  uint64_t root_page_id, sequence;
};

constexpr uint32_t kMagic = 0xED0CDAED;
constexpr uint16_t kBranchPage = 1;
constexpr uint16_t kLeafPage = 2;
// Above etcd's limit for a request.
constexpr uint32_t kMaxElementBytes = 64 << 20;
// The key of a deletion has one more byte.
constexpr size_t kRevisionBytes = 17;
// The entries before those to check show which repeated transactions have failed.
constexpr uint64_t kEarlierEntryCount = 10'000;

class DatabaseReader {
 public:
  using Visitor = std::function<void(const std::string& key, const std::string& value)>;

  explicit DatabaseReader(const std::filesystem::path& path)
      : file_(path, std::ios::binary), meta_(ReadStruct<MetaPage>(0)) {
    const auto second = ReadStruct<MetaPage>(meta_.page_bytes);
    if (second.transaction_id > meta_.transaction_id) meta_ = second;
    if (meta_.magic != kMagic || meta_.version != 2) file_.setstate(std::ios::failbit);
  }

  // In the order of the keys. Returns false if the file cannot be read.
  bool VisitBucket(const std::string& name, const Visitor& visitor) {
    visited_offsets_.clear();
    VisitPage(meta_.root_page_id * meta_.page_bytes, [&](const auto& key, const auto&) {
      if (key != name) return;
      const uint64_t page_id = ReadStruct<BucketHeader>(value_offset_).root_page_id;
      VisitPage(page_id == 0 ? value_offset_ + sizeof(BucketHeader) : page_id * meta_.page_bytes,
                visitor);
    });
    return file_.good();
  }

 private:
  std::string ReadBytes(uint64_t offset, uint32_t byte_count) {
    if (byte_count > kMaxElementBytes) file_.setstate(std::ios::failbit);
    std::string bytes(file_ ? byte_count : 0, '\0');
    file_.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes));
    return bytes;
  }

  template <typename Struct>
  Struct ReadStruct(uint64_t offset) {
    Struct result{};
    const std::string bytes = ReadBytes(offset, sizeof(result));
    std::memcpy(&result, bytes.data(), bytes.size());
    return result;
  }

  void VisitPage(uint64_t page_offset, const Visitor& visitor) {
    const auto header = ReadStruct<PageHeader>(page_offset);
    if ((header.flags != kBranchPage && header.flags != kLeafPage) ||
        !visited_offsets_.insert(page_offset).second) {
      file_.setstate(std::ios::failbit);
    }
    static_assert(sizeof(BranchElement) == sizeof(LeafElement));
    for (size_t index = 0; index < header.element_count && file_; ++index) {
      const uint64_t offset = page_offset + sizeof(header) + index * sizeof(LeafElement);
      if (header.flags == kBranchPage) {
        VisitPage(ReadStruct<BranchElement>(offset).page_id * meta_.page_bytes, visitor);
        continue;
      }
      const auto element = ReadStruct<LeafElement>(offset);
      value_offset_ = offset + element.key_offset + element.key_bytes;
      visitor(ReadBytes(offset + element.key_offset, element.key_bytes),
              ReadBytes(value_offset_, element.value_bytes));
    }
  }

  std::ifstream file_;
  MetaPage meta_;
  // Of the value that a Visitor has just received.
  uint64_t value_offset_ = 0;
  // A damaged page ID can form a cycle.
  std::unordered_set<uint64_t> visited_offsets_;
};

// Whether `records` have the last applied write to each key that the log writes after its last gap.
bool MatchesEndOfLog(const std::filesystem::path& member_directory,
                     const etcdserverpb::RangeResponse& records, uint64_t applied_index) {
  const auto writes = ListLoggedWrites(member_directory, FindContiguousLogStart(member_directory),
                                       applied_index, 0);
  if (!writes) return false;
  std::unordered_map<size_t, std::optional<size_t>> actual_hashes;
  for (const auto& record : records.kvs()) {
    actual_hashes[ComputeKeyHash(record.key())] = ComputeWriteHash(record.key(), record.value());
  }
  auto expected_hashes = actual_hashes;
  for (const LoggedWrite& write : *writes) {
    if (write.is_rejected || write.log_index > applied_index) continue;
    expected_hashes[write.key_hash] = write.write_hash;
  }
  std::erase_if(expected_hashes, [](const auto& entry) { return !entry.second; });
  return actual_hashes == expected_hashes;
}

}  // namespace

DatabaseFileState CheckDatabaseFile(const std::filesystem::path& member_directory) {
  uint64_t applied_index = 0;
  const auto read_applied_index = [&](const std::string& key, const std::string& value) {
    if (key != "consistent_index" || value.size() != sizeof(applied_index)) return;
    std::memcpy(&applied_index, value.data(), value.size());
    applied_index = be64toh(applied_index);
  };
  std::map<std::string, etcdserverpb::KeyValue> records;
  const auto apply_revision = [&](const std::string& revision, const std::string& value) {
    etcdserverpb::KeyValue record;
    if (!record.ParseFromString(value)) return;
    if (revision.size() > kRevisionBytes) {
      records.erase(record.key());
    } else {
      records[record.key()] = record;
    }
  };
  DatabaseReader reader(member_directory / "member" / "snap" / "db");
  if (!reader.VisitBucket("meta", read_applied_index) ||
      !reader.VisitBucket("key", apply_revision)) {
    return DatabaseFileState::kUnverified;
  }
  const RecordChecksums checksums(member_directory);
  etcdserverpb::RangeResponse page;
  for (const auto& [key, record] : records) *page.add_kvs() = record;
  const auto writes =
      ListLoggedWrites(member_directory, std::min(checksums.log_index(), applied_index) + 1,
                       applied_index, kEarlierEntryCount);
  if (writes && checksums.MatchesDatabase(page, applied_index, *writes)) {
    return DatabaseFileState::kVerified;
  }
  const bool is_unverifiable = !writes && MatchesEndOfLog(member_directory, page, applied_index);
  // The file lags behind the log, so the checksums may be those of a record's successor.
  const auto pending_writes = ReadLoggedWrites(member_directory, applied_index + 1, applied_index);
  if (!pending_writes) return DatabaseFileState::kUnverified;
  page.clear_kvs();
  for (auto& [key, record] : records) {
    if (!pending_writes->contains(ComputeKeyHash(key))) *page.add_kvs() = std::move(record);
  }
  const bool is_damaged = checksums.HasChangedRecord(
      page, ReadLoggedWrites(member_directory, checksums.log_index() + 1, applied_index));
  if (is_damaged) return DatabaseFileState::kDamaged;
  return is_unverifiable ? DatabaseFileState::kUnverifiable : DatabaseFileState::kUnverified;
}

}  // namespace capsule::store
