// The time that request IDs carry: milliseconds since 1970 on the most advanced wall clock that two
// allocators have had, or one at its start. The replicas share it through the store, so it does not
// go back when a wall clock is corrected, which would make every new request seem older than the
// dropped results.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <utility>

#include "capsule/store.pb.h"
#include "ledger/steady_clock.h"
#include "replica/store_tasks.h"

namespace capsule::replica {

// The tasks run on the main thread only. The other functions are thread-safe.
class FleetClock {
 public:
  explicit FleetClock(store::StoreClient& store, uint32_t replica_id = 0,
                      std::set<uint32_t> replica_ids = {})
      : store_(store), replica_id_(replica_id), replica_ids_(std::move(replica_ids)) {}

  // Never decreases.
  int64_t GetTimeMs();
  // Returns the fleet's time, which is at least `time_ms`.
  int64_t AdvanceTo(int64_t time_ms);

  const std::shared_ptr<allocator::SteadyClock>& steady_clock() const { return steady_clock_; }
  // For a fleet whose nodes have all restarted: wall clocks measure the outage. From three
  // replicas on, their median counts, because a boot can set a clock.
  int64_t EstimateSteadyTimeMs();
  void ObserveWallTime(uint32_t replica_id, int64_t time_ms);

  // Start it once the store is initialized.
  Task<void> SynchronizeForever();
  // Adopts the stored time if that is later, and otherwise replaces it. ABORTED: a new offset of
  // the wall clock is not stored yet.
  Task<absl::Status> Synchronize();
  // If the fleet's time is ahead of the wall clock, waits until the other replicas have had time to
  // reach its present value. Until then, their request IDs seem older than this replica's results.
  Task<void> WaitUntilShared();

 private:
  // This replica's wall clock, or the most advanced other one if that is over 1 s behind.
  int64_t GetConfirmedWallTimeMs();

  store::StoreClient& store_;
  const uint32_t replica_id_;
  // Of the fleet file. The store also has the offsets of removed replicas.
  const std::set<uint32_t> replica_ids_;
  const std::shared_ptr<allocator::SteadyClock> steady_clock_ =
      std::make_shared<allocator::SteadyClock>();
  std::mutex mutex_;
  // As last read. Guarded by mutex_.
  proto::FleetClockRecord record_;
  // By replica ID: its wall clock minus this monotonic clock. Guarded by mutex_.
  std::map<uint32_t, std::chrono::milliseconds> wall_offsets_;
  // The fleet's time minus the monotonic clock. Guarded by mutex_.
  std::chrono::milliseconds offset_ = std::chrono::milliseconds::min();
};

}  // namespace capsule::replica
