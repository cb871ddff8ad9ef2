// What a thread can learn about the core that it runs on.
#pragma once

#include <sched.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/file.h"
#include "base/timing.h"

namespace capsule::dataplane {

struct CoreConditions {
  // The thread may run on only one core.
  bool is_pinned = false;
  // The total time for which it has been runnable without running.
  Duration run_delay{0};
};

// For the calling thread. Does not allocate after the first call.
inline CoreConditions ReadCoreConditions() {
  // "RUN_TIME_NS RUN_DELAY_NS SLICE_COUNT"
  thread_local const FileDescriptor kFile(
      open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 64> text = {};
  int64_t run_delay_ns = 0;
  if (pread(kFile.get(), text.data(), text.size(), 0) > 0) {
    std::from_chars(std::ranges::find(text, ' ') + 1, text.end(), run_delay_ns);
  }
  cpu_set_t cores = {};
  sched_getaffinity(0, sizeof(cores), &cores);
  return {CPU_COUNT(&cores) == 1, std::chrono::nanoseconds(run_delay_ns)};
}

}  // namespace capsule::dataplane
