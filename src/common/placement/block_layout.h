// Block maps in the form that the planner works on.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <numeric>
#include <span>
#include <vector>

#include "capsule/limits.h"

namespace capsule::placement {

// stage * kBlocksPerStage + index.
using BlockId = uint32_t;

// layout[i][j] holds rows [j * kBlockWords, (j + 1) * kBlockWords) of array i. Every block of array
// i is in an earlier stage than every block of array i + 1.
class BlockLayout {
 public:
  // The number of arrays.
  size_t size() const { return array_count_; }
  bool empty() const { return array_count_ == 0; }
  // Empty for an array beyond the last.
  std::span<const BlockId> operator[](size_t array) const {
    if (array >= array_count_) return {};
    return blocks().subspan(offsets_[array], offsets_[array + 1] - offsets_[array]);
  }
  // The blocks of every array, in order.
  std::span<const BlockId> blocks() const { return blocks_; }

  // A layout is built by appending the blocks of each array and then ending that array.
  void ReserveBlocks(size_t block_count) { blocks_.reserve(block_count); }
  void AppendBlock(BlockId block) { blocks_.push_back(block); }
  void EndArray();

 private:
  std::vector<BlockId> blocks_;
  std::array<uint16_t, kMaxArrays + 1> offsets_{};
  uint16_t array_count_ = 0;
};

// One count for each stage.
using StageCounts = std::array<uint32_t, kStageCount>;

constexpr uint32_t GetStage(BlockId block) { return block / kBlocksPerStage; }

constexpr uint32_t CountBlocks(uint32_t row_count) {
  return static_cast<uint32_t>((uint64_t{row_count} + kBlockWords - 1) / kBlockWords);
}

StageCounts CountByStage(std::span<const BlockId> blocks);

inline uint32_t SumCounts(std::span<const uint32_t> counts) {
  return std::reduce(counts.begin(), counts.end());
}
inline StageCounts AddCounts(StageCounts counts, const StageCounts& added) {
  for (uint32_t stage = 0; stage < kStageCount; ++stage) counts[stage] += added[stage];
  return counts;
}
// No count falls below 0.
inline StageCounts SubtractCounts(StageCounts counts, const StageCounts& removed) {
  for (uint32_t stage = 0; stage < kStageCount; ++stage)
    counts[stage] -= std::min(counts[stage], removed[stage]);
  return counts;
}
// In every stage.
inline bool HasAtLeast(const StageCounts& counts, const StageCounts& required) {
  return std::ranges::equal(counts, required, std::greater_equal());
}

// One count for each array.
std::vector<uint32_t> CountByArray(const BlockLayout& layout);

// For each array: its minimum, and `numerator` / `denominator` of its blocks beyond that.
std::vector<uint32_t> ScaleSurplus(std::vector<uint32_t> block_counts,
                                   std::span<const uint32_t> min_block_counts, uint32_t numerator,
                                   uint32_t denominator);

// The blocks of `before` that `after` does not use. They stay granted until the switch has zeroed
// them.
std::vector<BlockId> ListRetiredBlocks(const BlockLayout& before, const BlockLayout& after);

// The blocks that `layout` keeps in a shrink to `block_counts`, which has one count for each array.
BlockLayout TruncateLayout(const BlockLayout& layout, std::span<const uint32_t> block_counts);

// The free blocks of one switch.
class FreeBlocks {
 public:
  // Every block is free.
  FreeBlocks();

  bool IsFree(BlockId block) const;

  // Abort if `block` is already granted, or already free.
  void Grant(BlockId block);
  void Release(BlockId block);

  // Grants and returns a block of `stage`, which must have one, for the first of `array_count`
  // arrays whose rows are accessed together. A switch runs fastest when their blocks have the same
  // index within their stages, so it prefers an index that is free in the following stages too.
  BlockId GrantFromStage(uint32_t stage, uint32_t array_count);

  // Leaves up to `counts` free blocks of each stage out of stage_counts() and total_count(), so
  // that no plan uses them. Replaces the previous call. Grant() requires a stage count above 0.
  void SetReservedCounts(const StageCounts& counts);
  // A copy in which only `counts` blocks of each stage are available, reserved or not.
  FreeBlocks Restrict(const StageCounts& counts) const;

  // With the reserved blocks.
  StageCounts CountUngrantedBlocks() const { return AddCounts(stage_counts_, reserved_counts_); }

  const StageCounts& stage_counts() const { return stage_counts_; }
  uint32_t total_count() const { return total_count_; }

 private:
  static constexpr uint32_t kMaskBits = 64;

  uint32_t total_count_ = kBlocksPerSwitch;
  StageCounts stage_counts_;
  StageCounts reserved_counts_{};
  // A set bit is a free block.
  std::array<uint64_t, kBlocksPerSwitch / kMaskBits> masks_;
};

}  // namespace capsule::placement
