#include "monitor/tenant_history.h"

#include <algorithm>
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

AllocationLoss GetLastLoss(const proto::Allocation& allocation) {
  return {allocation.tenant_id(), allocation.id(),           allocation.spec().name(),
          allocation.epoch(),     allocation.loss_unix_ms(), allocation.loss_reason()};
}

TenantHistory::Baseline TenantHistory::ReadBaseline(const FleetView& view,
                                                    const Baseline* previous) {
  Baseline baseline{view.time};
  for (const proto::Allocation& allocation : view.allocations->allocations()) {
    AllocationCounters& entry = baseline.allocations[allocation.id()];
    if (allocation.has_counters()) {
      const proto::TrafficCounters& counters = allocation.counters();
      entry.counts = {counters.executed(), counters.throttled(), counters.faulted()};
    } else if (previous != nullptr) {
      const auto earlier = previous->allocations.find(allocation.id());
      entry.counts =
          earlier == previous->allocations.end() ? TenantActivity() : earlier->second.counts;
    }
    entry.epoch = allocation.epoch();
  }
  for (const proto::SwitchStatus* status : ListSwitches(view)) {
    baseline.residence_counts[status->spec().id()].assign(status->residence_counts().begin(),
                                                          status->residence_counts().end());
  }
  return baseline;
}

void TenantHistory::AddDifferences(const FleetView& view, const Baseline& start,
                                   const Baseline& end, ActivityInterval& interval) {
  absl::flat_hash_map<uint32_t, uint32_t> delays_us;
  for (const auto& [switch_id, counts] : start.residence_counts) {
    if (const auto later = end.residence_counts.find(switch_id);
        later != end.residence_counts.end()) {
      delays_us[switch_id] = GetDelayP99Us(counts, later->second);
    }
  }
  for (const proto::Allocation& allocation : view.allocations->allocations()) {
    const auto entry = start.allocations.find(allocation.id());
    const AllocationCounters earlier =
        entry == start.allocations.end() ? AllocationCounters{TenantActivity(), 1} : entry->second;
    if (allocation.epoch() > earlier.epoch) interval.losses.push_back(GetLastLoss(allocation));
    const std::optional<TenantActivity>& counts = end.allocations.at(allocation.id()).counts;
    if (!earlier.counts || !counts) continue;
    const TenantActivity difference = SubtractCounts(*counts, *earlier.counts);
    if (difference.executed + difference.throttled + difference.faulted == 0) continue;
    TenantActivity& sum = interval.tenants[allocation.tenant_id()];
    sum.executed += difference.executed;
    sum.throttled += difference.throttled;
    sum.faulted += difference.faulted;
    sum.switch_delay_us = std::max(sum.switch_delay_us, delays_us[allocation.switch_id()]);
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
  ActivityInterval interval{baseline_->time, view.time};
  if (!history.intervals_.empty() &&
      baseline_->time - history.intervals_.back()->start_time < min_duration) {
    interval = *history.intervals_.back();
    interval.end_time = view.time;
    history.intervals_.pop_back();
  }
  AddDifferences(view, *baseline_, *history.baseline_, interval);
  history.intervals_.push_back(std::make_shared<ActivityInterval>(std::move(interval)));
  return history;
}

}  // namespace capsule::monitor
