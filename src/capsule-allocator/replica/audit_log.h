// The audit log: one JSON object on a line for each call that changes or exports state, and for
// each call that is denied. docs/security.md gives the fields.
#pragma once

#include <absl/time/time.h>
#include <google/protobuf/message.h>

#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/status.h"
#include "base/timing.h"
#include "replica/credentials.h"
#include "replica/task.h"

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

// A thread of its own formats the queued lines and syncs them together, and repeats a failed write.
// Thread-safe. Destruction makes a last attempt to write the remaining lines.
class AuditLog {
 public:
  static absl::StatusOr<std::unique_ptr<AuditLog>> Open(const std::filesystem::path& path);

  ~AuditLog();

  // A copy without memory contents, and without anything else when it would be very long.
  static std::shared_ptr<const google::protobuf::Message> CopyRequest(
      const google::protobuf::Message& request);

  // For a call that acknowledges no change. Never waits, and omits the line if the queue is full.
  void Append(AuditRecord record);

  // UNAVAILABLE while the disk fails or stalls, or the queue is full. No change may start then.
  absl::Status CheckWritable() const;
  // Returns once the disk has the line, or UNAVAILABLE after kAuditStallTimeout. The line stays
  // queued in that case.
  Task<absl::Status> Commit(AuditRecord record);

 private:
  struct QueuedLine {
    AuditRecord record;
    absl::Time time;
    // From then on, the disk counts as stalled unless it has the line.
    TimePoint deadline;
    uint64_t omitted_count = 0;
    // Runs on the writing thread. May be null.
    std::function<void()> on_synced;
  };

  explicit AuditLog(std::filesystem::path path) : path_(std::move(path)) {}
  void Enqueue(AuditRecord record, TimePoint deadline, std::function<void()> on_synced);
  bool IsQueueFull() const;
  void WriteQueuedLines();
  // Writes as many of `lines` as fit one file, and returns their number.
  absl::StatusOr<size_t> WriteFirstLines(std::span<const QueuedLine> lines) const;
  // Removes the lines that it has written from `lines`. Returns false if the log is destroyed
  // before an attempt succeeds.
  bool WriteWithRetries(std::span<const QueuedLine>& lines);

  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  // The rest is guarded by mutex_.
  std::vector<QueuedLine> queued_lines_;
  absl::Status write_status_;
  // The earliest deadline of the lines that the disk lacks.
  TimePoint stall_time_ = TimePoint::max();
  bool is_stopping_ = false;
  // Denials are rate limited, so that a flood of them cannot rotate the other lines away.
  TimePoint denial_window_end_;
  uint32_t denial_count_in_window_ = 0;
  // Since the last line that was queued.
  uint64_t omitted_count_ = 0;

  std::thread writer_{&AuditLog::WriteQueuedLines, this};
};

}  // namespace capsule::replica
