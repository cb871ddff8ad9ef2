// Measures how long capsules stay in the switches, from the histograms in the fleet's status.
#pragma once

#include <span>
#include <vector>

#include "capsule/client.h"
#include "loadgen/run_state.h"

namespace capsule::loadgen {

// Returns at the end of the run, with the p99 of each phase and then of the whole run. Each is the
// upper bound of a bucket, or 0 for a period in which none of `switches` reported traffic.
std::vector<double> MeasureResidenceP99Us(const RunState& state, Client& client,
                                          std::span<const SwitchRegistration> switches);

}  // namespace capsule::loadgen
