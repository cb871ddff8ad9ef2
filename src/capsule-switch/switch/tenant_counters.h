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
  // Every so many periodic reports repeat the unchanged totals, for a leader that has missed them.
  static constexpr uint64_t kFullReportPeriod = 10;

  void AddRemovedAllocation(uint32_t tenant_id, uint64_t executed_count) {
    if (executed_count > 0) newly_removed_counts_[tenant_id] += executed_count;
  }

  // For every report, so that the one that confirms a removal has its capsules: a drained switch
  // may be stopped before its next periodic report. A total omits the present allocations.
  void ReportRemovals(proto::Report& report) {
    for (const auto& [tenant_id, count] : newly_removed_counts_) {
      proto::TenantTraffic& traffic = *report.add_tenant_traffic();
      traffic.set_tenant_id(tenant_id);
      traffic.set_executed_count(tenants_[tenant_id].removed_count + count);
    }
  }

  // Call it before the pipeline's counters are read. An allocation that leaves during the read may
  // be part of it, so its final count waits for the next report. A total is thus never too high.
  void StartReport() {
    for (auto& [tenant_id, count] : newly_removed_counts_) {
      tenants_[tenant_id].removed_count += std::exchange(count, 0);
    }
  }

  // The next report repeats every total.
  void RequestFullReport() { is_full_report_due_ = true; }

  void FinishReport(std::span<const memory::InspectionJob::Entry> allocations,
                    proto::Report& report) {
    for (const auto& allocation : allocations) {
      if (allocation.counters.executed == 0) continue;
      tenants_[allocation.bounds.tenant_id].present_count += allocation.counters.executed;
    }
    std::erase_if(newly_removed_counts_, [](const auto& entry) { return entry.second == 0; });
    if (report.has_counters() && ++report_count_ % kFullReportPeriod == 0) RequestFullReport();
    const bool is_full = std::exchange(is_full_report_due_, false);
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
    uint64_t present_count = 0;
    uint64_t reported_count = 0;
  };

  std::map<uint32_t, Counts> tenants_;
  // By tenant. An entry lasts until a periodic report has included its capsules.
  std::map<uint32_t, uint64_t> newly_removed_counts_;
  uint64_t report_count_ = 0;
  bool is_full_report_due_ = false;
};

}  // namespace capsule::control
