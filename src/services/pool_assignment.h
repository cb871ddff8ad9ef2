// Divides the slots of a pool among its backends.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "capsule/services/load_balancer.h"

namespace capsule::services {

// Returns the backend of each slot. Each backend's slot count is its share of the weights, rounded.
// The result depends on `weights` alone, and similar weights give similar results, so most unpinned
// flows keep their backend across a pool change and all of them across a loss.
// Requires at most kMaxEndpoints weights, one of which is positive.
std::array<uint8_t, kPoolSlotCount> AssignPoolSlots(std::span<const uint32_t> weights);

}  // namespace capsule::services
