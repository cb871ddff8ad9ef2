// Log-linear histograms of durations.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <numeric>

namespace capsule::loadgen {

// Buckets are 2^kUnitBits ns wide at first. From 2^kPrecisionBits units on, each doubling has
// 2^kPrecisionBits buckets. The last bucket takes everything above the range.
template <typename Count, int kUnitBits, int kPrecisionBits, int kDoublingCount>
class LogHistogram {
 public:
  static uint32_t GetBucket(int64_t duration_ns) {
    const uint64_t units = static_cast<uint64_t>(std::max<int64_t>(duration_ns, 0)) >> kUnitBits;
    const int shift = std::bit_width(units >> kPrecisionBits | 1) - 1;
    return std::min<uint64_t>((shift << kPrecisionBits) + (units >> shift), kBucketCount - 1);
  }

  Count& GetCounter(int64_t duration_ns) { return counts_[GetBucket(duration_ns)]; }
  void Record(int64_t duration_ns) { ++GetCounter(duration_ns); }

  void Add(const LogHistogram& other) {
    for (uint32_t bucket = 0; bucket < kBucketCount; ++bucket) {
      counts_[bucket] += other.counts_[bucket];
    }
  }

  // Requires that every duration of `other` was recorded here too.
  void Subtract(const LogHistogram& other) {
    for (uint32_t bucket = 0; bucket < kBucketCount; ++bucket)
      counts_[bucket] -= other.counts_[bucket];
  }

  uint64_t GetCount() const { return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0}); }

  // Interpolates within a bucket. 0 when the histogram is empty.
  double GetQuantileUs(double quantile) const {
    double remaining = quantile * GetCount();
    for (uint32_t bucket = 0; bucket < kBucketCount; ++bucket) {
      if (counts_[bucket] > 0 && remaining <= counts_[bucket]) {
        const double width_ns = GetLowerBoundNs(bucket + 1) - GetLowerBoundNs(bucket);
        return (GetLowerBoundNs(bucket) + width_ns * remaining / counts_[bucket]) / 1e3;
      }
      remaining -= counts_[bucket];
    }
    return 0;
  }

 private:
  static constexpr uint32_t kBucketCount = (kDoublingCount + 1) << kPrecisionBits;

  static double GetLowerBoundNs(uint32_t bucket) {
    const int shift = std::max<int>(bucket >> kPrecisionBits, 1) - 1;
    return static_cast<double>(uint64_t{bucket - (shift << kPrecisionBits)} << (shift + kUnitBits));
  }

  std::array<Count, kBucketCount> counts_{};
};

// Up to 137 s, within 1 us or 3%.
using Histogram = LogHistogram<uint64_t, 10, 5, 22>;
// 512 bytes. Up to 2 s, within 8 us or 12%.
using CompactHistogram = LogHistogram<uint32_t, 13, 3, 15>;

}  // namespace capsule::loadgen
