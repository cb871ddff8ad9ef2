// Constant-time random samplers for the send path. None is thread-safe unless it is const.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "loadgen/workload.h"

namespace capsule::loadgen {

// The SplitMix64 finalizer, a bijection.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// SplitMix64. Satisfies std::uniform_random_bit_generator.
class Random {
 public:
  using result_type = uint64_t;

  // Different values of `stream` give unrelated sequences for one `seed`.
  Random(uint64_t seed, uint64_t stream) : state_(MixBits(MixBits(seed) + stream)) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() { return MixBits(state_ += 0x9e3779b97f4a7c15); }

  // In [0, limit).
  uint32_t DrawBelow(uint32_t limit) { return (((*this)() >> 32) * limit) >> 32; }
  // In (0, 1).
  double DrawFraction() { return (static_cast<double>((*this)() >> 12) + 0.5) * 0x1p-52; }
  // With mean 1.
  float DrawExponential() { return -std::log(static_cast<float>(DrawFraction())); }

 private:
  uint64_t state_;
};

// Marsaglia and Tsang's ziggurat: exact, at a third of the instructions of a logarithm.
class ExponentialSampler {
 public:
  // With mean 1.
  static double DrawValue(Random& random) {
    const uint64_t bits = random();
    const size_t layer = bits % kLayerCount;
    const double value = static_cast<int64_t>(bits >> 11) * 0x1p-53 * kEdges[layer];
    if (value < kEdges[layer + 1]) [[likely]] {
      return value;
    }
    return DrawAtEdge(layer, value, Random(random(), 0));
  }

 private:
  static constexpr size_t kLayerCount = 256;

  static double DrawAtEdge(size_t layer, double value, Random random);

  // The layers have equal areas. Layer i is kEdges[i] wide, and the first stands for the tail too.
  static const std::array<double, kLayerCount + 1> kEdges;
};

// Walker's alias method.
class WeightedSampler {
 public:
  WeightedSampler() = default;
  // No weight is negative, and all zeros mean equal weights. DrawIndex requires one weight.
  explicit WeightedSampler(std::span<const double> weights);

  uint32_t DrawIndex(Random& random) const {
    const uint64_t bits = random();
    const uint32_t index = ((bits >> 32) * columns_.size()) >> 32;
    const Column column = columns_[index];
    // A mask, because a branch here is unpredictable.
    const uint32_t mask = -static_cast<uint32_t>(static_cast<uint32_t>(bits) < column.threshold);
    return (index & mask) | (column.alias & ~mask);
  }

 private:
  struct Column {
    uint32_t threshold;
    uint32_t alias;
  };
  std::vector<Column> columns_;
};

inline double GetZipfWeight(double rank, double exponent) { return std::pow(rank + 1, -exponent); }

// Ranks in [0, count) with probability proportional to GetZipfWeight. The first 256 ranks are
// exact. Later ones share a bucket with the ranks within 0.8% of them, so that the tables for a
// million ranks fit the level 1 cache.
class ZipfSampler {
 public:
  ZipfSampler(uint32_t count, double exponent);

  uint32_t DrawRank(Random& random) const {
    const uint32_t bucket = buckets_.DrawIndex(random);
    return GetRankInBucket(bucket, random() >> 32);
  }
  // Faster than single draws between other work, because the loads from the tables overlap. The
  // high half of each result is a rank, and the low half is 32 independent random bits.
  void DrawRanks(Random& random, std::span<uint64_t> results) const {
    Random local_random = random;
    for (uint64_t& result : results) {
      const uint32_t bucket = buckets_.DrawIndex(local_random);
      const uint64_t bits = local_random();
      result = uint64_t{GetRankInBucket(bucket, bits >> 32)} << 32 | static_cast<uint32_t>(bits);
    }
    random = local_random;
  }

 private:
  // `fraction` is in units of 2^-32.
  uint32_t GetRankInBucket(uint32_t bucket, uint64_t fraction) const {
    const uint32_t first_rank = first_ranks_[bucket];
    return first_rank + (fraction * (first_ranks_[bucket + 1] - first_rank) >> 32);
  }

  WeightedSampler buckets_;
  // One entry for each bucket, then `count`.
  std::vector<uint32_t> first_ranks_;
};

// The scheduled send times of one stream of capsules, in nanoseconds from the start of the run.
class ArrivalProcess {
 public:
  // Applies from `now_ns` on. GetNextTime() is infinite while the rate is 0.
  void SetRate(ArrivalKind kind, double rate_per_s, double now_ns, Random& random);

  double GetNextTime() const { return next_ns_; }

  void ScheduleNextArrival(Random& random) {
    next_ns_ +=
        kind_ == ArrivalKind::kConstant ? gap_ns_ : gap_ns_ * ExponentialSampler::DrawValue(random);
    if (next_ns_ >= burst_end_ns_) [[unlikely]] {
      SkipSilences(random);
    }
  }

 private:
  void SkipSilences(Random& random);

  ArrivalKind kind_ = ArrivalKind::kPoisson;
  // The mean, within a burst for kBursty.
  double gap_ns_ = INFINITY;
  double next_ns_ = INFINITY;
  double burst_end_ns_ = INFINITY;
};

// Many independent arrival processes, merged in time order.
class MergedArrivals {
 public:
  // Divides `rate_per_s` among one process for each of `weights`.
  void SetRate(ArrivalKind kind, double rate_per_s, std::span<const double> weights, double now_ns,
               Random& random);

  double GetNextTime() const { return heap_.empty() ? INFINITY : heap_.front().first; }
  // Returns the index of the process that had the arrival at GetNextTime().
  uint32_t ScheduleNextArrival(Random& random);

 private:
  std::vector<ArrivalProcess> processes_;
  // The next time and the index of each process.
  std::vector<std::pair<double, uint32_t>> heap_;
};

// A relative array size.
double DrawSize(SizeDistribution distribution, double shape, Random& random);

}  // namespace capsule::loadgen
