// The snapshots that clears and loads have returned. Such a snapshot is the only copy of what the
// command overwrote, so the switch keeps it for a retry whose first answer was lost.
#pragma once

#include <absl/functional/function_ref.h>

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

  // Whether a snapshot of `result_bytes` can be added without dropping one that is protected: held,
  // and within its lifetime.
  bool HasRoom(AllocationId allocation_id, size_t result_bytes, TimePoint now) const;
  // An allocation's snapshots must be added in the order of their expiry.
  void Add(uint32_t tenant_id, AllocationId allocation_id, proto::StoredSnapshot snapshot,
           TimePoint now);
  // Absent if it has been dropped.
  std::optional<proto::AccessMemoryResult> Find(AllocationId allocation_id, uint64_t id_digest,
                                                int64_t request_time_ms = 0) const;
  // The caller has received the snapshot, which then expires and is dropped like any other.
  void ReleaseHold(AllocationId allocation_id, uint64_t hold_id);
  // The snapshots that are held or have not expired, with their remaining lifetimes.
  Snapshots Export(AllocationId allocation_id, TimePoint now) const;
  void Remove(AllocationId allocation_id);

 private:
  struct Entry {
    bool IsHeld() const { return snapshot.hold_id() != 0; }
    bool IsProtected(TimePoint now) const { return IsHeld() && now < expiry; }
    // A held snapshot stays until its space is needed.
    bool HasExpired(TimePoint now) const { return !IsHeld() && now >= expiry; }

    proto::StoredSnapshot snapshot;
    TimePoint expiry;
    size_t byte_count;
  };

  struct AllocationSnapshots {
    uint32_t tenant_id = 0;
    size_t byte_count = 0;
    // The oldest is first.
    std::list<Entry> entries;
  };

  // Asks `should_drop` about each entry, the oldest first.
  void DropEntries(AllocationSnapshots& allocation,
                   absl::FunctionRef<bool(const Entry&)> should_drop);
  void DropFromLargestTenants(TimePoint now);

  std::map<AllocationId, AllocationSnapshots> allocations_;
  size_t byte_count_ = 0;
};

}  // namespace capsule::control
