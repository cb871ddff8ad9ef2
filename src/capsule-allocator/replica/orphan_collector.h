// Deletes the allocations of deleted tenants. A create that was authorized before the deletion can
// commit at any later time, for example from the admission queue, so every replica checks the
// tenant of each allocation that is new to its mirror. That also fills the tenant cache before the
// first call needs the record.
#pragma once

#include <deque>
#include <memory>

#include "replica/allocation_mirror.h"
#include "replica/tenant_directory.h"

namespace capsule::replica {

// Main thread only.
class OrphanCollector {
 public:
  OrphanCollector(asio::io_context& io_context, LedgerRouter& router, TenantDirectory& tenants)
      : io_context_(io_context), router_(router), tenants_(tenants) {}

  void ScheduleCheck(std::shared_ptr<const MirroredAllocation> allocation);

 private:
  Task<void> RunChecks();
  Task<absl::Status> DeleteIfOrphaned(const MirroredAllocation& allocation);

  asio::io_context& io_context_;
  LedgerRouter& router_;
  TenantDirectory& tenants_;
  std::deque<std::shared_ptr<const MirroredAllocation>> unchecked_allocations_;
  uint32_t task_count_ = 0;
};

// Succeeds also when the allocation does not exist.
Task<absl::Status> DeleteOrphan(LedgerRouter& router, AllocationId id, TimePoint deadline);

}  // namespace capsule::replica
