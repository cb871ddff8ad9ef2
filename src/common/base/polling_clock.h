// A cheaper clock for a thread that polls many sockets in turn.
#pragma once

#include "base/timing.h"

namespace capsule {

// Returns a value of Clock::now() that is at most about `max_age_cycles` old. Clock::now() waits
// for all earlier instructions, so the cache misses before and after it could not overlap.
inline TimePoint ReadCachedClock([[maybe_unused]] uint64_t max_age_cycles) {
#ifdef __x86_64__
  thread_local struct {
    uint64_t cycles;
    TimePoint time;
  } last;
  const uint64_t cycles = __builtin_ia32_rdtsc();
  if (cycles - last.cycles >= max_age_cycles) last = {cycles, Clock::now()};
  return last.time;
#else
  return Clock::now();
#endif
}

// At most about a microsecond old.
inline TimePoint ReadPollingClock() { return ReadCachedClock(4096); }

// At most about 25 us old. For the start of a timeout that each capsule needs: a capsule takes
// nearly a microsecond, so ReadPollingClock would read the clock for most of them.
inline TimePoint ReadCoarseClock() { return ReadCachedClock(65'536); }

}  // namespace capsule
