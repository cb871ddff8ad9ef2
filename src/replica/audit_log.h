// The audit log: one JSON object on a line for each call that changes or exports state, and for
// each call that is denied. docs/security.md gives the fields.
#pragma once

#include <google/protobuf/message.h>
#include <spdlog/async_logger.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/timing.h"
#include "replica/credentials.h"

namespace capsule::replica {

struct AuditRecord {
  std::string_view method;
  std::string peer;
  // Absent: the call had no credential of this fleet.
  std::optional<Identity> identity;
  // The request as AuditLog::DescribeRequest() gives it. Empty for a denied call.
  std::string request_json;
  absl::Status status;
  // The allocation that the call created. 0: none.
  uint64_t created_allocation_id = 0;
};

// A thread of its own writes the file, so a slow or full disk loses lines and delays no call. Use
// it from one thread. Destruction writes the remaining lines.
class AuditLog {
 public:
  static absl::StatusOr<std::unique_ptr<AuditLog>> Open(const std::filesystem::path& path);

  // A JSON object without memory contents, and without anything else when it would be very long.
  static std::string DescribeRequest(const google::protobuf::Message& request);

  void Append(const AuditRecord& record);

 private:
  AuditLog() = default;

  std::shared_ptr<spdlog::details::thread_pool> writer_;
  std::shared_ptr<spdlog::async_logger> logger_;
  // Denials are rate limited, so that a flood of them cannot rotate the other lines away.
  TimePoint denial_window_end_;
  uint32_t denial_count_in_window_ = 0;
  uint64_t omitted_denial_count_ = 0;
};

}  // namespace capsule::replica
