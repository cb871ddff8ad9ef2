// Visits the blocks of an allocation across slices: table by table, and within a table all the
// blocks of the same rows together, because they share cache lines.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "pipeline/bounds.h"

namespace capsule::memory {

// `bounds` must have the same blocks and row counts in every call of one traversal.
struct BlockCursor {
  uint32_t array = 0;
  // A multiple of kBlockWords.
  uint32_t first_row = 0;

  bool IsAtEnd(const pipeline::Bounds& bounds) const {
    return array == bounds.blocks->array_count();
  }

  // These require !IsAtEnd(bounds).
  pipeline::BlockNumber GetBlock(const pipeline::Bounds& bounds) const {
    return bounds.blocks->GetRowBlocks(first_row)[array];
  }
  // Excludes the words past the last row.
  pipeline::BlockWords GetWords(pipeline::Memory& memory, const pipeline::Bounds& bounds) const {
    return memory.GetBlock(GetBlock(bounds))
        .first(std::min(kBlockWords, GetRowCount(bounds) - first_row));
  }
  void MoveToNextBlock(const pipeline::Bounds& bounds) {
    const uint32_t table = bounds.blocks->GetTable(array);
    if (++array < bounds.blocks->GetEndArray(table)) return;
    first_row += kBlockWords;
    if (first_row < bounds.row_counts[table]) {
      array = bounds.blocks->GetFirstArray(table);
    } else {
      first_row = 0;
    }
  }
  uint32_t GetRowCount(const pipeline::Bounds& bounds) const {
    return bounds.row_counts[bounds.blocks->GetTable(array)];
  }
};

}  // namespace capsule::memory
