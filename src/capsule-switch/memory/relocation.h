// Orders the block copies of a resize so that the allocation serves between any two of them.
#pragma once

#include <memory>
#include <vector>

#include "capsule/types.pb.h"
#include "pipeline/bounds.h"

namespace capsule::memory {

struct BlockCopy {
  pipeline::BlockNumber source;
  pipeline::BlockNumber destination;
};

// Copy the blocks, then publish `blocks`, with no capsule in between.
struct RelocationStep {
  std::vector<BlockCopy> copies;
  std::shared_ptr<const pipeline::BlockTable> blocks;
};

// Returns the steps that take the block map entries which `before` and `after` both have from their
// old blocks to their new ones. The block table of each step has only those entries.
//
// Blocks bound for an earlier stage go first, from the first array to the last; then the others,
// from the last array to the first. Every block table on the way keeps the arrays in stage order,
// so relocation needs neither dirty tracking nor a pause. Requires ValidateResize(before, after).
std::vector<RelocationStep> PlanRelocation(const proto::Layout& before, const proto::Layout& after);

}  // namespace capsule::memory
