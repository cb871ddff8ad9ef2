#include "launcher/switch_assignment.h"

#include <numeric>

namespace capsule {

SwitchAssignment::SwitchAssignment(uint32_t switch_count, uint32_t worker_count)
    : lane_counts_(worker_count) {
  for (uint32_t index = 0; index < switch_count; ++index) {
    const IndexRange workers = GetShare(index, switch_count, worker_count);
    owners_.push_back({workers, lane_counts_[workers.begin]});
    for (uint32_t worker = workers.begin; worker < workers.end; ++worker) ++lane_counts_[worker];
  }
}

std::optional<std::pair<uint32_t, uint32_t>> SwitchAssignment::Rebalance(
    std::span<const double> switch_loads, double tolerance) {
  if (owners_.size() <= lane_counts_.size()) return std::nullopt;
  std::vector<double> loads(lane_counts_.size());
  for (size_t index = 0; index < owners_.size(); ++index) {
    loads[owners_[index].workers.begin] += switch_loads[index];
  }
  const uint32_t busiest = std::ranges::max_element(loads) - loads.begin();
  const double mean_load = std::reduce(loads.begin(), loads.end()) / loads.size();
  if (loads[busiest] <= mean_load * (1 + tolerance)) return std::nullopt;

  // A smaller gain is not worth an exchange.
  double best_peak = loads[busiest] - mean_load * tolerance / 4;
  std::optional<std::pair<uint32_t, uint32_t>> best;
  for (uint32_t own = 0; own < owners_.size(); ++own) {
    if (owners_[own].workers.begin != busiest) continue;
    for (uint32_t other = 0; other < owners_.size(); ++other) {
      const double shift = switch_loads[own] - switch_loads[other];
      const double peak =
          std::max(loads[busiest] - shift, loads[owners_[other].workers.begin] + shift);
      if (peak >= best_peak) continue;
      best_peak = peak;
      best = {own, other};
    }
  }
  if (best) std::swap(owners_[best->first], owners_[best->second]);
  return best;
}

}  // namespace capsule
