#include "services/hit_ratio_estimator.h"

namespace capsule::services {
namespace {

// The number of keys that a model gets varies by about 1% at half of this.
constexpr uint32_t kMaxModelRowCount = 16'384;
constexpr uint32_t kReadsPerDecay = 1024;
constexpr double kDecayFactor = 1 - 1.0 / 32;

}  // namespace

HitRatioEstimator::HitRatioEstimator(const CacheLayout& layout,
                                     std::span<const uint32_t> row_counts)
    : layout_(layout) {
  for (const uint32_t row_count : row_counts) {
    // A power of two keeps the share of rows that linear hashing has not split.
    uint32_t scale = 1;
    while (!sizes_.empty() && row_count / scale > kMaxModelRowCount) scale *= 2;
    sizes_.push_back({row_count, scale - 1, CacheModel(layout, row_count / scale)});
  }
}

void HitRatioEstimator::RecordRead(ReadSample sample, std::optional<size_t> known_value_size) {
  const size_t value_size = known_value_size.value_or(0);
  if (++reads_since_decay_ == kReadsPerDecay) DecayCounts();
  ++read_count_;
  if (value_size > layout_.value_bytes) return;
  // Such a value takes rows all the same.
  const bool can_hit = sample.mode != ReadMode::kSingleRow || value_size <= layout_.GetRowBytes();
  const Word mixed_hash = MixWord(sample.key_hash);
  size_t stratum = 0;
  for (Size& size : sizes_) {
    if ((mixed_hash & size.key_mask) != 0) break;
    const bool is_hit = size.model.ReadKey(sample.key_hash, known_value_size, sample.admission);
    if (size.key_mask == 0) stratum = is_hit ? 1 : 0;
    size.read_counts[stratum] += can_hit ? 1 : 0;
    size.hit_counts[stratum] += can_hit && is_hit ? 1 : 0;
  }
  cacheable_counts_[stratum] += can_hit ? 1 : 0;
}

void HitRatioEstimator::RecordWrite(Word key_hash, size_t value_size) {
  if (value_size > layout_.value_bytes) return;
  const Word mixed_hash = MixWord(key_hash);
  for (Size& size : sizes_) {
    if ((mixed_hash & size.key_mask) != 0) break;
    size.model.UpdateValueSize(key_hash, value_size);
  }
}

void HitRatioEstimator::DecayCounts() {
  reads_since_decay_ = 0;
  read_count_ *= kDecayFactor;
  for (size_t stratum = 0; stratum < cacheable_counts_.size(); ++stratum) {
    cacheable_counts_[stratum] *= kDecayFactor;
    for (Size& size : sizes_) {
      size.read_counts[stratum] *= kDecayFactor;
      size.hit_counts[stratum] *= kDecayFactor;
    }
  }
}

std::vector<HitRatioEstimate> HitRatioEstimator::GetEstimates() const {
  std::vector<HitRatioEstimate> estimates;
  if (read_count_ == 0) return estimates;
  for (const Size& size : sizes_) {
    double hit_count = size.hit_counts[1];
    if (size.key_mask != 0) {
      // With no recent read of a stratum, the model is assumed to hit where the smaller one has.
      hit_count = cacheable_counts_[0] * size.hit_counts[0] / (size.read_counts[0] + 1) +
                  cacheable_counts_[1] * (size.hit_counts[1] + 1) / (size.read_counts[1] + 1);
    }
    estimates.push_back({layout_.CountWords(size.row_count), hit_count / read_count_});
  }
  return estimates;
}

}  // namespace capsule::services
