// Spaces out work that is charged in units of time: a token bucket that delays instead of refusing.
#pragma once

#include <algorithm>

#include "base/timing.h"

namespace capsule {

class Pacer {
 public:
  // Charges `cost`, and returns how long to wait until at most `burst` of all charges is unpaid.
  Duration Charge(TimePoint now, Duration cost, Duration burst) {
    idle_time_ = std::max(idle_time_, now) + cost;
    return std::max(idle_time_ - now - burst, Duration::zero());
  }

  bool IsIdle(TimePoint now) const { return idle_time_ <= now; }

 private:
  // When every charge will have been paid.
  TimePoint idle_time_;
};

}  // namespace capsule
