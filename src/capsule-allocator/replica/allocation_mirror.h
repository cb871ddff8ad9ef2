// This replica's copy of every allocation, kept current from the leader's change batches. Watch
// streams read it through its WatchTable.
//
// A gap in the batches is repaired by listing again, so a subscriber may skip
// revisions but always receives the final state of an allocation.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "ledger/revision_digest.h"
#include "replica/change_feed.h"
#include "replica/heartbeat_table.h"
#include "replica/ledger_router.h"
#include "replica/watch_table.h"

namespace capsule::replica {

// Main thread only.
class AllocationMirror {
 public:
  using AllocationCallback = std::function<void(std::shared_ptr<const MirroredAllocation>)>;

  // `on_new_allocation` gets each allocation that is new to the mirror.
  AllocationMirror(asio::io_context& io_context, LedgerRouter& router,
                   const HeartbeatTable& heartbeats, AllocationCallback on_new_allocation);

  void ApplyChanges(proto::EncodedChangeBatch batch);

  // Succeeds once the mirror has every change that was committed before the call, or if the ledger
  // is halted.
  Task<absl::Status> Synchronize();

  // UNAVAILABLE when the leader has not been heard for longer than a failover takes, or a
  // gap in its changes has stayed open for long. A replica that is cut off does not wait for a
  // failover.
  absl::Status CheckFreshness() const;

  // FAILED_PRECONDITION when the last read found the ledger halted, or waiting for its switches
  // long after a cold start. The mirror treats both alike.
  absl::Status CheckNotHalted() const { return halt_status_; }

  // Any thread may use it.
  WatchTable& watch_table() { return watch_table_; }

  std::vector<AllocationId> ListAllocationIds(uint32_t tenant_id) const {
    return watch_table_.ListAllocationIds(tenant_id);
  }

  // Null when the mirror does not have the allocation. Valid until the next suspension.
  const MirroredAllocation* Find(AllocationId id) const {
    const auto found = entries_.find(id);
    return found == entries_.end() ? nullptr : found->second.allocation.get();
  }

 private:
  struct Entry {
    std::shared_ptr<const MirroredAllocation> allocation;
  };

  void ApplyAllocation(std::string serialized);
  void ListIfNeeded();
  // The allocations of `response` have been applied, and have only their IDs.
  void ApplyList(const proto::LedgerResponse& response);
  Task<void> ListLedger();
  // For an allocation that a list lacks: it has been deleted, or created since.
  Task<void> ResolveMissingAllocation(AllocationId id, uint64_t lookup_number);
  // Returns whether the allocation needs no further lookup.
  bool ApplyLookup(AllocationId id, const absl::StatusOr<proto::LedgerResponse>& response);
  Task<absl::Status> WaitForCurrentSequence();
  void DropOldTombstones();

  asio::io_context& io_context_;
  LedgerRouter& router_;
  const HeartbeatTable& heartbeats_;
  const AllocationCallback on_new_allocation_;
  ChangeFeed feed_;
  TimePoint batch_time_;
  // When the mirror last had no gap.
  TimePoint complete_time_;
  bool is_listing_ = false;
  // Not OK while the ledger is halted. The mirror then keeps what it has.
  absl::Status halt_status_;
  // Of the entries that are not deleted.
  allocator::RevisionDigest digest_;
  // A deleted allocation stays for a while, so that a delayed batch cannot bring it back.
  absl::flat_hash_map<AllocationId, Entry> entries_;
  std::deque<std::pair<TimePoint, AllocationId>> tombstones_;
  WatchTable watch_table_;
  uint64_t last_lookup_number_ = 0;
  // Of the lookups that have not had their first answer.
  absl::btree_set<uint64_t> unanswered_lookup_numbers_;
  SharedRead<absl::Status> synchronization_;
};

}  // namespace capsule::replica
