// The traffic counters of a switch or an allocation.
#pragma once

#include <cstdint>

namespace capsule {

// Capsule counts since the switch started, or since the allocation arrived on the switch.
//
// Each capsule counts once, as executed, throttled, rejected, malformed or deferred. Probes count
// only when rejected. A datagram whose framing is broken counts once as malformed.
struct CapsuleCounts {
  uint64_t executed = 0;
  // Subsets of `executed`.
  uint64_t forwarded = 0;
  uint64_t faulted = 0;
  uint64_t throttled = 0;
  uint64_t rejected = 0;
  uint64_t malformed = 0;
  uint64_t deferred = 0;

  bool operator==(const CapsuleCounts&) const = default;
};

}  // namespace capsule
