// Takes back the memory that elastic allocations hold above their minimums, for a guaranteed
// request or a relocation that has found no room.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "scheduling/placer.h"

namespace capsule::allocator {

// `planner` is refused in the current memory, for `requester`. If it would succeed with every
// elastic allocation at its minimum, starts shrinks on the switches of that plan, and returns an
// allocation whose change must end before the next attempt. Otherwise changes nothing.
std::optional<AllocationId> ReclaimElasticMemory(
    LedgerState& state, const Record& requester,
    absl::FunctionRef<absl::StatusOr<placement::Plan>(const placement::FleetMemory&)> planner);

// The same for the idle `record`, which is lost or must leave its switch. It gives up its own
// surplus first. Returns whether a later attempt may find room.
bool ReclaimForRelocation(LedgerState& state, const Record& record,
                          const placement::Demand& demand);

// Starts a shrink of the idle `record` to MakeElasticTables(word_count), unless it is no larger.
// Returns whether it has.
bool StartElasticShrink(LedgerState& state, Record record, uint64_t word_count);

}  // namespace capsule::allocator
