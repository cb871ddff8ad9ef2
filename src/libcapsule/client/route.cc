#include "client/route.h"

#include <deque>

#include "base/hot_memory.h"
#include "client/allocation_tracker.h"

namespace capsule::client {
namespace {

// A released route keeps its state until this many others have been released, so capsules that
// outlive their handle briefly still complete normally.
constexpr size_t kQuarantinedRouteCount = 1024;

struct RoutePool {
  ForkSafeMutex mutex;
  std::deque<Route, HotAllocator<Route>> routes;
  std::deque<Route*> released;
};

RoutePool& GetRoutePool() {
  // Never destroyed: handles may have static storage duration.
  static auto* const pool = new RoutePool;
  return *pool;
}

}  // namespace

Route* Route::Acquire(std::weak_ptr<AllocationTracker> tracker) {
  RoutePool& pool = GetRoutePool();
  const std::scoped_lock pool_lock(pool.mutex);
  Route* route = nullptr;
  if (pool.released.size() > kQuarantinedRouteCount) {
    route = pool.released.front();
    pool.released.pop_front();
  } else {
    route = &pool.routes.emplace_back();
  }
  const std::scoped_lock tracker_lock(route->tracker_mutex_);
  route->tracker_ = std::move(tracker);
  if (route->owner_.IsInherited()) route->owner_ = {};
  route->SetPathDelay({});
  route->has_endpoint_ = false;
  return route;
}

void Route::Release() {
  RoutePool& pool = GetRoutePool();
  const std::scoped_lock pool_lock(pool.mutex);
  const std::scoped_lock tracker_lock(tracker_mutex_);
  tracker_.reset();
  pool.released.push_back(this);
}

RouteState Route::Load() const {
  while (true) {
    const uint64_t sequence = sequence_.load(std::memory_order_acquire);
    const RouteState state{
        Read(state_.allocation_id), Read(state_.token_low),  Read(state_.token_high),
        Read(state_.tenant_id),     Read(state_.generation), Read(state_.adopted_epoch),
        Read(state_.latest_epoch),  Read(state_.switch_ip),  Read(state_.switch_port),
        Read(state_.is_silent),     Read(state_.deleted)};
    if (IsUnchanged(sequence)) return state;
  }
}

void Route::Store(const RouteState& state) {
  const auto store_fields = [&](auto... fields) {
    (std::atomic_ref(state_.*fields).store(state.*fields, std::memory_order_release), ...);
  };
  const uint64_t sequence = sequence_.load(std::memory_order_relaxed);
  sequence_.store(sequence + 1, std::memory_order_relaxed);
  if (state.allocation_id != Read(state_.allocation_id)) {
    std::atomic_ref(state_.generation).fetch_add(1, std::memory_order_release);
  }
  usable_address_.store(
      state.IsUsable(state.adopted_epoch) ? wire::PackAddress(state.GetSwitchAddress()) : 0,
      std::memory_order_release);
  store_fields(&RouteState::allocation_id, &RouteState::token_low, &RouteState::token_high,
               &RouteState::tenant_id, &RouteState::adopted_epoch, &RouteState::latest_epoch,
               &RouteState::switch_ip, &RouteState::switch_port, &RouteState::is_silent,
               &RouteState::deleted);
  sequence_.store(sequence + 2, std::memory_order_release);
}

std::shared_ptr<AllocationTracker> Route::FindTracker(AllocationId allocation_id) {
  std::shared_ptr<AllocationTracker> tracker;
  {
    const std::scoped_lock lock(tracker_mutex_);
    tracker = tracker_.lock();
  }
  return tracker && tracker->GetId() == allocation_id ? tracker : nullptr;
}

}  // namespace capsule::client
