// What the copies of a LoadBalancer share.
#pragma once

#include <algorithm>
#include <atomic>
#include <bitset>
#include <map>
#include <mutex>
#include <optional>

#include "base/fork.h"
#include "capsule/services/load_balancer.h"
#include "services/pool_assignment.h"

namespace capsule::services {

// By backend: the number of the removal whose flows this process has yet to unpin.
using PendingRemovals = std::map<uint32_t, uint64_t>;

struct LoadBalancer::PoolState {
  explicit PoolState(const LoadBalancerOptions& balancer_options) : options(balancer_options) {}

  // Call once the handle has a record that stored `backends` as removed. A later pool of another
  // process need not list them.
  void AddRemovals(std::span<const uint32_t> backends) {
    const std::scoped_lock lock(mutex);
    for (const uint32_t backend : backends) pending_removals[backend] = ++removal_count;
  }
  PendingRemovals GetRemovals() {
    const std::scoped_lock lock(mutex);
    return pending_removals;
  }
  void FinishRemovals(const PendingRemovals& removals) {
    const std::scoped_lock lock(mutex);
    std::erase_if(pending_removals,
                  [&](const auto& removal) { return std::ranges::count(removals, removal) > 0; });
  }

  const LoadBalancerOptions options;
  // In this epoch the switch needs no pool from this process.
  std::atomic<uint32_t> ready_epoch = 0;
  std::atomic<bool> is_restoring = false;

  // Guards the fields below.
  ForkSafeMutex mutex;
  PendingRemovals pending_removals;
  uint64_t removal_count = 0;
  // By fallback backend. Null until it is needed.
  std::array<const Program*, kMaxEndpoints> fallback_programs{};
  // The pool at `revision`, for packets that find none in the switch.
  uint64_t revision = 0;
  std::string metadata;
  std::optional<PoolSlots> slots;
  // The indexes of ListBackends.
  std::bitset<kMaxEndpoints> backends;
};

}  // namespace capsule::services
