// Packet rates and idle times, from the counters that switches report. In memory only: a new leader
// starts again, which can only postpone an expiry.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/timing.h"
#include "capsule/node.pb.h"

namespace capsule::allocator {

// The traffic of one switch or one allocation.
struct Traffic {
  proto::TrafficCounters counters;
  // Only of a switch.
  google::protobuf::RepeatedField<uint64_t> residence_counts;
  int64_t certificate_expiry_unix_s = 0;
  double cpu_seconds = 0;
  bool has_delays = false;
  // Of the last reports in a row.
  uint32_t saturated_report_count = 0;
  // Smoothed. Absent before the second sample.
  std::optional<double> packets_per_s;
  std::optional<double> throttled_per_s;
  std::optional<double> core_share;
  // Of the last sample intervals, newest first.
  std::array<double, 3> recent_rates{};
  std::array<double, 3> recent_throttled_rates{};
  std::array<double, 3> recent_core_shares{};
  // Of the last change of the allocation.
  TimePoint activity_time;
  // AllocationTraffic.idle_ms of the last sample.
  Duration idle_time{};
  // The last two samples arrived as far apart as they were taken, so the last was not held up.
  bool is_idle_time_current = false;
  // By the last sample, a switch has executed a capsule of the allocation's epoch.
  bool was_used = false;
  // Of the last sample. Counters of different generations cannot be compared.
  TimePoint sample_time;
  uint64_t generation = 0;

  void AddSample(TimePoint now, uint64_t sample_generation, const proto::TrafficCounters& sample,
                 double sample_core_share);
  void AddAllocationSample(TimePoint now, uint64_t sample_generation,
                           const proto::AllocationTraffic& sample);
  void AddSwitchSample(TimePoint now, uint64_t sample_generation, const proto::Report& report);
  // False unless a sample that has arrived at `now` proves it.
  bool IsIdleFor(TimePoint now, Duration duration) const {
    return sample_time == now && is_idle_time_current && idle_time >= duration &&
           now - activity_time >= duration;
  }
  bool HasSample() const { return sample_time != TimePoint(); }
  // A burst that is shorter than two sample intervals does not raise it to its own rate.
  double GetSustainedRate() const { return std::ranges::min(recent_rates); }
};

}  // namespace capsule::allocator
