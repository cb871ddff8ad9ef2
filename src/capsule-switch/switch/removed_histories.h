// The results of the clears and loads of allocations that the switch has removed. A retry can
// arrive after its allocation's deletion, so they are kept for kStoredSnapshotLifetime.
#pragma once

#include <list>
#include <map>

#include "switch/snapshot_store.h"

namespace capsule::control {

class RemovedHistories {
 public:
  struct Entry {
    AllocationId allocation_id = 0;
    proto::RequestHistory history;
    // Of a command without a snapshot.
    proto::AccessMemoryResult result;
    TimePoint expiry;
  };

  // An allocation's snapshots leave `snapshots` together with its entry.
  explicit RemovedHistories(SnapshotStore& snapshots) : snapshots_(snapshots) {}

  // Requires that the allocation has no entry.
  void Add(Entry entry);
  // Null if the allocation has no entry.
  const Entry* Find(AllocationId allocation_id) const;
  void Remove(AllocationId allocation_id);
  // Also drops the oldest entries beyond the size limit.
  void DropExpiredEntries(TimePoint now);

 private:
  SnapshotStore& snapshots_;
  // The oldest is first.
  std::list<Entry> entries_;
  std::map<AllocationId, std::list<Entry>::iterator> positions_;
  size_t byte_count_ = 0;
};

}  // namespace capsule::control
