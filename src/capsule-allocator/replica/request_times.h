// Gives every copy of a request the same request time (see requests/request_id.h).
//
// A version 7 UUID carries its time. Any other ID is a custom ID, whose time is that of its first
// use. The store keeps those times for as long as the caller exists, because a forgotten ID would
// run again, so their number is limited.
#pragma once

#include <map>

#include "allocator_limits/limits.h"
#include "replica/fleet_clock.h"

namespace capsule::replica {

// A caller's custom IDs are hashed into buckets, each of which is one key of the store.
inline constexpr uint32_t kCustomIdBucketCount = 32;

// The operator has `tenant_id` 0.
std::string GetCustomIdBucketKey(uint32_t tenant_id, uint32_t bucket_index);

// Front-end thread only.
class RequestTimes {
 public:
  RequestTimes(store::StoreClient& store, FleetClock& clock) : store_(store), clock_(clock) {}

  // Call it once the store is initialized. Until then a write would disturb a restore.
  void Start() { is_started_ = true; }

  // Returns a positive time. UNAVAILABLE for one that is ahead of the fleet's clock, and
  // INVALID_ARGUMENT for a new custom ID past the limit.
  ResultTask<int64_t> Resolve(uint32_t tenant_id, std::string request_id, TimePoint deadline);

 private:
  ResultTask<int64_t> FindOrAddCustomId(std::string key, uint64_t digest, TimePoint deadline);

  store::StoreClient& store_;
  FleetClock& clock_;
  bool is_started_ = false;
  // By tenant ID. A caller has one store call in flight, so its writes do not conflict.
  std::map<uint32_t, Semaphore> locks_;
};

}  // namespace capsule::replica
