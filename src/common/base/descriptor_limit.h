// The number of descriptors that this process may have.
#pragma once

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/file.h"

namespace capsule {

inline rlim_t GetDescriptorLimit() {
  rlimit limit = {};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// Lanes and links leave the last quarter of the descriptors, or 2,048, to the rest of the program.
inline rlim_t CountSpareDescriptors(rlim_t limit) { return std::min<rlim_t>(limit / 4, 2048); }

// Whether `descriptor` has one of the spare numbers. The kernel assigns the lowest free number.
inline bool IsDescriptorScarce(int descriptor) {
  const rlim_t limit = GetDescriptorLimit();
  return static_cast<rlim_t>(descriptor) >= limit - CountSpareDescriptors(limit);
}

// Whether the spare descriptors stay free after `count` more. This is for a tenant's process, whose
// own descriptors can have any numbers. It examines the highest numbers first.
inline bool HasDescriptorsBesideSpares(rlim_t count) {
  const rlim_t limit = GetDescriptorLimit();
  const rlim_t required_count = CountSpareDescriptors(limit) + count;
  const int lowest_free_number = FileDescriptor(eventfd(0, EFD_CLOEXEC)).get();
  if (lowest_free_number < 0 || lowest_free_number + required_count > limit) return false;
  std::array<pollfd, 256> buffer;
  rlim_t free_count = 0;
  for (rlim_t number = limit; number > 0 && free_count < required_count;) {
    const std::span requests = std::span(buffer).first(std::min<rlim_t>(number, buffer.size()));
    for (pollfd& request : requests) request = {static_cast<int>(--number), 0, 0};
    poll(requests.data(), requests.size(), /*timeout=*/0);
    free_count += std::ranges::count(requests, POLLNVAL, &pollfd::revents);
  }
  return free_count >= required_count;
}

}  // namespace capsule
