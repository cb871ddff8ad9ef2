// The snapshot, clear and load commands of one epoch of one allocation.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "memory/access_job.h"
#include "switch/effects.h"

namespace capsule::control {

void SendMemoryError(SwitchContext& context, Address recipient, uint64_t call_id,
                     const absl::Status& error);

// Runs commands one at a time. A command that changes memory runs once for each request ID, as long
// as it is among the latest kMaxExecutedRequests; only the newest one's snapshot is kept for a
// retry.
class MemoryCommands {
 public:
  static constexpr size_t kMaxQueuedCommands = 16;
  static constexpr size_t kMaxExecutedRequests = 256;

  explicit MemoryCommands(SwitchContext& context) : context_(context) {}

  void Enqueue(Address sender, proto::MemoryCommand command);
  // Answers every queued command with UNAVAILABLE. Requires that no job is outstanding.
  void FailQueuedCommands(const std::string& reason);

  // Answers queued commands until one needs a job, and returns that job or null. `bounds` are the
  // published, serving bounds of `layout`. Requires that no job is outstanding.
  std::unique_ptr<memory::AccessJob> TakeJob(const pipeline::Bounds& bounds,
                                             const proto::Layout& layout);
  void HandleFinishedJob(memory::AccessJob& job);

  // Oldest first.
  const std::vector<std::string>& executed_request_ids() const { return executed_request_ids_; }
  void ResetHistory(std::vector<std::string> executed_request_ids = {});

 private:
  struct Call {
    Address sender;
    uint64_t call_id;
    proto::AccessMemoryRequest request;
  };

  absl::StatusOr<proto::AccessMemoryResult> GetRepeatedResult(
      const proto::AccessMemoryRequest& request, const pipeline::Bounds& bounds,
      const proto::Layout& layout) const;
  void AnswerFirstCall(absl::StatusOr<proto::AccessMemoryResult> result);

  SwitchContext& context_;
  // While a job is outstanding it belongs to the first call, and holds its request.
  std::deque<Call> calls_;
  std::vector<std::string> executed_request_ids_;
  // Of executed_request_ids_.back(), if that ran on this switch.
  std::optional<proto::AccessMemoryResult> newest_result_;
};

}  // namespace capsule::control
