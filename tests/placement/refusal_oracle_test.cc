// Checks each refusal of an aged fleet against an exhaustive search that shares no code with the
// planner.
#include <gtest/gtest.h>

#include <map>

#include "placement/planner.h"
#include "placement/replay.h"

namespace capsule::placement {
namespace {

// Stage counts for each array of an allocation.
using ArrayCounts = std::vector<StageCounts>;

// Tries every division of the stages among the arrays. Each array also has the blocks of `held`.
bool FitsAnyDivision(const StageCounts& free_counts, const std::vector<uint32_t>& block_counts,
                     const ArrayCounts& held = {}) {
  std::array<bool, kStageCount + 1> can_begin = {true};
  for (size_t array = 0; array < block_counts.size(); ++array) {
    std::array<bool, kStageCount + 1> can_end = {};
    for (uint32_t begin = 0; begin < kStageCount; ++begin) {
      uint32_t available_count = 0;
      for (uint32_t stage = begin; can_begin[begin] && stage < kStageCount; ++stage) {
        available_count += free_counts[stage] + (held.empty() ? 0 : held[array][stage]);
        can_end[stage + 1] |= available_count >= block_counts[array];
      }
    }
    can_begin = can_end;
  }
  return can_begin[kStageCount];
}

StageCounts CountFreeBlocks(const SwitchMemory& host, AllocationId absent_id = 0) {
  StageCounts counts;
  counts.fill(kBlocksPerStage);
  for (const auto& [id, resident] : host.residents) {
    if (id != absent_id) resident.ForEachBlock([&](BlockId block) { --counts[GetStage(block)]; });
  }
  return counts;
}

ArrayCounts CountHeldBlocks(const SwitchMemory& host, AllocationId id) {
  if (!host.residents.contains(id)) return {};
  const BlockLayout& layout = host.residents.at(id).layout;
  ArrayCounts counts(layout.size());
  for (size_t array = 0; array < layout.size(); ++array) {
    for (const BlockId block : layout[array]) ++counts[array][GetStage(block)];
  }
  return counts;
}

// Tries the request on every switch, after no move and after every move of one other allocation.
bool FitsAfterOneRelocation(const FleetMemory& memory, AllocationId requester_id,
                            const std::vector<uint32_t>& block_counts) {
  std::map<SwitchId, StageCounts> free_counts;
  for (const auto& [id, host] : memory.switches()) free_counts[id] = CountFreeBlocks(host);
  for (const auto& [source, host] : memory.switches()) {
    const ArrayCounts held = CountHeldBlocks(host, requester_id);
    if (FitsAnyDivision(free_counts[source], block_counts, held)) return true;
    for (const auto& [id, neighbor] : host.residents) {
      if (id == requester_id || !FitsAnyDivision(CountFreeBlocks(host, id), block_counts, held)) {
        continue;
      }
      std::vector<uint32_t> neighbor_counts(neighbor.layout.size());
      for (size_t array = 0; array < neighbor_counts.size(); ++array) {
        neighbor_counts[array] = neighbor.layout[array].size();
      }
      for (const auto& [destination, counts] : free_counts) {
        if (destination != source && FitsAnyDivision(counts, neighbor_counts)) return true;
      }
    }
  }
  return false;
}

struct RefusalCounts {
  uint32_t total = 0;
  uint32_t avoidable = 0;
};

RefusalCounts CheckRefusals(const TraceOptions& options, bool may_move_neighbor) {
  RefusalCounts counts;
  const auto allocator = MakeBlockMapAllocator(
      options.switch_count, Demand().spread_min_free_blocks, may_move_neighbor,
      [&](const FleetMemory& memory, AllocationId id, const std::vector<uint32_t>& block_counts) {
        ++counts.total;
        if (FitsAfterOneRelocation(memory, id, block_counts)) ++counts.avoidable;
      });
  ReplayTrace(options, *allocator);
  return counts;
}

TEST(RefusalOracleTest, NoRefusedRequestFitsAfterOneRelocation) {
  for (const auto distribution :
       {SizeDistribution::kLognormal, SizeDistribution::kPareto, SizeDistribution::kBimodal}) {
    for (const double utilization : {0.7, 0.9}) {
      const RefusalCounts counts = CheckRefusals({.distribution = distribution,
                                                  .target_utilization = utilization,
                                                  .request_count = 16'000},
                                                 true);
      EXPECT_GT(counts.total, 10);
      EXPECT_EQ(counts.avoidable, 0);
    }
  }
}

TEST(RefusalOracleTest, DetectsTheRefusalsOfAPlannerThatMovesNoNeighbor) {
  EXPECT_GT(CheckRefusals({.target_utilization = 0.7, .request_count = 16'000}, false).avoidable,
            10);
}

}  // namespace
}  // namespace capsule::placement
