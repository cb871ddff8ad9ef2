// Idle times of the allocations on a switch of release 0.2.0, which reports only counters.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "base/timing.h"
#include "capsule/limits.h"
#include "capsule/node.pb.h"

namespace capsule::allocator {

// Counts the time during which a switch holds its lease, its periodic reports arrive regularly, and
// an allocation's counters stay the same.
class IdleEstimator {
 public:
  // Takes every accepted report of the switch.
  void HandleReport(TimePoint now, const proto::Report& report) {
    if (report.has_cell() || !report.holds_lease()) return samples_.clear();
    if (!report.has_counters()) return;
    const auto previous = std::exchange(samples_, {});
    const Duration interval = now - std::exchange(arrival_time_, now);
    const bool is_regular =
        interval >= kMinRegularReportInterval && interval <= kMaxRegularReportInterval;
    for (const proto::AllocationTraffic& traffic : report.traffic()) {
      // Rejected capsules do not count, because they need no token.
      const proto::TrafficCounters& counts = traffic.counters();
      Sample& sample = samples_[traffic.allocation_id()];
      sample.capsule_count = counts.executed() + counts.faulted() + counts.throttled() +
                             counts.deferred() + counts.malformed();
      const auto last = previous.find(traffic.allocation_id());
      if (is_regular && last != previous.end() &&
          last->second.capsule_count == sample.capsule_count) {
        sample.idle_time = last->second.idle_time + interval;
      }
    }
  }

  // For activity that no counter shows.
  void RecordActivity(AllocationId id) { samples_.erase(id); }

  // As of the last periodic report. False for a switch that measures idle times itself.
  bool IsIdleFor(AllocationId id, Duration duration) const {
    const auto sample = samples_.find(id);
    return sample != samples_.end() &&
           sample->second.idle_time >= duration + kEstimatedExpiryMargin;
  }

 private:
  // Periodic reports that were not held up arrive between these intervals.
  static constexpr Duration kMinRegularReportInterval = std::chrono::milliseconds(100);
  static constexpr Duration kMaxRegularReportInterval = std::chrono::milliseconds(1250);
  // An estimated idle time must exceed the TTL by this, which covers the delay of a regular report.
  static constexpr Duration kEstimatedExpiryMargin = std::chrono::milliseconds(1500);

  struct Sample {
    uint64_t capsule_count = 0;
    Duration idle_time{};
  };

  // Of the last periodic report.
  TimePoint arrival_time_;
  absl::flat_hash_map<AllocationId, Sample> samples_;
};

}  // namespace capsule::allocator
