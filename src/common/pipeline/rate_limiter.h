// A token bucket.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "base/timing.h"

namespace capsule::pipeline {

enum class Priority : uint8_t {
  // Leaves 80% of the tokens.
  kBackground,
  // Leaves 25% of the tokens for kReserveDuration after each refusal of kHigh.
  kNormal,
  kHigh,
};

// Starts full. Holds kBurstDuration of tokens, so that the backlog of a scheduler stall is not
// throttled, and at least one.
class RateLimiter {
 public:
  static constexpr std::chrono::nanoseconds kBurstDuration = std::chrono::milliseconds(100);
  static constexpr Duration kReserveDuration = std::chrono::seconds(1);

  // Takes one token if there is one for `priority`. Requires rate_per_s > 0.
  bool TryAcquire(TimePoint now, uint32_t rate_per_s, Priority priority = Priority::kNormal) {
    const int64_t capacity = std::max(kBurstDuration.count() * rate_per_s, kTokenUnits);
    if (now > refilled_at_) {
      const int64_t elapsed_ns =
          std::min(now - std::exchange(refilled_at_, now), kMaxRefill).count();
      // The deficit exceeds the capacity after the rate was lowered.
      deficit_ = std::max<int64_t>(std::min(deficit_, capacity) - elapsed_ns * rate_per_s, 0);
    }
    int64_t max_deficit = capacity - kTokenUnits;
    if (priority == Priority::kBackground) [[unlikely]] {
      max_deficit = std::min(max_deficit, capacity / 5);
    } else if (now < reserve_end_time_ && priority == Priority::kNormal) [[unlikely]] {
      // The reserve holds every token that arrives between two probes of a parked capsule.
      max_deficit = std::max<int64_t>(max_deficit - capacity / 4, 0);
    }
    if (deficit_ > max_deficit) {
      if (priority == Priority::kHigh) reserve_end_time_ = now + kReserveDuration;
      return false;
    }
    deficit_ += kTokenUnits;
    return true;
  }

 private:
  // One token, so that one nanosecond at one token per second refills one unit.
  static constexpr int64_t kTokenUnits = std::nano::den;
  static constexpr Duration kMaxRefill = std::chrono::seconds(1);

  TimePoint refilled_at_ = {};
  int64_t deficit_ = 0;
  TimePoint reserve_end_time_ = {};
};

}  // namespace capsule::pipeline
