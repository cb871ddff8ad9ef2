// Chooses the elastic residents that shrink for the reservations of a switch. A pure function.
#pragma once

#include <vector>

#include "placement/fleet_memory.h"

namespace capsule::placement {

struct Shrink {
  AllocationId allocation_id = 0;
  // What each array keeps.
  std::vector<uint32_t> block_counts;
};

// Frees `missing_counts` from the largest surpluses first, and stops as soon as those blocks are
// free. The number of shrinks is bounded, so a later call may have to free the rest.
std::vector<Shrink> PlanShrinks(const FleetMemory& memory, SwitchId switch_id,
                                StageCounts missing_counts);

}  // namespace capsule::placement
