// Ages a fleet by growth: the number of tenants stays fixed, and they grow whenever the fleet is
// below its target utilization, however many growths are refused.
#pragma once

#include "placement/consolidation.h"
#include "placement/trace.h"

namespace capsule::placement {

// Of the joins and growths after the first quarter of the requests.
struct GrowthResult {
  uint64_t request_count = 0;
  uint64_t refusal_count = 0;
  // The blocks that the granted requests have added.
  uint64_t added_block_count = 0;
  uint64_t foreground_copied_block_count = 0;
  uint64_t background_copied_block_count = 0;
  // Background moves after the last request, until none was planned.
  uint64_t settling_move_count = 0;
};

// The first tenants fill 60% of the fleet, or `options.target_utilization` if that is less. One
// background move may follow every `requests_per_move` requests.
GrowthResult SimulateGrowth(const TraceOptions& options, const ConsolidationPolicy& policy,
                            uint32_t requests_per_move);

}  // namespace capsule::placement
