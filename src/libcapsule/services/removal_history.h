// The backend indexes whose known pins (see known_pins.h) a removal has made invalid.
//
// A reply does not show whether its pin is older than a removal, so such an index stays invalid for
// the rest of the epoch. Like the pins, the history is shared within a process. Thread-safe.
#pragma once

#include "capsule/allocation.h"

namespace capsule::services {

// From now on, every record of the allocation `info.id` updates its history.
void TrackRemovals(const AllocationInfo& info);
// Also true if the history is of another epoch than `epoch`.
bool MayHaveBeenRemoved(AllocationId id, uint32_t epoch, uint32_t backend);

}  // namespace capsule::services
