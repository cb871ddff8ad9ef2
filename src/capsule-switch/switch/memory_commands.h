// The snapshot, clear and load commands of one epoch of one allocation.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "memory/access_job.h"
#include "requests/request_history.h"
#include "switch/effects.h"
#include "switch_limits/limits.h"

namespace capsule::control {

void SendMemoryError(SwitchContext& context, Address recipient, uint64_t call_id,
                     const absl::Status& error);

// Runs commands one at a time. A command that changes memory runs at most once, and never after it
// was refused.
class MemoryCommands {
 public:
  static constexpr int kHistoryCapacity = 1024;

  explicit MemoryCommands(SwitchContext& context) : context_(context) {}

  void Enqueue(Address sender, proto::MemoryCommand command);
  // A tenant's command that an earlier policy authorized does not start. Returns whether `revision`
  // is new.
  bool SetTenantRevision(uint64_t revision) {
    return std::exchange(tenant_revision_, revision) != revision;
  }
  // See Placement.is_managed. It also applies to the queued commands.
  void set_is_managed(bool is_managed) { is_managed_ = is_managed; }
  // Answers every queued command with UNAVAILABLE. Requires that no job is outstanding.
  void FailQueuedCommands(const std::string& reason);

  // Answers queued commands until one needs a job, and returns that job or null. `bounds` are the
  // published, serving bounds of `layout`. Requires that no job is outstanding.
  std::unique_ptr<memory::AccessJob> TakeJob(const pipeline::Bounds& bounds,
                                             const proto::Layout& layout);
  void HandleFinishedJob(memory::AccessJob& job, uint32_t tenant_id);

  const proto::RequestHistory& history() const { return history_; }
  void ResetHistory(proto::RequestHistory history = {}) { history_ = std::move(history); }

  // The allocation of `bounds` has left the switch. Unless it has moved, its results stay.
  void HandleRemoval(const pipeline::Bounds& bounds, const proto::Layout& layout);
  // See MemoryCommand.is_allocation_deleted. Requires that no command is queued.
  void AnswerAfterDeletion(Address sender, proto::MemoryCommand command);

 private:
  struct Call {
    Address sender;
    uint64_t call_id;
    uint32_t max_part_words;
    proto::AccessMemoryRequest request;
    requests::HistoryEntry history_entry;
    uint64_t tenant_revision;
    bool reads_stored_snapshot;
  };

  // Absent if `history` has no earlier copy of `call`. `result` is that of a call without a
  // snapshot.
  std::optional<absl::StatusOr<proto::AccessMemoryResult>> FindFirstResult(
      const Call& call, const proto::RequestHistory& history,
      proto::AccessMemoryResult result) const;
  // Returns the answer to a call that must not run, and records a new refusal.
  std::optional<absl::StatusOr<proto::AccessMemoryResult>> AnswerWithoutJob(
      Call& call, const pipeline::Bounds& bounds, const proto::Layout& layout);
  void AnswerFirstCall(absl::StatusOr<proto::AccessMemoryResult> result);

  SwitchContext& context_;
  // While a job is outstanding it belongs to the first call, and holds its request.
  std::deque<Call> calls_;
  proto::RequestHistory history_;
  uint64_t tenant_revision_ = 0;
  bool is_managed_ = false;
};

}  // namespace capsule::control
