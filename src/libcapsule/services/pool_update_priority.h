// Whether the capsules of a pool update yield the tenant's packet rate to its other capsules.
#pragma once

#include <cstdint>

#include "base/timing.h"
#include "client_limits/limits.h"

namespace capsule::services {

// The capsules have Request::is_background, so they use only the rate that the tenant leaves. While
// it leaves too little, they compete with its other capsules for half of the time.
class PoolUpdatePriority {
 public:
  // Fewer admissions within kUpdateStarvationTimeout are starvation.
  static constexpr uint32_t kMinAdmissionCount = 500;

  bool IsBackground(TimePoint now) const { return now >= foreground_end_time_; }

  void RecordAdmission() {
    stall_ = {};
    if (++admission_count_ < kMinAdmissionCount) return;
    admission_count_ = 0;
    shortage_ = {};
  }

  // Returns false if the update must fail, because no capsule has been admitted for too long.
  bool RecordThrottling(TimePoint now) {
    // More than one window, so a pause of this process does not count as starvation.
    if (IsBackground(now) && shortage_.AddThrottling(now) >= kUpdateStarvationTimeout &&
        shortage_.throttled_count > 2 * kMaxPendingCapsules) {
      foreground_end_time_ = now + kUpdateStarvationTimeout;
      shortage_ = {};
    }
    return stall_.AddThrottling(now) < kThrottledUpdateTimeout ||
           stall_.throttled_count <= kMaxConsecutiveThrottledCount;
  }

 private:
  struct Period {
    // Returns the time since the first.
    Duration AddThrottling(TimePoint now) {
      if (throttled_count++ == 0) start_time = now;
      return now - start_time;
    }

    uint32_t throttled_count = 0;
    TimePoint start_time;
  };

  // Since the last admission, and since `admission_count_` was 0.
  Period stall_;
  Period shortage_;
  uint32_t admission_count_ = 0;
  TimePoint foreground_end_time_;
};

}  // namespace capsule::services
