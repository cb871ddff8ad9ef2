// Derives the load of each allocation from two consecutive samples of the packet thread's counters.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "memory/simple_jobs.h"

namespace capsule::control {

class LoadMeter {
 public:
  // Returns, for each entry, the fraction of `interval` that its capsules took. The packet thread
  // measures time by tenant, so a tenant's time is divided among its allocations by their capsules.
  std::vector<float> ComputeCoreShares(std::span<const memory::InspectionJob::Entry> entries,
                                       std::chrono::duration<float> interval) {
    struct TenantLoad {
      Duration used_time{0};
      float capsule_count = 0;
    };
    absl::flat_hash_map<uint32_t, TenantLoad> tenants;
    auto previous_counts = std::exchange(capsule_counts_, {});
    std::vector<float> shares;
    for (const auto& [bounds, counters, tenant_used_time] : entries) {
      const uint64_t count = counters.executed + counters.faulted + counters.throttled;
      capsule_counts_[bounds.allocation_id] = count;
      // The counters restart when an allocation returns to the switch.
      const uint64_t previous_count = previous_counts[bounds.allocation_id];
      shares.push_back(static_cast<float>(count - (count >= previous_count ? previous_count : 0)));
      tenants[bounds.tenant_id].used_time += tenant_used_time;
      tenants[bounds.tenant_id].capsule_count += shares.back();
    }
    for (size_t index = 0; index < entries.size(); ++index) {
      const TenantLoad& tenant = tenants[entries[index].bounds.tenant_id];
      if (shares[index] > 0) shares[index] *= tenant.used_time / interval / tenant.capsule_count;
    }
    return shares;
  }

 private:
  // At the previous sample. Never iterated.
  absl::flat_hash_map<AllocationId, uint64_t> capsule_counts_;
};

}  // namespace capsule::control
