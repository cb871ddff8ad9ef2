#include "allocator/maintenance.h"

#include <utility>

#include "allocator/lifecycle.h"
#include "allocator/placer.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

using std::chrono::seconds;

constexpr size_t kMaxPlacementsPerTick = 64;
// Each move costs its source a share of the packet thread's time.
constexpr size_t kMaxConcurrentDrainMoves = 4;
constexpr Duration kDrainEventInterval = seconds(30);
// A switch must be overloaded at this many consecutive checks. After a move, the measured rates get
// time to settle.
constexpr Duration kRebalanceCheckInterval = seconds(1);
constexpr uint32_t kMinOverloadedChecks = 3;
constexpr Duration kRebalanceCooldown = seconds(3);

bool IsMovable(const Record& record, SwitchId switch_id) {
  return !IsBusy(record) && record.has_primary() &&
         record.primary().host().switch_id() == switch_id;
}

}  // namespace

void Maintenance::Tick() {
  placements_since_tick_ = 0;
  PlaceLostAllocations();
  for (const auto& [switch_id, record] : state_.switches()) {
    if (record.draining() && record.state() == proto::SWITCH_STATE_UP) DrainSwitch(switch_id);
  }
  if (context_.now >= rebalance_time_) Rebalance();
  ExpireTokens();
}

void Maintenance::PlaceLostAllocations() {
  if (state_.cell().recovering()) return;
  for (const AllocationId id : TakeNextIds(state_.allocations().unplaced_ids(), placement_cursor_,
                                           kMaxPlacementsPerTick - placements_since_tick_)) {
    ++placements_since_tick_;
    PlaceLostAllocation(*state_.allocations().Find(id));
  }
}

void Maintenance::DeleteExpiredAllocations(SwitchId switch_id) {
  const AllocationIdSet ids = state_.allocations().GetSwitchUsage(switch_id).expiring_ids;
  for (const AllocationId id : ids) {
    const RecordPointer record = state_.allocations().Find(id);
    const uint32_t ttl_s = record->spec().ttl_s();
    if (IsBusy(*record) ||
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

void Maintenance::PlaceLostAllocation(Record record) {
  auto demand = MakeDemand(state_, record, record.spec().tables());
  if (!demand.ok()) return;
  demand->may_move_neighbor = false;
  if (const auto plan = placement::PlanCreate(state_.memory(), *demand); plan.ok()) {
    AssignPrimary(state_, record, *plan);
  } else if (state_.IsUnansweredCreate(record.operation())) {
    // Its client has never been told that it exists.
    FailOperation(record, plan.status());
    BeginDeletion(record);
  } else if (record.has_operation()) {
    // An earlier leader may have answered this create, so it succeeds with a lost allocation.
    FinishInLedger(context_, state_, requests_, std::move(record));
    return;
  } else {
    return;
  }
  state_.StoreAllocation(std::move(record));
}

void Maintenance::DrainSwitch(SwitchId switch_id) {
  const auto get_usage = [&]() -> auto& { return state_.allocations().GetSwitchUsage(switch_id); };
  Drain& drain = drains_[switch_id];
  for (const AllocationId id :
       TakeNextIds(get_usage().ids, drain.cursor, kMaxConcurrentDrainMoves)) {
    if (get_usage().waiting_ids.size() >= kMaxConcurrentDrainMoves) return;
    const RecordPointer record = state_.allocations().Find(id);
    if (!IsMovable(*record, switch_id)) continue;
    const absl::Status status = PlanAndStartMove(state_, *record, std::nullopt);
    if (!status.ok() && context_.now >= drain.next_event_time) {
      drain.next_event_time = context_.now + kDrainEventInterval;
      context_.RecordEvent("drain_blocked", "allocation {:x} cannot leave switch {}: {}", id,
                           switch_id, GetMessage(status));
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
