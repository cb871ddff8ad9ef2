// Keeps the choice of a switch for one allocation from taking the only room of others that need a
// switch too. A pure function of the free memory.
#pragma once

#include <optional>
#include <vector>

#include "placement/trial_memory.h"

namespace capsule::placement {

// An assignment has at most this many allocations.
inline constexpr size_t kMaxAssignedCount = 16;

// `plan` is for `mover`. Returns another if `plan` leaves no room for all of the largest `others`,
// and that one does. Adds to `work_count` as PlanRoom does.
std::optional<Plan> CorrectAssignment(const FleetMemory& memory, const Mover& mover,
                                      const Plan& plan, std::vector<Mover> others,
                                      uint64_t& work_count);

}  // namespace capsule::placement
