#include "scheduling/consolidator.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "scheduling/placer.h"

namespace capsule::allocator {

void Consolidator::Tick() {
  if (!pacer_.CanStartMove() || context_.now < next_plan_time_) return;
  const std::optional<placement::Move> move = PlanMoveForSpares();
  if (move && KnowsLoads(*move)) return pacer_.StartMove(*move);
  if (!move) pacer_.RecordIdleConsolidator();
  next_plan_time_ = context_.now + kIdleConsolidationInterval;
}

std::optional<placement::Move> Consolidator::PlanMoveForSpares() {
  const placement::ConsolidationPolicy policy = pacer_.GetPolicy();
  state_.SetSpareCount(placement::ChooseSpareCount(state_.memory(), policy));
  std::optional<placement::Move> move = placement::PlanConsolidation(state_.memory(), policy);
  if (move && HasCompetingWork()) move.reset();
  return move;
}

bool Consolidator::KnowsLoads(const placement::Move& move) const {
  // The first leader began with an empty fleet.
  return state_.GetTerm() == 1 || (state_.GetSwitchTraffic(move.source).packets_per_s &&
                                   state_.GetSwitchTraffic(move.destination).packets_per_s);
}

bool Consolidator::HasCompetingWork() const {
  return state_.fleet().recovering() || state_.HasUnrecordedLosses() ||
         relocator_.HasUnblockedWork() ||
         std::ranges::any_of(state_.switches(), [&](const auto& entry) {
           return entry.second.filling() && AcceptsPlacements(state_, entry.first);
         });
}

}  // namespace capsule::allocator
