// Starts the shrinks of elastic allocations. A shrink drops keys, and nobody is told which.
#pragma once

#include <span>

#include "ledger/ledger_state.h"

namespace capsule::allocator {

// Starts a shrink of the idle `record` to MakeElasticTables(word_count), unless it is no larger.
// Returns whether it has.
bool StartElasticShrink(LedgerState& state, Record record, uint64_t word_count);

// The same, to the largest size within `block_counts`, which has one count for each array.
bool StartShrinkToBlocks(LedgerState& state, const Record& record,
                         std::span<const uint32_t> block_counts);

}  // namespace capsule::allocator
