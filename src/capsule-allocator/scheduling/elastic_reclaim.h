// Takes back the memory that elastic allocations hold above their minimums, for a guaranteed
// request or a relocation that has found no room. A shrink drops keys, so none starts before the
// whole request has a plan.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "scheduling/placer.h"

namespace capsule::allocator {

// Pure. Decides as the request itself would in that memory, and returns a plan for each shard, or
// one for any other request.
using RequestPlanner =
    absl::FunctionRef<absl::StatusOr<std::vector<placement::Plan>>(const placement::FleetMemory&)>;

// `planner` is refused in the current memory, for `requester`. If it would succeed with every
// elastic allocation at its minimum, starts the shrinks that its plans need, and returns an
// allocation whose change must end before the next attempt. Otherwise changes nothing.
std::optional<AllocationId> ReclaimForPlans(LedgerState& state, const Record& requester,
                                            RequestPlanner planner);
// The same for a request with one plan.
std::optional<AllocationId> ReclaimElasticMemory(LedgerState& state, const Record& requester,
                                                 Planner planner);

// The same for the idle `record`, which is lost or must leave its switch. Returns whether a later
// attempt may find room.
bool ReclaimForRelocation(LedgerState& state, const Record& record,
                          const placement::Demand& demand);

// For the idle `record`, which no move of other allocations can make room for. Shrinks it if such
// moves could at a smaller size, and returns whether it has.
bool ShrinkForFurtherMoves(LedgerState& state, const Record& record);

// Starts a shrink of the idle `record` to MakeElasticTables(word_count), unless it is no larger.
// Returns whether it has.
bool StartElasticShrink(LedgerState& state, Record record, uint64_t word_count);

}  // namespace capsule::allocator
