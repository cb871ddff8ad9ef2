// What the copies of a LoadBalancer share.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/fork.h"
#include "capsule/services/load_balancer.h"
#include "services/pool_assignment.h"

namespace capsule::services {

struct LoadBalancer::PoolState {
  // In this epoch the switch needs no pool from this process.
  std::atomic<uint32_t> ready_epoch = 0;
  std::atomic<bool> is_restoring = false;

  // Guards the fields below: the pool at `revision`, for packets that bypass the switch.
  ForkSafeMutex mutex;
  uint64_t revision = 0;
  std::string metadata;
  std::optional<PoolSlots> slots;
};

}  // namespace capsule::services
