// Gives a rack that was added its share of the allocations. The allocator itself moves an
// allocation only for a drain, for lack of memory or away from an overloaded switch.
#pragma once

#include "capsule/client.h"

namespace capsule::cli {

// Moves allocations from the fullest switches to those of `rack`, until these hold the mean or no
// move evens out the memory. `switches` is the whole fleet. Returns the number of moves.
absl::StatusOr<uint32_t> FillRack(Client& client, const std::vector<SwitchInfo>& switches,
                                  uint32_t rack);

}  // namespace capsule::cli
