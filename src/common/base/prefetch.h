// A prefetch that the compiler keeps.
#pragma once

#include <cstddef>

namespace capsule {

// Returns `address`.
inline const void* Prefetch(const void* address) {
  __builtin_prefetch(address);
  // GCC deletes a call or a loop that only prefetches.
  asm volatile("");
  return address;
}

// If `start` is not aligned to a cache line, it may omit the last one.
inline void PrefetchBytes(const void* start, size_t byte_count) {
  constexpr size_t kLineBytes = 64;
#pragma GCC unroll 8
  for (size_t offset = 0; offset < byte_count; offset += kLineBytes) {
    Prefetch(static_cast<const std::byte*>(start) + offset);
  }
}

// For the fields of an object from `first` to `last`, whose distance the compiler knows.
[[gnu::always_inline]] inline void PrefetchRange(const void* first, const void* last) {
  PrefetchBytes(first, static_cast<const std::byte*>(last) - static_cast<const std::byte*>(first));
  Prefetch(last);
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
