#include "launcher/core_balancer.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "cli_limits/limits.h"

namespace capsule {
namespace {

// Waits do not resolve a lower utilization.
constexpr double kMinUtilization = 0.5;
// While every core is below this, the costs return to 1.
constexpr double kHighUtilization = 0.75;
// The weights of a new measurement and of that return, in each update.
constexpr double kMeasurementWeight = 0.7;
constexpr double kDecayWeight = 0.02;
// A core whose switches hardly wait may still be busy, so its rate must count too.
constexpr double kMaxCost = 1.6;
// Relative to the mean load: how far above it the busiest core may be, and the least that a change
// must take from that core.
constexpr double kMaxImbalance = 0.04;
constexpr double kMinGain = 0.02;

double ComputeMean(std::span<const double> values) {
  return std::reduce(values.begin(), values.end()) / values.size();
}

}  // namespace

CoreBalancer::CoreBalancer(size_t switch_count, size_t core_count)
    : costs_(core_count, 1), utilizations_(core_count) {
  for (size_t index = 0; index < switch_count; ++index) {
    core_indexes_.push_back(index * core_count / switch_count);
  }
}

void CoreBalancer::Rebalance(std::span<const SwitchLoad> loads) {
  UpdateCosts(loads);
  for (size_t count = 0; count < loads.size() && RelieveBusiestCore(loads); ++count) {
  }
}

void CoreBalancer::UpdateCosts(std::span<const SwitchLoad> loads) {
  std::vector<double> measured_costs;
  bool has_unused_core = false;
  for (size_t core = 0; core < costs_.size(); ++core) {
    SwitchLoad total;
    int active_count = 0;
    for (size_t index = 0; index < loads.size(); ++index) {
      if (core_indexes_[index] != core || loads[index].capsules_per_s == 0) continue;
      total.capsules_per_s += loads[index].capsules_per_s;
      total.turn_count += loads[index].turn_count;
      total.wait_duration += loads[index].wait_duration;
      ++active_count;
    }
    const double idle_fraction = active_count < 2 ? 1
                                                  : (active_count - 1.0) * total.turn_count *
                                                        kFixedTurnDuration /
                                                        std::max(total.wait_duration, Duration(1));
    utilizations_[core] = std::max(1 - idle_fraction, kMinUtilization);
    has_unused_core |= total.turn_count == 0;
    measured_costs.push_back(utilizations_[core] / std::max(total.capsules_per_s, 1.0));
  }
  const bool has_busy_core = std::ranges::max(utilizations_) >= kHighUtilization;
  const double mean_cost = ComputeMean(measured_costs);
  for (size_t core = 0; core < costs_.size(); ++core) {
    costs_[core] =
        has_busy_core && !has_unused_core
            ? std::lerp(costs_[core], measured_costs[core] / mean_cost, kMeasurementWeight)
            : std::lerp(costs_[core], 1, kDecayWeight);
    costs_[core] = std::clamp(costs_[core], 1 / kMaxCost, kMaxCost);
  }
}

bool CoreBalancer::RelieveBusiestCore(std::span<const SwitchLoad> loads) {
  std::vector<double> core_loads(costs_.size());
  for (size_t index = 0; index < loads.size(); ++index) {
    core_loads[core_indexes_[index]] += loads[index].capsules_per_s * costs_[core_indexes_[index]];
  }
  const size_t busiest = std::ranges::max_element(core_loads) - core_loads.begin();
  const double mean_load = ComputeMean(core_loads);
  if (core_loads[busiest] <= mean_load * (1 + kMaxImbalance)) return false;

  struct Change {
    size_t switch_index;
    size_t core;
    std::optional<size_t> exchanged_index;
  };
  std::optional<Change> best;
  double best_peak = core_loads[busiest] - mean_load * kMinGain;
  const auto consider = [&](const Change& change) {
    const double shift =
        loads[change.switch_index].capsules_per_s -
        (change.exchanged_index ? loads[*change.exchanged_index].capsules_per_s : 0);
    const double peak = std::max(core_loads[busiest] - shift * costs_[busiest],
                                 core_loads[change.core] + shift * costs_[change.core]);
    if (peak >= best_peak) return;
    best_peak = peak;
    best = change;
  };
  // Rates are up to a second old, so they alone must not make the numbers of switches uneven.
  const auto can_take_switch = [&](size_t core) {
    return (utilizations_[busiest] >= kHighUtilization && utilizations_[core] < kHighUtilization) ||
           std::ranges::count(core_indexes_, core) < std::ranges::count(core_indexes_, busiest);
  };
  for (size_t own = 0; own < loads.size(); ++own) {
    if (core_indexes_[own] != busiest) continue;
    for (size_t core = 0; core < costs_.size(); ++core) {
      if (can_take_switch(core)) consider({own, core, std::nullopt});
    }
    for (size_t other = 0; other < loads.size(); ++other)
      consider({own, core_indexes_[other], other});
  }
  if (!best) return false;
  core_indexes_[best->switch_index] = best->core;
  if (best->exchanged_index) core_indexes_[*best->exchanged_index] = busiest;
  return true;
}

}  // namespace capsule
