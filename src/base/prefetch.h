// A prefetch that the compiler keeps.
#pragma once

namespace capsule {

// Returns `address`.
inline const void* Prefetch(const void* address) {
  __builtin_prefetch(address);
  // GCC deletes a call or a loop that only prefetches.
  asm volatile("");
  return address;
}

}  // namespace capsule
