// The size that an elastic cache has a use for. See journal/elastic-allocations.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <span>

#include "capsule/services/cache.h"

namespace capsule::services {

// The smallest size that is a point above `target_hit_ratio`, or within a point of the best
// estimate. 0 if the first of `estimates` is, or if there is none.
inline uint64_t ChooseDesiredWordCount(std::span<const HitRatioEstimate> estimates,
                                       double target_hit_ratio) {
  constexpr double kMargin = 0.01;
  if (estimates.empty()) return 0;
  const double best_ratio = std::ranges::max(estimates, {}, &HitRatioEstimate::hit_ratio).hit_ratio;
  const double goal = std::min(target_hit_ratio + kMargin, best_ratio - kMargin);
  const auto above = std::ranges::find_if(
      estimates, [&](const HitRatioEstimate& estimate) { return estimate.hit_ratio >= goal; });
  if (above == estimates.begin()) return 0;
  const HitRatioEstimate& below = *std::prev(above);
  const double fraction = (goal - below.hit_ratio) / (above->hit_ratio - below.hit_ratio);
  return below.word_count +
         std::llround(fraction * static_cast<double>(above->word_count - below.word_count));
}

// The estimates describe earlier reads, and new rows take further reads to fill. So a rising size
// is extrapolated.
class SizeForecast {
 public:
  // `read_count` reads have been sampled since the last call.
  uint64_t PredictWordCount(uint64_t word_count, uint64_t read_count) {
    // Three times the mean age of the reads in an estimate.
    constexpr double kLeadReadCount = 100'000;
    const auto count = static_cast<double>(word_count);
    mean_count_ =
        std::lerp(count, mean_count_, std::exp(-static_cast<double>(read_count) / kLeadReadCount));
    return std::llround(count + std::clamp(count - mean_count_, 0.0, count / 2));
  }

 private:
  double mean_count_ = 0;
};

// Whether to tell the allocators, which have `reported_count`. Each report is a write to their
// store, and a cache loses more by being too small than by being too large.
constexpr bool IsWorthReporting(uint64_t desired_count, uint64_t reported_count) {
  return desired_count > reported_count + reported_count / 32 ||
         desired_count < reported_count - reported_count / 8;
}

}  // namespace capsule::services
