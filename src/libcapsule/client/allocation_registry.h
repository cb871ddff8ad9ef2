// The allocations that a client has open.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <vector>

#include "client/allocation_tracker.h"

namespace capsule::client {

// Thread-safe. An allocation is open while a handle to it exists.
class AllocationRegistry {
 public:
  explicit AllocationRegistry(NoticeSink sink) : sink_(std::move(sink)) {}

  // Returns the one tracker of info.id, updated with `info`.
  std::shared_ptr<AllocationTracker> Open(const AllocationInfo& info);
  // Null unless the allocation is open.
  std::shared_ptr<AllocationTracker> Find(AllocationId id) const;
  // Also forgets the allocations that are no longer open.
  std::vector<std::shared_ptr<AllocationTracker>> List();

 private:
  const NoticeSink sink_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<AllocationId, std::weak_ptr<AllocationTracker>> trackers_;
};

}  // namespace capsule::client
