// What each tenant's capsules met recently, so that an operator can answer a complaint.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/timing.h"
#include "capsule/control.pb.h"

namespace capsule::monitor {

inline constexpr std::chrono::minutes kTenantHistoryDuration{15};
// Longer intervals in a large fleet bound the history to 450,000 entries.
inline constexpr Duration kMinHistoryInterval = std::chrono::seconds(10);
inline constexpr Duration kHistoryIntervalPerAllocation = std::chrono::milliseconds(2);

struct FleetView;

// The counts are lower bounds: a move or a loss hides those since the previous view. Capsules that
// no view has counted in time, as during a loss of the quorum, are spread evenly over that period.
struct TenantActivity {
  uint64_t executed = 0;
  uint64_t throttled = 0;
  uint64_t faulted = 0;
  // The highest p99 of the time in a switch that these capsules used. 0: unknown.
  uint32_t switch_delay_us = 0;
  // In any view of the interval. No switch counts the capsules of a suspended tenant.
  bool is_suspended = false;
};

struct AllocationLoss {
  uint32_t tenant_id = 0;
  uint64_t allocation_id = 0;
  std::string allocation_name;
  uint32_t epoch = 0;
  int64_t unix_time_ms = 0;
  // It names the switch.
  std::string reason;
};

// Requires an allocation with a loss.
AllocationLoss GetLastLoss(const proto::Allocation& allocation);

struct ActivityInterval {
  TimePoint start_time;
  TimePoint end_time;
  // By tenant ID, without the idle tenants.
  absl::flat_hash_map<uint32_t, TenantActivity> tenants{};
  std::vector<AllocationLoss> losses{};
};

// Copies share the intervals that they have not changed.
class TenantHistory {
 public:
  // Adds what has happened since the last view that this history has seen.
  TenantHistory ExtendTo(const FleetView& view) const;

  // Consecutive and oldest first. They end within kTenantHistoryDuration of the latest view.
  const std::vector<std::shared_ptr<const ActivityInterval>>& intervals() const {
    return intervals_;
  }

 private:
  struct AllocationCounters {
    // Absent until a leader has reported them.
    std::optional<TenantActivity> counts;
    uint32_t epoch = 0;
    // Of the last view that had `counts`.
    TimePoint time{};
  };
  // The cumulative counters of one view.
  struct Baseline {
    TimePoint time;
    absl::flat_hash_map<uint64_t, AllocationCounters> allocations{};
    absl::flat_hash_map<uint32_t, std::vector<uint64_t>> residence_counts{};
  };

  class IntervalEditor;

  static Baseline ReadBaseline(const FleetView& view, const Baseline* previous);
  static void AddDifferences(const FleetView& view, const Baseline& start, const Baseline& end,
                             IntervalEditor& editor);

  std::shared_ptr<const Baseline> baseline_;
  std::vector<std::shared_ptr<const ActivityInterval>> intervals_;
};

}  // namespace capsule::monitor
