#include "placement/block_layout.h"

#include <algorithm>
#include <bit>
#include <bitset>

#include "base/check.h"

namespace capsule::placement {

void BlockLayout::EndArray() {
  CAPSULE_CHECK(array_count_ < kMaxArrays && blocks_.size() <= kBlocksPerSwitch,
                "a layout has {} arrays and {} blocks", array_count_ + 1, blocks_.size());
  offsets_[++array_count_] = blocks_.size();
}

StageCounts CountByStage(std::span<const BlockId> blocks) {
  StageCounts counts{};
  for (const BlockId block : blocks) ++counts[GetStage(block)];
  return counts;
}

std::vector<uint32_t> CountByArray(const BlockLayout& layout) {
  std::vector<uint32_t> counts(layout.size());
  for (size_t array = 0; array < layout.size(); ++array) counts[array] = layout[array].size();
  return counts;
}

std::vector<uint32_t> ScaleSurplus(std::vector<uint32_t> block_counts,
                                   std::span<const uint32_t> min_block_counts, uint32_t numerator,
                                   uint32_t denominator) {
  for (size_t array = 0; array < block_counts.size(); ++array) {
    const uint32_t min_count = min_block_counts[array];
    block_counts[array] = min_count + (block_counts[array] - min_count) * numerator / denominator;
  }
  return block_counts;
}

std::vector<BlockId> ListRetiredBlocks(const BlockLayout& before, const BlockLayout& after) {
  std::bitset<kBlocksPerSwitch> in_use;
  for (const BlockId block : after.blocks()) in_use.set(block);
  std::vector<BlockId> retired;
  for (const BlockId block : before.blocks()) {
    if (!in_use.test(block)) retired.push_back(block);
  }
  return retired;
}

BlockLayout TruncateLayout(const BlockLayout& layout, std::span<const uint32_t> block_counts) {
  BlockLayout truncated;
  for (const uint32_t block_count : block_counts) {
    for (const BlockId block : layout[truncated.size()].first(block_count)) {
      truncated.AppendBlock(block);
    }
    truncated.EndArray();
  }
  return truncated;
}

FreeBlocks::FreeBlocks() {
  masks_.fill(~uint64_t{0});
  stage_counts_.fill(kBlocksPerStage);
}

bool FreeBlocks::IsFree(BlockId block) const {
  CAPSULE_CHECK(block < kBlocksPerSwitch, "block {} is outside the switch", block);
  return ((masks_[block / kMaskBits] >> (block % kMaskBits)) & 1) != 0;
}

void FreeBlocks::Grant(BlockId block) {
  CAPSULE_CHECK(IsFree(block), "block {} is granted twice", block);
  masks_[block / kMaskBits] ^= uint64_t{1} << (block % kMaskBits);
  --stage_counts_[GetStage(block)];
  --total_count_;
}

void FreeBlocks::Release(BlockId block) {
  CAPSULE_CHECK(!IsFree(block), "block {} is released twice", block);
  masks_[block / kMaskBits] ^= uint64_t{1} << (block % kMaskBits);
  ++stage_counts_[GetStage(block)];
  ++total_count_;
}

void FreeBlocks::SetReservedCounts(const StageCounts& counts) {
  total_count_ = 0;
  for (uint32_t stage = 0; stage < kStageCount; ++stage) {
    const uint32_t free_count = stage_counts_[stage] + reserved_counts_[stage];
    reserved_counts_[stage] = std::min(counts[stage], free_count);
    stage_counts_[stage] = free_count - reserved_counts_[stage];
    total_count_ += stage_counts_[stage];
  }
}

FreeBlocks FreeBlocks::Restrict(const StageCounts& counts) const {
  FreeBlocks copy = *this;
  copy.SetReservedCounts(SubtractCounts(CountUngrantedBlocks(), counts));
  return copy;
}

BlockId FreeBlocks::GrantFromStage(uint32_t stage, uint32_t array_count) {
  constexpr uint32_t kMasksPerStage = kBlocksPerStage / kMaskBits;
  // Wide tables fill the indexes from the bottom and narrow ones from the top, so that the narrow
  // ones spoil few indexes that are free in every stage.
  const bool is_wide = array_count >= kStageCount / 2;
  const uint32_t max_run = std::min(array_count, kStageCount - stage);
  uint32_t best_run = 0;
  BlockId best_block = 0;
  for (uint32_t step = 0; step < kMasksPerStage && best_run < max_run; ++step) {
    const uint32_t mask_index =
        stage * kMasksPerStage + (is_wide ? step : kMasksPerStage - 1 - step);
    uint64_t candidates = ~uint64_t{0};
    uint32_t run = 0;
    for (; run < max_run && (candidates & masks_[mask_index + run * kMasksPerStage]) != 0; ++run) {
      candidates &= masks_[mask_index + run * kMasksPerStage];
    }
    if (run <= best_run) continue;
    best_run = run;
    best_block = mask_index * kMaskBits +
                 (is_wide ? std::countr_zero(candidates) : std::bit_width(candidates) - 1);
  }
  CAPSULE_CHECK(best_run > 0, "stage {} has no free block", stage);
  Grant(best_block);
  return best_block;
}

}  // namespace capsule::placement
