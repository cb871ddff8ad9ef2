// A cheaper clock for a thread that polls many sockets in turn.
#pragma once

#include "base/timing.h"

namespace capsule {

// Returns a value of Clock::now() that is at most about a microsecond old. Clock::now() waits for
// all earlier instructions, so the cache misses of consecutive polls could not overlap.
inline TimePoint ReadPollingClock() {
#ifdef __x86_64__
  constexpr uint64_t kMaxAgeCycles = 4096;
  thread_local struct {
    uint64_t cycles;
    TimePoint time;
  } last;
  const uint64_t cycles = __builtin_ia32_rdtsc();
  if (cycles - last.cycles >= kMaxAgeCycles) last = {cycles, Clock::now()};
  return last.time;
#else
  return Clock::now();
#endif
}

}  // namespace capsule
