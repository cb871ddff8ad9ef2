// The part of an origin that handles the capsules of cache_samples.h, and tells the allocators
// which size an elastic cache has a use for.
#pragma once

#include <memory>
#include <vector>

#include "services/cache_desired_size.h"
#include "services/cache_filler.h"
#include "services/hit_ratio_estimator.h"

namespace capsule::services {

// Not thread-safe. Its arguments must outlive it.
class CacheSizer {
 public:
  CacheSizer(OriginIo& io, const Allocation& allocation, const CacheLayout& layout,
             CacheFiller& filler, double target_hit_ratio);

  // Returns false if `forward` is no such capsule.
  bool HandleForward(const Forward& forward);

  // No miss follows the refill of a written key, so only this tells its size.
  void RecordWrite(Word key_hash, size_t value_size) {
    if (estimator_ == nullptr) return;
    filler_.RecordValueSize(key_hash, value_size);
    estimator_->RecordWrite(key_hash, value_size);
  }

  // Never for an allocation that is not elastic.
  bool IsReportDue(TimePoint now) const { return now >= next_report_time_; }
  void ReportDesiredSize(TimePoint now);

 private:
  void RecordSamples(std::string_view bytes);

  OriginIo& io_;
  const Allocation& allocation_;
  const CacheLayout& layout_;
  CacheFiller& filler_;
  const double target_hit_ratio_;
  TimePoint next_report_time_;
  // Of the last sample, or else of the start.
  TimePoint sample_time_;
  // Since the last report.
  uint64_t sample_count_ = 0;
  SizeForecast forecast_;
  // Null until the first sample.
  std::unique_ptr<HitRatioEstimator> estimator_;
  // The samples so far are within kMaxSampleRate from this time on.
  TimePoint budget_time_;
};

// The sizes to estimate for a cache with `spec`, a factor of about 1.41 apart. They include its
// own, or span the range of an elastic one.
std::vector<uint32_t> ListEstimatedRowCounts(const CacheLayout& layout, const AllocationSpec& spec);

}  // namespace capsule::services
