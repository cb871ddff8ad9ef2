// Reads the end of an etcd member's write-ahead log. etcd itself answers nothing before it has
// voted.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/status.h"

namespace capsule::store {

// Ordered as Raft orders logs. Zero: no log.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogSummary {
  // Of the last entry. Zero if the log is damaged.
  LogPosition position;
  // etcd's ID of the member that wrote the log.
  uint64_t member_id = 0;
  // A record fails its CRC, and not because a crash interrupted the last write.
  bool is_damaged = false;
};

// The files of the log, oldest first.
std::vector<std::filesystem::path> ListSegments(const std::filesystem::path& member_directory);
bool HasRaftLog(const std::filesystem::path& member_directory);

// Reads and checks the newest segment that has an entry, and any later one. As in etcd, a torn
// record ends the log. While the member runs, the record that it is writing may look damaged.
absl::StatusOr<LogSummary> ScanRaftLog(const std::filesystem::path& member_directory);

}  // namespace capsule::store
