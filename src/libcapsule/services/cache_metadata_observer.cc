#include "services/cache_metadata_observer.h"

#include <map>

#include "base/fork.h"
#include "client/record_observer.h"

namespace capsule::services {
namespace {

struct ObserverTable {
  ForkSafeMutex mutex;
  // By handle hash.
  std::multimap<uint32_t, MetadataObserver*> observers;
};

ObserverTable& GetObserverTable() {
  static auto* const table = new ObserverTable;
  return *table;
}

}  // namespace

MetadataObserver::MetadataObserver(const Allocation& allocation,
                                   std::shared_ptr<OwnVersions> own_versions)
    : handle_hash_(allocation.GetHandleHash()),
      allocation_id_(allocation.GetId()),
      own_versions_(std::move(own_versions)) {
  ObserverTable& table = GetObserverTable();
  client::SetRecordObserver(&ApplyRecord);
  last_spec_ = allocation.GetInfo().spec;
  const std::scoped_lock lock(table.mutex);
  table.observers.emplace(handle_hash_, this);
}

MetadataObserver::~MetadataObserver() {
  ObserverTable& table = GetObserverTable();
  const std::scoped_lock lock(table.mutex);
  std::erase_if(table.observers, [&](const auto& entry) { return entry.second == this; });
}

void MetadataObserver::ApplyRecord(uint32_t handle_hash, const AllocationInfo& info) {
  ObserverTable& table = GetObserverTable();
  const std::scoped_lock lock(table.mutex);
  for (auto [entry, end] = table.observers.equal_range(handle_hash); entry != end; ++entry) {
    if (entry->second->allocation_id_ == info.id) entry->second->ApplySpec(info.spec);
  }
}

void MetadataObserver::ApplySpec(const AllocationSpec& spec) {
  if (spec.metadata_version == last_spec_.metadata_version + 1 &&
      spec.metadata != last_spec_.metadata && spec.endpoints == last_spec_.endpoints) {
    own_versions_->AddVersion(spec.metadata_version);
  }
  last_spec_ = spec;
}

}  // namespace capsule::services
