// The time that request IDs carry: milliseconds since 1970 on the most advanced wall clock that any
// allocator has had. The replicas share it through the store, so it does not go back when a wall
// clock is corrected, which would make every new request seem older than the dropped results.
#pragma once

#include "replica/store_tasks.h"

namespace capsule::replica {

// Front-end thread only.
class FleetClock {
 public:
  explicit FleetClock(store::StoreClient& store) : store_(store) {}

  // Never decreases.
  int64_t GetTimeMs();

  // Start it once the store is initialized.
  Task<void> SynchronizeForever();
  // Adopts the stored time if that is later, and otherwise replaces it.
  Task<absl::Status> Synchronize();

 private:
  void AdvanceTo(int64_t time_ms);

  store::StoreClient& store_;
  // The fleet's time minus the monotonic clock.
  std::chrono::milliseconds offset_ = std::chrono::milliseconds::min();
};

}  // namespace capsule::replica
