// The audit log: one JSON object on a line for each call that changes or exports state, and for
// each call that is denied. docs/security.md gives the fields.
#pragma once

#include <absl/time/time.h>
#include <google/protobuf/message.h>
#include <spdlog/logger.h>

#include <asio/thread_pool.hpp>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/timing.h"
#include "replica/credentials.h"

namespace capsule::replica {

struct AuditRecord {
  std::string_view method;
  std::string peer;
  // Absent: the call had no credential of this fleet.
  std::optional<Identity> identity;
  // The request as AuditLog::CopyRequest() gives it. Null for a denied call.
  std::shared_ptr<const google::protobuf::Message> request;
  absl::Status status;
  // The allocation that the call created. 0: none.
  uint64_t created_allocation_id = 0;
};

// A thread of its own formats and writes the lines, so a slow or full disk loses lines and delays
// no call. Use it from one thread. Destruction writes the remaining lines.
class AuditLog {
 public:
  static absl::StatusOr<std::unique_ptr<AuditLog>> Open(const std::filesystem::path& path);

  ~AuditLog() { writer_.join(); }

  // A copy without memory contents, and without anything else when it would be very long.
  static std::shared_ptr<const google::protobuf::Message> CopyRequest(
      const google::protobuf::Message& request);

  void Append(AuditRecord record);

 private:
  struct QueuedLine {
    AuditRecord record;
    absl::Time time;
    uint64_t omitted_count = 0;
  };

  explicit AuditLog(std::filesystem::path path) : path_(std::move(path)) {}
  void WriteQueuedLines();

  const std::filesystem::path path_;
  std::optional<spdlog::logger> logger_;
  // Of the line that is being written. Empty: none.
  std::string write_error_;
  std::mutex mutex_;
  // Guarded by mutex_. A WriteQueuedLines() is due while it is not empty.
  std::vector<QueuedLine> queued_lines_;
  asio::thread_pool writer_{1};
  // Denials are rate limited, so that a flood of them cannot rotate the other lines away.
  TimePoint denial_window_end_;
  uint32_t denial_count_in_window_ = 0;
  // Since the last line that was queued.
  uint64_t omitted_count_ = 0;
};

}  // namespace capsule::replica
