// The timeouts of the host agent.
#pragma once

#include "base/timing.h"

namespace capsule::agent {

// ---- Merge policy ----

inline constexpr Duration kMergeRateInterval = std::chrono::milliseconds(50);
inline constexpr Duration kMergeHoldDuration = std::chrono::seconds(1);

// ---- Socket registry ----

// Each socket's owner is looked up this often, for about 2 us.
inline constexpr Duration kOwnerCheckInterval = std::chrono::milliseconds(100);

}  // namespace capsule::agent
