// Decides in which order waiting calls reach a store, and which of them never do.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "services/cache_overload_policy.h"
#include "services/overload_order.h"

namespace capsule::services {

// The earliest deadline goes first, or in an overload the newest call. Not thread-safe.
template <typename Job>
class StoreQueue {
 public:
  bool IsEmpty() const { return jobs_.empty(); }
  void Add(const RequestTiming& timing, Job job) {
    const Key key = {timing.GetDeadline(), added_count_++};
    jobs_.emplace(key, std::pair(timing, std::move(job)));
    arrivals_.emplace(timing.receive_time, key);
  }
  // A call has occupied the store for `duration`.
  void RecordService(Duration duration) { policy_.RecordService(duration); }

  // Returns a job that can no longer be answered in time, if there is one.
  std::optional<Job> TakeOverdueJob(TimePoint now) {
    if (jobs_.empty()) return std::nullopt;
    const RequestTiming& timing = jobs_.begin()->second.first;
    if (!policy_.IsOverdue(timing, now)) return std::nullopt;
    order_.RecordOverdueCall(timing.timeout, now);
    return Take(jobs_.begin());
  }
  // These two require !IsEmpty(). With the same `now` they select the same job.
  const Job& PeekNextJob(TimePoint now) { return SelectNextJob(now)->second.second; }
  Job TakeNextJob(TimePoint now) { return Take(SelectNextJob(now)); }
  // Removes the jobs for which `take_job` returns true.
  template <typename Function>
  void TakeJobs(const Function& take_job) {
    for (auto entry = jobs_.begin(); entry != jobs_.end();) {
      entry = take_job(entry->second.second) ? Erase(entry) : std::next(entry);
    }
  }

 private:
  // The deadline, and a sequence number.
  using Key = std::pair<TimePoint, uint64_t>;
  using Jobs = absl::btree_map<Key, std::pair<RequestTiming, Job>>;

  typename Jobs::iterator SelectNextJob(TimePoint now) {
    const bool selects_newest = order_.SelectsNewest(jobs_.size(), now);
    return selects_newest ? jobs_.find(arrivals_.rbegin()->second) : jobs_.begin();
  }

  typename Jobs::iterator Erase(typename Jobs::iterator entry) {
    arrivals_.erase({entry->second.first.receive_time, entry->first});
    return jobs_.erase(entry);
  }

  Job Take(typename Jobs::iterator entry) {
    Job job = std::move(entry->second.second);
    Erase(entry);
    return job;
  }

  Jobs jobs_;
  // The receive time and key of each job.
  absl::btree_set<std::pair<TimePoint, Key>> arrivals_;
  uint64_t added_count_ = 0;
  OverloadPolicy policy_;
  OverloadOrder order_;
};

}  // namespace capsule::services
