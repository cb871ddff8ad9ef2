#include "scheduling/maintenance.h"

#include <utility>

#include "allocator_limits/limits.h"
#include "base/allocation_id.h"
#include "scheduling/placer.h"
#include "scheduling/shard_sets.h"

namespace capsule::allocator {
namespace {

using std::chrono::seconds;

}  // namespace

void Maintenance::Tick() { ExpireTokens(); }

void Maintenance::HandleTrafficReport(SwitchId switch_id) {
  DeleteExpiredAllocations(switch_id);
  RebalanceSwitch(switch_id);
}

bool Maintenance::IsIdleFor(AllocationId id, Duration duration) const {
  return context_.now - idle_start_time_ >= duration &&
         state_.GetAllocationTraffic(id).IsIdleFor(context_.now, duration);
}

bool Maintenance::AreShardsIdleFor(const Record& record, Duration duration) const {
  const auto has_waiting_change = [&](const RecordPointer& shard) {
    return scheduler_.HasWaitingChange(shard->id());
  };
  return record.spec().shard_count() == 0 ||
         (GetCommonIdleTime(state_, record, idle_start_time_) >= duration &&
          std::ranges::none_of(ListShards(state_, record), has_waiting_change));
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
      if (IsIdleFor(id, ttl) && AreShardsIdleFor(*record, ttl)) DeleteIdleAllocation(*record);
    } else if (traffic.sample_time == context_.now && traffic.was_used) {
      Record used_record = *record;
      used_record.clear_awaits_first_use();
      state_.StoreAllocation(std::move(used_record));
    }
  }
}

void Maintenance::DeleteIdleAllocation(Record record) {
  context_.RecordEvent("allocation_expired", "allocation {:016x} was idle for {} s", record.id(),
                       record.spec().ttl_s());
  BeginDeletion(record);
  state_.StoreAllocation(record);
  AdvanceShardSet(state_, record);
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
