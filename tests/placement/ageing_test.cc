#include <gtest/gtest.h>

#include "placement/planner.h"
#include "placement/replay.h"

namespace capsule::placement {
namespace {

Totals ReplayAt(double utilization, SizeDistribution distribution, Allocator& allocator) {
  TraceOptions options;
  options.distribution = distribution;
  options.target_utilization = utilization;
  options.max_row_count = kStageWords / 8;
  options.request_count = 12'000;
  Totals sum;
  for (const auto& [bucket, totals] : ReplayTrace(options, allocator)) sum.Add(totals);
  EXPECT_GT(sum.request_count, 2000);
  return sum;
}

TEST(AgeingTest, BlockMapsRefuseNothingAtNinetyPercent) {
  for (const auto distribution :
       {SizeDistribution::kLognormal, SizeDistribution::kPareto, SizeDistribution::kBimodal}) {
    const auto allocator = MakeBlockMapAllocator(48, Demand().spread_min_free_blocks, true);
    const Totals totals = ReplayAt(0.9, distribution, *allocator);
    EXPECT_EQ(totals.refusal_count, 0);
    EXPECT_LE(totals.max_moved_neighbor_count, 1);
  }
}

TEST(AgeingTest, ContiguousRangesRefuseWithThirtyPercentFree) {
  const auto allocator = MakeContiguousAllocator(48, false);
  EXPECT_GT(ReplayAt(0.7, SizeDistribution::kLognormal, *allocator).refusal_count, 20);
}

TEST(AgeingTest, CompactionMovesManyNeighborsForOneRequest) {
  const auto allocator = MakeContiguousAllocator(48, true);
  EXPECT_GT(ReplayAt(0.8, SizeDistribution::kLognormal, *allocator).max_moved_neighbor_count, 5);
}

}  // namespace
}  // namespace capsule::placement
