// Replays a trace on an allocator and counts the outcomes.
#pragma once

#include <compare>
#include <map>

#include "placement/allocators.h"
#include "placement/trace.h"

namespace capsule::placement {

struct Bucket {
  // Requested words held before the request, over capacity, rounded to the nearest percent.
  uint32_t utilization_percent = 0;
  // The request's largest array is at most 1/8 of a stage.
  bool has_small_arrays = false;

  auto operator<=>(const Bucket&) const = default;
};

// Of joins and growths.
struct Totals {
  uint64_t request_count = 0;
  uint64_t refusal_count = 0;
  uint64_t requester_move_count = 0;
  uint64_t moved_neighbor_count = 0;
  uint32_t max_moved_neighbor_count = 0;
  uint64_t copied_word_count = 0;

  void Add(const Totals& other);
};

using ReplayResult = std::map<Bucket, Totals>;

// The first quarter of the trace ages the allocator and is not counted. Requests of a tenant whose
// join was refused are skipped. Arrays are rounded up to `granularity_blocks`.
ReplayResult ReplayTrace(const TraceOptions& options, Allocator& allocator,
                         uint32_t granularity_blocks = 1);

}  // namespace capsule::placement
