#include "monitor/tenant_history.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "monitor/fleet_view.h"
#include "port/residence_histogram.h"

namespace capsule::monitor {
namespace {

// The p99 of what a switch's histogram has gained. 0: nothing, or the switch has restarted.
uint32_t GetDelayP99Us(const std::vector<uint64_t>& start, std::vector<uint64_t> counts) {
  if (start.size() != counts.size()) return 0;
  for (size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] < start[index]) return 0;
    counts[index] -= start[index];
  }
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  if (counts.empty() || counts.back() == 0) return 0;
  const auto bucket = std::ranges::lower_bound(counts, counts.back() - counts.back() / 100);
  return port::ResidenceHistogram::GetUpperBoundNs(bucket - counts.begin()) / 1000;
}

// Counters restart from 0 after a move or a loss.
TenantActivity SubtractCounts(const TenantActivity& end, const TenantActivity& start) {
  if (end.executed < start.executed || end.throttled < start.throttled ||
      end.faulted < start.faulted) {
    return end;
  }
  return {end.executed - start.executed, end.throttled - start.throttled,
          end.faulted - start.faulted};
}

}  // namespace

// Copies each interval before its first change, because other histories share it.
class TenantHistory::IntervalEditor {
 public:
  explicit IntervalEditor(std::vector<std::shared_ptr<const ActivityInterval>>& intervals)
      : intervals_(intervals), copies_(intervals.size()) {}

  ActivityInterval& EditLatest() { return Edit(intervals_.size() - 1); }

  // Spreads `activity` evenly from `start_time` to the end of the latest interval.
  void AddActivity(uint32_t tenant_id, const TenantActivity& activity, TimePoint start_time) {
    const TimePoint end_time = intervals_.back()->end_time;
    // The part of `count` after `time`. A remainder goes to the earlier interval.
    const auto count_after = [&](uint64_t count, TimePoint time) -> uint64_t {
      if (time <= start_time) return count;
      const std::chrono::duration<double> remaining = end_time - time;
      return std::floor(static_cast<double>(count) * (remaining / (end_time - start_time)));
    };
    for (size_t index = intervals_.size(); index-- > 0;) {
      ActivityInterval& interval = Edit(index);
      TenantActivity& sum = interval.tenants[tenant_id];
      for (const auto field :
           {&TenantActivity::executed, &TenantActivity::throttled, &TenantActivity::faulted}) {
        sum.*field += count_after(activity.*field, interval.start_time);
        if (interval.end_time < end_time)
          sum.*field -= count_after(activity.*field, interval.end_time);
      }
      sum.switch_delay_us = std::max(sum.switch_delay_us, activity.switch_delay_us);
      if (interval.start_time <= start_time) break;
    }
  }

 private:
  ActivityInterval& Edit(size_t index) {
    if (copies_[index] == nullptr) {
      intervals_[index] = copies_[index] = std::make_shared<ActivityInterval>(*intervals_[index]);
    }
    return *copies_[index];
  }

  std::vector<std::shared_ptr<const ActivityInterval>>& intervals_;
  std::vector<std::shared_ptr<ActivityInterval>> copies_;
};

AllocationLoss GetLastLoss(const proto::Allocation& allocation) {
  return {allocation.tenant_id(), allocation.id(),           allocation.spec().name(),
          allocation.epoch(),     allocation.loss_unix_ms(), allocation.loss_reason()};
}

TenantHistory::Baseline TenantHistory::ReadBaseline(const FleetView& view,
                                                    const Baseline* previous) {
  Baseline baseline{view.time};
  for (const proto::Allocation& allocation : view.allocations->allocations()) {
    AllocationCounters& entry = baseline.allocations[allocation.id()];
    entry.time = view.time;
    if (allocation.has_counters()) {
      const proto::TrafficCounters& counters = allocation.counters();
      entry.counts = {counters.executed(), counters.throttled(), counters.faulted()};
    } else if (previous != nullptr) {
      const auto earlier = previous->allocations.find(allocation.id());
      entry = earlier == previous->allocations.end()
                  ? AllocationCounters{TenantActivity(), 0, previous->time}
                  : earlier->second;
    }
    entry.epoch = allocation.epoch();
  }
  for (const proto::SwitchStatus* status : ListSwitches(view)) {
    std::vector<uint64_t>& counts = baseline.residence_counts[status->spec().id()];
    counts.assign(status->residence_counts().begin(), status->residence_counts().end());
    if (!counts.empty() || previous == nullptr) continue;
    const auto earlier = previous->residence_counts.find(status->spec().id());
    if (earlier != previous->residence_counts.end()) counts = earlier->second;
  }
  return baseline;
}

void TenantHistory::AddDifferences(const FleetView& view, const Baseline& start,
                                   const Baseline& end, IntervalEditor& editor) {
  ActivityInterval& interval = editor.EditLatest();
  absl::flat_hash_map<uint32_t, uint32_t> delays_us;
  for (const auto& [switch_id, counts] : start.residence_counts) {
    if (const auto later = end.residence_counts.find(switch_id);
        later != end.residence_counts.end()) {
      delays_us[switch_id] = GetDelayP99Us(counts, later->second);
    }
  }
  for (const proto::Allocation& allocation : view.allocations->allocations()) {
    const auto entry = start.allocations.find(allocation.id());
    const AllocationCounters earlier = entry == start.allocations.end()
                                           ? AllocationCounters{TenantActivity(), 1, start.time}
                                           : entry->second;
    if (allocation.epoch() > earlier.epoch) interval.losses.push_back(GetLastLoss(allocation));
    if (allocation.is_tenant_suspended())
      interval.tenants[allocation.tenant_id()].is_suspended = true;
    const std::optional<TenantActivity>& counts = end.allocations.at(allocation.id()).counts;
    if (!earlier.counts || !counts) continue;
    TenantActivity difference = SubtractCounts(*counts, *earlier.counts);
    if (difference.executed + difference.throttled + difference.faulted == 0) continue;
    difference.switch_delay_us = delays_us[allocation.switch_id()];
    editor.AddActivity(allocation.tenant_id(), difference, earlier.time);
  }
}

TenantHistory TenantHistory::ExtendTo(const FleetView& view) const {
  TenantHistory history = *this;
  std::erase_if(history.intervals_, [&](const auto& interval) {
    return view.time - interval->end_time > kTenantHistoryDuration;
  });
  if (!view.is_list_current) return history;
  history.baseline_ = std::make_shared<Baseline>(ReadBaseline(view, baseline_.get()));
  if (baseline_ == nullptr) return history;

  const Duration min_duration = std::max<Duration>(
      kMinHistoryInterval, view.allocations->allocations_size() * kHistoryIntervalPerAllocation);
  auto& intervals = history.intervals_;
  if (intervals.empty() || baseline_->time - intervals.back()->start_time >= min_duration) {
    intervals.push_back(
        std::make_shared<ActivityInterval>(ActivityInterval{baseline_->time, view.time}));
  }
  IntervalEditor editor(intervals);
  editor.EditLatest().end_time = view.time;
  AddDifferences(view, *baseline_, *history.baseline_, editor);
  return history;
}

}  // namespace capsule::monitor
