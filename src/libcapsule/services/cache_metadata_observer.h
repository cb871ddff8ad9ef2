// Tells a tenant's updates of a cache's metadata from the record of a takeover.
#pragma once

#include <memory>

#include "services/cache_control.h"

namespace capsule::services {

// While it exists, adds to `own_versions` each version that changes the metadata and keeps the
// endpoints, which no takeover does. That is known only if the handle also received the version
// before it.
class MetadataObserver {
 public:
  MetadataObserver(const Allocation& allocation, std::shared_ptr<OwnVersions> own_versions);
  MetadataObserver(const MetadataObserver&) = delete;
  MetadataObserver& operator=(const MetadataObserver&) = delete;
  ~MetadataObserver();

 private:
  static void ApplyRecord(uint32_t handle_hash, const AllocationInfo& info);
  // Needs the mutex of the table of observers.
  void ApplySpec(const AllocationSpec& spec);

  const uint32_t handle_hash_;
  const AllocationId allocation_id_;
  const std::shared_ptr<OwnVersions> own_versions_;
  AllocationSpec last_spec_;
};

}  // namespace capsule::services
