// The locks by which a store gets one call at a time, however many caches and servers use it.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "capsule/services/cache_origin.h"

namespace capsule::services {

// The store of another language, for which its binding makes an adapter in each Serve call. An
// object that is listed n times takes n calls at once.
class StoreAdapter : public CacheStore {
 public:
  explicit StoreAdapter(uintptr_t object_id) : object_id_(object_id) {}

  uintptr_t object_id() const { return object_id_; }

 private:
  const uintptr_t object_id_;
};

struct LockedStore {
  std::shared_ptr<CacheStore> store;
  // Held for each call of `store`.
  std::shared_ptr<std::timed_mutex> mutex;
};
using LockedStores = std::vector<LockedStore>;

// A store has the same mutex in every result of this process, as has the n-th adapter of one object
// in `stores`. Thread-safe.
LockedStores AttachStoreLocks(const std::vector<std::shared_ptr<CacheStore>>& stores);

}  // namespace capsule::services
