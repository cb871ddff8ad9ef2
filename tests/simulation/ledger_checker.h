// Checks P2 on the contents of the store.
#pragma once

#include "simulation/world.h"

namespace capsule::simulation {

// Reports a block that the ledger grants twice, and a broken rack group or quota. Returns the
// number of granted blocks.
size_t CheckGrantedBlocks(World& world);

}  // namespace capsule::simulation
