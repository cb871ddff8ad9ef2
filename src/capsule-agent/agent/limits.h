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

// ---- Agent ----

// A reader does not signal that its ring has room.
inline constexpr Duration kOverflowRetryInterval = std::chrono::microseconds(100);

// ---- Overflow queues ----

// A socket that reads nothing for this long loses its queue.
inline constexpr Duration kStallTimeout = std::chrono::milliseconds(250);

}  // namespace capsule::agent
