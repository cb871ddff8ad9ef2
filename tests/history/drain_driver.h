// The operator who drains switches while the tenants work.
#pragma once

#include <random>
#include <stop_token>

#include "history/recording.h"

namespace capsule::history {

// Drains a random switch or cell, waits until it is empty, and adds it again, until `stop`.
void RunDrains(const std::stop_token& stop, Recording& recording, std::mt19937_64 random);

}  // namespace capsule::history
