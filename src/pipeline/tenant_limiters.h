// The rate limiters of each tenant that has allocations on the switch.
#pragma once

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
};

// Allocates nothing after construction. Not thread-safe.
class TenantLimiters {
 public:
  explicit TenantLimiters(size_t max_tenant_count)
      : storage_(std::make_unique_for_overwrite<std::byte[]>(max_tenant_count * kBytesPerTenant)),
        arena_(storage_.get(), max_tenant_count * kBytesPerTenant) {}

  // The limiter stays valid until Release has been called as often for the tenant.
  TenantLimiter& Acquire(uint32_t tenant_id) {
    Tenant& tenant = tenants_[tenant_id];
    ++tenant.reference_count;
    return tenant.limiter;
  }

  void Release(uint32_t tenant_id) {
    if (--tenants_.at(tenant_id).reference_count == 0) tenants_.erase(tenant_id);
  }

 private:
  // A tree node, and room for the pool's geometric growth. Pages are touched as they are used.
  static constexpr size_t kBytesPerTenant = 320;

  struct Tenant {
    TenantLimiter limiter;
    uint32_t reference_count = 0;
  };

  std::unique_ptr<std::byte[]> storage_;
  std::pmr::monotonic_buffer_resource arena_;
  std::pmr::unsynchronized_pool_resource pool_{&arena_};
  std::pmr::map<uint32_t, Tenant> tenants_{&pool_};
};

}  // namespace capsule::pipeline
