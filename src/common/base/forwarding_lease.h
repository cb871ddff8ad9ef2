// The timing of forwarding leases, on which switches and allocators must agree.
#pragma once

#include "base/timing.h"

namespace capsule {

// A former switch repeats forwards and replies, and relays, for this long after its seal or its
// last granted request.
inline constexpr Duration kForwardingLeaseDuration = std::chrono::milliseconds(600);
// How long a change of the access waits for a former switch. The margin is that of kFenceDelay.
inline constexpr Duration kForwardingFenceDelay = kForwardingLeaseDuration * 112 / 100;

}  // namespace capsule
