// Measures, on the switch's own clock, how long an allocation could have been used and was not.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/timing.h"
#include "switch_limits/limits.h"

namespace capsule::control {

class IdleMeter {
 public:
  // The time up to the next sample does not count as idle.
  void RecordActivity() { has_activity_ = true; }

  // `capsule_count` is cumulative, and `interval` is the time since the previous sample. Returns a
  // lower bound of the idle time.
  Duration AddSample(uint64_t capsule_count, Duration interval) {
    has_activity_ |= std::exchange(capsule_count_, capsule_count) != capsule_count;
    // In the rest of a longer interval the switch was paused, and could not receive capsules.
    idle_time_ += std::min<Duration>(interval, kTrafficInterval);
    if (std::exchange(has_activity_, false)) idle_time_ = {};
    return idle_time_;
  }

 private:
  uint64_t capsule_count_ = 0;
  bool has_activity_ = true;
  Duration idle_time_{};
};

}  // namespace capsule::control
