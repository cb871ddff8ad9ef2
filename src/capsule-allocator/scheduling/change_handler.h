// Validates, plans and starts one client request that changes an allocation. An attempt either
// takes effect or changes nothing of its own, so the scheduler can repeat it at any time.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "scheduling/blocked_groups.h"
#include "scheduling/placer.h"
#include "scheduling/room_maker.h"

namespace capsule::allocator {

class ChangeHandler {
 public:
  ChangeHandler(Context& context, Ledger& ledger, LedgerState& state, RequestLog& requests)
      : context_(context),
        state_(state),
        requests_(requests),
        room_maker_(context, ledger, state) {}

  AttemptResult Attempt(PendingChange& change);

  // Whether `change` is a resize that Attempt() would start now, without a move.
  bool CanResizeInPlace(const PendingChange& change) const;

  RoomMaker& room_maker() { return room_maker_; }
  BlockedGroups& blocked_groups() { return blocked_groups_; }

 private:
  // These take the idle record, with the operation of `change` already in it.
  AttemptResult Create(PendingChange& change, Record record);
  AttemptResult Resize(PendingChange& change, Record record);
  AttemptResult ResizeOnSwitch(PendingChange& change, Record record, const Tables& tables);
  // The error is the refusal, if the free memory has no room for any first step of the resize.
  // `record` is then unchanged.
  absl::StatusOr<AttemptResult> StartResize(PendingChange& change, Record& record,
                                            const Tables& tables, placement::Demand demand);
  // Moves the allocation at its current size, and lets the resize wait for that.
  AttemptResult MoveBeforeResize(PendingChange& change, const placement::Plan& plan);
  AttemptResult Move(PendingChange& change, Record record);
  AttemptResult Update(PendingChange& change, Record record);
  AttemptResult Delete(Record record);
  // Creates every shard of the new `record`, or none.
  AttemptResult PlaceShards(PendingChange& change, const Record& record);
  // Finds a switch for a record that has none.
  AttemptResult Place(PendingChange& change, Record record);

  // For a change that involves no switch.
  AttemptResult FinishInLedger(Record record);

  // Returns the tables with their new row counts, if those are valid and within the quota.
  absl::StatusOr<Tables> CheckResize(const PendingChange& change, const Record& record) const;
  // These two are UNAVAILABLE while the answer depends on another request with a committed plan.
  absl::Status CheckQuota(const PendingChange& change, const Record& record, const Tables& current,
                          const Tables& target) const;
  absl::StatusOr<placement::Demand> MakeDemand(const PendingChange& change, const Record& record,
                                               const Tables& tables) const;
  absl::Status CheckNotRecovering() const;
  absl::Status CheckEndpoints(const Record& record) const;

  Context& context_;
  LedgerState& state_;
  RequestLog& requests_;
  RoomMaker room_maker_;
  BlockedGroups blocked_groups_{state_};
  const absl::flat_hash_set<Address> fleet_addresses_{context_.options.fleet_addresses.begin(),
                                                      context_.options.fleet_addresses.end()};
};

}  // namespace capsule::allocator
