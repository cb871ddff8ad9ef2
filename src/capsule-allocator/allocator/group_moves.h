// Moves for a member of a rack group that the other members leave no switch for.
#pragma once

#include "allocator/cell_state.h"

namespace capsule::allocator {

// Moves the affinity group of `record` to one rack that has room for all members. The moves start
// together, so that no request takes the room between them. Returns false if no rack will do, and
// true, with nothing started, while a member is busy.
bool MoveAffinityGroup(CellState& state, const Record& record);

// The same for a group that is in several racks, which may also return to a draining switch.
bool ReuniteAffinityGroup(CellState& state, const Record& record);

// Takes the first step toward freeing, for `record`, a rack that another member of its
// anti-affinity group holds. Returns as MoveAffinityGroup.
bool VacateRack(CellState& state, const Record& record);

}  // namespace capsule::allocator
