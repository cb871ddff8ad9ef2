// One capsule's access to memory. Every word that a capsule reads or writes is checked and
// translated here. Part of the interpreter.
#pragma once

#include <functional>
#include <tuple>

#include "base/words.h"
#include "pipeline/memory.h"
#include "pipeline/operations.h"
#include "pipeline/published_bounds.h"

namespace capsule::pipeline {

enum class AccessStatus : uint8_t {
  kDone,
  kIndexFault,
  kRepeatFault,
  // The next word is in a stage that is not open.
  kSuspended,
};

// A word that a capsule may access now.
struct CheckedWord {
  void Store(Word new_value) const {
    if (bounds.track_writes && value != new_value) [[unlikely]] {
      memory.MarkDirty(block, row % kBlockWords);
    }
    value = new_value;
  }

  // Executes an opcode from kSwap on, with its three sources after the index. Returns its result.
  template <isa::Opcode kOpcode>
  Word Update(Word a, Word b, Word c) const {
    constexpr size_t kIndex = static_cast<size_t>(kOpcode) - operations::kFirstUpdateOpcode;
    const Word old_value = value;
    const Word new_value = std::get<kIndex>(operations::kUpdates)(old_value, a, b, c);
    Store(new_value);
    return kOpcode == isa::Opcode::kAddFetch ? new_value : old_value;
  }

  Memory& memory;
  const PublishedBounds& bounds;
  BlockNumber block;
  uint32_t row;
  Word& value = memory.GetWord(block, row % kBlockWords);
};

// A row as the program computed it.
struct UncheckedRow {
  // Calls `visit(word)` if the word of `array` is in range and in an open stage.
  template <typename Visitor>
  [[gnu::always_inline]] AccessStatus AccessWord(size_t array, Visitor visit) const {
    if (row >= bounds.arrays[array].row_count) [[unlikely]] {
      return AccessStatus::kIndexFault;
    }
    const BlockNumber block = bounds.GetRowBlocks(row)[array];
    if (block >= block_limit) [[unlikely]] {
      return AccessStatus::kSuspended;
    }
    visit(CheckedWord{memory, bounds, block, static_cast<uint32_t>(row)});
    return AccessStatus::kDone;
  }

  // `read` or `write` of `count` arrays, with registers that are `kStride` words apart. It can be
  // suspended between any two words, and `repeat_offset` then holds the number of those passed.
  template <bool kIsWrite, size_t kStride>
  [[gnu::always_inline]] AccessStatus TransferWords(uint32_t array, uint32_t count, Word* registers,
                                                    uint8_t& repeat_offset) const {
    const uint32_t later_arrays = ((1U << count) - 2) << array;
    if ((later_arrays & ~bounds.arrays[array].table_arrays) != 0) [[unlikely]] {
      return AccessStatus::kRepeatFault;
    }
    if (row >= bounds.arrays[array].row_count) [[unlikely]] {
      return AccessStatus::kIndexFault;
    }
    const BlockNumber* blocks = bounds.GetRowBlocks(row) + array;
    size_t index = std::exchange(repeat_offset, 0);
    // The common case: adjacent words in open stages.
    if (!kIsWrite && index == 0 && blocks[count - 1] < block_limit &&
        (later_arrays & ~GetRowShape(blocks - array).adjacent_arrays) == 0) {
      CopyStridedWords<1, kStride>(&memory.GetWord(blocks[0], row % kBlockWords), count, registers);
      return AccessStatus::kDone;
    }
    for (; index < count; ++index) {
      if (blocks[index] >= block_limit) [[unlikely]] {
        repeat_offset = index;
        return AccessStatus::kSuspended;
      }
      const CheckedWord word{memory, bounds, blocks[index], static_cast<uint32_t>(row)};
      if constexpr (kIsWrite) {
        word.Store(registers[index * kStride]);
      } else {
        registers[index * kStride] = word.value;
      }
    }
    return AccessStatus::kDone;
  }

  Memory& memory;
  const PublishedBounds& bounds;
  Word row;
  // The first block of the first stage that is not open.
  uint32_t block_limit = UINT32_MAX;
};

}  // namespace capsule::pipeline
