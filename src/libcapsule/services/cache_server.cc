#include <absl/container/flat_hash_map.h>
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

namespace capsule::services {

class CacheServer::Impl {
 public:
  Impl(std::unique_ptr<Endpoint> endpoint, std::unique_ptr<Channel> channel)
      : endpoint_(std::move(endpoint)),
        channel_(std::move(channel)),
        address_(endpoint_->GetAddress()),
        thread_([this](const std::stop_token& stop) {
          while (!stop.stop_requested()) {
            if (!HandleEvents()) WaitForEvents();
          }
          CloseOrigins();
        }) {}

  absl::Status Serve(const Allocation& allocation, std::shared_ptr<CacheStore> store,
                     const CacheOriginOptions& options) {
    if (store == nullptr) return MakeInvalidArgument("store is null");
    const uint64_t tag_prefix = next_tag_prefix_ += CacheOrigin::kTagMask + 1;
    CAPSULE_ASSIGN_OR_RETURN(auto origin,
                             CacheOrigin::Open(allocation, *store, tag_prefix, options, address_));
    const absl::MutexLock lock(&mutex_);
    const uint64_t earlier_prefix = std::exchange(tag_prefixes_[allocation.GetId()], tag_prefix);
    if (auto node = caches_.extract(earlier_prefix))
      replaced_origins_.push_back(std::move(node.mapped().origin));
    caches_[tag_prefix] = {std::move(store), std::move(origin)};
    endpoint_->Accept(allocation, tag_prefix);
    return absl::OkStatus();
  }

  CacheOriginCounters GetCounters(AllocationId id) {
    const absl::MutexLock lock(&mutex_);
    const auto entry = tag_prefixes_.find(id);
    if (entry == tag_prefixes_.end()) return {};
    return FindOrigin(entry->second)->GetCounters();
  }

  Address address() const { return address_; }
  const ProcessOwner& owner() const { return owner_; }

 private:
  struct ServedCache {
    std::shared_ptr<CacheStore> store;
    std::unique_ptr<CacheOrigin> origin;
  };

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
    const TimePoint deadline = Clock::now() + kCloseTimeout;
    while (channel_->GetPendingCount() > 0 && Clock::now() < deadline) {
      channel_->Poll(deadline - Clock::now());
    }
  }

  // Returns false if there was nothing to do.
  bool HandleEvents() {
    const absl::MutexLock lock(&mutex_);
    MaintainOrigins();
    const std::span<const Forward> forwards = endpoint_->Poll();
    for (const Forward& forward : forwards) {
      if (CacheOrigin* origin = FindOrigin(forward.tag)) {
        origin->HandleForward(forward, *endpoint_, *channel_);
      }
    }
    const std::span<const Completion> completions = channel_->Poll();
    for (const Completion& completion : completions) {
      if (CacheOrigin* origin = FindOrigin(completion.tag)) {
        origin->HandleCompletion(completion, *endpoint_, *channel_);
      }
    }
    channel_->Flush();
    endpoint_->Flush();
    return !forwards.empty() || !completions.empty();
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
  // Guards the maps and the origins. Unlike std::mutex it does not starve a waiter under load.
  absl::Mutex mutex_;
  absl::flat_hash_map<AllocationId, uint64_t> tag_prefixes_;
  // By tag prefix.
  absl::flat_hash_map<uint64_t, ServedCache> caches_;
  // Serve has replaced these, and the thread closes them.
  std::vector<std::unique_ptr<CacheOrigin>> replaced_origins_;
  TimePoint next_maintenance_time_;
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
  if (impl_->owner().IsInherited()) LeakObject(std::move(impl_));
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
