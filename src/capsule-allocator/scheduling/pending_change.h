// A client's change that has not started, and the result of an attempt to start it.
#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "request_handling/request_log.h"
#include "scheduling/active_plan.h"
#include "scheduling/commitments.h"

namespace capsule::allocator {

// A create, resize, move, update or delete.
struct PendingChange {
  RequestIdentity identity;
  proto::LedgerRequest request;
  uint32_t moved_neighbor_count = 0;
  // Of the resizes that are merged into this one. Each takes a version and a revision.
  uint32_t merged_resize_count = 0;
  // A resize has already tried a move at the current size, to a switch where it can run.
  bool has_moved_first = false;
  // Until then an update of an unplaced allocation waits for the leases of its former switches.
  std::optional<TimePoint> forwarding_deadline = std::nullopt;
  // The epoch of the allocation when that wait began.
  uint32_t forwarding_epoch = 0;
  // Until then it waits for the Relocator to choose the rack of its lost affinity group.
  std::optional<TimePoint> rack_choice_deadline = std::nullopt;

  // Before each attempt: how long it may still wait in the admission queue, and whether it is or
  // would be its tenant's first there.
  Duration queue_time{};
  bool is_queue_head = false;

  // The rest belongs to the RoomMaker.
  std::optional<TimePoint> first_shortage_time = std::nullopt;
  // It waits longer than kPendingReleaseTimeout for the memory that changes in progress free.
  bool awaits_slow_release = false;
  // Set once it has waited for the spare switches to be emptied. It counts the changes that do.
  std::shared_ptr<const void> spare_wait = nullptr;
  // The consolidation moves that have started for it.
  uint32_t charged_move_count = 0;
  // Of its next search for a series of moves.
  TimePoint series_search_time = {};
  // Set once a fault has broken a committed plan of it. Until then it waits for another plan.
  std::optional<TimePoint> replan_deadline = std::nullopt;
  std::unique_ptr<ActivePlan> plan = nullptr;
  // Set while `plan` is committed. The change can then neither be cancelled nor expire.
  std::unique_ptr<Commitments::Entry> commitment = nullptr;
};

// For AttemptResult::blocker_id: attempt again once any memory has been freed or unreserved.
inline constexpr AllocationId kAnyReleaseId = UINT64_MAX;
// The same: only at AttemptResult::retry_time.
inline constexpr AllocationId kRetryTimeOnlyId = UINT64_MAX - 1;

// By default: the request has started or has been answered.
struct AttemptResult {
  AttemptResult() = default;
  // Implicit, so that the status macros can return it.
  AttemptResult(absl::Status error) : status(std::move(error)) {}

  // Not OK: the caller answers the request with it.
  absl::Status status;
  // `status` is a refusal that freed memory could turn into a grant. With a `blocker_id`, the
  // request waits for that in the admission queue.
  bool is_out_of_memory = false;
  // Attempt again once this allocation is idle.
  std::optional<AllocationId> blocker_id;
  // Or at this time, if that is earlier.
  std::optional<TimePoint> retry_time;
};

inline AttemptResult WaitFor(AllocationId blocker_id) {
  AttemptResult result;
  result.blocker_id = blocker_id;
  return result;
}

}  // namespace capsule::allocator
