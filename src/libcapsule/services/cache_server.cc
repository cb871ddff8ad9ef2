#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>

#include "base/fair_mutex.h"
#include "base/file.h"
#include "base/fork.h"
#include "base/thread.h"
#include "capsule/services/cache_origin.h"
#include "client_limits/limits.h"
#include "services/cache_origin_options.h"
#include "services/served_cache.h"
#include "services/store_releaser.h"

namespace capsule::services {

// Its thread owns the sockets and the origins' state machines, and never waits for a store.
class CacheServer::Impl {
 public:
  Impl(std::unique_ptr<Endpoint> endpoint, std::unique_ptr<Channel> channel, FileDescriptor wakeup,
       std::unique_ptr<StoreReleaser> releaser)
      : endpoint_(std::move(endpoint)),
        channel_(std::move(channel)),
        wakeup_(std::move(wakeup)),
        address_(endpoint_->GetAddress()),
        releaser_(std::move(releaser)) {}
  ~Impl() { state_ = State::kStopping; }

  absl::Status StartThread() {
    CAPSULE_ASSIGN_OR_RETURN(
        thread_, Thread::Start("capsule-origin", [this] { Run(); }, Thread::Stack::kDefault));
    return absl::OkStatus();
  }

  // Leaves the destruction of `impl` to its own thread.
  static void DestroyInBackground(std::unique_ptr<Impl> impl) {
    impl->thread_.Detach();
    impl.release()->state_ = State::kDetached;
  }

  // With `shares_thread`, `stores` has one entry.
  absl::Status Serve(const Allocation& allocation,
                     const std::vector<std::shared_ptr<CacheStore>>& stores, bool shares_thread,
                     const CacheOriginOptions& options) {
    CAPSULE_RETURN_IF_ERROR(CheckServeCall(stores));
    CAPSULE_ASSIGN_OR_RETURN(const CacheLayout layout,
                             ValidateOriginArguments(allocation, 0, options));
    // The origin that is installed last must be the one that took over last.
    BeginTakeover(allocation.GetId());
    const absl::Cleanup end_takeover = [&] {
      const std::scoped_lock lock(mutex_);
      takeover_ids_.erase(allocation.GetId());
      has_changed_.notify_all();
    };
    CAPSULE_RETURN_IF_ERROR(endpoint_->CheckIdConflict(allocation));
    CAPSULE_ASSIGN_OR_RETURN(StoreSet store_set, MakeStoreSet(stores, shares_thread));
    CAPSULE_ASSIGN_OR_RETURN(Takeover takeover, TakeOverCache(allocation, address_));
    const uint64_t tag_prefix = next_tag_prefix_ += CacheOrigin::kTagMask + 1;
    auto cache = std::make_unique<ServedCache>(allocation, layout, std::move(takeover),
                                               std::move(store_set), tag_prefix, options);
    cache->set_channel(*channel_);
    cache->set_endpoint(*endpoint_);

    std::unique_ptr<StoreSet> earlier_stores;
    const std::scoped_lock lock(mutex_);
    caches_[tag_prefix] = std::move(cache);
    absl::Status status = endpoint_->Accept(allocation, tag_prefix);
    const uint64_t earlier_prefix = std::exchange(tag_prefixes_[allocation.GetId()], tag_prefix);
    if (earlier_prefix != 0) earlier_stores = CloseReplacedCache(earlier_prefix);
    return status;
  }

  CacheOriginCounters GetCounters(AllocationId id) {
    const std::scoped_lock lock(mutex_);
    const auto entry = tag_prefixes_.find(id);
    if (entry == tag_prefixes_.end()) return {};
    return FindCache(entry->second)->core().counters();
  }

  Address address() const { return address_; }
  const ProcessOwner& owner() const { return owner_; }

 private:
  enum class State : uint8_t { kServing, kStopping, kDetached };

  void Run() {
    // It calls the stores that cannot block.
    StorePool::MarkStoreThread();
    while (state_ == State::kServing) {
      if (!HandleEvents()) WaitForEvents(/*accepts_forwards=*/true);
    }
    CloseOrigins();
    if (state_ == State::kDetached) delete this;
  }

  absl::Status CheckServeCall(const std::vector<std::shared_ptr<CacheStore>>& stores) const {
    if (owner_.IsInherited()) return MakeInheritedError("CacheServer");
    if (stores.empty() || stores.size() > kMaxStoreCount) {
      return MakeInvalidArgument("there are {} stores, but there must be from 1 to {}",
                                 stores.size(), kMaxStoreCount);
    }
    if (std::ranges::count(stores, nullptr) > 0) return MakeInvalidArgument("store is null");
    if (!StorePool::IsPoolThread()) return absl::OkStatus();
    return absl::FailedPreconditionError("a store's method cannot call Serve; use another thread");
  }

  void BeginTakeover(AllocationId id) {
    const std::scoped_lock lock(mutex_);
    has_changed_.wait(mutex_, [&] { return !takeover_ids_.contains(id); });
    takeover_ids_.insert(id);
  }

  absl::StatusOr<StoreSet> MakeStoreSet(const std::vector<std::shared_ptr<CacheStore>>& stores,
                                        bool shares_thread) {
    const bool needs_pool = !shares_thread || stores[0]->MayBlock();
    StoreSet set{AttachStoreLocks(stores), nullptr};
    const std::scoped_lock lock(mutex_);
    if (needs_pool) {
      if (shares_thread) set.pool = shared_pool_.lock();
      if (set.pool == nullptr) {
        CAPSULE_ASSIGN_OR_RETURN(
            set.pool, StorePool::Start(stores.size(), std::bind_front(&Impl::QueueResult, this)));
      }
      if (shares_thread) shared_pool_ = set.pool;
    }
    return set;
  }

  // Needs mutex_. Returns the cache's stores if they are idle. A call in progress may never end, so
  // otherwise the thread releases them later.
  std::unique_ptr<StoreSet> CloseReplacedCache(uint64_t tag_prefix) {
    ServedCache& cache = *FindCache(tag_prefix);
    replaced_caches_.push_back(&cache);
    eventfd_write(wakeup_.get(), 1);
    has_changed_.wait(mutex_, [&] { return cache.is_closed(); });
    if (cache.IsDrained()) return RetireCache(tag_prefix);
    draining_prefixes_.push_back(tag_prefix);
    return nullptr;
  }

  // Needs mutex_, and a cache that is drained. It stays for a while, to finish its capsules.
  std::unique_ptr<StoreSet> RetireCache(uint64_t tag_prefix) {
    retired_prefixes_.emplace_back(tag_prefix, Clock::now() + kMaxCloseDuration);
    return FindCache(tag_prefix)->TakeStores();
  }

  void QueueResult(std::unique_ptr<StoreJob> job) {
    const std::scoped_lock lock(results_mutex_);
    results_.push_back(std::move(job));
    if (results_.size() == 1) eventfd_write(wakeup_.get(), 1);
  }

  // Needs mutex_, as do the next four methods. Null for the tag of a retired cache.
  ServedCache* FindCache(uint64_t tag) const {
    const auto cache = caches_.find(tag & ~CacheOrigin::kTagMask);
    return cache == caches_.end() ? nullptr : cache->second.get();
  }

  void CloseDeletedCaches() {
    absl::erase_if(tag_prefixes_, [this](const auto& entry) {
      const auto& [id, tag_prefix] = entry;
      ServedCache& cache = *FindCache(tag_prefix);
      if (!cache.IsDeleted()) return false;
      endpoint_->Remove(id);
      cache.Close();
      draining_prefixes_.push_back(tag_prefix);
      return true;
    });
  }

  void MaintainOrigins() {
    // Before a successor on this socket, which has not waited for the lease, gets a request.
    for (ServedCache* cache : std::exchange(replaced_caches_, {})) {
      cache->Close();
      has_changed_.notify_all();
    }
    std::erase_if(draining_prefixes_, [this](uint64_t tag_prefix) {
      if (!FindCache(tag_prefix)->IsDrained()) return false;
      releaser_->Add(RetireCache(tag_prefix));
      return true;
    });
    const TimePoint now = Clock::now();
    if (now < next_maintenance_time_) return;
    next_maintenance_time_ = now + kStopCheckInterval;
    for (; !retired_prefixes_.empty() && retired_prefixes_.front().second < now;
         retired_prefixes_.pop_front()) {
      caches_.erase(retired_prefixes_.front().first);
    }
    CloseDeletedCaches();
    for (const auto& [tag_prefix, cache] : caches_) cache->Maintain(now);
  }

  // Returns false if no capsule has completed within `timeout`.
  bool HandleCompletions(Duration timeout) {
    const std::span<const Completion> completions = channel_->Poll(timeout);
    for (const Completion& completion : completions) {
      if (ServedCache* cache = FindCache(completion.tag))
        cache->core().HandleCompletion(completion);
    }
    return !completions.empty();
  }

  // Returns false if there were none.
  bool HandleStoreResults() {
    std::unique_lock lock(results_mutex_);
    const auto jobs = std::exchange(results_, {});
    lock.unlock();
    for (const std::unique_ptr<StoreJob>& job : jobs) FindCache(job->owner)->FinishJob(*job);
    return !jobs.empty();
  }

  // Returns false if there was nothing to do.
  bool HandleEvents(bool accepts_forwards = true) {
    const std::scoped_lock lock(mutex_);
    MaintainOrigins();
    bool has_events = HandleStoreResults();
    for (const Forward& forward :
         accepts_forwards ? endpoint_->Poll() : std::span<const Forward>()) {
      if (ServedCache* cache = FindCache(forward.tag)) cache->core().HandleForward(forward);
      has_events = true;
    }
    has_events |= HandleCompletions({});
    channel_->Flush();
    endpoint_->Flush();
    return has_events;
  }

  void WaitForEvents(bool accepts_forwards) const {
    const TimePoint now = Clock::now();
    const TimePoint deadline = std::clamp(channel_->GetNextDeadline().value_or(TimePoint::max()),
                                          now, now + kStopCheckInterval);
    std::array<pollfd, 3> descriptors = {
        {{wakeup_.get(), POLLIN, 0},
         {accepts_forwards ? endpoint_->GetFileDescriptor() : -1, POLLIN, 0},
         {channel_->GetFileDescriptor(), POLLIN, 0}}};
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - now);
    poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout.count()));
    eventfd_t count = 0;
    if (descriptors[0].revents != 0) eventfd_read(wakeup_.get(), &count);
  }

  // Returns whether every store is idle.
  bool CloseCaches() {
    const std::scoped_lock lock(mutex_);
    for (const auto& [tag_prefix, cache] : caches_) cache->Close();
    return std::ranges::all_of(caches_,
                               [](const auto& entry) { return entry.second->IsDrained(); });
  }

  void CloseOrigins() {
    while (!CloseCaches()) {
      if (!HandleEvents(/*accepts_forwards=*/false)) WaitForEvents(/*accepts_forwards=*/false);
    }
    const std::scoped_lock lock(mutex_);
    const TimePoint deadline = Clock::now() + kMaxCloseDuration;
    while (channel_->GetPendingCount() > 0 && Clock::now() < deadline &&
           HandleCompletions(kCloseTimeout)) {
    }
    endpoint_->Flush();
  }

  const std::unique_ptr<Endpoint> endpoint_;
  const std::unique_ptr<Channel> channel_;
  // An eventfd for the thread.
  const FileDescriptor wakeup_;
  const Address address_;
  const ProcessOwner owner_;
  std::atomic<uint64_t> next_tag_prefix_ = 0;
  std::mutex results_mutex_;
  std::vector<std::unique_ptr<StoreJob>> results_;

  std::atomic<State> state_ = State::kServing;

  // Guards the rest.
  FairMutex mutex_;
  // A takeover has ended, or a replaced cache has been closed.
  std::condition_variable_any has_changed_;
  // The allocations with a Serve in progress.
  absl::flat_hash_set<AllocationId> takeover_ids_;
  absl::flat_hash_map<AllocationId, uint64_t> tag_prefixes_;
  // The one thread of the caches that have a single store.
  std::weak_ptr<StorePool> shared_pool_;
  // By tag prefix.
  absl::flat_hash_map<uint64_t, std::unique_ptr<ServedCache>> caches_;
  // Serve has replaced these, and the thread closes them.
  std::vector<ServedCache*> replaced_caches_;
  // The prefixes of the closed caches whose stores have calls in progress.
  std::vector<uint64_t> draining_prefixes_;
  // With the time of their removal from caches_, in that order.
  std::deque<std::pair<uint64_t, TimePoint>> retired_prefixes_;
  TimePoint next_maintenance_time_;
  const std::unique_ptr<StoreReleaser> releaser_;
  Thread thread_;
};

absl::StatusOr<std::unique_ptr<CacheServer>> CacheServer::Start(Address local_address) {
  CAPSULE_ASSIGN_OR_RETURN(auto endpoint, Endpoint::Open(local_address));
  CAPSULE_ASSIGN_OR_RETURN(auto channel, Channel::Open({.timeout = kInvalidationTimeout,
                                                        .local_address = {local_address.ip, 0}}));
  FileDescriptor wakeup(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wakeup.is_open()) return absl::ErrnoToStatus(errno, "cannot create an eventfd");
  CAPSULE_ASSIGN_OR_RETURN(auto releaser, StoreReleaser::Start());
  auto impl = std::make_unique<Impl>(std::move(endpoint), std::move(channel), std::move(wakeup),
                                     std::move(releaser));
  CAPSULE_RETURN_IF_ERROR(impl->StartThread());
  return std::unique_ptr<CacheServer>(new CacheServer(std::move(impl)));
}

CacheServer::CacheServer(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
CacheServer::~CacheServer() {
  if (impl_->owner().IsInherited()) {
    LeakObject(std::move(impl_));
  } else if (StorePool::IsPoolThread()) {
    // The server may be waiting for this thread.
    Impl::DestroyInBackground(std::move(impl_));
  }
}

absl::Status CacheServer::Serve(const Allocation& allocation, std::shared_ptr<CacheStore> store,
                                const CacheOriginOptions& options) {
  return impl_->Serve(allocation, {std::move(store)}, /*shares_thread=*/true, options);
}

absl::Status CacheServer::ServeConcurrently(const Allocation& allocation,
                                            const std::vector<std::shared_ptr<CacheStore>>& stores,
                                            const CacheOriginOptions& options) {
  return impl_->Serve(allocation, stores, /*shares_thread=*/false, options);
}

Address CacheServer::GetAddress() const { return impl_->address(); }

CacheOriginCounters CacheServer::GetCounters(AllocationId id) const {
  impl_->owner().AbortIfInherited("CacheServer");
  return impl_->GetCounters(id);
}

}  // namespace capsule::services
