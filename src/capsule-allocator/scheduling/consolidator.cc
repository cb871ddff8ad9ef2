#include "scheduling/consolidator.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "placement/switch_choice.h"
#include "scheduling/placer.h"

namespace capsule::allocator {

void Consolidator::Tick() {
  if (move_) CheckMove();
  if (move_ || context_.now < next_move_time_) return;
  if (context_.now >= next_shortage_time_ && !shortages_.empty()) {
    const auto shortage = HasCompetingWork() ? std::nullopt : shortages_.Take(context_.now);
    if (shortage) move_ = PlanMoveForShortage(*shortage);
    if (!move_) next_shortage_time_ = context_.now + kIdleConsolidationInterval;
  }
  if (!move_ && context_.now >= next_spare_time_) {
    move_ = PlanMoveForSpares();
    if (!move_) next_spare_time_ = context_.now + kIdleConsolidationInterval;
  }
  if (!move_) return;
  next_move_time_ = context_.now + kConsolidationInterval;
  context_.RecordEvent("consolidation", "allocation {:016x} moves from switch {} to switch {}",
                       move_->allocation_id, move_->source, move_->destination);
  StartPlannedMove(state_, *move_);
}

std::optional<placement::Move> Consolidator::PlanMoveForSpares() {
  // No destination reaches a load at which rebalancing would undo the move.
  const placement::ConsolidationPolicy policy{
      .max_packets_per_s = context_.options.rebalance_min_packets_per_s / 2,
      .max_core_share = kMinSaturatedCoreShare,
      .idle_packets_per_s = placement::kNegligiblePacketsPerS};
  state_.SetSpareCount(placement::ChooseSpareCount(state_.memory(), policy));
  std::optional<placement::Move> move = placement::PlanConsolidation(state_.memory(), policy);
  if (move && HasCompetingWork()) move.reset();
  return move;
}

void Consolidator::CheckMove() {
  const RecordPointer record = state_.allocations().Find(move_->allocation_id);
  // Until the source has zeroed the blocks, a plan would count them on both switches.
  if (record && (record->has_move() || (record->has_primary() && !record->revoked().empty())))
    return;
  const bool has_failed = record && record->primary().host().switch_id() == move_->source;
  retry_delay_ =
      has_failed ? std::clamp(2 * retry_delay_, kMinRelocationRetryDelay, kMaxRelocationRetryDelay)
                 : Duration{};
  next_move_time_ = std::max(next_move_time_, context_.now + retry_delay_);
  move_.reset();
}

std::optional<placement::Move> Consolidator::PlanMoveForShortage(const Shortage& shortage) const {
  const placement::FleetMemory& memory = state_.memory();
  placement::Demand demand = shortage.demand;
  demand.may_move_neighbor = false;
  if (shortage.allocation_id == 0) {
    return placement::PlanCreate(memory, demand).ok() ? std::nullopt
                                                      : placement::PlanEviction(memory, demand);
  }
  const RecordPointer record = state_.allocations().Find(shortage.allocation_id);
  if (!record || !record->has_primary() || IsBusy(*record)) return std::nullopt;
  const SwitchId switch_id = record->primary().host().switch_id();
  if (placement::PlanResize(memory, switch_id, record->id(), demand).ok()) return std::nullopt;
  return placement::PlanEviction(memory, demand, placement::Requester{switch_id, record->id()});
}

bool Consolidator::HasCompetingWork() const {
  return state_.fleet().recovering() || state_.HasUnrecordedLosses() ||
         relocator_.HasUnblockedWork() ||
         std::ranges::any_of(state_.switches(), [&](const auto& entry) {
           return entry.second.filling() && AcceptsPlacements(state_, entry.first);
         });
}

}  // namespace capsule::allocator
