// Fits one allocation into the stages of one switch.
//
// A fit divides the stages into consecutive ranges, one for each array in order. An array keeps the
// blocks that it already has in its range and takes the rest from the range's free blocks.
#pragma once

#include <optional>
#include <span>

#include "placement/block_layout.h"

namespace capsule::placement {

// Whether an allocation can reach `block_counts`. `current` is empty for a new allocation.
bool CanFit(const StageCounts& free_counts, std::span<const uint32_t> block_counts,
            const BlockLayout& current);

// Among all fits, returns one that relocates the fewest blocks of `current` and, after that, leaves
// the stages most level. Has a value exactly when CanFit is true.
std::optional<BlockLayout> FitLayout(const FreeBlocks& free_blocks,
                                     std::span<const uint32_t> block_counts,
                                     const BlockLayout& current);

// How many free blocks of each stage FitLayout takes. FitLayout also succeeds with only those.
// Requires CanFit.
StageCounts FitStageCounts(const StageCounts& free_counts, std::span<const uint32_t> block_counts,
                           const BlockLayout& current);

// Free blocks in the stages that the arrays of `former` had. Absent if a stage has too few.
std::optional<BlockLayout> FitSameStages(FreeBlocks free_blocks, const BlockLayout& former);

}  // namespace capsule::placement
