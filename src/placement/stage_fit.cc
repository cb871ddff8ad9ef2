#include "placement/stage_fit.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <numeric>

namespace capsule::placement {
namespace {

constexpr double kInfeasible = std::numeric_limits<double>::infinity();

// Exceeds any difference in levelness.
constexpr double kRelocationCost = 1.0 * kStageCount * kBlocksPerStage * kBlocksPerStage + 1;

// The stages [begin, end).
struct StageRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool Contains(uint32_t stage) const { return stage >= begin && stage < end; }
  uint32_t Sum(const StageCounts& counts) const {
    return std::accumulate(counts.begin() + begin, counts.begin() + end, 0U);
  }
};

// The blocks of an array that survive a resize to `block_count`.
std::span<const BlockId> GetSurvivors(const BlockLayout& current, size_t array,
                                      uint32_t block_count) {
  if (current.empty()) return {};
  return std::span(current[array]).first(std::min<size_t>(block_count, current[array].size()));
}

StageCounts CountByStage(std::span<const BlockId> blocks) {
  StageCounts counts{};
  for (const BlockId block : blocks) ++counts[GetStage(block)];
  return counts;
}

// The change in the sum of squared free counts when `take_count` blocks come from the emptiest
// stages of `range`. The lower that sum, the more level the stages.
double ComputeLevelCost(StageCounts free_counts, StageRange range, uint32_t take_count) {
  const auto counts = std::span(free_counts).subspan(range.begin, range.end - range.begin);
  std::ranges::sort(counts, std::greater<>());
  double remaining = -static_cast<double>(take_count);
  double squares_before = 0;
  for (size_t used = 1;; ++used) {
    remaining += counts[used - 1];
    squares_before += counts[used - 1] * counts[used - 1];
    const double level = remaining / static_cast<double>(used);
    if (used == counts.size() || level >= counts[used]) return remaining * level - squares_before;
  }
}

double ComputeRangeCost(const StageCounts& free_counts, const StageCounts& survivor_counts,
                        uint32_t block_count, StageRange range) {
  const uint32_t kept_count = range.Sum(survivor_counts);
  const uint32_t take_count = block_count - kept_count;
  if (take_count > range.Sum(free_counts)) return kInfeasible;
  const uint32_t relocated_count = StageRange{0, kStageCount}.Sum(survivor_counts) - kept_count;
  return relocated_count * kRelocationCost + ComputeLevelCost(free_counts, range, take_count);
}

// Dynamic programming over (arrays placed, stages used). The allocation must fit.
std::vector<StageRange> ChooseRanges(const StageCounts& free_counts,
                                     std::span<const uint32_t> block_counts,
                                     const BlockLayout& current) {
  struct Choice {
    double cost = kInfeasible;
    uint32_t begin = 0;
  };
  const auto array_count = static_cast<uint32_t>(block_counts.size());
  std::vector<std::array<Choice, kStageCount + 1>> best(array_count + 1);
  best[0][0].cost = 0;
  for (uint32_t array = 0; array < array_count; ++array) {
    const StageCounts survivors = CountByStage(GetSurvivors(current, array, block_counts[array]));
    const uint32_t last_end = kStageCount - (array_count - array - 1);
    for (uint32_t begin = array; begin < last_end; ++begin) {
      if (best[array][begin].cost == kInfeasible) continue;
      for (uint32_t end = begin + 1; end <= last_end; ++end) {
        const double cost =
            best[array][begin].cost +
            ComputeRangeCost(free_counts, survivors, block_counts[array], {begin, end});
        if (cost < best[array + 1][end].cost) best[array + 1][end] = {cost, begin};
      }
    }
  }
  std::vector<StageRange> ranges(array_count);
  for (uint32_t array = array_count, end = kStageCount; array > 0; --array) {
    ranges[array - 1] = {best[array][end].begin, end};
    end = ranges[array - 1].begin;
  }
  return ranges;
}

// Grants block `index` of `array`, in the emptiest stage of `range`. Consecutive arrays of equal
// size are taken to be one table, and get the same block index where it is free.
BlockId GrantBlock(FreeBlocks& free_blocks, StageRange range,
                   std::span<const uint32_t> block_counts, const BlockLayout& layout, size_t array,
                   size_t index) {
  const auto* counts = free_blocks.stage_counts().data();
  const uint32_t stage = std::max_element(counts + range.begin, counts + range.end) - counts;
  if (array > 0 && block_counts[array - 1] == block_counts[array]) {
    const BlockId aligned = stage * kBlocksPerStage + layout[array - 1][index] % kBlocksPerStage;
    if (free_blocks.IsFree(aligned)) {
      free_blocks.Grant(aligned);
      return aligned;
    }
  }
  size_t end_array = array + 1;
  while (end_array < block_counts.size() && block_counts[end_array] == block_counts[array])
    ++end_array;
  return free_blocks.GrantFromStage(stage, end_array - array);
}

}  // namespace

bool CanFit(const StageCounts& free_counts, std::span<const uint32_t> block_counts,
            const BlockLayout& current) {
  // Ending each range as early as possible leaves the most for the later arrays.
  uint32_t stage = 0;
  for (size_t array = 0; array < block_counts.size(); ++array) {
    const StageCounts survivors = CountByStage(GetSurvivors(current, array, block_counts[array]));
    for (uint32_t available = 0; available < block_counts[array]; ++stage) {
      if (stage == kStageCount) return false;
      available += free_counts[stage] + survivors[stage];
    }
  }
  return true;
}

std::optional<BlockLayout> FitLayout(const FreeBlocks& free_blocks,
                                     std::span<const uint32_t> block_counts,
                                     const BlockLayout& current) {
  if (!CanFit(free_blocks.stage_counts(), block_counts, current)) return std::nullopt;
  const auto ranges = ChooseRanges(free_blocks.stage_counts(), block_counts, current);
  FreeBlocks remaining = free_blocks;
  BlockLayout layout(block_counts.size());
  for (size_t array = 0; array < layout.size(); ++array) {
    const auto survivors = GetSurvivors(current, array, block_counts[array]);
    layout[array].reserve(block_counts[array]);
    for (size_t index = 0; index < block_counts[array]; ++index) {
      const bool keeps =
          index < survivors.size() && ranges[array].Contains(GetStage(survivors[index]));
      layout[array].push_back(
          keeps ? survivors[index]
                : GrantBlock(remaining, ranges[array], block_counts, layout, array, index));
    }
  }
  return layout;
}

}  // namespace capsule::placement
