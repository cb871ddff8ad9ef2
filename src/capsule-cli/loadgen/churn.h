// Makes tenants join, leave, resize and move on an open-loop schedule.
#pragma once

#include <condition_variable>
#include <mutex>
#include <vector>

#include "loadgen/population.h"
#include "loadgen/run_state.h"
#include "loadgen/sizing.h"

namespace capsule::loadgen {

// Counts the outcome of one request under `counts`, and logs a failure as a warning.
void CountChange(const absl::Status& status, ChangeKind kind, ChangeCounts& counts,
                 MessageLog& warnings);

class Churn {
 public:
  // `rate_factor` scales the workload's rates. The references must outlive this object.
  Churn(RunState& state, Population& population, const TenantSizer& sizer, double rate_factor);

  // Makes one unmeasured change, before the traffic starts. It steers toward the workload's tenant
  // count and toward `utilization`. Thread-safe.
  void PerformAgeingChange(uint64_t index, double utilization);

  // Returns when the last change that was scheduled before the end of the run has completed.
  void Run();

  // Describes the changes that have ended since the previous call. Thread-safe.
  std::string TakeProgress();

  // These require that Run has returned.
  const ChangeCounts& GetAgeingCounts() const { return ageing_counts_; }
  const std::vector<ChurnStats>& GetPhaseStats() const { return phase_stats_; }

 private:
  struct ScheduledChange {
    int64_t time_ns;
    size_t phase_index;
    ChangeKind kind;
    // For every choice that the change makes.
    Random random;
    // Absent if the change ends with its acknowledgement.
    std::optional<int64_t> acknowledged_ns = std::nullopt;
  };

  // `kind` or its inverse, whichever leads toward the workload's tenant count and `utilization`.
  ChangeKind SteerChange(ChangeKind kind, double utilization) const;
  void RunThread();
  std::optional<ScheduledChange> TakeNextChange();
  void ReplaceTenant(ScheduledChange& change);
  void PerformChange(ScheduledChange& change);
  // Each returns nothing when no tenant is eligible.
  std::optional<absl::StatusOr<AllocationChange>> ResizeTenant(ScheduledChange& change);
  std::optional<absl::StatusOr<AllocationChange>> RequestChange(ScheduledChange& change);

  RunState& state_;
  Population& population_;
  const TenantSizer& sizer_;
  // Changes each second, by phase.
  std::vector<double> rates_;

  std::mutex mutex_;
  std::condition_variable spare_thread_condition_;
  // Of the threads that have a change, and of those among them that wait for its time.
  size_t active_thread_count_ = 0;
  size_t waiting_thread_count_ = 0;
  bool has_schedule_ended_ = false;
  Random random_;
  double schedule_ns_ = 0;
  size_t phase_index_ = 0;
  // Joins that an overloaded allocator has refused, and that no later change has made up for.
  uint64_t shed_join_count_ = 0;
  ChangeCounts ageing_counts_;
  std::vector<ChurnStats> phase_stats_;
  // Since the last TakeProgress.
  uint64_t recent_change_count_ = 0;
  uint64_t recent_error_count_ = 0;
  Histogram recent_resizes_;
};

}  // namespace capsule::loadgen
