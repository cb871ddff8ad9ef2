// The clock of durations that outlast a leader: grace periods, queue timeouts and the retention of
// results. It begins at the wall clock of the fleet's first leader, and ignores
// later steps of any wall clock.
//
// Each replica runs it on its monotonic clock, and adopts a later time from the heartbeats of the
// others. The switches get it with the probes, and so carry it across an outage of every replica.
#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/timing.h"

namespace capsule::allocator {

// Thread-safe.
class SteadyClock {
 public:
  // Absent until a time has been observed or the clock has been started.
  std::optional<int64_t> FindTimeUs(TimePoint now) const {
    const std::lock_guard lock(mutex_);
    if (!origin_) return std::nullopt;
    return (now - *origin_) / std::chrono::microseconds(1);
  }

  std::optional<int64_t> FindTimeMs(TimePoint now) const {
    const std::optional<int64_t> time_us = FindTimeUs(now);
    if (!time_us) return std::nullopt;
    return *time_us / 1000;
  }

  void ObserveReplicaTime(TimePoint now, int64_t time_ms) {
    const std::lock_guard lock(mutex_);
    AdvanceTo(now, time_ms);
  }

  // Does nothing after Start, so the switches' clocks have no part in the rate.
  void ObserveSwitchTime(TimePoint now, int64_t time_ms) {
    const std::lock_guard lock(mutex_);
    if (!is_started_) AdvanceTo(now, time_ms);
  }

  // Call it once a leader's switches have had time to answer. `estimated_time_ms` counts only if no
  // time has been observed.
  void Start(TimePoint now, int64_t estimated_time_ms) {
    const std::lock_guard lock(mutex_);
    if (!origin_) AdvanceTo(now, estimated_time_ms);
    is_started_ = true;
  }

 private:
  void AdvanceTo(TimePoint now, int64_t time_ms) {
    origin_ =
        std::min(origin_.value_or(TimePoint::max()), now - std::chrono::milliseconds(time_ms));
  }

  mutable std::mutex mutex_;
  // When the time was 0.
  std::optional<TimePoint> origin_;
  bool is_started_ = false;
};

}  // namespace capsule::allocator
