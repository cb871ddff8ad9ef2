// What a thread can learn about the core that it runs on.
#pragma once

#include <sched.h>

#include "base/scheduling.h"
#include "base/timing.h"

namespace capsule::dataplane {

struct CoreConditions {
  // The thread may run on only one core.
  bool is_pinned = false;
  // The total time for which it has been runnable without running.
  Duration run_delay{0};
};

// For the calling thread. Does not allocate.
inline CoreConditions ReadCoreConditions() {
  cpu_set_t cores = {};
  sched_getaffinity(0, sizeof(cores), &cores);
  return {CPU_COUNT(&cores) == 1, ReadRunDelay()};
}

}  // namespace capsule::dataplane
