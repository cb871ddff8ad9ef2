// The origin's estimates against caches of those sizes that run the production programs.
// CAPSULE_HIT_RATIO_SCALE multiplies the rows, keys and reads.
#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>
#include <cstring>

#include "services/admission_policy.h"
#include "services/cache_desired_size.h"
#include "services/cache_steps.h"
#include "services/simulated_origin.h"

namespace capsule::services {
namespace {

constexpr CacheLayout kWideLayout = {{}, /*has_seeds=*/true};
constexpr CacheLayout kNarrowLayout = {{8, 8}};

struct ReadPattern {
  std::string name;
  CacheLayout layout = kWideLayout;
  // The number of keys, as a multiple of the rows of the sampled cache.
  double keys_per_row = 1;
  double zipf_exponent = 0;
  // Of the reads. These come from a second client, and repeat no key.
  double scan_share = 0;
  double write_share = 0;
  bool has_mixed_sizes = false;
  // Each key is first read three times without a value, and then written.
  bool starts_absent = false;
};

std::discrete_distribution<size_t> MakeZipfDistribution(size_t key_count, double exponent) {
  std::vector<double> weights(key_count);
  for (size_t rank = 0; rank < key_count; ++rank) weights[rank] = std::pow(rank + 1, -exponent);
  return {weights.begin(), weights.end()};
}

class SampledCache {
 public:
  SampledCache(const ReadPattern& pattern, uint64_t word_count, bool samples_reads)
      : pattern_(pattern),
        samples_reads_(samples_reads),
        world_(1, MakeCacheTables(word_count, pattern.layout).value()) {
    store_.max_delay = std::chrono::milliseconds(1);
    EXPECT_TRUE(origin_.Serve(0));
  }

  // Returns the hit ratio, with the estimator's weights for earlier reads.
  double Run(size_t key_count, size_t operation_count) {
    std::mt19937_64 random(2);
    auto ranks = MakeZipfDistribution(key_count, pattern_.zipf_exponent);
    if (pattern_.starts_absent)
      ReadAndWriteAbsentKeys(key_count, /*first_write_id=*/operation_count);
    for (size_t index = 0; index < operation_count; ++index) {
      const double draw = std::uniform_real_distribution()(random);
      const bool is_scan = draw < pattern_.scan_share;
      const size_t rank = is_scan ? key_count + index : ranks(random);
      const std::string key = std::to_string(rank);
      store_.values.try_emplace(key, MakeValue(rank));
      if (draw > 1 - pattern_.write_share) {
        WriteKey(rank, index);
      } else {
        ReadKey(clients_[is_scan ? 1 : 0], key);
      }
      world_.RunFor(std::chrono::milliseconds(5));
    }
    return hit_count_ / read_count_;
  }

  std::vector<HitRatioEstimate> QueryEstimates() {
    std::optional<std::string> reply;
    const std::string payload(1, static_cast<char>(SizingKind::kQuery));
    world_.SendCapsule(1, GetSizingProgram(), {.payload = payload}, 0,
                       [&](const OwnedCompletion& completion) { reply = completion.payload; });
    world_.RunUntil([&] { return reply.has_value(); });
    std::vector<HitRatioEstimate> estimates(reply.value().size() / sizeof(HitRatioEstimate));
    reply.value().copy(reinterpret_cast<char*>(estimates.data()), reply.value().size());
    EXPECT_EQ(origin_.counters().malformed_forwards, 0);
    return estimates;
  }

 private:
  struct Reader {
    AdmissionPolicy policy{{}};
    Word previous_key_hash = 0;
    std::string payload{static_cast<char>(SizingKind::kSamples)};
  };

  std::string MakeValue(size_t rank) const {
    // Of 1, 2 and 5 rows, and too wide for the switch.
    constexpr std::array<size_t, 8> kSizes = {8, 8, 100, 100, 200, 200, 500, 1100};
    std::string value(pattern_.has_mixed_sizes ? kSizes[rank % kSizes.size()] : 8, 'v');
    return value;
  }

  void WriteKey(size_t rank, Word write_id) {
    RunSteps(std::make_shared<WriteSteps>(programs_, std::to_string(rank), MakeValue(rank),
                                          std::chrono::milliseconds(), write_id),
             /*is_read=*/false);
  }

  void ReadAndWriteAbsentKeys(size_t key_count, Word first_write_id) {
    for (size_t index = 0; index < 4 * key_count; ++index) {
      if (index < 3 * key_count) {
        ReadKey(clients_[0], std::to_string(index % key_count));
      } else {
        WriteKey(index % key_count, first_write_id + index);
      }
      world_.RunFor(std::chrono::milliseconds(5));
    }
  }

  void ReadKey(Reader& client, const std::string& key) {
    const CacheKey encoded = programs_.EncodeKey(key, 1);
    Admission admission = Admission::kByOrigin;
    if (!UsesRowPlanner(pattern_.layout, {})) {
      const bool admits = client.policy.ShouldAdmit(encoded.hash, client.previous_key_hash);
      admission = admits ? Admission::kImmediate : Admission::kNone;
    }
    RunSteps(std::make_shared<ReadSteps>(programs_, key, encoded, admission,
                                         std::exchange(client.previous_key_hash, encoded.hash)),
             /*is_read=*/true);
    if (!samples_reads_) return;
    const ReadSample sample = {encoded.hash, admission};
    client.payload.append(reinterpret_cast<const char*>(&sample), sizeof(sample));
    if (client.payload.size() < kMaxSamplesPerCapsule * sizeof(sample)) return;
    world_.SendCapsule(1, GetSizingProgram(), {.payload = client.payload, .expect_reply = false}, 0,
                       [](const OwnedCompletion&) {});
    client.payload.resize(1);
  }

  void RunSteps(const std::shared_ptr<CacheSteps>& steps, bool is_read) {
    if (steps->capsule_count() == 0 && is_read) {
      constexpr double kDecay = 1 - 1.0 / 32'768;
      read_count_ = read_count_ * kDecay + 1;
      hit_count_ = hit_count_ * kDecay + (steps->result().value().hit ? 1 : 0);
    }
    for (uint32_t index = 0; index < steps->capsule_count(); ++index) {
      const CacheCapsule capsule = steps->MakeCapsule(index, CacheWorld::kTimeout);
      world_.SendCapsule(1, *capsule.program, capsule.MakeRequest(0), 0,
                         [=, this](const OwnedCompletion& completion) {
                           if (steps->HandleCompletion(completion.GetCompletion())) {
                             RunSteps(steps, is_read);
                           }
                         });
    }
  }

  const ReadPattern& pattern_;
  const bool samples_reads_;
  const CachePrograms& programs_ = CachePrograms::Get(pattern_.layout);
  CacheWorld world_;
  SimulatedStore store_;
  SimulatedOrigin origin_{world_, store_, 0};
  std::array<Reader, 2> clients_;
  double read_count_ = 0;
  double hit_count_ = 0;
};

class HitRatioTest : public testing::TestWithParam<ReadPattern> {};

TEST_P(HitRatioTest, EstimatesAreWithinThreePoints) {
  const char* const scale_text = std::getenv("CAPSULE_HIT_RATIO_SCALE");
  const uint32_t scale = scale_text == nullptr ? 1 : std::stoul(scale_text);
  const ReadPattern& pattern = GetParam();
  const uint32_t row_count = 800 * scale;
  const auto key_count = static_cast<size_t>(pattern.keys_per_row * row_count);
  const size_t operation_count = size_t{30} * row_count;
  SampledCache sampled(pattern, pattern.layout.CountWords(row_count), /*samples_reads=*/true);
  sampled.Run(key_count, operation_count);
  const std::vector<HitRatioEstimate> estimates = sampled.QueryEstimates();
  for (const uint32_t other_count : {row_count / 4, row_count, row_count * 2}) {
    const uint64_t word_count = pattern.layout.CountWords(other_count);
    const auto estimate = std::ranges::find(estimates, word_count, &HitRatioEstimate::word_count);
    ASSERT_NE(estimate, estimates.end()) << other_count;
    const double hit_ratio =
        SampledCache(pattern, word_count, /*samples_reads=*/false).Run(key_count, operation_count);
    fmt::print("{} rows: estimated {:.3f}, measured {:.3f}\n", other_count, estimate->hit_ratio,
               hit_ratio);
    EXPECT_NEAR(estimate->hit_ratio, hit_ratio, 0.03);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Patterns, HitRatioTest,
    testing::Values(
        ReadPattern{.name = "Zipf", .keys_per_row = 20, .zipf_exponent = 0.99},
        ReadPattern{.name = "Uniform", .keys_per_row = 1.5},
        ReadPattern{.name = "Scan", .scan_share = 1},
        ReadPattern{.name = "UniformBesideAScan", .keys_per_row = 0.5, .scan_share = 0.4},
        ReadPattern{.name = "Writes", .keys_per_row = 5, .zipf_exponent = 0.8, .write_share = 0.3},
        ReadPattern{
            .name = "MixedSizes", .keys_per_row = 5, .zipf_exponent = 0.9, .has_mixed_sizes = true},
        ReadPattern{
            .name = "AbsentKeysGetMixedSizes", .has_mixed_sizes = true, .starts_absent = true},
        ReadPattern{"NarrowZipfWithWrites", kNarrowLayout, 20, 0.99, 0, 0.1},
        ReadPattern{"NarrowUniform", kNarrowLayout}),
    [](const auto& info) { return info.param.name; });

TEST(HitRatioEstimatorTest, AFractionOfTheKeysPredictsALargeCache) {
  constexpr std::array<uint32_t, 2> kRowCounts = {4096, 65'536};
  for (const double exponent : {0.0, 1.2}) {
    HitRatioEstimator estimator(kNarrowLayout, kRowCounts);
    CacheModel model(kNarrowLayout, kRowCounts[1]);
    std::mt19937_64 random(1);
    auto ranks = MakeZipfDistribution(80'000, exponent);
    double hit_ratio = 0;
    for (int index = 0; index < 400'000; ++index) {
      const Word key_hash = MixWord(ranks(random) + 1);
      estimator.RecordRead({key_hash, Admission::kImmediate}, 8);
      const bool is_hit = model.ReadKey(key_hash, 8, Admission::kImmediate);
      hit_ratio = std::lerp(hit_ratio, is_hit ? 1.0 : 0.0, 1.0 / 32'768);
    }
    EXPECT_NEAR(estimator.GetEstimates()[1].hit_ratio, hit_ratio, 0.015) << exponent;
  }
}

TEST(HitRatioEstimatorTest, ReadsThatNoSizeCanAnswerAreMisses) {
  HitRatioEstimator estimator(kWideLayout, std::array<uint32_t, 1>{100});
  EXPECT_TRUE(estimator.GetEstimates().empty());
  for (int index = 0; index < 1000; ++index) {
    estimator.RecordRead({MixWord(1), Admission::kByOrigin, ReadMode::kHead}, 500);
    estimator.RecordRead({MixWord(1), Admission::kByOrigin, ReadMode::kSingleRow}, 500);
    estimator.RecordRead({MixWord(2), Admission::kByOrigin, ReadMode::kSingleRow}, 8);
    estimator.RecordRead({MixWord(3), Admission::kByOrigin}, kMaxCacheValueBytes + 1);
  }
  EXPECT_NEAR(estimator.GetEstimates()[0].hit_ratio, 0.5, 0.005);
}

TEST(HitRatioEstimatorTest, SizesIncludeTheCurrentAndTheLargest) {
  for (const uint64_t word_count : {0, 100'000, 1'245'312}) {
    const AllocationSpec spec = {.tables = MakeCacheTables(word_count, kWideLayout).value()};
    const std::vector<uint32_t> row_counts = ListEstimatedRowCounts(kWideLayout, spec);
    EXPECT_EQ(std::ranges::count(row_counts, spec.tables.back().row_count), 1);
    EXPECT_EQ(row_counts.back(), kStageWords);
    EXPECT_TRUE(std::ranges::is_sorted(row_counts));
  }
}

TEST(DesiredSizeTest, IsTheSmallestThatReachesTheTargetOrGainsNoMore) {
  const std::vector<HitRatioEstimate> estimates = {{100, 0.2}, {200, 0.6}, {400, 0.8}, {800, 0.8}};
  EXPECT_EQ(ChooseDesiredWordCount(estimates, 0.1), 0);
  EXPECT_EQ(ChooseDesiredWordCount(estimates, 0.69), 300);
  EXPECT_EQ(ChooseDesiredWordCount(estimates, 1), 390);
  const std::vector<HitRatioEstimate> scan_estimates = {{100, 0}, {200, 0.005}, {400, 0.009}};
  EXPECT_EQ(ChooseDesiredWordCount(scan_estimates, 1), 0);
}

TEST(DesiredSizeTest, OnlyARisingSizeIsExtrapolated) {
  SizeForecast forecast;
  EXPECT_EQ(forecast.PredictWordCount(1000, 100), 1500);
  EXPECT_EQ(forecast.PredictWordCount(1000, 1'000'000), 1000);
  EXPECT_EQ(forecast.PredictWordCount(1200, 1), 1400);
  EXPECT_EQ(forecast.PredictWordCount(800, 1), 800);
}

TEST(DesiredSizeTest, AnIdleCacheDesiresItsMinimum) {
  CacheWorld world(1, MakeCacheTables(5000, kWideLayout).value());
  world.record.spec.max_word_count = world.record.spec.desired_word_count = 100'000;
  SimulatedStore store;
  SimulatedOrigin origin(world, store, 0);
  ASSERT_TRUE(origin.Serve(0));
  world.RunFor(std::chrono::seconds(55));
  EXPECT_EQ(world.record.spec.desired_word_count, 100'000);
  world.RunFor(std::chrono::seconds(10));
  EXPECT_EQ(world.record.spec.desired_word_count, 0);
  const uint64_t revision = world.record.revision;
  world.RunFor(std::chrono::seconds(10));
  EXPECT_EQ(world.record.revision, revision);
}

}  // namespace
}  // namespace capsule::services
