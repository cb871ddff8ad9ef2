// A file in memory through which switches tell their launcher how busy they are. CPU time cannot
// show that, because a packet thread under load polls.
#pragma once

#include <unistd.h>

#include <cstdint>

#include "base/file.h"
#include "base/timing.h"
#include "capsule/limits.h"

namespace capsule {

// The file is an array of these, indexed by switch ID.
struct LoadSample {
  TimePoint time;
  // Since the switch started.
  uint64_t executed_count = 0;
};

// Both ignore failures, which cost only the balance of the cores.
inline void WriteLoadSample(const FileDescriptor& file, SwitchId id, const LoadSample& sample) {
  std::ignore = pwrite(file.get(), &sample, sizeof(sample), id * sizeof(sample));
}

inline LoadSample ReadLoadSample(const FileDescriptor& file, SwitchId id) {
  LoadSample sample;
  std::ignore = pread(file.get(), &sample, sizeof(sample), id * sizeof(sample));
  return sample;
}

}  // namespace capsule
