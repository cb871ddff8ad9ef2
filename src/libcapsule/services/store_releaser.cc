#include "services/store_releaser.h"

namespace capsule::services {

absl::StatusOr<std::unique_ptr<StoreReleaser>> StoreReleaser::Start() {
  std::unique_ptr<StoreReleaser> releaser(new StoreReleaser);
  try {
    releaser->thread_ = std::jthread([self = releaser.get()] { self->ReleaseStores(); });
  } catch (const std::system_error& error) {
    return MakeError(absl::StatusCode::kResourceExhausted, "cannot start a thread: {}",
                     error.what());
  }
  return releaser;
}

StoreReleaser::~StoreReleaser() {
  const absl::MutexLock lock(&mutex_);
  is_stopping_ = true;
}

void StoreReleaser::Add(std::unique_ptr<StoreSet> stores) {
  const absl::MutexLock lock(&mutex_);
  queue_.push_back(std::move(stores));
}

void StoreReleaser::ReleaseStores() {
  StorePool::MarkStoreThread();
  const auto has_work = [this] { return is_stopping_ || !queue_.empty(); };
  while (true) {
    // Destroyed after the lock.
    std::vector<std::unique_ptr<StoreSet>> released;
    const absl::MutexLock lock(&mutex_, absl::Condition(&has_work));
    if (queue_.empty()) return;
    released.swap(queue_);
  }
}

}  // namespace capsule::services
