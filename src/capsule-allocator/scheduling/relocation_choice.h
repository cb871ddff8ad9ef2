// Revises the switch and the blocks of one lost or draining allocation, for the sake of the others
// that need a switch too.
#pragma once

#include "ledger/ledger_state.h"
#include "placement/planner.h"

namespace capsule::allocator {

// `plan` is for `record`, which `demand` describes. Returns it, or one that leaves the other
// allocations of its draining switch, or the other lost ones, the room that `plan` would take.
// Without `may_search` it changes only the stages, which takes no search.
placement::Plan ReviseChoice(Context& context, const LedgerState& state, const Record& record,
                             const placement::Demand& demand, placement::Plan plan,
                             bool may_search);

}  // namespace capsule::allocator
