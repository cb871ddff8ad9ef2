// Divides the slots of a pool among its backends.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "capsule/services/load_balancer.h"
#include "hashing/key_hash.h"

namespace capsule::services {

// The backend of each slot.
using PoolSlots = std::array<uint8_t, kPoolSlotCount>;

// The slot of a flow is its hash, shifted right by this many bits.
inline constexpr int kPoolSlotShift = 64 - std::countr_zero(kPoolSlotCount);

// The backend that the switch gives `flow` when it is not pinned.
inline uint32_t GetHashedBackend(const PoolSlots& slots, uint64_t flow) {
  return slots[HashKey(flow) >> kPoolSlotShift];
}

// Each backend's slot count is its share of the weights, rounded.
// The result depends on `weights` alone, and similar weights give similar results, so most unpinned
// flows keep their backend across a pool change and all of them across a loss.
// Requires at most kMaxEndpoints weights, one of which is positive.
PoolSlots AssignPoolSlots(std::span<const uint32_t> weights);

}  // namespace capsule::services
