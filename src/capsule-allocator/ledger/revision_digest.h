// A digest of a set of allocations, by which a replica checks its copy against the leader's.
#pragma once

#include <cstdint>

#include "base/allocation_id.h"

namespace capsule::allocator {

// Does not depend on the order of the calls. Replicas of different releases compare the values.
class RevisionDigest {
 public:
  void Add(AllocationId id, uint64_t revision) { value_ += Mix(Mix(id) + revision); }
  void Remove(AllocationId id, uint64_t revision) { value_ -= Mix(Mix(id) + revision); }

  uint64_t value() const { return value_; }

 private:
  // The finalizer of SplitMix64.
  static uint64_t Mix(uint64_t word) {
    word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
    word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
    return word ^ (word >> 31);
  }

  uint64_t value_ = 0;
};

}  // namespace capsule::allocator
