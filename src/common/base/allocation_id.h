// The parts of an allocation ID, by which clients and replicas route calls.
#pragma once

#include <cstdint>

#include "capsule/limits.h"

namespace capsule {

// An allocation ID is the creating cell followed by a number of this many bits.
inline constexpr int kAllocationNumberBits = 48;

// The cell that created an allocation. It owns the allocation or keeps a forwarding record.
constexpr uint32_t GetCreatingCell(AllocationId allocation_id) {
  return static_cast<uint32_t>(allocation_id >> kAllocationNumberBits);
}

}  // namespace capsule
