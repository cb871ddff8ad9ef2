// Simulates the other channels of a busy event loop.
#pragma once

#include "port/event_loop_policy.h"

namespace capsule::port {

inline void MakeThreadBusy(TimePoint now) {
  EventLoopPolicy policy;
  policy.Enable();
  for (int count = 0; count < 1000; ++count) policy.EndPoll(now, /*has_completions=*/true);
}

}  // namespace capsule::port
