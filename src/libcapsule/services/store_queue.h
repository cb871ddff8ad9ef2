// Decides in which order waiting calls reach a store, and which of them never do.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "services/cache_overload_policy.h"

namespace capsule::services {

// The earliest deadline goes first while the store keeps up. After that a queue would settle just
// below the timeout, and any delay that the origin cannot see would make every reply late. So for
// one timeout after a call was overdue, the latest deadline goes first. Not thread-safe.
template <typename Job>
class StoreQueue {
 public:
  bool IsEmpty() const { return jobs_.empty(); }
  void Add(const RequestTiming& timing, Job job) {
    jobs_.emplace(timing.GetDeadline(), std::pair(timing, std::move(job)));
  }
  // A call has occupied the store for `duration`.
  void RecordService(Duration duration) { policy_.RecordService(duration); }

  // Returns a job that can no longer be answered in time, if there is one.
  std::optional<Job> TakeOverdueJob(TimePoint now) {
    if (jobs_.empty()) return std::nullopt;
    const RequestTiming& timing = jobs_.begin()->second.first;
    if (!policy_.IsOverdue(timing, now)) return std::nullopt;
    overload_end_time_ = std::max(overload_end_time_, now + timing.timeout);
    return Take(jobs_.begin());
  }
  // Requires !IsEmpty().
  Job TakeNextJob(TimePoint now) {
    return Take(now < overload_end_time_ ? std::prev(jobs_.end()) : jobs_.begin());
  }
  // Removes the jobs for which `take_job` returns true.
  template <typename Function>
  void TakeJobs(const Function& take_job) {
    for (auto entry = jobs_.begin(); entry != jobs_.end();) {
      entry = take_job(entry->second.second) ? jobs_.erase(entry) : std::next(entry);
    }
  }

 private:
  using Jobs = absl::btree_multimap<TimePoint, std::pair<RequestTiming, Job>>;

  Job Take(typename Jobs::iterator entry) {
    Job job = std::move(entry->second.second);
    jobs_.erase(entry);
    return job;
  }

  // By deadline.
  Jobs jobs_;
  OverloadPolicy policy_;
  TimePoint overload_end_time_;
};

}  // namespace capsule::services
