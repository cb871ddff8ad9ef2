#pragma once

#include <stop_token>

#include "history/recording.h"

namespace capsule::history {

// Opens every live allocation through a Client of its own, records its notices and adopts new
// epochs. Sends and records `capsules_per_s` capsules until `stop` is requested; 0 makes it idle.
void RunLibraryClient(const std::stop_token& stop, Recording& recording, uint32_t client_id,
                      uint32_t capsules_per_s, std::mt19937_64 random);

}  // namespace capsule::history
