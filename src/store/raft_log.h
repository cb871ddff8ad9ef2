// Reads the end of an etcd member's write-ahead log. etcd itself answers nothing before it has
// voted.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/status.h"

namespace capsule::store {

// Ordered as Raft orders logs. Zero: no log.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

using PutVisitor = std::function<void(const std::string& key, const std::string& value)>;

// The files of the log, oldest first.
std::vector<std::filesystem::path> ListSegments(const std::filesystem::path& member_directory);
bool HasRaftLog(const std::filesystem::path& member_directory);

// Replays the transactions in the newest two segments as etcd would if it committed the whole log,
// and returns the position of the last entry. Calls `visit_put` once for each guard key, with the
// last put of a transaction whose comparison is seen to hold. No value of a guard key may repeat.
// A torn record ends the log. The member may be running.
absl::StatusOr<LogPosition> ScanRaftLog(const std::filesystem::path& member_directory,
                                        const PutVisitor& visit_put);

}  // namespace capsule::store
