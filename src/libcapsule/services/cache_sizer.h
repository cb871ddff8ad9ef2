// The part of an origin that handles the capsules of cache_samples.h.
#pragma once

#include <optional>

#include "services/cache_filler.h"
#include "services/hit_ratio_estimator.h"

namespace capsule::services {

// Not thread-safe. Its arguments must outlive it.
class CacheSizer {
 public:
  CacheSizer(OriginIo& io, const Allocation& allocation, const CacheLayout& layout,
             CacheFiller& filler)
      : io_(io), allocation_(allocation), layout_(layout), filler_(filler) {}

  // Returns false if `forward` is no such capsule.
  bool HandleForward(const Forward& forward);

 private:
  void RecordSamples(std::string_view bytes);

  OriginIo& io_;
  const Allocation& allocation_;
  const CacheLayout& layout_;
  CacheFiller& filler_;
  // Null until the first sample.
  std::unique_ptr<HitRatioEstimator> estimator_;
  // The samples so far are within kMaxSampleRate from this time on.
  TimePoint budget_time_;
};

// The sizes to estimate for a cache with `spec`: its own, and others a factor of about 1.41 apart.
std::vector<uint32_t> ListEstimatedRowCounts(const CacheLayout& layout, const AllocationSpec& spec);

}  // namespace capsule::services
