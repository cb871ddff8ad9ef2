#pragma once

#include <ctime>

namespace capsule::bench {

// `clock` is the CPU-time clock of a thread or a process.
inline double GetCpuSeconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

}  // namespace capsule::bench
