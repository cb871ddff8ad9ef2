// The number of descriptors that this process may have.
#pragma once

#include <sys/resource.h>

#include <algorithm>

namespace capsule {

inline rlim_t GetDescriptorLimit() {
  rlimit limit = {};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// Lanes and links leave the last quarter of the descriptors, or 2,048, to the rest of the program.
// The kernel assigns the lowest free number, so a new `descriptor` tells how many are open.
inline bool IsDescriptorScarce(int descriptor) {
  constexpr rlim_t kMaxSpareCount = 2048;
  const rlim_t limit = GetDescriptorLimit();
  return static_cast<rlim_t>(descriptor) >= limit - std::min(limit / 4, kMaxSpareCount);
}

}  // namespace capsule
