// A PoolUpdate trusts the generation that the switch records as complete. A load can bring another
// balancer's pool, with an equal or higher generation, and a clear during an update can erase
// slots.
#pragma once

#include <absl/status/status.h>

#include "capsule/channel.h"

namespace capsule::services {

// Lowers the words of such a pool, so that the next PoolUpdate writes the stored one. Changes
// nothing unless the allocators confirm the handle's record. Blocks. `channel` must have no pending
// capsule, and has none after a success.
absl::Status RepairPool(const Allocation& allocation, Channel& channel);

}  // namespace capsule::services
