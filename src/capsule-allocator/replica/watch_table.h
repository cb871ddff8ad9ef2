// The live allocations by tenant, and the changes that each watcher has not taken yet. One thread
// applies the committed records, and the front-end threads read them. This file does no I/O.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/allocation_id.h"
#include "base/status.h"
#include "capsule/control.pb.h"
#include "capsule/limits.h"

namespace capsule::replica {

using Token = std::array<uint8_t, kTokenBytes>;

// An Allocation message and the fields of it that a replica needs. Every replica handles every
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

using MirroredAllocationPointer = std::shared_ptr<const MirroredAllocation>;

// RESOURCE_EXHAUSTED if `byte_count` is too much for one tenant's list in a single message.
absl::Status CheckUnpagedListSize(size_t byte_count);

// One message of a Watch stream.
struct WatchUpdate {
  // It is the last page of the first list.
  bool ends_first_list = false;
  // The next update is ready.
  bool has_more = false;
  // Of the records that the subscription's filter has left out, which cost time too.
  size_t filtered_byte_count = 0;
  std::vector<MirroredAllocationPointer> allocations;
};

// Thread-safe.
class WatchTable {
 public:
  // Gives the first list, and then the newest revision of each allocation that has changed.
  class Subscription {
   public:
    // Without `tenant_id` it covers every tenant whose name starts with the request's prefix. If
    // the request has tokens, it covers only their allocations. `on_change` runs inside Apply()
    // whenever HasChanges() becomes true, and must not use the table.
    Subscription(WatchTable& table, std::optional<uint32_t> tenant_id,
                 const proto::ListAllocationsRequest& request, std::function<void()> on_change);
    ~Subscription();
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;

    // False if TakeChanges() would return no allocation.
    bool HasChanges() const;
    // UNAVAILABLE once the watcher has fallen too far behind.
    absl::StatusOr<WatchUpdate> TakeChanges();

   private:
    friend class WatchTable;

    bool Covers(const MirroredAllocation& allocation) const;
    // These require the mutex of the table.
    bool IsReady() const { return listed_id_ || has_overflowed_ || !changes_.empty(); }
    void AddChange(const MirroredAllocationPointer& allocation, size_t max_count);
    absl::StatusOr<WatchUpdate> TakeFirstListPage();

    WatchTable& table_;
    const uint32_t topic_id_;
    const std::string tenant_prefix_;
    const bool is_paged_;
    const std::function<void()> on_change_;
    // Sorted.
    std::vector<Token> tokens_;

    // The rest is guarded by the mutex of the table.
    // The first list has been taken up to this ID. Absent once all of it has.
    std::optional<AllocationId> listed_id_ = 0;
    bool has_overflowed_ = false;
    absl::flat_hash_map<AllocationId, MirroredAllocationPointer> changes_;
  };

  // Requires a higher revision than any applied so far for that allocation.
  void Apply(const MirroredAllocationPointer& allocation);

  std::vector<AllocationId> ListAllocationIds(uint32_t tenant_id) const;

 private:
  // Tenant IDs start at 1.
  static constexpr uint32_t kAllTenants = 0;

  struct Topic {
    // Without the deleted ones.
    absl::btree_map<AllocationId, MirroredAllocationPointer> allocations;
    absl::flat_hash_set<Subscription*> subscriptions;
  };

  // Requires mutex_.
  void EraseTopicIfEmpty(uint32_t topic_id);

  mutable std::mutex mutex_;
  // By tenant ID or kAllTenants. Guarded by mutex_.
  absl::flat_hash_map<uint32_t, Topic> topics_;
};

}  // namespace capsule::replica
