// Keeps the control thread's bulk work from delaying a packet thread on the same core.
#pragma once

#include <algorithm>
#include <thread>

#include "base/timing.h"

namespace capsule::control {

// Call it between the steps of such work. Brief work never yields.
inline void YieldPeriodically() {
  constexpr Duration kYieldInterval = std::chrono::microseconds(150);
  // A longer gap between two calls starts new work. A longer yield shows a busy thread on the core.
  constexpr Duration kMaxGap = std::chrono::milliseconds(1);
  constexpr Duration kBusyCoreYieldInterval = std::chrono::milliseconds(20);
  thread_local TimePoint last_call_time;
  thread_local TimePoint next_yield_time;
  const TimePoint now = Clock::now();
  if (now - last_call_time > kMaxGap)
    next_yield_time = std::max(next_yield_time, now + kYieldInterval);
  last_call_time = now;
  if (now < next_yield_time) return;
  std::this_thread::yield();
  last_call_time = Clock::now();
  next_yield_time =
      last_call_time + (last_call_time - now > kMaxGap ? kBusyCoreYieldInterval : kYieldInterval);
}

}  // namespace capsule::control
