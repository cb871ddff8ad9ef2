// The snapshots that clears and loads have returned. Such a snapshot is the only copy of what the
// command overwrote, so the switch keeps it for a retry whose first answer was lost.
#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "base/timing.h"
#include "capsule/limits.h"
#include "capsule/node.pb.h"
#include "switch_limits/limits.h"

namespace capsule::control {

class SnapshotStore {
 public:
  using Snapshots = google::protobuf::RepeatedPtrField<proto::StoredSnapshot>;

  // An allocation's snapshots must be added in the order of their expiry.
  void Add(uint32_t tenant_id, AllocationId allocation_id, proto::StoredSnapshot snapshot,
           TimePoint now);
  // Null if it has been dropped. Valid until the next Add or Remove.
  const proto::AccessMemoryResult* Find(AllocationId allocation_id, uint64_t id_digest) const;
  // The snapshots that have not expired, with their remaining lifetimes.
  Snapshots Export(AllocationId allocation_id, TimePoint now) const;
  void Remove(AllocationId allocation_id);

 private:
  struct Entry {
    proto::StoredSnapshot snapshot;
    TimePoint expiry;
    size_t byte_count;
  };

  struct AllocationSnapshots {
    uint32_t tenant_id = 0;
    size_t byte_count = 0;
    // The oldest is first.
    std::deque<Entry> entries;
  };

  // Drops the expired entries, and then the oldest until at most `max_bytes` remain.
  void DropEntries(AllocationSnapshots& allocation, size_t max_bytes, TimePoint now);
  void DropFromLargestTenants(TimePoint now);

  std::map<AllocationId, AllocationSnapshots> allocations_;
  size_t byte_count_ = 0;
};

}  // namespace capsule::control
