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

// Also takes the line from the caches of other cores.
inline void PrefetchForWrite(const void* address) {
#ifdef __x86_64__
  // The builtin becomes this instruction only with -mprfchw.
  asm volatile("prefetchw (%0)" ::"r"(address));
#else
  __builtin_prefetch(address, /*rw=*/1);
#endif
}

}  // namespace capsule
