#include "replica/orphan_collector.h"

#include <spdlog/spdlog.h>

#include "allocator_limits/limits.h"
#include "base/backoff.h"
#include "security/crypto.h"

namespace capsule::replica {

void OrphanCollector::ScheduleCheck(std::shared_ptr<const MirroredAllocation> allocation) {
  unchecked_allocations_.push_back(std::move(allocation));
  if (task_count_ == kMaxOrphanTaskCount) return;
  ++task_count_;
  // Posted, because a task that starts on its own event loop would run inside the mirror's update.
  asio::post(io_context_, [this] { SpawnTask(io_context_, RunChecks()); });
}

Task<void> OrphanCollector::RunChecks() {
  Backoff backoff(kOrphanCheckRetryDelay, 2 * kOrphanCheckRetryDelay);
  while (!unchecked_allocations_.empty()) {
    auto allocation = std::move(unchecked_allocations_.front());
    unchecked_allocations_.pop_front();
    const absl::Status status = co_await DeleteIfOrphaned(*allocation);
    if (status.ok()) continue;
    unchecked_allocations_.push_back(std::move(allocation));
    co_await SleepFor(backoff.TakeDelay());
  }
  --task_count_;
}

Task<absl::Status> OrphanCollector::DeleteIfOrphaned(const MirroredAllocation& allocation) {
  const TimePoint deadline = Clock::now() + kOrphanCheckTimeout;
  CAPSULE_CO_ASSIGN_OR_RETURN(
      const bool is_deleted,
      co_await tenants_.IsDeleted(allocation.tenant, allocation.tenant_id, deadline));
  if (!is_deleted) co_return absl::OkStatus();
  CAPSULE_CO_RETURN_IF_ERROR(co_await DeleteOrphan(router_, allocation.id, deadline));
  spdlog::info("deleted allocation {:016x} of the deleted tenant '{}'", allocation.id,
               allocation.tenant);
  co_return absl::OkStatus();
}

Task<absl::Status> DeleteOrphan(LedgerRouter& router, AllocationId id, TimePoint deadline) {
  proto::LedgerRequest removal;
  removal.set_is_operator(true);
  removal.mutable_remove()->set_request_id(
      fmt::format("delete-tenant-{:016x}", GenerateRandomUint64()));
  removal.mutable_remove()->set_allocation_id(id);
  const auto response = co_await router.Call(removal, deadline);
  // INVALID_ARGUMENT is for a later shard, which the removal of shard 0 deletes.
  const bool is_done =
      absl::IsNotFound(response.status()) || absl::IsInvalidArgument(response.status());
  co_return is_done ? absl::OkStatus() : response.status();
}

}  // namespace capsule::replica
