// What a switch's liveness thread shows to its StarvationMonitor, in memory that the two share.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/timing.h"

namespace capsule::control {

struct LivenessRecord {
  // 0 until the switch has started.
  std::atomic<uint64_t> incarnation = 0;
  // Of the liveness thread's last poll.
  std::atomic<TimePoint> poll_time = TimePoint();
  // The consecutive polls that withheld a message because another thread showed no progress.
  std::atomic<uint64_t> failed_check_count = 0;
};

static_assert(std::atomic<TimePoint>::is_always_lock_free);

}  // namespace capsule::control
