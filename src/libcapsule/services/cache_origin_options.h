// Checks the arguments of CacheOrigin::Open.
#pragma once

#include "base/status.h"
#include "capsule/services/cache_origin.h"
#include "services/tables.h"

namespace capsule::services {

// Returns the layout of the cache.
inline absl::StatusOr<CacheLayout> ValidateOriginArguments(const Allocation& allocation,
                                                           uint64_t tag_prefix,
                                                           const CacheOriginOptions& options) {
  if ((tag_prefix & CacheOrigin::kTagMask) != 0) {
    return MakeInvalidArgument("tag_prefix is {:#x}, but its bits {:#x} must be zero", tag_prefix,
                               CacheOrigin::kTagMask);
  }
  if (options.max_age.count() < 10 || options.max_age > kMaxCacheAge) {
    return MakeInvalidArgument("max_age is {} ms, but must be from 10 ms to {} hours",
                               options.max_age.count(), kMaxCacheAge.count());
  }
  if (!(options.target_hit_ratio >= 0 && options.target_hit_ratio <= 1)) {
    return MakeInvalidArgument("target_hit_ratio is {}, but must be from 0 to 1",
                               options.target_hit_ratio);
  }
  const std::optional<CacheLayout> layout = FindCacheLayout(allocation.GetInfo().spec.tables);
  if (!layout) return MakeWrongTablesError(allocation, "Cache");
  return *layout;
}

}  // namespace capsule::services
