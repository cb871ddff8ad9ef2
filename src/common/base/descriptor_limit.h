// The number of descriptors that this process may have.
#pragma once

#include <fcntl.h>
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

// Of the numbers from `begin` up to `end`. An open descriptor costs a call of its file's `poll`.
inline rlim_t CountOpenDescriptors(rlim_t begin, rlim_t end) {
  std::array<pollfd, 256> buffer;
  rlim_t open_count = 0;
  while (begin < end) {
    const std::span requests =
        std::span(buffer).first(std::min<rlim_t>(end - begin, buffer.size()));
    for (pollfd& request : requests) request = {static_cast<int>(begin++), 0, 0};
    poll(requests.data(), requests.size(), /*timeout=*/0);
    open_count += requests.size() - std::ranges::count(requests, POLLNVAL, &pollfd::revents);
  }
  return open_count;
}

// Whether the spare descriptors stay free after `count` more. This is for a tenant's process, whose
// own descriptors can have any numbers. Its time does not grow with the descriptors below the
// spare numbers.
inline bool HasDescriptorsBesideSpares(rlim_t count) {
  const rlim_t limit = GetDescriptorLimit();
  const rlim_t first_spare_number = limit - CountSpareDescriptors(limit);
  const FileDescriptor probe(eventfd(0, EFD_CLOEXEC));
  if (!probe.is_open() || probe.get() + count > first_spare_number) return false;
  // Each open spare number needs a free one below them too. The kernel finds those in its bitmap.
  const rlim_t required_count = count + CountOpenDescriptors(first_spare_number, limit);
  int number = probe.get();
  for (rlim_t free_count = 1; free_count < required_count; ++free_count) {
    number = FileDescriptor(fcntl(probe.get(), F_DUPFD_CLOEXEC, number + 1)).get();
    if (number < 0 || static_cast<rlim_t>(number) >= first_spare_number) return false;
  }
  return true;
}

}  // namespace capsule
