// Draws elastic allocations, and checks the sizes that the allocator gives them.
#pragma once

#include <string>

#include "simulation/world.h"

namespace capsule::simulation {

// Adds an elastic table after the direct one of `spec`, whose blocks its resizes relocate.
void AddElasticTable(Random& random, proto::AllocationSpec& spec);

// Without the row counts that the allocator chooses.
proto::AllocationSpec ResetToMinimum(proto::AllocationSpec spec);

// With no fault and no request pending. `list` has layouts. Describes an allocation that is outside
// its bounds or above its desire, or that waits for memory which could be reclaimed. Otherwise
// empty.
std::string FindElasticExcess(proto::AllocationList list, proto::CellStatus status);

}  // namespace capsule::simulation
