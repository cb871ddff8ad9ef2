// Reads the end of an etcd member's write-ahead log. etcd itself answers nothing before it has
// voted.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <unordered_set>
#include <vector>

#include "base/status.h"

namespace capsule::store {

// Ordered as Raft orders logs. Zero: no log.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// etcd writes the initial membership in term 1. The first leader has a later term.
inline constexpr uint64_t kBootstrapTerm = 1;

// A committed entry that has a request. Every log of the same history has the same one there.
struct LogCheckpoint {
  LogPosition position;
  // Covers the request's ID, which includes the time at which a member started.
  uint32_t checksum = 0;
  // No earlier entry of the term has a request.
  bool starts_term = false;
  // With `starts_term`: the term of the entry before this term. 0: unknown.
  uint64_t previous_term = 0;
};

// Returns how far a write shows the ledger to have got, or 0.
using ParseProgress = std::function<uint64_t(const std::string& key, const std::string& value)>;

struct LogSummary {
  // Of the last entry. Zero if the log is damaged.
  LogPosition position;
  // etcd's ID of the member that wrote the log.
  uint64_t member_id = 0;
  // A record fails its CRC, and not because a crash interrupted the last write.
  bool is_damaged = false;
  uint64_t cluster_id = 0;
  // The start of each recent term, and a few hundred entries that are sparser with their age. Two
  // logs that overlap by a seventh of the distance between their ends have one in common.
  std::vector<LogCheckpoint> checkpoints{};
  // The highest result of ParseProgress for the newest entries.
  uint64_t ledger_progress = 0;
  // etcd's IDs of the voters, as of the last entry that this member knows to be committed.
  std::set<uint64_t> voter_ids{};
  // Of the last entry that this member has and knows to be committed.
  uint64_t commit_index = 0;
};

// The files of the log, oldest first.
std::vector<std::filesystem::path> ListSegments(const std::filesystem::path& member_directory);
bool HasRaftLog(const std::filesystem::path& member_directory);

// Reads and checks the newest segments, up to kMinScannedEntryCount entries. As in etcd, a torn
// record ends the log. While the member runs, the record that it is writing may look damaged.
absl::StatusOr<LogSummary> ScanRaftLog(const std::filesystem::path& member_directory,
                                       const ParseProgress& parse_progress = nullptr);

// Of the newest snapshot, or zero. After a start, etcd has only the later entries in memory.
LogPosition ReadSnapshotPosition(const std::filesystem::path& member_directory);

// ComputeWriteHash() of each put.
using WriteHashes = std::unordered_set<size_t>;
size_t ComputeWriteHash(const std::string& key, const std::string& value);

// Every write that the log requests, successful or not. No value unless the log has all entries
// from `first_index` to `last_index`.
std::optional<WriteHashes> ReadLoggedWrites(const std::filesystem::path& member_directory,
                                            uint64_t first_index, uint64_t last_index);

}  // namespace capsule::store
