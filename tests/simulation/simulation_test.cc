#include "simulation/simulation.h"

#include <gmock/gmock.h>

namespace capsule::simulation {
namespace {

// The parameter is the first of four seeds, which cover every fault profile.
class SimulationTest : public testing::TestWithParam<int> {};

TEST_P(SimulationTest, KeepsEveryPromise) {
  uint64_t answer_count = 0;
  for (int seed = GetParam(); seed < GetParam() + 4; ++seed) {
    const SimulationResult result = RunSimulation(seed);
    EXPECT_THAT(result.violations, testing::IsEmpty()) << "replay: simulate_fleet --log " << seed;
    answer_count += result.answer_count;
  }
  EXPECT_GT(answer_count, 10'000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SimulationTest, testing::Range(0, 48, 4));
INSTANTIATE_TEST_SUITE_P(UpgradeSeeds, SimulationTest,
                         testing::Range<int>(kFirstUpgradeSeed, kFirstUpgradeSeed + 16, 4));
INSTANTIATE_TEST_SUITE_P(ExitReportSeeds, SimulationTest,
                         testing::Range<int>(kFirstExitReportSeed, kFirstExitReportSeed + 8, 4));
INSTANTIATE_TEST_SUITE_P(RetrySeeds, SimulationTest,
                         testing::Range<int>(kFirstRetrySeed, kFirstRetrySeed + 12, 4));
INSTANTIATE_TEST_SUITE_P(ShardSeeds, SimulationTest,
                         testing::Range<int>(kFirstShardSeed, kFirstShardSeed + 16, 4));
INSTANTIATE_TEST_SUITE_P(ElasticSeeds, SimulationTest,
                         testing::Range<int>(kFirstElasticSeed, kFirstElasticSeed + 16, 8));
INSTANTIATE_TEST_SUITE_P(FencingSeeds, SimulationTest,
                         testing::Range<int>(kFirstFencingSeed, kFirstFencingSeed + 12, 4));
INSTANTIATE_TEST_SUITE_P(ShortSliceSeeds, SimulationTest,
                         testing::Values<int>(kFirstShortSliceSeed + kFirstShardSeed,
                                              kFirstShortSliceSeed + kFirstShardSeed + 4,
                                              kFirstShortSliceSeed + kFirstElasticSeed,
                                              kFirstShortSliceSeed + kFirstElasticSeed + 7,
                                              kFirstShortSliceSeed + kFirstElasticSeed + 403));

class ConsolidationSimulationTest : public testing::TestWithParam<int> {};

TEST_P(ConsolidationSimulationTest, KeepsEveryPromise) {
  const uint64_t seed = kFirstConsolidationSeed + GetParam();
  const SimulationResult result = RunSimulation(seed);
  EXPECT_THAT(result.violations, testing::IsEmpty()) << "replay: simulate_fleet --log " << seed;
  EXPECT_GT(result.consolidation_count, 0);
}

// Each fault profile with a restore, and the harshest with frequent drains and without a restore.
INSTANTIATE_TEST_SUITE_P(Seeds, ConsolidationSimulationTest, testing::Values(0, 1, 6, 11));

TEST(SimulationReplayTest, RestoresAnAllocationThatFitsNowhere) {
  EXPECT_THAT(RunSimulation(13'000'080).violations, testing::IsEmpty());
}

TEST(SimulationReplayTest, RetriesAGrowthInTheTickThatDeclaresItsSwitchDown) {
  EXPECT_THAT(RunSimulation(31131).violations, testing::IsEmpty());
}

TEST(SimulationReplayTest, RepeatsAnUpgradeExactly) {
  const SimulationResult first = RunSimulation(kFirstUpgradeSeed + 2);
  EXPECT_GT(first.change_count, 0);
  EXPECT_EQ(first.log, RunSimulation(kFirstUpgradeSeed + 2).log);
}

TEST(SimulationReplayTest, RepeatsARunExactly) {
  const SimulationResult first = RunSimulation(2);
  const SimulationResult second = RunSimulation(2);
  EXPECT_GT(first.loss_count, 0);
  EXPECT_EQ(first.log, second.log);
  EXPECT_EQ(first.answer_count, second.answer_count);
}

}  // namespace
}  // namespace capsule::simulation
