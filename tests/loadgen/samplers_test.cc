#include "loadgen/samplers.h"

#include <gtest/gtest.h>

#include "loadgen/histogram.h"

namespace capsule::loadgen {
namespace {

constexpr int kDrawCount = 2'000'000;

TEST(ExponentialSamplerTest, MatchesTheDistributionInItsBodyAndItsTail) {
  constexpr int kDrawCount = 4'000'000;
  Random random(1, 0);
  std::vector<double> values(kDrawCount);
  for (double& value : values) value = ExponentialSampler::DrawValue(random);
  for (const double limit : {0.01, 0.1, 0.5, 1.0, 2.0, 4.0, 7.0, 9.0}) {
    const double probability = std::exp(-limit);
    EXPECT_NEAR(std::ranges::count_if(values, [&](double value) { return value > limit; }),
                kDrawCount * probability,
                4 * std::sqrt(kDrawCount * probability * (1 - probability)))
        << limit;
  }
}

TEST(WeightedSamplerTest, FollowsWeights) {
  const std::vector<double> weights = {1, 0, 6, 3};
  const WeightedSampler sampler(weights);
  Random random(1, 0);
  std::vector<double> counts(weights.size());
  for (int draw = 0; draw < kDrawCount; ++draw) ++counts[sampler.DrawIndex(random)];
  EXPECT_EQ(counts[1], 0);
  for (size_t index = 0; index < weights.size(); ++index) {
    EXPECT_NEAR(counts[index] / kDrawCount, weights[index] / 10, 0.002);
  }
}

TEST(WeightedSamplerTest, FollowsWeightsWhenTallColumnsBecomeShort) {
  const std::vector<double> weights = {11, 12, 0, 11, 25, 1, 10, 0, 13, 17};
  const WeightedSampler sampler(weights);
  Random random(1, 0);
  std::vector<double> counts(weights.size());
  for (int draw = 0; draw < kDrawCount; ++draw) ++counts[sampler.DrawIndex(random)];
  EXPECT_EQ(counts[2] + counts[7], 0);
  for (size_t index = 0; index < weights.size(); ++index) {
    EXPECT_NEAR(counts[index] / kDrawCount, weights[index] / 100, 0.002);
  }
}

TEST(ZipfSamplerTest, MatchesExactDistribution) {
  constexpr uint32_t kCount = 100'000;
  for (const double exponent : {0.0, 0.99, 1.5}) {
    const ZipfSampler sampler(kCount, exponent);
    Random random(1, 0);
    std::vector<double> counts(kCount);
    for (int draw = 0; draw < kDrawCount; ++draw) ++counts.at(sampler.DrawRank(random));
    double total_weight = 0;
    for (uint32_t rank = 0; rank < kCount; ++rank) total_weight += GetZipfWeight(rank, exponent);
    double difference = 0;
    for (uint32_t rank = 0; rank < kCount; ++rank) {
      difference += counts[rank] / kDrawCount - GetZipfWeight(rank, exponent) / total_weight;
      ASSERT_LT(std::abs(difference), 0.002) << "exponent " << exponent << ", rank " << rank;
    }
  }
}

TEST(ArrivalProcessTest, KeepsMeanRateThroughFrequentRateUpdates) {
  for (const ArrivalKind kind :
       {ArrivalKind::kPoisson, ArrivalKind::kConstant, ArrivalKind::kBursty}) {
    Random random(1, 0);
    ArrivalProcess arrivals;
    double count = 0;
    for (int millisecond = 0; millisecond < 40'000; ++millisecond) {
      arrivals.SetRate(kind, 50'500, millisecond * 1e6, random);
      for (; arrivals.GetNextTime() < (millisecond + 1) * 1e6; ++count)
        arrivals.ScheduleNextArrival(random);
    }
    EXPECT_NEAR(count / 40, 50'500, 500) << static_cast<int>(kind);
  }
}

TEST(ArrivalProcessTest, SendsAtFourTimesTheRateWithinBursts) {
  Random random(1, 0);
  ArrivalProcess arrivals;
  arrivals.SetRate(ArrivalKind::kBursty, 1e6, 0, random);
  Histogram gaps;
  for (int draw = 0; draw < kDrawCount; ++draw) {
    const double previous_ns = arrivals.GetNextTime();
    arrivals.ScheduleNextArrival(random);
    // In microseconds, the histogram's resolution.
    gaps.Record(static_cast<int64_t>((arrivals.GetNextTime() - previous_ns) * 1000));
  }
  EXPECT_NEAR(gaps.GetQuantileUs(0.5), 250 * std::log(2), 5);
}

TEST(HistogramTest, EstimatesQuantiles) {
  Histogram precise;
  CompactHistogram compact;
  EXPECT_EQ(precise.GetQuantileUs(0.99), 0);
  for (int64_t value_us = 1; value_us <= 10'000; ++value_us) {
    precise.Record(value_us * 1000);
    compact.Record(value_us * 1000);
  }
  for (const double quantile : {0.01, 0.5, 0.99}) {
    EXPECT_NEAR(precise.GetQuantileUs(quantile), quantile * 10'000, quantile * 300);
    EXPECT_NEAR(compact.GetQuantileUs(quantile), quantile * 10'000, quantile * 1200);
  }
  compact.Record(INT64_MAX);
  compact.Record(-1);
  EXPECT_EQ(compact.GetCount(), 10'002);
}

TEST(MergedArrivalsTest, KeepsTheSpacingOfEachProcess) {
  Random random(1, 0);
  MergedArrivals arrivals;
  arrivals.SetRate(ArrivalKind::kConstant, 5e6, std::array{1.0, 4.0}, 0, random);
  std::array<std::vector<double>, 2> times_ns;
  for (double time_ns = 0; arrivals.GetNextTime() < 1e5;) {
    ASSERT_GE(arrivals.GetNextTime(), time_ns);
    time_ns = arrivals.GetNextTime();
    times_ns[arrivals.ScheduleNextArrival(random)].push_back(time_ns);
  }
  ASSERT_EQ(times_ns[0].size(), 100);
  ASSERT_EQ(times_ns[1].size(), 400);
  EXPECT_NEAR(times_ns[0][51] - times_ns[0][50], 1000, 0.01);
}

}  // namespace
}  // namespace capsule::loadgen
