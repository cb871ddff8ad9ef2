// Estimates the hit ratio of a cache at several sizes, by running its reads through a CacheModel of
// each. See journal/cache-hit-ratios.md.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "services/cache_model.h"

namespace capsule::services {

// The model of a large cache has a fraction of its rows, and gets that fraction of the keys. No
// I/O. Not thread-safe.
class HitRatioEstimator {
 public:
  // `row_counts` is ascending and not empty.
  HitRatioEstimator(const CacheLayout& layout, std::span<const uint32_t> row_counts);

  void RecordRead(ReadSample sample, std::optional<size_t> known_value_size);
  void RecordWrite(Word key_hash, size_t value_size);
  // For each of the row counts, over roughly the last 65,000 reads. Empty before the first.
  std::vector<HitRatioEstimate> GetEstimates() const;

 private:
  // By stratum: whether the read has hit in the largest model that gets every key. A few hot keys
  // make most reads of the second, so a fraction of the keys tells only its hit ratio, not its
  // size.
  using Counts = std::array<double, 2>;

  struct Size {
    uint32_t row_count = 0;
    // The model gets the keys whose mixed hash has none of these bits.
    Word key_mask = 0;
    CacheModel model;
    Counts read_counts{};
    Counts hit_counts{};
  };

  void DecayCounts();

  const CacheLayout layout_;
  std::vector<Size> sizes_;
  // Without the reads that miss at every size.
  Counts cacheable_counts_{};
  double read_count_ = 0;
  uint32_t reads_since_decay_ = 0;
};

}  // namespace capsule::services
