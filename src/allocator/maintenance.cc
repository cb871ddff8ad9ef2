#include "allocator/maintenance.h"

#include <utility>

#include "allocator/placer.h"

namespace capsule::allocator {
namespace {

using std::chrono::seconds;

// A switch must be overloaded at this many consecutive checks. After a move, the measured rates get
// time to settle.
constexpr Duration kRebalanceCheckInterval = seconds(1);
constexpr uint32_t kMinOverloadedChecks = 3;
constexpr Duration kRebalanceCooldown = seconds(3);

}  // namespace

void Maintenance::Tick() {
  if (context_.now >= rebalance_time_) Rebalance();
  ExpireTokens();
}

void Maintenance::DeleteExpiredAllocations(SwitchId switch_id) {
  const AllocationIdSet ids = state_.allocations().GetSwitchUsage(switch_id).expiring_ids;
  for (const AllocationId id : ids) {
    const RecordPointer record = state_.allocations().Find(id);
    const uint32_t ttl_s = record->spec().ttl_s();
    if (IsBusy(*record) || record->tenant().suspended() ||
        context_.now - state_.GetAllocationTraffic(id).activity_time < seconds(ttl_s)) {
      continue;
    }
    context_.RecordEvent("allocation_expired", "allocation {:x} was idle for {} s", id, ttl_s);
    Record next = *record;
    BeginDeletion(next);
    state_.StoreAllocation(std::move(next));
  }
}

void Maintenance::ApplyTenantPolicy(uint32_t tenant_id) {
  const AllocationIdSet ids = state_.allocations().GetTenantUsage(tenant_id).ids;
  for (const AllocationId id : ids) {
    const RecordPointer record = state_.allocations().Find(id);
    if (!IsVisible(*record)) continue;
    Record next = *record;
    state_.ApplyNewestPolicy(next);
    if (next.tenant().SerializeAsString() != record->tenant().SerializeAsString()) {
      state_.StoreAllocation(std::move(next));
    }
  }
}

void Maintenance::Rebalance() {
  rebalance_time_ = context_.now + kRebalanceCheckInterval;
  const std::optional<placement::Move> move =
      placement::PlanRebalance(state_.memory(), context_.options.rebalance_min_packets_per_s);
  if (!move || move->source != overloaded_switch_id_) overloaded_check_count_ = 0;
  if (!move) return;
  overloaded_switch_id_ = move->source;
  if (++overloaded_check_count_ < kMinOverloadedChecks) return;
  overloaded_check_count_ = 0;
  rebalance_time_ = context_.now + kRebalanceCooldown;
  context_.RecordEvent("rebalance", "allocation {:x} moves from switch {} to switch {}",
                       move->allocation_id, move->source, move->destination);
  StartPlannedMove(state_, *move);
}

void Maintenance::ExpireTokens() {
  const auto& expiries = state_.allocations().token_expiries();
  while (!expiries.empty() && expiries.begin()->first <= context_.options.get_unix_time_ms()) {
    Record record = *state_.allocations().Find(expiries.begin()->second);
    record.clear_previous_token();
    record.clear_previous_token_expiry_unix_ms();
    state_.StoreAllocation(std::move(record));
  }
}

}  // namespace capsule::allocator
