#include "placement/stage_fit.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace capsule::placement {
namespace {

// The fewest relocations over every division of the stages, by exhaustive search.
// Not inlined, because GCC 12 then warns about indexes that the recursion never reaches.
[[gnu::noinline]] std::optional<uint32_t> SearchFewestRelocations(
    const StageCounts& free_counts, std::span<const uint32_t> block_counts,
    const BlockLayout& current, size_t array = 0, uint32_t begin = 0) {
  if (array == block_counts.size()) return 0;
  std::optional<uint32_t> fewest;
  uint32_t free_count = 0;
  for (uint32_t last = begin; last < kStageCount; ++last) {
    free_count += free_counts[last];
    uint32_t kept_count = 0;
    uint32_t relocated_count = 0;
    for (size_t index = 0; index < std::min<size_t>(block_counts[array], current[array].size());
         ++index) {
      const uint32_t stage = GetStage(current[array][index]);
      ++(stage >= begin && stage <= last ? kept_count : relocated_count);
    }
    if (kept_count + free_count < block_counts[array]) continue;
    if (const auto rest =
            SearchFewestRelocations(free_counts, block_counts, current, array + 1, last + 1)) {
      fewest = std::min(fewest.value_or(UINT32_MAX), relocated_count + *rest);
    }
  }
  return fewest;
}

// Grants the new blocks of `layout`, which aborts unless they are free, and counts relocations.
uint32_t GrantNewBlocks(const BlockLayout& layout, const BlockLayout& current,
                        FreeBlocks& free_blocks) {
  uint32_t relocated_count = 0;
  for (size_t array = 0; array < layout.size(); ++array) {
    if (array > 0) {
      EXPECT_LT(GetStage(std::ranges::max(layout[array - 1])),
                GetStage(std::ranges::min(layout[array])));
    }
    for (size_t index = 0; index < layout[array].size(); ++index) {
      const bool existed = index < current[array].size();
      if (existed && current[array][index] == layout[array][index]) continue;
      free_blocks.Grant(layout[array][index]);
      relocated_count += existed ? 1 : 0;
    }
  }
  return relocated_count;
}

TEST(StageFitTest, AgreesWithExhaustiveSearch) {
  std::mt19937 random(1);
  int refusal_count = 0;
  int relocation_count = 0;
  for (int round = 0; round < 300; ++round) {
    FreeBlocks free_blocks;
    for (uint32_t stage = 0; stage < kStageCount; ++stage) {
      for (uint32_t count = kBlocksPerStage - random() % 12; count > 0; --count) {
        free_blocks.GrantFromStage(stage, 1);
      }
    }
    std::vector<uint32_t> block_counts(1 + random() % 4);
    const size_t array_count = block_counts.size();
    BlockLayout current;
    for (int step = 0; step < 5; ++step) {
      for (uint32_t& count : block_counts) count = 1 + random() % (130 / array_count);
      const auto expected =
          SearchFewestRelocations(free_blocks.stage_counts(), block_counts, current);
      const auto layout = FitLayout(free_blocks, block_counts, current);
      ASSERT_EQ(layout.has_value(), expected.has_value()) << "round " << round;
      refusal_count += layout ? 0 : 1;
      if (!layout) continue;
      EXPECT_EQ(layout->size(), array_count);
      for (size_t array = 0; array < array_count; ++array) {
        EXPECT_EQ((*layout)[array].size(), block_counts[array]);
      }
      EXPECT_EQ(GrantNewBlocks(*layout, current, free_blocks), *expected) << "round " << round;
      for (const BlockId block : ListRetiredBlocks(current, *layout)) free_blocks.Release(block);
      relocation_count += *expected > 0 ? 1 : 0;
      current = *layout;
    }
  }
  EXPECT_GT(refusal_count, 20);
  EXPECT_GT(relocation_count, 20);
}

TEST(StageFitTest, UsesEveryBlockOfAFragmentedSwitch) {
  FreeBlocks free_blocks;
  for (BlockId block = 0; block < kBlocksPerSwitch; block += 2) free_blocks.Grant(block);
  EXPECT_TRUE(FitLayout(free_blocks, std::vector{kBlocksPerSwitch / 2}, {}));
  EXPECT_FALSE(FitLayout(free_blocks, std::vector{kBlocksPerSwitch / 2 + 1}, {}));
}

// Returns the share of the neighboring blocks in `layouts` that have the same index in their
// stages.
double GetAlignedShare(std::span<const BlockLayout> layouts) {
  double pair_count = 0;
  double aligned_count = 0;
  for (const BlockLayout& layout : layouts) {
    for (size_t array = 1; array < layout.size(); ++array) {
      for (size_t index = 0; index < layout[array].size(); ++index, ++pair_count) {
        aligned_count +=
            (layout[array][index] - layout[array - 1][index]) % kBlocksPerStage == 0 ? 1 : 0;
      }
    }
  }
  return aligned_count / pair_count;
}

TEST(StageFitTest, KeepsMostRowsAlignedUnderChurn) {
  std::mt19937 random(1);
  FreeBlocks free_blocks;
  std::vector<BlockLayout> layouts(15);
  double share_sum = 0;
  constexpr int kRoundCount = 3000;
  for (int round = 0; round < kRoundCount; ++round) {
    // Half are caches. Together they fill about 75% of the switch.
    const size_t tenant = random() % layouts.size();
    const std::vector<uint32_t> block_counts(tenant % 2 == 0 ? 19 : 4, 1 + random() % 85);
    BlockLayout& current = layouts[tenant];
    if (const auto layout = FitLayout(free_blocks, block_counts, current)) {
      GrantNewBlocks(*layout, current, free_blocks);
      for (const BlockId block : ListRetiredBlocks(current, *layout)) free_blocks.Release(block);
      current = *layout;
    }
    share_sum += GetAlignedShare(layouts);
  }
  EXPECT_GT(share_sum / kRoundCount, 0.8);
}

TEST(StageFitTest, LevelsTheStages) {
  FreeBlocks free_blocks;
  const BlockLayout layout = FitLayout(free_blocks, std::vector{30U, 10U}, {}).value();
  GrantNewBlocks(layout, {}, free_blocks);
  EXPECT_THAT(free_blocks.stage_counts(), testing::Each(kBlocksPerStage - 2));
}

}  // namespace
}  // namespace capsule::placement
