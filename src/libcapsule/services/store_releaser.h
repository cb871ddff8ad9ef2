// Releases the stores that a CacheServer no longer needs.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "base/thread.h"
#include "services/served_cache.h"

namespace capsule::services {

// The destructor of a store is the user's code and may block, so it runs on a thread of its own.
// Thread-safe.
class StoreReleaser {
 public:
  static absl::StatusOr<std::unique_ptr<StoreReleaser>> Start();
  // Waits for every release.
  ~StoreReleaser();

  void Add(std::unique_ptr<StoreSet> stores);

 private:
  StoreReleaser() = default;

  void ReleaseStores();

  std::mutex mutex_;
  std::condition_variable has_work_;
  // These two are guarded by mutex_.
  std::vector<std::unique_ptr<StoreSet>> queue_;
  bool is_stopping_ = false;
  Thread thread_;
};

}  // namespace capsule::services
