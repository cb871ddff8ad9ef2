// One origin of a CacheServer, with its stores.
#pragma once

#include "services/cache_origin_core.h"
#include "services/store_pool.h"

namespace capsule::services {

// The stores of a cache, and the threads that call them.
struct StoreSet {
  LockedStores stores;
  // Null if the server's own thread calls the only store.
  std::shared_ptr<StorePool> pool;
};

// Not thread-safe. Its jobs have `tag_prefix` as their owner.
class ServedCache final : public SocketOriginIo {
 public:
  ServedCache(const Allocation& allocation, const CacheLayout& layout, Takeover takeover,
              StoreSet stores, uint64_t tag_prefix, const CacheOriginOptions& options)
      : SocketOriginIo(allocation),
        tag_prefix_(tag_prefix),
        stores_(std::make_unique<StoreSet>(std::move(stores))),
        core_(*this, allocation, layout, std::move(takeover), tag_prefix, options) {}

  OriginCore& core() { return core_; }
  bool HasPendingJob() const { return pending_job_count_ > 0; }

  std::optional<StoreResult> CallStore(const StoreCall& call) override {
    if (is_closed_) return StoreResult::MakeRefusal(MakeReplacedError());
    if (stores_->pool != nullptr) {
      ++pending_job_count_;
      stores_->pool->AddJob(std::make_unique<StoreJob>(tag_prefix_, stores_->stores, call));
      return std::nullopt;
    }
    const LockedStore& store = stores_->stores[0];
    const std::scoped_lock lock(*store.mutex);
    StoreResult result = RunStoreCall(*store.store, call);
    if (result.value) result.value = inline_value_ = *result.value;
    return result;
  }

  void FinishJob(const StoreJob& job) {
    --pending_job_count_;
    core_.HandleStoreResult(job.call, job.result);
  }

  void Maintain(TimePoint now) {
    if (HasPendingJob()) stores_->pool->RefuseOverdueJobs();
    core_.Maintain(now);
  }

  // No further call of a store begins.
  void Close() {
    if (std::exchange(is_closed_, true)) return;
    if (HasPendingJob()) stores_->pool->RefuseJobs(tag_prefix_, MakeReplacedError());
    core_.Close();
  }

  // Requires Close and !HasPendingJob(). The destructor of a store is the user's code, so no lock
  // may be held when the result is destroyed.
  std::unique_ptr<StoreSet> TakeStores() { return std::move(stores_); }
  bool IsDeleted() const {
    const std::optional<Notice> notice = allocation().GetNotice();
    return notice && notice->kind == NoticeKind::kDeleted;
  }
  bool is_closed() const { return is_closed_; }
  bool IsDrained() const { return is_closed_ && !HasPendingJob(); }

 private:
  const uint64_t tag_prefix_;
  std::unique_ptr<StoreSet> stores_;
  size_t pending_job_count_ = 0;
  bool is_closed_ = false;
  // The last value that the server's own thread has read.
  std::string inline_value_;
  OriginCore core_;
};

}  // namespace capsule::services
