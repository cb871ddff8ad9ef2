#include <gmock/gmock.h>

#include <map>
#include <numbers>

#include "capsule/services/sizing.h"
#include "hashing/key_hash.h"
#include "services/count_workload.h"
#include "services/simulated_switch.h"

namespace capsule::services {
namespace {

class HeavyHittersTest : public testing::TestWithParam<uint32_t> {
 protected:
  HeavyHitterReport ReadReport() {
    return HeavyHitterReport::FromSnapshot(switch_.TakeSnapshot()).value();
  }

  SimulatedSwitch switch_{HeavyHitters::MakeTables(20000, GetParam()).value()};
  const std::unique_ptr<Channel> channel_ =
      Channel::Open({.timeout = std::chrono::seconds(5)}).value();
  const HeavyHitters counter_ = HeavyHitters::Open(switch_.allocation()).value();
};

INSTANTIATE_TEST_SUITE_P(Depths, HeavyHittersTest,
                         testing::Values(1, kDefaultSketchDepth, kMaxSketchDepth));

TEST_P(HeavyHittersTest, CountsFewKeysExactly) {
  ASSERT_OK(counter_.Add(*channel_, 0, 5));
  ASSERT_OK(counter_.Add(*channel_, UINT64_MAX, UINT32_MAX));
  ASSERT_OK_AND_ASSIGN(const KeyCount count, counter_.Add(*channel_, 0));
  EXPECT_EQ(count.estimate, 6);
  EXPECT_EQ(count.total, uint64_t{UINT32_MAX} + 6);
  EXPECT_EQ(counter_.Add(*channel_, 77, 0)->estimate, 0);
  EXPECT_THAT(ReadReport().GetTopKeys(10),
              testing::ElementsAre(HeavyHitter{UINT64_MAX, UINT32_MAX}, HeavyHitter{0, 6}));
  EXPECT_EQ(ReadReport().GetTopKeys(1).size(), 1);
}

TEST_P(HeavyHittersTest, ListsEachKeyWhoseHashHasASpecialEncoding) {
  uint32_t weight = 0;
  for (const Word hash : {Word{0}, Word{1} << 63, Word{0}, Word{1}, Word{1} << 63, Word{0}}) {
    weight = 3 * weight + 1;
    ASSERT_OK(counter_.Add(*channel_, UnhashKey(hash), weight));
    switch_.Resize(weight % 2 == 0 ? 1 : 1000);
    EXPECT_EQ(ReadReport().GetTopKeys(1).at(0).key, UnhashKey(hash));
  }
}

TEST_P(HeavyHittersTest, ReadingAnEstimateDoesNotListItsKey) {
  switch_.Resize(1);
  for (uint64_t key = 0; key < 20; ++key) ASSERT_OK(counter_.Add(*channel_, key, key + 1));
  const MemorySnapshot before = switch_.TakeSnapshot();
  for (uint64_t key = 1000; key < 3000; ++key) ASSERT_OK(counter_.Add(*channel_, key, 0));
  EXPECT_EQ(switch_.TakeSnapshot().arrays, before.arrays);
}

TEST_P(HeavyHittersTest, ListsEachKeyAboveTheBoundOnceAndWhole) {
  for (const uint32_t key_bytes : {16, 64}) {
    SimulatedSwitch simulated(HeavyHitters::MakeTables(500, GetParam(), key_bytes).value());
    const HeavyHitters counter = HeavyHitters::Open(simulated.allocation()).value();
    const auto channel = Channel::Open({.timeout = std::chrono::seconds(5)}).value();
    std::map<std::string, uint64_t> counts;
    std::mt19937_64 random(1);
    for (int index = 0; index < 1000; ++index) {
      const std::string key = "a key named " + std::to_string(random() % 200);
      const uint32_t weight = 1 << (random() % 20);
      counts[key] += weight;
      ASSERT_OK(counter.Add(*channel, key, weight));
      if (index == 500) simulated.Resize(900);
      const auto report = HeavyHitterReport::FromSnapshot(simulated.TakeSnapshot()).value();
      std::map<std::string, uint64_t> omitted_counts = counts;
      for (const HeavyHitter& hitter : report.GetTopKeys(SIZE_MAX))
        ASSERT_EQ(omitted_counts.erase(hitter.string_key.value_or("")), 1);
      for (const auto& [omitted_key, count] : omitted_counts)
        ASSERT_LE(count, report.GetOmittedCountBound()) << omitted_key;
    }
  }
}

TEST_P(HeavyHittersTest, GetWordCountGivesEnoughRowsWithinTheStages) {
  for (uint32_t key_bytes = 0; key_bytes <= 8 * (16 - GetParam()); key_bytes += 8) {
    for (uint32_t row_count = 1000; row_count < 400'000; row_count += 9000) {
      const auto word_count =
          HeavyHitters::GetWordCount(2 * std::numbers::e / row_count, GetParam(), key_bytes);
      if (!word_count.ok()) break;
      ASSERT_OK_AND_ASSIGN(const auto tables,
                           HeavyHitters::MakeTables(*word_count, GetParam(), key_bytes));
      EXPECT_GE(tables[1].row_count, row_count);
      uint32_t stage_count = 0;
      for (const TableSpec& table : tables)
        stage_count += (table.row_count + kStageWords - 1) / kStageWords * table.array_count;
      EXPECT_LE(stage_count, kStageCount) << key_bytes << " bytes, " << row_count << " rows";
    }
  }
}

TEST_P(HeavyHittersTest, RunnerUpTablesDoNotLimitGrowth) {
  const auto fits_switch = [](const std::vector<TableSpec>& tables, uint64_t word_count) {
    const std::vector<uint32_t> row_counts = GetRowCounts(tables, word_count).value();
    uint32_t stage_count = 0;
    for (size_t index = 0; index < tables.size(); ++index) {
      stage_count +=
          (row_counts[index] + kStageWords - 1) / kStageWords * tables[index].array_count;
    }
    return stage_count <= kStageCount;
  };
  for (uint32_t key_bytes = 0; key_bytes <= 8 * (16 - GetParam()); key_bytes += 8) {
    const auto tables = HeavyHitters::MakeTables(20'000, GetParam(), key_bytes).value();
    const std::vector<TableSpec> single_key_tables(tables.begin(), tables.begin() + 4);
    for (uint64_t word_count = 20'000; fits_switch(single_key_tables, word_count);
         word_count += 5000) {
      ASSERT_TRUE(fits_switch(tables, word_count))
          << key_bytes << " bytes, " << word_count << " words";
    }
  }
}

TEST_P(HeavyHittersTest, NeverUndercountsUnderNetworkFaultsAndResizes) {
  switch_.SetFaults({.loss = 0.002, .duplication = 0.02, .delay = 0.05});
  CountWorkload workload(switch_.allocation(), 5000);
  std::mt19937_64 random(1);
  for (int round = 0; round < 20; ++round) {
    workload.WaitForProgress(2000);
    switch_.Resize(100 + random() % 10000);
  }
  workload.Stop();
  workload.CheckReports({ReadReport()}, /*allow_duplicates=*/true);
}

TEST(HeavyHitterReportTest, ListsTheMostFrequentKeysAcrossResizes) {
  SimulatedSwitch simulated(HeavyHitters::MakeTables(30000).value());
  CountWorkload workload(simulated.allocation(), 100000);
  for (const uint64_t word_count : {60000, 20000, 40000}) {
    workload.WaitForProgress(20000);
    simulated.Resize(word_count);
  }
  workload.Stop();
  ASSERT_OK_AND_ASSIGN(const auto report,
                       HeavyHitterReport::FromSnapshot(simulated.TakeSnapshot()));
  workload.CheckReports({report}, /*allow_duplicates=*/false);
  std::vector<uint64_t> keys;
  for (const HeavyHitter& hitter : report.GetTopKeys(10)) keys.push_back(hitter.key);
  EXPECT_THAT(keys, testing::IsSupersetOf({0, 1, 2, 3, 4, 5}));
}

TEST(HeavyHitterReportTest, LightKeyDisplacesNoHeavyKeyBetweenTheSlicesOfAGrowth) {
  SimulatedSwitch simulated(HeavyHitters::MakeTables(1).value());
  const HeavyHitters counter = HeavyHitters::Open(simulated.allocation()).value();
  const auto channel = Channel::Open({.timeout = std::chrono::seconds(5)}).value();
  // They share a top-key row until there are over 64, and never share their second counter.
  const uint64_t heavy_key = UnhashKey(Word{1} << 21);
  const uint64_t light_key = UnhashKey(64);
  simulated.StartResize(3000);
  while (simulated.StepResize()) {
    simulated.ClearMemory();
    ASSERT_OK(counter.Add(*channel, heavy_key, 1000));
    ASSERT_OK(counter.Add(*channel, light_key, 1));
    const auto report = HeavyHitterReport::FromSnapshot(simulated.TakeSnapshot()).value();
    ASSERT_EQ(report.GetTopKeys(1).at(0).key, heavy_key);
  }
}

TEST(HeavyHitterReportTest, ListsStringKeysWholeAfterAResize) {
  std::vector<TableSpec> tables = HeavyHitters::MakeTables(50000, 3, 104).value();
  // With a random hash secret, two keys can share a candidate row, which lists only one of them.
  tables[1].name = "sketch:000102030405060708090a0b0c0d0e0f";
  SimulatedSwitch simulated(tables);
  const HeavyHitters counter = HeavyHitters::Open(simulated.allocation()).value();
  const auto channel = Channel::Open({.timeout = std::chrono::seconds(5)}).value();
  const std::vector<std::string> keys = {"", "a", std::string("a\0", 2), std::string(104, '\xff')};
  for (size_t index = 0; index < keys.size(); ++index)
    ASSERT_OK(counter.Add(*channel, keys[index], 9 - index));
  ASSERT_OK(counter.Add(*channel, 7));
  EXPECT_TRUE(absl::IsInvalidArgument(counter.Add(*channel, std::string(105, 'k')).status()));
  simulated.Resize(90000);
  const auto report = HeavyHitterReport::FromSnapshot(simulated.TakeSnapshot()).value();
  const std::vector<HeavyHitter> hitters = report.GetTopKeys(10);
  ASSERT_EQ(hitters.size(), keys.size() + 1);
  for (size_t index = 0; index < keys.size(); ++index) {
    EXPECT_EQ(hitters[index].string_key, keys[index]);
    EXPECT_EQ(report.GetEstimate(keys[index]), 9 - index);
  }
  EXPECT_EQ(hitters.back(), (HeavyHitter{7, 1}));
}

// Returns a key that starts with `first_word` and has the unkeyed fingerprint of 16 zero bytes.
std::string MakeCollidingKey(Word first_word) {
  const Word seed = MixWord(16 + kHashIncrement);
  const Word words[] = {first_word, MixWord(seed) - MixWord(seed + first_word)};
  return {reinterpret_cast<const char*>(words), sizeof(words)};
}

uint64_t CountCollidingKeys(const std::vector<TableSpec>& tables) {
  SimulatedSwitch simulated(tables);
  const HeavyHitters counter = HeavyHitters::Open(simulated.allocation()).value();
  const auto channel = Channel::Open({.timeout = std::chrono::seconds(5)}).value();
  EXPECT_EQ(counter.Add(*channel, MakeCollidingKey(1), 1000).value().estimate, 1000);
  return counter.Add(*channel, MakeCollidingKey(2)).value().estimate;
}

TEST(HeavyHitterReportTest, AChosenStringKeyDoesNotCountAsAnother) {
  EXPECT_EQ(CountCollidingKeys(HeavyHitters::MakeTables(50000, 3, 16).value()), 1);
}

TEST(HeavyHitterReportTest, TablesWithoutAFingerprintKeyKeepTheirFingerprints) {
  std::vector<TableSpec> tables = HeavyHitters::MakeTables(50000, 3, 16).value();
  tables[1].name = "sketch";
  EXPECT_EQ(CountCollidingKeys(tables), 1001);
}

// The worst case: any one collision exceeds the error.
TEST(HeavyHitterReportTest, GetWordCountBoundsTheError) {
  constexpr uint64_t kKeyCount = 999;
  SimulatedSwitch simulated(
      HeavyHitters::MakeTables(HeavyHitters::GetWordCount(0.001).value()).value());
  const HeavyHitters counter = HeavyHitters::Open(simulated.allocation()).value();
  const auto channel = Channel::Open({.timeout = std::chrono::seconds(5)}).value();
  for (uint64_t key = 0; key < kKeyCount; ++key) ASSERT_OK(counter.Add(*channel, key));
  const auto report = HeavyHitterReport::FromSnapshot(simulated.TakeSnapshot()).value();
  int overestimate_count = 0;
  for (uint64_t key = 0; key < kKeyCount; ++key)
    overestimate_count += report.GetEstimate(key) > 1 ? 1 : 0;
  EXPECT_LT(overestimate_count, kKeyCount / 20);
}

TEST(HeavyHitterReportTest, RefusesBadInput) {
  EXPECT_FALSE(HeavyHitters::MakeTables(1000, 3, 105).ok());
  for (const double error : {0.0, 1.0, 1e-6}) EXPECT_FALSE(HeavyHitters::GetWordCount(error).ok());
  EXPECT_FALSE(HeavyHitters::MakeTables(1000, 0).ok());
  EXPECT_FALSE(HeavyHitters::MakeTables(1000, kMaxSketchDepth + 1).ok());
  EXPECT_FALSE(HeavyHitters::Open(Allocation(AllocationInfo{})).ok());
  EXPECT_FALSE(
      HeavyHitterReport::FromSnapshot({.tables = HeavyHitters::MakeTables(1000).value()}).ok());
}

}  // namespace
}  // namespace capsule::services
