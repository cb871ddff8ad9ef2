// Checks the arguments of CacheOrigin::Open.
#pragma once

#include "base/status.h"
#include "capsule/services/cache_origin.h"

namespace capsule::services {

inline absl::Status ValidateOriginOptions(uint64_t tag_prefix, const CacheOriginOptions& options) {
  if ((tag_prefix & CacheOrigin::kTagMask) != 0) {
    return MakeInvalidArgument("tag_prefix is {:#x}, but its bits {:#x} must be zero", tag_prefix,
                               CacheOrigin::kTagMask);
  }
  if (options.max_age.count() < 10 || options.max_age > kMaxCacheAge) {
    return MakeInvalidArgument("max_age is {} ms, but must be from 10 ms to {} hours",
                               options.max_age.count(), kMaxCacheAge.count());
  }
  return absl::OkStatus();
}

}  // namespace capsule::services
