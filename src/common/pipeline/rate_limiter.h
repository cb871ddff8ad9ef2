// A token bucket.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "base/timing.h"

namespace capsule::pipeline {

// Starts full. Holds kBurstDuration of tokens, so that the backlog of a scheduler stall is not
// throttled, and at least one.
class RateLimiter {
 public:
  static constexpr std::chrono::nanoseconds kBurstDuration = std::chrono::milliseconds(100);

  // Takes one token if there is one, and with `is_background` only if 80% of the tokens are left.
  // Requires rate_per_s > 0.
  bool TryAcquire(TimePoint now, uint32_t rate_per_s, bool is_background = false) {
    const int64_t capacity = std::max(kBurstDuration.count() * rate_per_s, kTokenUnits);
    if (now > refilled_at_) {
      const int64_t elapsed_ns =
          std::min(now - std::exchange(refilled_at_, now), kMaxRefill).count();
      // The deficit exceeds the capacity after the rate was lowered.
      deficit_ = std::max<int64_t>(std::min(deficit_, capacity) - elapsed_ns * rate_per_s, 0);
    }
    if (deficit_ + kTokenUnits > capacity || (is_background && deficit_ > capacity / 5))
      return false;
    deficit_ += kTokenUnits;
    return true;
  }

 private:
  // One token, so that one nanosecond at one token per second refills one unit.
  static constexpr int64_t kTokenUnits = std::nano::den;
  static constexpr Duration kMaxRefill = std::chrono::seconds(1);

  TimePoint refilled_at_ = {};
  int64_t deficit_ = 0;
};

}  // namespace capsule::pipeline
