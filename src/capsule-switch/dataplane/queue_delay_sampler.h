// Measures how long frames wait in backlogged lanes. A frame has no time, so it notes the last
// frame of one lane, and times how long the switch takes to reach it. It reads no clock.
#pragma once

#include <algorithm>

#include "pipeline/lane_table.h"
#include "switch_limits/limits.h"

namespace capsule::dataplane {

// Not thread-safe.
class QueueDelaySampler {
 public:
  // Does nothing unless a sample is due. `lane` must stay alive until Cancel.
  void Start(const pipeline::SwitchLane& lane, TimePoint now) {
    if (now < start_time_ + (lane_ == nullptr ? kQueueSampleInterval : kQueueSampleTimeout)) return;
    lane::RingReader tail = lane.reader;
    for (uint32_t count = 0; count < lane::kRingLines / 2 && tail.HasFrame(); ++count) {
      tail.Consume(tail.LoadHeader());
    }
    lane_ = &lane;
    end_count_ = tail.read_count();
    start_time_ = now;
  }
  void Cancel(const pipeline::SwitchLane& lane) {
    if (lane_ == &lane) lane_ = nullptr;
  }

  // Returns the last sample, or the age of the current one if that is higher.
  Duration MeasureDelay(TimePoint now) {
    if (lane_ == nullptr) return delay_;
    if (static_cast<int32_t>(lane_->reader.read_count() - end_count_) < 0) {
      return std::max(delay_, now - start_time_);
    }
    lane_ = nullptr;
    return delay_ = now - start_time_;
  }

 private:
  // Null between samples.
  const pipeline::SwitchLane* lane_ = nullptr;
  uint32_t end_count_ = 0;
  TimePoint start_time_;
  Duration delay_{0};
};

}  // namespace capsule::dataplane
