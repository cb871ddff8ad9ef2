// The variants of the program that pins a load balancer's flows. The first argument of each is the
// flow's hash.
#pragma once

#include <chrono>
#include <optional>

#include "capsule/program.h"

namespace capsule::services {

// The second way uses bits of the flow hash that select neither the first row nor the pool slot.
inline constexpr int kSecondHashShift = 22;

// Forwards to the flow's backend. While the switch lacks the pool, it forwards to
// `fallback_backend` without pinning the flow.
const Program& GetForwardProgram(std::chrono::microseconds idle_timeout,
                                 std::optional<uint32_t> fallback_backend = std::nullopt);
// Replies with the words that a backend would return.
// The last result is the flow's word of the pool, which has the pool's generation.
inline constexpr size_t kLookupResultCount = 4;
const Program& GetLookupProgram(std::chrono::microseconds idle_timeout);
// Pins a flow to a given backend, and has the results of GetLookupProgram. The further arguments:
//
// new_backend
// lifetime_us           The pin lasts at least this long.
// claim_lifetime_us     The same for its row in the second way. A capsule can shorten that, so it
//                       must also cover a pin that is kept.
// min_kept_lifetime_us  An existing pin that lasts at least this long keeps its backend.
// next_generation       A pool of this or a later generation may have removed new_backend. Under
//                       it an existing pin is kept, and a missing one is reported but not stored.
const Program& GetPinProgram();

// GetForwardProgram, but a flow without a pin gets `backend`. That does not apply if the switch has
// a later pool than that of `metadata_version`, which may have removed it.
const Program& GetRestoringProgram(std::chrono::microseconds idle_timeout, uint32_t backend,
                                   uint64_t metadata_version);

}  // namespace capsule::services
