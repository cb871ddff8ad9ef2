// Whether the capsules of a pool update yield the tenant's packet rate to its other capsules.
#pragma once

#include <cstdint>

#include "base/timing.h"
#include "client_limits/limits.h"

namespace capsule::services {

// The capsules have Request::is_background, so they use only the rate that the tenant leaves. While
// it leaves none, they compete with its other capsules for half of the time, so the update ends.
class PoolUpdatePriority {
 public:
  bool IsBackground(TimePoint now) const { return now >= foreground_end_time_; }

  void RecordAdmission() { consecutive_throttled_count_ = 0; }

  // Returns false if the update must fail, because no capsule has been admitted for too long.
  bool RecordThrottling(TimePoint now) {
    if (consecutive_throttled_count_++ == 0) throttling_start_time_ = now;
    // More than one window, so a pause of this process does not count as starvation.
    if (consecutive_throttled_count_ <= 2 * kMaxPendingCapsules) return true;
    const Duration duration = now - throttling_start_time_;
    if (duration >= kUpdateStarvationTimeout) foreground_end_time_ = now + kUpdateStarvationTimeout;
    return consecutive_throttled_count_ <= kMaxConsecutiveThrottledCount ||
           duration < kThrottledUpdateTimeout;
  }

 private:
  uint32_t consecutive_throttled_count_ = 0;
  TimePoint throttling_start_time_;
  TimePoint foreground_end_time_;
};

}  // namespace capsule::services
