#include "scheduling/maintenance.h"

#include <deque>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/allocation_id.h"
#include "scheduling/placer.h"
#include "scheduling/shard_sets.h"

namespace capsule::allocator {
namespace {

using std::chrono::seconds;

// A deletion that has had to wait longer needs a new report, as a capsule may have arrived.
constexpr Duration kMaxIdleReportAge = std::chrono::milliseconds(500);
// Of the last report of another shard's switch, which sends one each second. An older one has a
// successor that is held up.
constexpr Duration kMaxShardReportAge = seconds(1) + kMaxIdleReportAge;

}  // namespace

void Maintenance::Tick() {
  if (HasExpiredToken() && !std::exchange(is_expiring_tokens_, true))
    jobs_.Start([this] { return ExpireNextToken(); });
}

void Maintenance::HandleTrafficReport(SwitchId switch_id) {
  DeleteExpiredAllocations(switch_id);
  RebalanceSwitch(switch_id);
}

bool Maintenance::IsIdleFor(AllocationId id, Duration duration) const {
  return context_.now - idle_start_time_ >= duration &&
         state_.GetAllocationTraffic(id).IsIdleFor(context_.now, duration);
}

bool Maintenance::AreShardsIdleFor(const Record& record, Duration duration) const {
  const auto may_be_in_use = [&](const RecordPointer& shard) {
    return scheduler_.HasWaitingChange(shard->id()) ||
           context_.now > state_.GetAllocationTraffic(shard->id()).sample_time + kMaxShardReportAge;
  };
  return record.spec().shard_count() == 0 ||
         (GetCommonIdleTime(state_, record, idle_start_time_) >= duration &&
          std::ranges::none_of(ListShards(state_, record), may_be_in_use));
}

void Maintenance::DeleteExpiredAllocations(SwitchId switch_id) {
  std::deque<RecordPointer> records;
  for (const AllocationId id : state_.allocations().GetSwitchUsage(switch_id).expiring_ids) {
    RecordPointer record = state_.allocations().Find(id);
    const seconds ttl(record->spec().ttl_s());
    if (scheduler_.HasWaitingChange(id)) state_.RecordActivity(id);
    if (IsBusy(*record) || record->tenant().suspended()) continue;
    const Traffic& traffic = state_.GetAllocationTraffic(id);
    if (record->awaits_first_use() ? traffic.sample_time == context_.now && traffic.was_used
                                   : IsIdleFor(id, ttl) && AreShardsIdleFor(*record, ttl)) {
      records.push_back(std::move(record));
    }
  }
  if (records.empty() || !expiring_switch_ids_.insert(switch_id).second) return;
  const TimePoint deadline = context_.now + kMaxIdleReportAge;
  jobs_.Start([this, switch_id, deadline, records = std::move(records)]() mutable {
    if (records.empty() || context_.now > deadline || state_.IsHalted()) {
      expiring_switch_ids_.erase(switch_id);
      return JobQueue::Step::kDone;
    }
    ApplyIdleReport(records.front());
    records.pop_front();
    return JobQueue::Step::kContinue;
  });
}

void Maintenance::ApplyIdleReport(const RecordPointer& record) {
  if (state_.allocations().Find(record->id()) != record || state_.HasUnrecordedLoss(*record)) {
    return;
  }
  if (record->awaits_first_use()) {
    Record used_record = *record;
    used_record.clear_awaits_first_use();
    state_.StoreAllocation(std::move(used_record));
  } else if (!scheduler_.HasWaitingChange(record->id())) {
    DeleteIdleAllocation(*record);
  }
}

void Maintenance::DeleteIdleAllocation(Record record) {
  context_.RecordEvent("allocation_expired", "allocation {:016x} was idle for {} s", record.id(),
                       record.spec().ttl_s());
  BeginDeletion(record);
  state_.StoreAllocation(record);
  AdvanceShardSet(state_, record);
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

bool Maintenance::HasExpiredToken() const {
  const auto& expiries = state_.allocations().token_expiries();
  return !expiries.empty() && expiries.begin()->first <= context_.GetSteadyTimeMs();
}

JobQueue::Step Maintenance::ExpireNextToken() {
  is_expiring_tokens_ = HasExpiredToken() && !state_.IsHalted();
  if (!is_expiring_tokens_) return JobQueue::Step::kDone;
  const AllocationId id = state_.allocations().token_expiries().begin()->second;
  state_.RecordLoss(id);
  Record record = *state_.allocations().Find(id);
  DropExpiredTokens(record, context_.GetSteadyTimeMs());
  state_.StoreAllocation(std::move(record));
  return JobQueue::Step::kContinue;
}

}  // namespace capsule::allocator
