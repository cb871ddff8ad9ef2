// The rate limiters of each tenant that has, or has had, allocations on the switch.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <memory_resource>

#include "pipeline/rate_limiter.h"

namespace capsule::pipeline {

struct TenantLimiter {
  RateLimiter capsules;
  // Counts the request datagrams whose throttled capsules are answered.
  RateLimiter refusals;
  // Counts the answers to repeated requests, and the requests of endpoints.
  RateLimiter overhead;
  RateLimiter senders;
  RateLimiter lane_offers;
};

// A limiter outlives its tenant's last allocation, so that moving away and back, or deleting and
// creating, does not refill it. A full table drops the one that has been unused for longest.
//
// Allocates nothing after construction. Not thread-safe.
class TenantLimiters {
 public:
  explicit TenantLimiters(size_t max_tenant_count)
      : max_tenant_count_(max_tenant_count),
        storage_(std::make_unique_for_overwrite<std::byte[]>(max_tenant_count * kBytesPerTenant)),
        arena_(storage_.get(), max_tenant_count * kBytesPerTenant) {}

  // The limiter stays valid until Release has been called as often for the tenant.
  TenantLimiter& Acquire(uint32_t tenant_id) {
    if (tenants_.size() >= max_tenant_count_ && !tenants_.contains(tenant_id)) DropOldestUnused();
    Tenant& tenant = tenants_[tenant_id];
    ++tenant.reference_count;
    return tenant.limiter;
  }

  void Release(uint32_t tenant_id) {
    Tenant& tenant = tenants_.at(tenant_id);
    --tenant.reference_count;
    tenant.release_number = ++release_count_;
  }

 private:
  // A tree node, and room for the pool's geometric growth. Pages are touched as they are used.
  static constexpr size_t kBytesPerTenant = 640;

  struct Tenant {
    TenantLimiter limiter;
    uint32_t reference_count = 0;
    uint64_t release_number = 0;
  };

  void DropOldestUnused() {
    const auto oldest = std::ranges::min_element(tenants_, {}, [](const auto& entry) {
      return std::pair(entry.second.reference_count, entry.second.release_number);
    });
    if (oldest->second.reference_count == 0) tenants_.erase(oldest);
  }

  const size_t max_tenant_count_;
  uint64_t release_count_ = 0;
  std::unique_ptr<std::byte[]> storage_;
  std::pmr::monotonic_buffer_resource arena_;
  std::pmr::unsynchronized_pool_resource pool_{&arena_};
  std::pmr::map<uint32_t, Tenant> tenants_{&pool_};
};

}  // namespace capsule::pipeline
