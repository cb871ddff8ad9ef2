// Prefetching of the rows that a group computes at ingress. Part of the interpreter.
//
// A word is two dependent cache misses away: its block map entry, then the word itself.
#pragma once

#include <cstdint>

#include "base/prefetch.h"
#include "pipeline/capsule_group.h"
#include "pipeline/memory.h"

namespace capsule::pipeline {

// Executes the `row` instruction at `index`, records its rows and prefetches their block map
// entries.
void ExecuteRowAtIngress(CapsuleGroup& group, isa::Instruction instruction, uint32_t index,
                         LaneMask lanes);

// Prefetches the words of `row` in the bit mask `arrays`, whose table has blocks for that row.
[[gnu::always_inline]] inline void PrefetchRow(const Memory& memory, const PublishedBounds& bounds,
                                               uint32_t row, uint32_t arrays) {
  const BlockNumber* blocks = bounds.GetRowBlocks(row);
  // Each run of aligned arrays lies in at most 3 cache lines.
  const uint32_t continuing_arrays = arrays & arrays << 1 & GetRowShape(blocks).aligned_arrays;
  uint32_t last_arrays = arrays & ~(continuing_arrays >> 1);
  for (uint32_t first_arrays = arrays ^ continuing_arrays; first_arrays != 0;
       first_arrays &= first_arrays - 1, last_arrays &= last_arrays - 1) {
    const size_t first_block = blocks[FindLowestBit(first_arrays)];
    const size_t distance = (blocks[FindLowestBit(last_arrays)] - first_block) / kBlocksPerStage;
    const Word* first_word = &memory.GetWord(first_block, row % kBlockWords);
    Prefetch(first_word);
    Prefetch(first_word + distance / 2);
    Prefetch(first_word + distance);
  }
}

// Prefetches the recorded rows and the first accesses of a group that has run ingress.
void PrefetchRows(const Memory& memory, const CapsuleGroup& group);

}  // namespace capsule::pipeline
