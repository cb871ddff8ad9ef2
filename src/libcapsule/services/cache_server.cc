#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/synchronization/mutex.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "base/fork.h"
#include "base/status.h"
#include "base/timing.h"
#include "capsule/services/cache_origin.h"
#include "client_limits/limits.h"
#include "services/cache_protocol.h"
#include "services/cache_read_queue.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

thread_local bool is_cache_server_thread = false;

}  // namespace

class CacheServer::Impl {
 public:
  Impl(std::unique_ptr<Endpoint> endpoint, std::unique_ptr<Channel> channel)
      : endpoint_(std::move(endpoint)),
        channel_(std::move(channel)),
        address_(endpoint_->GetAddress()),
        thread_([this](const std::stop_token& stop) {
          is_cache_server_thread = true;
          while (!stop.stop_requested()) {
            if (!HandleEvents()) WaitForEvents();
          }
          CloseOrigins();
        }) {}

  absl::Status Serve(const Allocation& allocation, std::shared_ptr<CacheStore> store,
                     const CacheOriginOptions& options) {
    if (store == nullptr) return MakeInvalidArgument("store is null");
    if (IsOwnThread()) {
      return absl::FailedPreconditionError(
          "a store's method cannot call Serve; use another thread");
    }
    // The origin that is installed last must be the one that took over last.
    BeginTakeover(allocation.GetId());
    const absl::Cleanup end_takeover = [&] {
      const absl::MutexLock lock(&takeover_mutex_);
      takeover_ids_.erase(allocation.GetId());
    };
    CAPSULE_RETURN_IF_ERROR(endpoint_->CheckIdConflict(allocation));
    const uint64_t tag_prefix = next_tag_prefix_ += CacheOrigin::kTagMask + 1;
    CAPSULE_ASSIGN_OR_RETURN(auto origin,
                             CacheOrigin::Open(allocation, *store, tag_prefix, options, address_));
    const absl::MutexLock lock(&mutex_);
    const uint64_t earlier_prefix = std::exchange(tag_prefixes_[allocation.GetId()], tag_prefix);
    if (auto node = caches_.extract(earlier_prefix))
      replaced_origins_.push_back(std::move(node.mapped().origin));
    const CacheShape shape = FindCacheShape(allocation.GetInfo().spec.tables).value();
    caches_[tag_prefix] = {std::move(store), std::move(origin), &CachePrograms::Get(shape)};
    return endpoint_->Accept(allocation, tag_prefix);
  }

  CacheOriginCounters GetCounters(AllocationId id) {
    // The server's thread holds the mutex while it calls a store.
    const absl::MutexLockMaybe lock(IsOwnThread() ? nullptr : &mutex_);
    const auto entry = tag_prefixes_.find(id);
    if (entry == tag_prefixes_.end()) return {};
    return FindOrigin(entry->second)->GetCounters();
  }

  Address address() const { return address_; }
  const ProcessOwner& owner() const { return owner_; }
  bool IsOwnThread() const { return std::this_thread::get_id() == thread_.get_id(); }

 private:
  struct ServedCache {
    std::shared_ptr<CacheStore> store;
    std::unique_ptr<CacheOrigin> origin;
    const CachePrograms* programs = nullptr;
  };

  void BeginTakeover(AllocationId id) {
    const auto is_free = [&] { return !takeover_ids_.contains(id); };
    const absl::MutexLock lock(&takeover_mutex_, absl::Condition(&is_free));
    takeover_ids_.insert(id);
  }

  // Null for the tag of an origin that Serve has replaced.
  CacheOrigin* FindOrigin(uint64_t tag) const {
    const auto cache = caches_.find(tag & ~CacheOrigin::kTagMask);
    return cache == caches_.end() ? nullptr : cache->second.origin.get();
  }

  // Needs mutex_.
  void MaintainOrigins() {
    for (const auto& origin : replaced_origins_) origin->Close(*channel_);
    replaced_origins_.clear();
    if (const TimePoint now = Clock::now(); now >= next_maintenance_time_) {
      next_maintenance_time_ = now + kStopCheckInterval;
      for (const auto& [tag_prefix, cache] : caches_) cache.origin->Maintain(*channel_);
    }
  }

  void CloseOrigins() {
    const absl::MutexLock lock(&mutex_);
    for (const auto& [tag_prefix, cache] : caches_) cache.origin->Close(*channel_);
    MaintainOrigins();
    const TimePoint deadline = Clock::now() + kMaxCloseDuration;
    while (channel_->GetPendingCount() > 0 && Clock::now() < deadline &&
           HandleCompletions(kCloseTimeout)) {
    }
    endpoint_->Flush();
  }

  // Needs mutex_. Returns false if no capsule has completed within `timeout`.
  bool HandleCompletions(Duration timeout) {
    const std::span<const Completion> completions = channel_->Poll(timeout);
    for (const Completion& completion : completions) {
      if (CacheOrigin* origin = FindOrigin(completion.tag)) {
        origin->HandleCompletion(completion, *endpoint_, *channel_);
      }
      // A fill's completion calls no store.
      if (completion.outcome != Outcome::kSent) ReceiveForwardsIfDue();
    }
    return !completions.empty();
  }

  // Needs mutex_, as do the next three methods.
  void HandleForward(const Forward& forward) {
    if (CacheOrigin* origin = FindOrigin(forward.tag))
      origin->HandleForward(forward, *endpoint_, *channel_);
  }

  // Queues the reads that it does not reach within `read_duration`. A write calls no store yet.
  // Returns false if nothing has arrived.
  bool ReceiveForwards(Duration read_duration) {
    receive_time_ = Clock::now();
    const std::span<const Forward> forwards = endpoint_->Poll();
    for (const Forward& forward : forwards) {
      if (IsCacheWrite(forward) ||
          (read_queue_.IsEmpty() && Clock::now() < receive_time_ + read_duration)) {
        HandleForward(forward);
      } else if (const auto cache = caches_.find(forward.tag); cache != caches_.end()) {
        const Duration timeout = cache->second.programs->GetClientTimeout(forward);
        read_queue_.AddRead(forward, {receive_time_, timeout}, *endpoint_);
      }
    }
    return !forwards.empty();
  }

  // In the socket, requests would wait for an unknown time.
  void ReceiveForwardsIfDue() {
    const TimePoint now = Clock::now();
    if (now < receive_time_ + kOriginReceiveInterval) return;
    while (ReceiveForwards({}) && receive_time_ < now + kOriginReceiveInterval) {
    }
    receive_time_ = Clock::now();
  }

  // Answers at least one, if any is queued.
  void AnswerQueuedReads(TimePoint deadline) {
    while (!read_queue_.IsEmpty()) {
      read_queue_.AnswerNextRead([this](const Forward& read) { HandleForward(read); }, *endpoint_);
      ReceiveForwardsIfDue();
      if (Clock::now() >= deadline) return;
    }
  }

  // Returns false if there was nothing to do.
  bool HandleEvents() {
    const absl::MutexLock lock(&mutex_);
    MaintainOrigins();
    const bool has_forwards = ReceiveForwards(kOriginReceiveInterval);
    const TimePoint start_time = Clock::now();
    const bool has_completions = HandleCompletions({});
    // Reads get as much time as the writes among the completions have taken.
    const TimePoint now = Clock::now();
    AnswerQueuedReads(now + std::max<Duration>(now - start_time, kOriginReceiveInterval));
    channel_->Flush();
    endpoint_->Flush();
    return has_forwards || has_completions || !read_queue_.IsEmpty();
  }

  void WaitForEvents() const {
    const TimePoint now = Clock::now();
    const TimePoint deadline = std::clamp(channel_->GetNextDeadline().value_or(TimePoint::max()),
                                          now, now + kStopCheckInterval);
    std::array<pollfd, 2> descriptors = {
        {{endpoint_->GetFileDescriptor(), POLLIN, 0}, {channel_->GetFileDescriptor(), POLLIN, 0}}};
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - now);
    poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout.count()));
  }

  const std::unique_ptr<Endpoint> endpoint_;
  const std::unique_ptr<Channel> channel_;
  const Address address_;
  const ProcessOwner owner_;
  std::atomic<uint64_t> next_tag_prefix_ = 0;
  absl::Mutex takeover_mutex_;
  // The allocations with a Serve in progress. Guarded by takeover_mutex_.
  absl::flat_hash_set<AllocationId> takeover_ids_;
  // Guards the maps and the origins. Unlike std::mutex it does not starve a waiter under load.
  absl::Mutex mutex_;
  absl::flat_hash_map<AllocationId, uint64_t> tag_prefixes_;
  // By tag prefix.
  absl::flat_hash_map<uint64_t, ServedCache> caches_;
  // Serve has replaced these, and the thread closes them.
  std::vector<std::unique_ptr<CacheOrigin>> replaced_origins_;
  TimePoint next_maintenance_time_;
  TimePoint receive_time_;
  ReadQueue read_queue_;
  std::jthread thread_;
};

absl::StatusOr<std::unique_ptr<CacheServer>> CacheServer::Start(Address local_address) {
  CAPSULE_ASSIGN_OR_RETURN(auto endpoint, Endpoint::Open(local_address));
  CAPSULE_ASSIGN_OR_RETURN(auto channel, Channel::Open({.timeout = kInvalidationTimeout,
                                                        .local_address = {local_address.ip, 0}}));
  return std::unique_ptr<CacheServer>(
      new CacheServer(std::make_unique<Impl>(std::move(endpoint), std::move(channel))));
}

CacheServer::CacheServer(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
CacheServer::~CacheServer() {
  if (impl_->owner().IsInherited()) {
    LeakObject(std::move(impl_));
  } else if (is_cache_server_thread) {
    // The server's thread may be this one, or be waiting for it.
    std::thread([impl = std::move(impl_)]() mutable { impl.reset(); }).detach();
  }
}

absl::Status CacheServer::Serve(const Allocation& allocation, std::shared_ptr<CacheStore> store,
                                const CacheOriginOptions& options) {
  if (impl_->owner().IsInherited()) return MakeInheritedError("CacheServer");
  return impl_->Serve(allocation, std::move(store), options);
}

Address CacheServer::GetAddress() const { return impl_->address(); }

CacheOriginCounters CacheServer::GetCounters(AllocationId id) const {
  impl_->owner().AbortIfInherited("CacheServer");
  return impl_->GetCounters(id);
}

}  // namespace capsule::services
