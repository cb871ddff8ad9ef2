// Churn traces that do not depend on an allocator, so that every allocator replays the same one.
#pragma once

#include <cstdint>
#include <vector>

#include "capsule/limits.h"

namespace capsule::placement {

enum class SizeDistribution : uint8_t { kLognormal, kPareto, kBimodal };

struct TraceOptions {
  SizeDistribution distribution = SizeDistribution::kLognormal;
  uint32_t switch_count = 48;
  // Of a joining tenant: 700 of them fill 48 switches to 80%.
  uint32_t mean_words = 72'000;
  // Requested words over capacity, if nothing were refused.
  double target_utilization = 0.9;
  uint32_t max_row_count = kStageWords;
  uint32_t request_count = 60'000;
  uint64_t seed = 1;
};

// Sets a tenant's size: a join if it holds nothing, a leave if `row_counts` is empty.
struct TraceRequest {
  AllocationId id = 0;
  bool is_join = false;
  // For each array.
  std::vector<uint32_t> row_counts;
};

std::vector<TraceRequest> GenerateTrace(const TraceOptions& options);

uint64_t SumRows(const std::vector<uint32_t>& row_counts);

}  // namespace capsule::placement
