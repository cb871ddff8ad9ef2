#include "allocator/maintenance.h"

#include <utility>

#include "allocator/placer.h"
#include "allocator_limits/limits.h"
#include "base/allocation_id.h"

namespace capsule::allocator {
namespace {

using std::chrono::seconds;

}  // namespace

void Maintenance::Tick() {
  if (context_.now >= next_lost_expiry_time_) {
    for (const uint32_t cell : context_.options.list_blocked_cells())
      blocked_times_[cell] = context_.now;
  }
  ExpireTokens();
  DeleteExpiredLostAllocations();
}

void Maintenance::HandleTrafficReport(SwitchId switch_id) {
  DeleteExpiredAllocations(switch_id);
  RebalanceSwitch(switch_id);
}

void Maintenance::RenewTtl(AllocationId id) {
  lost_idle_times_.erase(id);
  RestartIdleEstimate(id);
}

void Maintenance::HandleGet(const proto::CellRequest& request) {
  if (request.authorizes_memory_command() || request.get().renews_ttl()) {
    RenewTtl(request.get().allocation_id());
  } else if (request.timeout_ms() == 0) {
    // From a replica of release 0.2.0, which does not mark the get that precedes a memory command.
    RestartIdleEstimate(request.get().allocation_id());
  }
}

void Maintenance::RestartIdleEstimate(AllocationId id) {
  if (IdleEstimator* estimator = state_.FindIdleEstimator(id)) estimator->RecordActivity(id);
}

bool Maintenance::IsIdleFor(AllocationId id, Duration duration) {
  if (context_.now - idle_start_time_ < duration) return false;
  const Traffic& traffic = state_.GetAllocationTraffic(id);
  if (traffic.IsIdleFor(context_.now, duration)) return true;
  const IdleEstimator* estimator = state_.FindIdleEstimator(id);
  return estimator != nullptr && estimator->IsIdleFor(id, duration) &&
         context_.now - traffic.activity_time >= duration;
}

void Maintenance::DeleteExpiredAllocations(SwitchId switch_id) {
  const AllocationIdSet ids = state_.allocations().GetSwitchUsage(switch_id).expiring_ids;
  for (const AllocationId id : ids) {
    const RecordPointer record = state_.allocations().Find(id);
    const seconds ttl(record->spec().ttl_s());
    if (scheduler_.HasWaitingChange(id)) state_.RecordActivity(id);
    if (IsBusy(*record) || record->tenant().suspended()) continue;
    const Traffic& traffic = state_.GetAllocationTraffic(id);
    if (!record->awaits_first_use()) {
      if (IsIdleFor(id, ttl)) DeleteIdleAllocation(*record);
    } else if (traffic.sample_time == context_.now && traffic.was_used) {
      Record used_record = *record;
      used_record.clear_awaits_first_use();
      state_.StoreAllocation(std::move(used_record));
    }
  }
}

void Maintenance::DeleteExpiredLostAllocations() {
  if (context_.now < next_lost_expiry_time_) return;
  next_lost_expiry_time_ = context_.now + kLostExpiryInterval;
  auto previous_times = std::exchange(lost_idle_times_, {});
  // A replica of release 0.2.0, which lacks that resize too, renews no watched allocation.
  if (!context_.options.allows_two_step_resize()) return;
  const AllocationIdSet ids = state_.allocations().expiring_lost_ids();
  for (const AllocationId id : ids) {
    const RecordPointer record = state_.allocations().Find(id);
    if (record->tenant().suspended() || record->awaits_first_use()) continue;
    if (scheduler_.HasWaitingChange(id)) continue;
    const Duration idle_time = lost_idle_times_[id] = previous_times[id] + kLostExpiryInterval;
    if (!IsBusy(*record) && idle_time > seconds(record->spec().ttl_s()) + kLostExpiryMargin) {
      DeleteIdleAllocation(*record);
    }
  }
}

void Maintenance::DeleteIdleAllocation(Record record) {
  const auto blocked = blocked_times_.find(GetCreatingCell(record.id()));
  if (blocked != blocked_times_.end() &&
      context_.now < blocked->second + seconds(record.spec().ttl_s()) + kLostExpiryMargin) {
    return;
  }
  context_.RecordEvent("allocation_expired", "allocation {:016x} was idle for {} s", record.id(),
                       record.spec().ttl_s());
  BeginDeletion(record);
  state_.StoreAllocation(std::move(record));
}

void Maintenance::ApplyTenantPolicy(uint32_t tenant_id) {
  const AllocationIdSet ids = state_.allocations().GetTenantUsage(tenant_id).ids;
  for (const AllocationId id : ids) {
    const RecordPointer record = state_.allocations().Find(id);
    if (state_.policies().IsOutdated(*record)) state_.StoreAllocation(*record);
  }
}

void Maintenance::RebalanceSwitch(SwitchId switch_id) {
  const Traffic& traffic = state_.GetSwitchTraffic(switch_id);
  if (traffic.saturated_report_count >= kSaturatedReportCount) {
    MoveLoadAway(switch_id, kMinSaturatedCoreShare, placement::LoadMetric::kCoreShare);
  } else if (const double min_rate = context_.options.rebalance_min_packets_per_s;
             traffic.GetSustainedRate() > min_rate) {
    MoveLoadAway(switch_id, min_rate, placement::LoadMetric::kPacketRate);
  }
}

void Maintenance::MoveLoadAway(SwitchId switch_id, double min_load, placement::LoadMetric metric) {
  // A moving allocation's load counts at its destination, so each plan sees the earlier ones.
  while (state_.allocations().GetSwitchUsage(switch_id).waiting_ids.size() <
         kMaxConcurrentRebalanceMoves) {
    const auto move = placement::PlanRebalance(state_.memory(), switch_id, min_load, metric);
    if (!move) return;
    context_.RecordEvent("rebalance", "allocation {:016x} moves from switch {} to switch {}",
                         move->allocation_id, move->source, move->destination);
    StartPlannedMove(state_, *move);
  }
}

void Maintenance::ExpireTokens() {
  const auto& expiries = state_.allocations().token_expiries();
  const int64_t unix_time_ms = context_.GetSteadyTimeMs();
  while (!expiries.empty() && expiries.begin()->first <= unix_time_ms) {
    Record record = *state_.allocations().Find(expiries.begin()->second);
    DropExpiredTokens(record, unix_time_ms);
    state_.StoreAllocation(std::move(record));
  }
}

}  // namespace capsule::allocator
