#include "services/store_locks.h"

#include <map>

#include "base/fork.h"
#include "base/signal_mask.h"

namespace capsule::services {
namespace {

// An address and 0 for a store. An object ID and its occurrence, from 1, for an adapter.
using StoreLockKey = std::pair<uintptr_t, size_t>;

struct StoreLockTable {
  ProcessOwner owner;
  std::map<StoreLockKey, std::weak_ptr<std::timed_mutex>> mutexes;
};

constinit ForkSafeMutex store_lock_table_mutex;
// Never destroyed: a server may have static storage duration.
constinit StoreLockTable* store_lock_table = nullptr;

// The destructor of a store is the program's code, and any thread of the library may run it.
std::shared_ptr<CacheStore> ReleaseInProgramSignalScope(const std::shared_ptr<CacheStore>& store) {
  return {store.get(), [reference = store](CacheStore*) mutable {
            const ProgramSignalScope scope;
            reference.reset();
          }};
}

}  // namespace

LockedStores AttachStoreLocks(const std::vector<std::shared_ptr<CacheStore>>& stores) {
  const std::scoped_lock lock(store_lock_table_mutex);
  if (store_lock_table == nullptr) store_lock_table = new StoreLockTable;
  // The threads that held the parent's mutexes do not exist in a forked child.
  if (store_lock_table->owner.IsInherited()) *store_lock_table = {};
  auto& mutexes = store_lock_table->mutexes;
  std::erase_if(mutexes, [](const auto& entry) { return entry.second.expired(); });

  std::map<uintptr_t, size_t> occurrence_counts;
  LockedStores locked_stores;
  for (const std::shared_ptr<CacheStore>& store : stores) {
    StoreLockKey key = {reinterpret_cast<uintptr_t>(store.get()), 0};
    if (const auto* adapter = dynamic_cast<const StoreAdapter*>(store.get())) {
      key = {adapter->object_id(), ++occurrence_counts[adapter->object_id()]};
    }
    std::shared_ptr<std::timed_mutex> mutex = mutexes[key].lock();
    if (mutex == nullptr) mutexes[key] = mutex = std::make_shared<std::timed_mutex>();
    locked_stores.push_back({ReleaseInProgramSignalScope(store), std::move(mutex)});
  }
  return locked_stores;
}

}  // namespace capsule::services
