#include "client/allocation_registry.h"

namespace capsule::client {

std::shared_ptr<AllocationTracker> AllocationRegistry::Open(const AllocationInfo& info) {
  const std::scoped_lock lock(mutex_);
  std::weak_ptr<AllocationTracker>& entry = trackers_[info.id];
  std::shared_ptr<AllocationTracker> tracker = entry.lock();
  if (tracker) {
    // A restore brings a deleted allocation back in a later epoch. Its old handles stay deleted.
    const RouteState state = tracker->GetRoute()->Load();
    if (state.deleted && info.epoch > state.latest_epoch) tracker = nullptr;
  }
  if (tracker) {
    tracker->Update(info);
  } else {
    tracker = AllocationTracker::Create(info, sink_);
    entry = tracker;
  }
  return tracker;
}

std::shared_ptr<AllocationTracker> AllocationRegistry::Find(AllocationId id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = trackers_.find(id);
  return entry == trackers_.end() ? nullptr : entry->second.lock();
}

std::vector<std::shared_ptr<AllocationTracker>> AllocationRegistry::List() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::shared_ptr<AllocationTracker>> trackers;
  trackers.reserve(trackers_.size());
  absl::erase_if(trackers_, [&trackers](const auto& entry) {
    auto tracker = entry.second.lock();
    if (!tracker) return true;
    trackers.push_back(std::move(tracker));
    return false;
  });
  return trackers;
}

}  // namespace capsule::client
