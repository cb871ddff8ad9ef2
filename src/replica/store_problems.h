// What each allocator says is wrong with its etcd member or its calls to the store.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/timing.h"
#include "capsule/control.pb.h"

namespace capsule::replica {

// Thread-safe.
class StoreProblems {
 public:
  // Takes the problem from an allocator's heartbeat. Empty: it has none.
  void Record(uint32_t allocator_id, std::string description) {
    const std::lock_guard lock(mutex_);
    entries_[allocator_id] = {std::move(description), Clock::now() + kLifetime};
  }

  void AddToStatus(proto::FleetStatus& status) const {
    const std::lock_guard lock(mutex_);
    for (const auto& [allocator_id, entry] : entries_) {
      if (entry.description.empty() || Clock::now() >= entry.expiry) continue;
      proto::StoreProblem& problem = *status.add_store_problems();
      problem.set_allocator_id(allocator_id);
      problem.set_description(entry.description);
    }
  }

 private:
  static constexpr Duration kLifetime = 10 * kHeartbeatInterval;

  struct Entry {
    std::string description;
    TimePoint expiry;
  };

  mutable std::mutex mutex_;
  std::map<uint32_t, Entry> entries_;  // Guarded by mutex_.
};

}  // namespace capsule::replica
