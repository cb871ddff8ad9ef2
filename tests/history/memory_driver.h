// A client that sends memory commands and capsules to one word, back to back.
#pragma once

#include "history/recording.h"

namespace capsule::history {

// Creates an allocation with the tenant's `options`, and moves it now and then.
void RunMemoryDriver(const std::stop_token& stop, Recording& recording,
                     const ClientOptions& options, std::mt19937_64 random);

}  // namespace capsule::history
