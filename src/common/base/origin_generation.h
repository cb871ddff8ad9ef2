// The values of AllocationSpec.origin_generation that name no origin.
#pragma once

#include <cstdint>

namespace capsule {

inline constexpr uint64_t kNoOriginGeneration = 0;
// Set by a recovery, whose store may have lost the record of the latest origin.
inline constexpr uint64_t kUnknownOriginGeneration = 1;

}  // namespace capsule
