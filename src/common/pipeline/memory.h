// The register arrays of all stages, addressed by block, and the record of which words changed.
//
// The stages are interleaved: word w of block index b lies side by side for all the stages. A row
// whose arrays have the same block index therefore fills 3 cache lines instead of 20. Any other
// layout is as correct, and slower. See journal/interpreter.md.
#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "capsule/limits.h"
#include "pipeline/block_words.h"

namespace capsule::pipeline {

// stage * kBlocksPerStage + index, as in proto::BlockMap.
using BlockNumber = uint16_t;

// Bit i % 64 of element i / 64 stands for word i of a block.
using DirtyMask = std::array<uint64_t, kBlockWords / 64>;

// Starts zeroed. Pages become resident on first use. Not thread-safe.
class Memory {
 public:
  Memory();
  Memory(const Memory&) = delete;
  Memory& operator=(const Memory&) = delete;
  ~Memory();

  // Faults every page in now, as huge pages where possible, so that no capsule waits for one.
  void MakeResident();

  // Every method requires block < kBlocksPerSwitch.
  Word& GetWord(BlockNumber block, uint32_t offset) const {
    const size_t number = block;
    return words_[(number % kBlocksPerStage * kBlockWords + offset) * kStageCount +
                  number / kBlocksPerStage];
  }
  BlockWords GetBlock(BlockNumber block) const { return {&GetWord(block, 0), kBlockWords}; }

  // Capsules mark the words that they change while Bounds::track_writes is set. Writing through
  // GetBlock marks nothing.
  void MarkDirty(BlockNumber block, uint32_t offset) {
    dirty_masks_[block][offset / 64] |= uint64_t{1} << (offset % 64);
  }
  const DirtyMask& GetDirtyMask(BlockNumber block) const { return dirty_masks_[block]; }
  // Returns the marks of `block` and clears them.
  DirtyMask TakeDirtyMask(BlockNumber block) { return std::exchange(dirty_masks_[block], {}); }

 private:
  void* mapping_;
  Word* words_;
  DirtyMask* dirty_masks_;
};

}  // namespace capsule::pipeline
