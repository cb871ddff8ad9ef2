// Validates, plans and starts one client request that changes an allocation. An attempt either
// takes effect or changes nothing of its own, so the scheduler can repeat it at any time.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <utility>

#include "request_handling/request_log.h"
#include "scheduling/placer.h"
#include "scheduling/shortage_queue.h"

namespace capsule::allocator {

// A create, resize, move, update or delete that has not started.
struct PendingChange {
  RequestIdentity identity;
  proto::LedgerRequest request;
  uint32_t moved_neighbor_count = 0;
  // Until then it waits for memory that changes in progress free. Set by the first shortage.
  std::optional<TimePoint> release_deadline = std::nullopt;
  // `release_deadline` has been extended for a move, which happens once.
  bool has_waited_for_move = false;
  // Of the resizes that are merged into this one. Each takes a version and a revision.
  uint32_t merged_resize_count = 0;
  // A resize has already tried a move at the current size, to a switch where it can run.
  bool has_moved_first = false;
  // Until then an update of an unplaced allocation waits for the leases of its former switches.
  std::optional<TimePoint> forwarding_deadline = std::nullopt;
  // The epoch of the allocation when that wait began.
  uint32_t forwarding_epoch = 0;
};

// By default: the request has started or has been answered.
struct AttemptResult {
  AttemptResult() = default;
  // Implicit, so that the status macros can return it.
  AttemptResult(absl::Status error) : status(std::move(error)) {}

  // Not OK: the caller answers the request with it.
  absl::Status status;
  // `status` is a refusal that freed memory could turn into a grant.
  bool is_out_of_memory = false;
  // Attempt again once this allocation is idle.
  std::optional<AllocationId> blocker_id;
  // Or at this time, if that is earlier.
  std::optional<TimePoint> retry_time;
};

AttemptResult WaitFor(AllocationId blocker_id);

class ChangeHandler {
 public:
  ChangeHandler(Context& context, LedgerState& state, RequestLog& requests)
      : context_(context), state_(state), requests_(requests) {}

  AttemptResult Attempt(PendingChange& change);

  // Whether `change` is a resize that Attempt() would start now, without a move.
  bool CanResizeInPlace(const PendingChange& change) const;

  ShortageQueue& shortages() { return shortages_; }

 private:
  // These take the idle record, with the operation of `change` already in it.
  AttemptResult Create(PendingChange& change, Record record);
  AttemptResult Resize(PendingChange& change, Record record);
  AttemptResult ResizeOnSwitch(PendingChange& change, Record record, Tables tables);
  AttemptResult Move(PendingChange& change, Record record);
  AttemptResult Update(PendingChange& change, Record record);
  AttemptResult Delete(Record record);
  // Creates every shard of the new `record`, or none.
  AttemptResult PlaceShards(PendingChange& change, const Record& record);
  // Finds a switch for a record that has none.
  AttemptResult Place(PendingChange& change, Record record);

  // For a `plan` for `demand` that is a refusal, or needs a neighbor to move first. The refusal
  // stands if `wait_for_room` returns nothing.
  AttemptResult HandleShortage(PendingChange& change, const Record& record,
                               const placement::Demand& demand,
                               const absl::StatusOr<placement::Plan>& plan,
                               absl::FunctionRef<std::optional<AttemptResult>()> wait_for_room);
  // WaitForRelease, or else a wait for memory that it reclaims from elastic allocations.
  std::optional<AttemptResult> WaitForRoom(PendingChange& change, const Record& record,
                                           Planner planner);
  // Absent without a `donor_id`, whose shrink makes room.
  std::optional<AttemptResult> WaitForDonor(PendingChange& change,
                                            std::optional<AllocationId> donor_id) const;
  // Absent unless `planner` would grant the request once the changes in progress have ended, or a
  // move in the anti-affinity group of `record` is about to free a rack.
  std::optional<AttemptResult> WaitForRelease(PendingChange& change, const Record& record,
                                              Planner planner) const;
  // For a change that involves no switch.
  AttemptResult FinishInLedger(Record record);

  // Returns the tables with their new row counts, if those are valid and within the quota.
  absl::StatusOr<Tables> CheckResize(const proto::LedgerRequest& request,
                                     const Record& record) const;
  absl::Status CheckNotRecovering() const;
  absl::Status CheckEndpoints(const Record& record) const;

  Context& context_;
  LedgerState& state_;
  RequestLog& requests_;
  ShortageQueue shortages_;
  const absl::flat_hash_set<Address> fleet_addresses_{context_.options.fleet_addresses.begin(),
                                                      context_.options.fleet_addresses.end()};
};

}  // namespace capsule::allocator
