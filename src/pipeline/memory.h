// The register arrays of all stages, addressed by block, and the record of which words changed.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "capsule/limits.h"

namespace capsule::pipeline {

// stage * kBlocksPerStage + index, as in proto::BlockMap.
using BlockNumber = uint16_t;

// Bit i % 64 of element i / 64 stands for word i of a block.
using DirtyMask = std::array<uint64_t, kBlockWords / 64>;

// Starts zeroed. Pages become resident on first use. Not thread-safe.
class Memory {
 public:
  // One row is at the same offset in up to 20 blocks. With a stride of a power of two they would
  // share two cache sets, so a cache line separates the blocks.
  static constexpr size_t kBlockStrideWords = kBlockWords + 8;

  Memory();
  Memory(const Memory&) = delete;
  Memory& operator=(const Memory&) = delete;
  ~Memory();

  // Faults every page in now, as huge pages where possible, so that no capsule waits for one.
  void MakeResident();

  // Every method requires block < kBlocksPerSwitch.
  std::span<Word, kBlockWords> GetBlock(BlockNumber block) {
    return std::span<Word, kBlockWords>(words_ + block * kBlockStrideWords, kBlockWords);
  }
  std::span<const Word, kBlockWords> GetBlock(BlockNumber block) const {
    return std::span<const Word, kBlockWords>(words_ + block * kBlockStrideWords, kBlockWords);
  }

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
