// An allocation for the fuzz targets, surrounded by words that no input may read or change.
#pragma once

#include <algorithm>

#include "pipeline/test_switch.h"

namespace capsule::fuzz {

inline constexpr uint32_t kArrayCount = 4;
inline constexpr uint32_t kRowCount = 100;
inline constexpr Word kCanary = 0xc0ffee00'decafbad;

// The allocation owns the first kRowCount words of block 1 of its stages.
inline pipeline::Bounds MakeBounds() { return pipeline::MakeBounds(1, kArrayCount, kRowCount, 1); }

// Calls `function` on every word around the allocation.
template <typename Function>
void VisitForeignWords(pipeline::Memory& memory, Function function) {
  for (uint32_t stage = 0; stage <= kArrayCount; ++stage) {
    for (uint32_t index = 0; index < 3; ++index) {
      const size_t own_count = stage < kArrayCount && index == 1 ? kRowCount : 0;
      std::ranges::for_each(memory.GetBlock(stage * kBlocksPerStage + index).subspan(own_count),
                            function);
    }
  }
}

}  // namespace capsule::fuzz
