#include "scheduling/consolidator.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "placement/switch_choice.h"
#include "scheduling/placer.h"

namespace capsule::allocator {

void Consolidator::Tick() {
  if (!pacer_.CanStartMove() || context_.now < next_plan_time_) return;
  if (const std::optional<placement::Move> move = PlanMoveForSpares())
    return pacer_.StartMove(*move);
  next_plan_time_ = context_.now + kIdleConsolidationInterval;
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

bool Consolidator::HasCompetingWork() const {
  return state_.fleet().recovering() || state_.HasUnrecordedLosses() ||
         relocator_.HasUnblockedWork() ||
         std::ranges::any_of(state_.switches(), [&](const auto& entry) {
           return entry.second.filling() && AcceptsPlacements(state_, entry.first);
         });
}

}  // namespace capsule::allocator
