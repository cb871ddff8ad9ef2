#include "placement/stage_fit.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <numeric>
#include <ranges>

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
};

using StageRanges = std::array<StageRange, kMaxArrays>;

// The blocks of an array that survive a resize to `block_count`.
std::span<const BlockId> GetSurvivors(const BlockLayout& current, size_t array,
                                      uint32_t block_count) {
  const std::span<const BlockId> blocks = current[array];
  return blocks.first(std::min<size_t>(block_count, blocks.size()));
}

// The free counts of a range that grows one stage at a time.
class RangeLevels {
 public:
  void AddStage(uint32_t free_count) {
    size_t index = size_++;
    for (; index > 0 && counts_[index - 1] < free_count; --index) {
      counts_[index] = counts_[index - 1];
    }
    counts_[index] = free_count;
    total_count_ += free_count;
  }

  // The change in the sum of squared free counts when `take_count` blocks come from the emptiest
  // stages. The lower that sum, the more level the stages.
  double ComputeCost(uint32_t take_count) const {
    if (take_count > total_count_) return kInfeasible;
    int64_t remaining = -int64_t{take_count};
    int64_t squares_before = 0;
    for (int64_t used = 1;; ++used) {
      const int64_t count = counts_[used - 1];
      remaining += count;
      squares_before += count * count;
      if (used == size_ || remaining >= counts_[used] * used) {
        const double level = static_cast<double>(remaining) / static_cast<double>(used);
        return static_cast<double>(remaining) * level - static_cast<double>(squares_before);
      }
    }
  }

 private:
  // In descending order.
  StageCounts counts_;
  int64_t size_ = 0;
  uint32_t total_count_ = 0;
};

// By end of the range.
using RangeCosts = std::array<double, kStageCount + 1>;

// The cost of each range from `begin` to a stage in `ends`, for an array with `survivors`.
void ComputeRangeCosts(const StageCounts& free_counts, std::span<const BlockId> survivors,
                       uint32_t block_count, uint32_t begin, StageRange ends, RangeCosts& costs) {
  const StageCounts survivor_counts = CountByStage(survivors);
  RangeLevels levels;
  uint32_t kept_count = 0;
  for (uint32_t end = begin + 1; end < ends.end; ++end) {
    levels.AddStage(free_counts[end - 1]);
    kept_count += survivor_counts[end - 1];
    if (end < ends.begin) continue;
    costs[end] = static_cast<double>(survivors.size() - kept_count) * kRelocationCost +
                 levels.ComputeCost(block_count - kept_count);
  }
}

// Dynamic programming over (arrays placed, stages used). The range of array i ends at a stage in
// `ends[i]`. Absent when no such division fits.
std::optional<StageRanges> SearchRanges(const StageCounts& free_counts,
                                        std::span<const uint32_t> block_counts,
                                        const BlockLayout& current, const StageRanges& ends) {
  const auto array_count = static_cast<uint32_t>(block_counts.size());
  // By array and end, where the best range begins.
  std::array<std::array<uint8_t, kStageCount + 1>, kMaxArrays> begins;
  // By beginning. The arrays of a new table have the same costs, so they are computed once: those
  // of the ranges that end before `known_ends` are known.
  std::array<RangeCosts, kStageCount> range_costs;
  StageCounts known_ends{};
  RangeCosts costs{};
  StageRange begin_range{0, 1};
  for (uint32_t array = 0; array < array_count; begin_range = ends[array++]) {
    if (!current.empty() || (array > 0 && block_counts[array] != block_counts[array - 1])) {
      known_ends = {};
    }
    RangeCosts next_costs;
    next_costs.fill(kInfeasible);
    for (uint32_t begin = begin_range.begin; begin < begin_range.end; ++begin) {
      if (costs[begin] == kInfeasible) continue;
      const uint32_t first_end = std::max(ends[array].begin, begin + 1);
      if (known_ends[begin] < ends[array].end) {
        // No later array that begins here can end after the one whose index is `begin`.
        known_ends[begin] = ends[current.empty() ? std::min(begin, array_count - 1) : array].end;
        ComputeRangeCosts(free_counts, GetSurvivors(current, array, block_counts[array]),
                          block_counts[array], begin, {first_end, known_ends[begin]},
                          range_costs[begin]);
      }
      for (uint32_t end = first_end; end < ends[array].end; ++end) {
        const double cost = costs[begin] + range_costs[begin][end];
        if (cost >= next_costs[end]) continue;
        next_costs[end] = cost;
        begins[array][end] = begin;
      }
    }
    costs = next_costs;
  }
  if (costs[kStageCount] == kInfeasible) return std::nullopt;
  StageRanges ranges;
  for (uint32_t array = array_count, end = kStageCount; array > 0; --array) {
    ranges[array - 1] = {begins[array - 1][end], end};
    end = ranges[array - 1].begin;
  }
  return ranges;
}

// The allocation must fit.
StageRanges ChooseRanges(const StageCounts& free_counts, std::span<const uint32_t> block_counts,
                         const BlockLayout& current) {
  const auto array_count = static_cast<uint32_t>(block_counts.size());
  StageRanges ends;
  for (uint32_t array = 0; array < array_count; ++array) {
    const uint32_t last_end = kStageCount - (array_count - array - 1);
    ends[array] = {last_end == kStageCount ? last_end : array + 1, last_end + 1};
  }
  // Nearly every resize relocates nothing, and then each boundary lies between two arrays' blocks.
  StageRanges gaps = ends;
  for (uint32_t array = 0; array < current.size(); ++array) {
    const auto [first, last] =
        std::ranges::minmax(GetSurvivors(current, array, block_counts[array]));
    gaps[array].begin = std::max(gaps[array].begin, GetStage(last) + 1);
    if (array > 0) gaps[array - 1].end = std::min(gaps[array - 1].end, GetStage(first) + 1);
  }
  if (const auto ranges = SearchRanges(free_counts, block_counts, current, gaps)) {
    return *ranges;
  }
  return SearchRanges(free_counts, block_counts, current, ends).value();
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

// Sets `counts` within `range` so that `block_count` blocks come from its emptiest stages.
void TakeFromEmptiestStages(const StageCounts& free_counts, StageRange range, uint32_t block_count,
                            StageCounts& counts) {
  const auto take_above = [&](uint32_t level) {
    uint32_t taken_count = 0;
    for (uint32_t stage = range.begin; stage < range.end; ++stage)
      taken_count += counts[stage] = free_counts[stage] - std::min(free_counts[stage], level);
    return taken_count;
  };
  const uint32_t max_level =
      *std::max_element(free_counts.begin() + range.begin, free_counts.begin() + range.end);
  const auto levels = std::views::iota(max_level - std::min(max_level, block_count), max_level + 1);
  const uint32_t level = *std::ranges::partition_point(
      levels, [&](uint32_t candidate) { return take_above(candidate) > block_count; });
  uint32_t missing_count = block_count - take_above(level);
  for (uint32_t stage = range.begin; missing_count > 0; ++stage) {
    if (free_counts[stage] < level) continue;
    ++counts[stage];
    --missing_count;
  }
}

}  // namespace

bool CanFit(const StageCounts& free_counts, std::span<const uint32_t> block_counts,
            const BlockLayout& current) {
  // Ending each range as early as possible leaves the most for the later arrays.
  uint32_t stage = 0;
  for (size_t array = 0; array < block_counts.size(); ++array) {
    const std::span<const BlockId> survivors = GetSurvivors(current, array, block_counts[array]);
    for (uint32_t available = 0; available < block_counts[array]; ++stage) {
      if (stage == kStageCount) return false;
      available += free_counts[stage] + std::ranges::count(survivors, stage, GetStage);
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
  BlockLayout layout;
  layout.ReserveBlocks(std::reduce(block_counts.begin(), block_counts.end()));
  for (size_t array = 0; array < block_counts.size(); ++array) {
    const auto survivors = GetSurvivors(current, array, block_counts[array]);
    for (size_t index = 0; index < block_counts[array]; ++index) {
      const bool keeps =
          index < survivors.size() && ranges[array].Contains(GetStage(survivors[index]));
      layout.AppendBlock(
          keeps ? survivors[index]
                : GrantBlock(remaining, ranges[array], block_counts, layout, array, index));
    }
    layout.EndArray();
  }
  return layout;
}

StageCounts FitStageCounts(const StageCounts& free_counts, std::span<const uint32_t> block_counts,
                           const BlockLayout& current) {
  const StageRanges ranges = ChooseRanges(free_counts, block_counts, current);
  StageCounts counts{};
  for (size_t array = 0; array < block_counts.size(); ++array) {
    const auto kept_count = std::ranges::count_if(
        GetSurvivors(current, array, block_counts[array]),
        [&](BlockId block) { return ranges[array].Contains(GetStage(block)); });
    TakeFromEmptiestStages(free_counts, ranges[array], block_counts[array] - kept_count, counts);
  }
  return counts;
}

std::optional<BlockLayout> FitSameStages(FreeBlocks free_blocks, const BlockLayout& former) {
  BlockLayout layout;
  for (size_t array = 0; array < former.size(); ++array) {
    for (BlockId block : former[array]) {
      if (free_blocks.stage_counts()[GetStage(block)] == 0) return std::nullopt;
      if (free_blocks.IsFree(block)) {
        free_blocks.Grant(block);
      } else {
        block = free_blocks.GrantFromStage(GetStage(block), 1);
      }
      layout.AppendBlock(block);
    }
    layout.EndArray();
  }
  return layout;
}

}  // namespace capsule::placement
