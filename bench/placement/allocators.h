// The allocators under comparison, reduced to bookkeeping.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "placement/consolidation.h"

namespace capsule::placement {

struct Outcome {
  bool granted = false;
  bool requester_moved = false;
  uint32_t moved_neighbor_count = 0;
  uint64_t copied_block_count = 0;
};

class Allocator {
 public:
  virtual ~Allocator() = default;

  // Creates or resizes. A refusal changes nothing.
  virtual Outcome SetSize(AllocationId id, const std::vector<uint32_t>& block_counts) = 0;
  virtual void Remove(AllocationId id) = 0;
  // Makes at most one background move. Returns the number of blocks copied.
  virtual uint64_t Consolidate(const ConsolidationPolicy& /*policy*/) { return 0; }
};

using RefusalObserver = std::function<void(const FleetMemory&, AllocationId,
                                           const std::vector<uint32_t>& block_counts)>;

// The production planner.
std::unique_ptr<Allocator> MakeBlockMapAllocator(uint32_t switch_count,
                                                 uint32_t spread_min_free_blocks,
                                                 bool may_move_neighbor,
                                                 RefusalObserver on_refusal = nullptr);

// Each array is one range of one stage. With `compacts`, neighbors slide to merge holes.
std::unique_ptr<Allocator> MakeContiguousAllocator(uint32_t switch_count, bool compacts);

}  // namespace capsule::placement
