// The snapshots that clears and loads have returned. Such a snapshot is the only copy of what the
// command overwrote, so the switch keeps it for a retry whose first answer was lost. It never drops
// one that is held, and refuses further ones instead.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <cstdint>
#include <list>
#include <map>
#include <optional>

#include "base/timing.h"
#include "capsule/limits.h"
#include "capsule/node.pb.h"
#include "switch_limits/limits.h"

namespace capsule::control {

class SnapshotStore {
 public:
  using Snapshots = google::protobuf::RepeatedPtrField<proto::StoredSnapshot>;

  // Whether the held snapshots leave space for one of `result_bytes`. UNAVAILABLE while a release
  // is to be expected, and otherwise FAILED_PRECONDITION.
  absl::Status CheckCapacity(uint32_t tenant_id, AllocationId allocation_id, size_t result_bytes,
                             TimePoint now) const;
  // Adds the snapshots of a move, or fails and adds none.
  absl::Status Import(uint32_t tenant_id, AllocationId allocation_id, const Snapshots& snapshots,
                      TimePoint now);
  // An allocation's snapshots must be added in the order of their expiry.
  void Add(uint32_t tenant_id, AllocationId allocation_id, proto::StoredSnapshot snapshot,
           TimePoint now);
  // Absent if it has been dropped. A `request_time_ms` of 0 matches that of any held snapshot.
  std::optional<proto::AccessMemoryResult> Find(AllocationId allocation_id, uint64_t id_digest,
                                                int64_t request_time_ms = 0) const;
  // The caller has received the snapshot, which can then be dropped.
  void ReleaseHold(AllocationId allocation_id, uint64_t hold_id);
  // The snapshots that are held or have not expired, with their remaining lifetimes.
  Snapshots Export(AllocationId allocation_id, TimePoint now) const;
  void Remove(AllocationId allocation_id);

 private:
  struct Entry {
    bool IsHeld() const { return snapshot.hold_id() != 0; }
    bool HasExpired(TimePoint now) const { return !IsHeld() && now >= expiry; }

    proto::StoredSnapshot snapshot;
    TimePoint expiry;
    size_t byte_count;
  };

  struct AllocationSnapshots {
    uint32_t tenant_id = 0;
    size_t byte_count = 0;
    size_t held_bytes = 0;
    // The oldest is first.
    std::list<Entry> entries;
  };

  struct HeldTotals {
    size_t switch_bytes = 0;
    size_t tenant_bytes = 0;
    TimePoint last_tenant_expiry = TimePoint::min();
    // The tenant's oldest, if it has any.
    const Entry* oldest_entry = nullptr;
    AllocationId oldest_allocation_id = 0;
  };

  HeldTotals SumHeldSnapshots(uint32_t tenant_id) const;
  // Asks `should_drop` about each entry that is not held, the oldest first.
  void DropEntries(AllocationSnapshots& allocation,
                   absl::FunctionRef<bool(const Entry&)> should_drop);
  void DropFromLargestTenants(TimePoint now);

  std::map<AllocationId, AllocationSnapshots> allocations_;
  size_t byte_count_ = 0;
};

}  // namespace capsule::control
