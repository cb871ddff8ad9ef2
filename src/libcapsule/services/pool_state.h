// What the copies of a LoadBalancer share.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>

#include "base/backoff.h"
#include "base/fork.h"
#include "capsule/services/load_balancer.h"
#include "client_limits/limits.h"
#include "services/pool_assignment.h"
#include "services/stored_pool.h"

namespace capsule::services {

// A backend whose flows this process has yet to unpin.
struct PendingRemoval {
  // False once its pins are lost, or its index belongs to another backend.
  bool AppliesTo(const AllocationInfo& info) const {
    const std::string_view current = GetEndpoint(info.spec, backend);
    return info.epoch == epoch && (current.empty() || current == endpoint);
  }

  uint64_t number = 0;
  uint32_t backend = 0;
  uint32_t epoch = 0;
  std::string endpoint;
};
using PendingRemovals = std::vector<PendingRemoval>;

struct LoadBalancer::PoolState {
  explicit PoolState(const LoadBalancerOptions& balancer_options) : options(balancer_options) {}

  void FollowRecord(const Allocation& allocation) {
    if (revision != allocation.GetRevision()) [[unlikely]] {
      ReadRecord(allocation);
    }
  }
  void ReadRecord(const Allocation& allocation);
  // For a switch that may not have the pool yet in `epoch`.
  const Program& ChooseProgramWithoutPool(uint64_t flow, uint32_t epoch);

  // `info` is from after the update that stored `backends` as removed. A later pool of another
  // process need not list them. Returns the new removals.
  PendingRemovals AddRemovals(std::span<const uint32_t> backends, const AllocationInfo& info) {
    const std::scoped_lock lock(mutex);
    for (const uint32_t backend : backends) {
      pending_removals.push_back(
          {++removal_count, backend, info.epoch, std::string(GetEndpoint(info.spec, backend))});
    }
    return {pending_removals.end() - std::ssize(backends), pending_removals.end()};
  }
  PendingRemovals GetRemovals() {
    const std::scoped_lock lock(mutex);
    return pending_removals;
  }
  void FinishRemovals(const PendingRemovals& removals) {
    const std::scoped_lock lock(mutex);
    std::erase_if(pending_removals, [&](const PendingRemoval& removal) {
      return std::ranges::count(removals, removal.number, &PendingRemoval::number) > 0;
    });
  }

  // An update of an earlier epoch can end later, so neither lowers its epoch.
  void MarkReady(uint32_t epoch) {
    if (ready_epoch >= epoch) return;
    const std::scoped_lock lock(mutex);
    ready_epoch = std::max(ready_epoch.load(), epoch);
  }
  void MarkRestored(uint32_t epoch) {
    MarkReady(epoch);
    const std::scoped_lock lock(mutex);
    restored_epoch = std::max(restored_epoch.load(), epoch);
  }

  const LoadBalancerOptions options;
  // In this epoch every slot has a backend, or no pool is stored.
  std::atomic<uint32_t> ready_epoch = 0;
  // In this epoch the switch needs no update from this process. At most ready_epoch.
  std::atomic<uint32_t> restored_epoch = 0;
  std::atomic<bool> is_restoring = false;
  // RestorePoolInBackground has been called since the background thread began its update.
  std::atomic<bool> has_restore_request = false;
  // Set when the process could not start a thread.
  std::atomic<TimePoint> next_restore_time{};
  // Used only by the thread that has set is_restoring.
  Backoff restore_backoff{kRestoreRetryInterval, 4 * kRestoreRetryInterval};
  // Of the record that ReadRecord has applied last.
  std::atomic<uint64_t> revision = UINT64_MAX;
  std::atomic<bool> has_pool = false;
  std::atomic<const Program*> forward_program = nullptr;
  std::atomic<const Program*> lookup_program = nullptr;

  // Guards the fields below.
  ForkSafeMutex mutex;
  PendingRemovals pending_removals;
  uint64_t removal_count = 0;
  // By fallback backend. Null until it is needed.
  std::array<const Program*, kMaxEndpoints> fallback_programs{};
  std::chrono::milliseconds idle_timeout{0};
  uint32_t record_epoch = 0;
  std::vector<uint32_t> weights;
  // Of `weights`. Absent until it is needed.
  std::optional<PoolSlots> slots;
};

}  // namespace capsule::services
