// Estimates when another node's clock was 0, from the times in its messages.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/timing.h"

namespace capsule::control {

// A delay only makes a sample later, so the earliest recent one is the best. A period ends with a
// sample, so the messages that have waited during a pause of any length leave the estimate intact.
class ClockOrigin {
 public:
  void AddSample(TimePoint now, int64_t time_ms) {
    if (now >= period_end_) {
      period_end_ = now + kPeriod;
      previous_origin_ = std::exchange(current_origin_, TimePoint::max());
    }
    current_origin_ = std::min(current_origin_, now - std::chrono::milliseconds(time_ms));
  }

  // Absent before the first sample.
  std::optional<TimePoint> Find() const {
    if (current_origin_ == TimePoint::max()) return std::nullopt;
    return std::min(previous_origin_, current_origin_);
  }

 private:
  // The estimate follows a slower clock, or one that has restarted, within two periods.
  static constexpr Duration kPeriod = std::chrono::seconds(1);

  TimePoint period_end_ = TimePoint::min();
  TimePoint previous_origin_ = TimePoint::max();
  TimePoint current_origin_ = TimePoint::max();
};

}  // namespace capsule::control
