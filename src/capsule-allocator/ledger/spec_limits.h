// Bounds the bytes of allocation specs, all of which every allocator holds in memory.
#pragma once

#include "ledger/ledger_state.h"

namespace capsule::allocator {

// RESOURCE_EXHAUSTED if storing `record` would lengthen the specs of its tenant or of the fleet
// beyond their limit. A drain or a stored ledger can exceed the limits.
absl::Status CheckSpecBytes(const LedgerState& state, const Record& record);

}  // namespace capsule::allocator
