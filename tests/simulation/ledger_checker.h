// Checks P2 on the contents of the store.
#pragma once

#include "simulation/world.h"

namespace capsule::simulation {

// Reports a block that the ledger grants twice, and returns the number of granted blocks.
size_t CheckGrantedBlocks(World& world);

// Whether the deletion of an allocation that was last seen as `allocation` is committed. The change
// batches cannot tell, because a leader may die between a commit and its batch.
bool IsDeleted(World& world, const proto::Allocation& allocation);

}  // namespace capsule::simulation
