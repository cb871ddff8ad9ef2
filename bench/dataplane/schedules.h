// Orders in which to interpret one batch of capsules. journal/interpreter.md compares them.
#pragma once

#include <cstdint>
#include <span>

#include "dataplane/scalar_interpreter.h"
#include "dataplane/traffic.h"

namespace capsule::bench {

inline constexpr size_t kBatchSize = 64;

struct Batch {
  std::span<const Request> requests;
  // By tenant ID.
  std::span<const uint32_t> accessed_arrays;
  Environment& environment;
};

// Each returns the number of wrong answers.

// Starts a capsule `window` - 1 capsules before it completes it. A window of 1 is packet-major.
// Requires a power of two up to kBatchSize.
size_t RunInterleaved(const Batch& batch, uint32_t window);
// Runs each stage for all the capsules before the next stage.
size_t RunStageMajor(const Batch& batch);
// Runs up to eight capsules of one tenant in the lanes of AVX-512 vectors.
size_t RunVectorized(const Batch& batch);
bool IsVectorizedSupported();

}  // namespace capsule::bench
