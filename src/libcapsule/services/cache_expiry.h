// An origin's calls of the two methods of a CacheStore for keys that expire.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "capsule/services/cache_origin.h"

namespace capsule::services {

// The switch would serve a value beyond its ttl if the store overrides WriteWithTtl but not GetTtl.
// An override may call the default for keys that do not expire, or for all if it wraps such a
// store. Only a written key shows which. Not thread-safe.
class StoreExpiry {
 public:
  // `store` must outlive this object.
  explicit StoreExpiry(CacheStore& store) : store_(store) {}

  // Fails if the store has no GetTtl, and applies nothing. If its GetTtl calls the default for the
  // written key, only the first such write is applied.
  absl::Status WriteWithTtl(std::string_view key, std::string_view value,
                            std::chrono::milliseconds ttl);
  // 0 for the key of that write.
  std::chrono::milliseconds GetTtl(std::string_view key) {
    return key == uncacheable_key_ ? std::chrono::milliseconds() : store_.GetTtl(key);
  }

 private:
  // Sets has_get_ttl_ or uncacheable_key_, unless `key` has expired or the store fails.
  absl::Status ProbeGetTtl(std::string_view key);

  CacheStore& store_;
  bool has_get_ttl_ = false;
  // It was written with a ttl that the store does not report.
  std::optional<std::string> uncacheable_key_;
};

}  // namespace capsule::services
