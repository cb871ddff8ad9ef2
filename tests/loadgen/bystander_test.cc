#include "loadgen/bystander.h"

#include <gtest/gtest.h>

namespace capsule::loadgen {
namespace {

struct Effect {
  int64_t delay_ns = 0;
  bool is_lost = false;
};

// 10 s of 100 tenants on a machine that stalls in one window of ten. Churn has `effect` on 3% of
// the capsules of tenant 7.
BystanderVerdict SimulateRun(uint64_t seed, Effect effect) {
  Random random(seed, 0);
  std::vector<BystanderSamples> tenants(100);
  for (int64_t window = 0; window < 100; ++window) {
    const bool has_stall = random.DrawBelow(10) == 0;
    const uint8_t sample_set = BystanderSamples::GetSampleSet(seed, window * kWindowNs);
    for (size_t tenant = 0; tenant < tenants.size(); ++tenant) {
      for (int capsule = 0; capsule < 300; ++capsule) {
        const bool is_affected = tenant == 7 && IsChurnWindow(seed, window) && capsule % 33 == 0;
        const bool is_stalled = has_stall && capsule < 100;
        if ((is_affected && effect.is_lost) || (is_stalled && capsule == 1)) {
          tenants[tenant].RecordLoss(sample_set);
          continue;
        }
        ++tenants[tenant].GetAnswerCounter(sample_set, 100'000 + random.DrawBelow(200'000) +
                                                           (is_stalled ? 50'000'000 : 0) +
                                                           (is_affected ? effect.delay_ns : 0));
      }
    }
  }
  std::vector<BystanderSummary> summaries(tenants.size());
  for (size_t tenant = 0; tenant < tenants.size(); ++tenant) {
    summaries[tenant] = tenants[tenant].Summarize(std::to_string(tenant));
  }
  return JudgeBystanders(summaries);
}

TEST(BystanderTest, GivesEachPairOneChurnWindow) {
  int first_count = 0;
  for (uint64_t window = 0; window < 2000; window += 2) {
    ASSERT_NE(IsChurnWindow(1, window), IsChurnWindow(1, window + 1));
    first_count += IsChurnWindow(1, window) ? 1 : 0;
  }
  EXPECT_NEAR(first_count, 500, 60);
}

TEST(BystanderTest, IgnoresStallsThatAreIndependentOfChurn) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const BystanderVerdict verdict = SimulateRun(seed, {});
    EXPECT_EQ(verdict.compared_count, 100);
    EXPECT_LT(std::abs(verdict.p99_increase_us), 50) << seed;
    EXPECT_LT(verdict.proven_p99_increase_us, 10) << seed;
    EXPECT_EQ(verdict.proven_loss_increase, 0) << seed;
  }
}

TEST(BystanderTest, FindsTheOneDelayedTenant) {
  const BystanderVerdict verdict = SimulateRun(1, {.delay_ns = 2'000'000});
  EXPECT_EQ(verdict.worst_name, "7");
  EXPECT_NEAR(verdict.p99_increase_us, 2000, 300);
}

TEST(BystanderTest, ProvesExtraLoss) {
  EXPECT_GT(SimulateRun(1, {.is_lost = true}).proven_loss_increase, 0.02);
}

TEST(BystanderTest, ProvesIncreaseOnlyWithEnoughBlocks) {
  BystanderSummary summary = {
      .name = "a", .p99_increases_us = std::vector(7, 1500.0), .loss_increases = {}};
  EXPECT_EQ(JudgeBystanders({&summary, 1}).proven_p99_increase_us, 0);
  summary.p99_increases_us.push_back(1500);
  EXPECT_EQ(JudgeBystanders({&summary, 1}).proven_p99_increase_us, 1500);
}

TEST(BystanderComparisonTest, FindsAShortStormOnOneRackThatTheWholeRunHides) {
  std::vector<Phase> phases(2);
  phases[1].churn.rack = 3;
  std::vector<PooledSamples> pools(phases.size());
  for (uint8_t sample_set = 0; sample_set < 2 * kBlockCount; ++sample_set) {
    for (uint64_t index = 0; index < 200 * kMinSamplesForP99; ++index) {
      ++pools[0].Select(phases[0], 3).GetAnswerCounter(sample_set, 100'000);
      ++pools[1].Select(phases[1], 0).GetAnswerCounter(sample_set, 100'000);
    }
    for (uint64_t index = 0; index < kMinSamplesForP99; ++index) {
      ++pools[1]
            .Select(phases[1], 3)
            .GetAnswerCounter(sample_set, sample_set % 2 == 1 ? 5'000'000 : 100'000);
    }
  }
  BystanderComparison comparison(phases);
  comparison.AddPools(pools);
  const std::vector<BystanderVerdict> verdicts = comparison.ComputeVerdicts();
  ASSERT_EQ(verdicts.size(), 3);
  EXPECT_EQ(verdicts[0].proven_p99_increase_us, 0);
  EXPECT_GT(verdicts[1].proven_p99_increase_us, 4000);
  EXPECT_LT(verdicts[2].proven_p99_increase_us, 10);
}

}  // namespace
}  // namespace capsule::loadgen
