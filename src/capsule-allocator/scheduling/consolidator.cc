#include "scheduling/consolidator.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "scheduling/placer.h"

namespace capsule::allocator {

void Consolidator::Tick() {
  if (context_.now < next_check_time_) return;
  next_check_time_ = context_.now + kConsolidationInterval;
  // No destination reaches a load at which rebalancing would undo the move.
  const placement::ConsolidationPolicy policy{
      .max_packets_per_s = context_.options.rebalance_min_packets_per_s / 2,
      .max_core_share = kMinSaturatedCoreShare};
  state_.SetSpareCount(placement::ChooseSpareCount(state_.memory(), policy));

  if (move_) {
    const RecordPointer record = state_.allocations().Find(move_->allocation_id);
    if (record && record->has_move()) return;
    const bool has_failed = record && record->primary().host().switch_id() == move_->source;
    retry_delay_ = has_failed ? std::clamp(2 * retry_delay_, kMinRelocationRetryDelay,
                                           kMaxRelocationRetryDelay)
                              : Duration{};
    move_.reset();
    next_check_time_ += retry_delay_;
    if (has_failed) return;
  }
  move_ = placement::PlanConsolidation(state_.memory(), policy);
  if (!move_ || HasCompetingWork()) {
    move_.reset();
    next_check_time_ = context_.now + kIdleConsolidationInterval;
    return;
  }
  context_.RecordEvent("consolidation", "allocation {:016x} moves from switch {} to switch {}",
                       move_->allocation_id, move_->source, move_->destination);
  StartPlannedMove(state_, *move_);
}

bool Consolidator::HasCompetingWork() const {
  const AllocationIndex& index = state_.allocations();
  return state_.fleet().recovering() || !index.unplaced_ids().empty() ||
         std::ranges::any_of(
             state_.draining_switch_ids(),
             [&](SwitchId id) { return index.GetSwitchUsage(id).allocation_count > 0; }) ||
         std::ranges::any_of(state_.switches(), [&](const auto& entry) {
           return entry.second.filling() && AcceptsPlacements(state_, entry.first);
         });
}

}  // namespace capsule::allocator
