// This replica's copy of every allocation, kept current from the leader's change batches, and the
// subscriptions that Watch streams read it through.
//
// A gap in the batches is repaired by listing again, so a subscriber may skip
// revisions but always receives the final state of an allocation.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "capsule/limits.h"
#include "replica/cell_router.h"
#include "replica/heartbeat_table.h"

namespace capsule::replica {

using Token = std::array<uint8_t, kTokenBytes>;

// An Allocation message and the fields of it that the mirror needs. Every replica handles every
// change, and parsing and freeing whole messages was most of that cost.
struct MirroredAllocation {
  explicit MirroredAllocation(std::string serialized);

  std::string bytes;
  AllocationId id = 0;
  std::string tenant;
  uint32_t tenant_id = 0;
  uint64_t revision = 0;
  Token token{};
  bool is_deleted = false;
};

// RESOURCE_EXHAUSTED if `byte_count` is too much for one tenant's list in a single message.
absl::Status CheckUnpagedListSize(size_t byte_count);

// One message of a Watch stream. The records are immutable, so any thread may read them.
struct WatchUpdate {
  bool is_complete = false;
  // The next update is ready.
  bool has_more = false;
  // Of the records that the subscription's filter has left out, which cost time too.
  size_t filtered_byte_count = 0;
  std::vector<std::shared_ptr<const MirroredAllocation>> allocations;
};

// Front-end thread only.
class AllocationMirror {
 public:
  // The changes that one watcher has not taken yet, the newest revision of each allocation only.
  class Subscription {
   public:
    // Without `tenant_id` it covers every tenant whose name starts with the request's prefix. If
    // the request has tokens, it covers only their allocations.
    Subscription(AllocationMirror& mirror, std::optional<uint32_t> tenant_id,
                 const proto::ListAllocationsRequest& request);
    ~Subscription();
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;

    // False if TakeChanges() would return no allocation.
    bool HasChanges() const { return listed_id_ || has_overflowed_ || !changes_.empty(); }
    // Returns when there is a change to take, or after `timeout`.
    Task<void> WaitForChanges(Duration timeout);
    // The first list, or its last page, is complete unless the ledger is halted. UNAVAILABLE once
    // the watcher has fallen too far behind, or can get the complete list that it lacks.
    absl::StatusOr<WatchUpdate> TakeChanges();

   private:
    friend class AllocationMirror;
    bool Covers(const MirroredAllocation& allocation) const;
    void AddChange(const std::shared_ptr<const MirroredAllocation>& allocation, size_t max_count);
    absl::StatusOr<WatchUpdate> TakeFirstListPage();

    AllocationMirror& mirror_;
    const uint32_t topic_;
    const std::string tenant_prefix_;
    const bool is_paged_;
    // Sorted.
    std::vector<Token> tokens_;
    // The first list has been taken up to this ID. Absent once all of it has.
    std::optional<AllocationId> listed_id_ = 0;
    bool has_complete_list_ = true;
    bool has_overflowed_ = false;
    absl::flat_hash_map<AllocationId, std::shared_ptr<const MirroredAllocation>> changes_;
    asio::steady_timer timer_;
  };

  using AllocationCallback = std::function<void(std::shared_ptr<const MirroredAllocation>)>;

  // `on_new_allocation` gets each allocation that is new to the mirror.
  AllocationMirror(asio::io_context& io_context, CellRouter& router,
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
  absl::Status CheckNotHalted() const { return feed_.halt_status; }

  std::vector<AllocationId> ListAllocationIds(uint32_t tenant_id) const;

  // Null when the mirror does not have the allocation. Valid until the next suspension.
  const MirroredAllocation* Find(AllocationId id) const {
    const auto found = entries_.find(id);
    return found == entries_.end() ? nullptr : found->second.allocation.get();
  }

 private:
  // Tenant IDs start at 1.
  static constexpr uint32_t kAllTenants = 0;

  struct Entry {
    std::shared_ptr<const MirroredAllocation> allocation;
  };

  struct Feed {
    // The mirror has every change up to this one. 0 before the first list.
    uint64_t sequence = 0;
    // Of the latest batch.
    uint64_t term = 0;
    TimePoint batch_time;
    // When the mirror last had no gap.
    TimePoint complete_time;
    bool is_listing = false;
    // Not OK while the ledger is halted. The mirror then keeps what it has.
    absl::Status halt_status;
    // The latest unbroken series of batches, whose allocations have been applied, covers the
    // changes after the first of these, up to the second.
    uint64_t series_base_sequence = 0;
    uint64_t series_sequence = 0;
  };

  void ApplyAllocation(std::string serialized);
  // Advances `sequence` over the series of batches if they adjoin, and otherwise lists again.
  void AdvanceSequence();
  // The allocations of `response` have been applied, and have only their IDs.
  void ApplyList(const proto::CellResponse& response);
  Task<void> ListLedger();
  // For an allocation that a list lacks: it has been deleted, or created since.
  Task<void> ResolveMissingAllocation(AllocationId id, uint64_t lookup_number);
  // Returns whether the allocation needs no further lookup.
  bool ApplyLookup(AllocationId id, const absl::StatusOr<proto::CellResponse>& response);
  Task<absl::Status> WaitForCurrentSequence();
  void DropOldTombstones();

  asio::io_context& io_context_;
  CellRouter& router_;
  const HeartbeatTable& heartbeats_;
  const AllocationCallback on_new_allocation_;
  Feed feed_;
  // A deleted allocation stays for a while, so that a delayed batch cannot bring it back.
  absl::flat_hash_map<AllocationId, Entry> entries_;
  std::deque<std::pair<TimePoint, AllocationId>> tombstones_;
  // Both are keyed by tenant ID or kAllTenants. No set is empty.
  absl::flat_hash_map<uint32_t, absl::btree_set<AllocationId>> live_ids_;
  absl::flat_hash_map<uint32_t, absl::flat_hash_set<Subscription*>> subscriptions_;
  uint64_t last_lookup_number_ = 0;
  // Of the lookups that have not had their first answer.
  absl::btree_set<uint64_t> unanswered_lookup_numbers_;
  SharedRead<absl::Status> synchronization_;
};

}  // namespace capsule::replica
