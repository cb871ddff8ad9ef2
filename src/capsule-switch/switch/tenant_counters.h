// The capsules that this incarnation of the switch has executed for each tenant.
//
// The pipeline counts by allocation, and forgets a count when the allocation leaves. A tenant's
// total is the counts of its present allocations plus the final counts of those that have left.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "capsule/node.pb.h"
#include "memory/simple_jobs.h"

namespace capsule::control {

class TenantCounters {
 public:
  // Every so many reports repeat the unchanged totals, for a leader that has missed them.
  static constexpr uint64_t kFullReportPeriod = 10;

  void AddRemovedAllocation(uint32_t tenant_id, uint64_t executed_count) {
    if (executed_count > 0) tenants_[tenant_id].newly_removed_count += executed_count;
  }

  // Call it before the pipeline's counters are read. An allocation that leaves during the read may
  // be part of it, so its final count waits for the next report. A total is thus never too high.
  void StartReport() {
    for (auto& [tenant_id, counts] : tenants_) {
      counts.removed_count += std::exchange(counts.newly_removed_count, 0);
    }
  }

  void FinishReport(std::span<const memory::InspectionJob::Entry> allocations,
                    proto::Report& report) {
    for (const auto& allocation : allocations) {
      if (allocation.counters.executed == 0) continue;
      tenants_[allocation.bounds.tenant_id].present_count += allocation.counters.executed;
    }
    const bool is_full = ++report_count_ % kFullReportPeriod == 0;
    for (auto& [tenant_id, counts] : tenants_) {
      const uint64_t total_count = counts.removed_count + std::exchange(counts.present_count, 0);
      if (total_count <= counts.reported_count && !is_full) continue;
      counts.reported_count = std::max(counts.reported_count, total_count);
      proto::TenantTraffic& traffic = *report.add_tenant_traffic();
      traffic.set_tenant_id(tenant_id);
      traffic.set_executed_count(counts.reported_count);
    }
  }

 private:
  struct Counts {
    uint64_t removed_count = 0;
    uint64_t newly_removed_count = 0;
    uint64_t present_count = 0;
    uint64_t reported_count = 0;
  };

  std::map<uint32_t, Counts> tenants_;
  uint64_t report_count_ = 0;
};

}  // namespace capsule::control
