#include "services/store_releaser.h"

#include "base/status.h"

namespace capsule::services {

absl::StatusOr<std::unique_ptr<StoreReleaser>> StoreReleaser::Start() {
  std::unique_ptr<StoreReleaser> releaser(new StoreReleaser);
  const auto body = [self = releaser.get()] { self->ReleaseStores(); };
  CAPSULE_ASSIGN_OR_RETURN(releaser->thread_,
                           Thread::Start("capsule-release", body, Thread::Stack::kDefault));
  return releaser;
}

StoreReleaser::~StoreReleaser() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  has_work_.notify_one();
}

void StoreReleaser::Add(std::unique_ptr<StoreSet> stores) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back(std::move(stores));
  has_work_.notify_one();
}

void StoreReleaser::ReleaseStores() {
  StorePool::MarkStoreThread();
  while (true) {
    // Destroyed after the lock.
    std::vector<std::unique_ptr<StoreSet>> released;
    std::unique_lock lock(mutex_);
    has_work_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
    if (queue_.empty()) return;
    released.swap(queue_);
  }
}

}  // namespace capsule::services
