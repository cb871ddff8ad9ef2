// The choice of a switch for one demand, which the plans of planner.h are made of.
#pragma once

#include <optional>
#include <vector>

#include "placement/planner.h"

namespace capsule::placement {

// Rates below this do not influence placement.
inline constexpr double kNegligiblePacketsPerS = 10'000;
// Rebalancing starts above this multiple of the mean load.
inline constexpr double kRebalanceThreshold = 1.25;

uint32_t SumBlocks(const Demand& demand);

// Whether the constraints of `demand` allow `candidate`.
bool IsEligible(SwitchId id, const SwitchMemory& candidate, const Demand& demand);

// Of the fleet, a switch or a resident.
double GetLoad(const auto& subject, LoadMetric metric) {
  return metric == LoadMetric::kPacketRate ? subject.packets_per_s : subject.core_share;
}

double ComputeMeanLoad(const FleetMemory& memory, LoadMetric metric);

// The best switch, other than `excluded`, that has room for the whole of `demand`. One that a move
// from `excluded` has failed to reach, or an unstable one, is the last choice.
std::optional<SwitchId> ChooseSwitch(const FleetMemory& memory, const Demand& demand,
                                     std::optional<SwitchId> excluded);

// `demand` must fit on the switch.
BlockLayout FitNewLayout(const FleetMemory& memory, SwitchId switch_id, const Demand& demand);

}  // namespace capsule::placement
