#include "placement/block_layout.h"

#include <bit>
#include <bitset>

#include "base/check.h"

namespace capsule::placement {

std::vector<BlockId> ListRetiredBlocks(const BlockLayout& before, const BlockLayout& after) {
  std::bitset<kBlocksPerSwitch> in_use;
  for (const auto& blocks : after) {
    for (const BlockId block : blocks) in_use.set(block);
  }
  std::vector<BlockId> retired;
  for (const auto& blocks : before) {
    for (const BlockId block : blocks) {
      if (!in_use.test(block)) retired.push_back(block);
    }
  }
  return retired;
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

BlockId FreeBlocks::GrantFromStage(uint32_t stage) {
  CAPSULE_CHECK(stage_counts_[stage] > 0, "stage {} has no free block", stage);
  uint32_t mask_index = stage * kBlocksPerStage / kMaskBits;
  while (masks_[mask_index] == 0) ++mask_index;
  const BlockId block = mask_index * kMaskBits + std::countr_zero(masks_[mask_index]);
  Grant(block);
  return block;
}

}  // namespace capsule::placement
