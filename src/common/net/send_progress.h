// Tells the sender of a TLS message whether it is still in transit.
#pragma once

#include <atomic>

#include "base/timing.h"

namespace capsule {

// The bus's thread writes it, and any thread may read it.
struct SendProgress {
  // The recipient's host has acknowledged bytes of the message, or of one ahead of it, after this
  // time. It stops advancing once the message has arrived or its connection has failed.
  std::atomic<TimePoint> time = Clock::now();
};

}  // namespace capsule
