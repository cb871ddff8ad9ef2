#include "scheduling/consolidation_pacer.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "placement/switch_choice.h"
#include "scheduling/placer.h"

namespace capsule::allocator {

bool ConsolidationPacer::CanStartMove() {
  if (move_) CheckMove();
  return !move_ && context_.now >= next_move_time_;
}

void ConsolidationPacer::StartMove(const placement::Move& move) {
  move_ = move;
  next_move_time_ = context_.now + kConsolidationInterval;
  context_.RecordEvent("consolidation", "allocation {:016x} moves from switch {} to switch {}",
                       move.allocation_id, move.source, move.destination);
  StartPlannedMove(state_, move);
}

placement::ConsolidationPolicy ConsolidationPacer::GetPolicy() const {
  // No destination reaches a load at which rebalancing would undo the move.
  return {.max_packets_per_s = context_.options.rebalance_min_packets_per_s / 2,
          .max_core_share = kMinSaturatedCoreShare,
          .idle_packets_per_s = placement::kNegligiblePacketsPerS};
}

void ConsolidationPacer::CheckMove() {
  const RecordPointer record = state_.allocations().Find(move_->allocation_id);
  const auto* source = state_.memory().switches().Find(move_->source);
  const bool is_on_source = state_.memory().HasResident(move_->source, move_->allocation_id);
  // Until the source has zeroed the blocks, a plan would count them on both switches.
  if (is_on_source && (source->residents.at(record->id()).is_leaving || !record->revoked().empty()))
    return;
  retry_delay_ = is_on_source ? std::clamp(2 * retry_delay_, kMinRelocationRetryDelay,
                                           kMaxRelocationRetryDelay)
                              : Duration{};
  next_move_time_ = std::max(next_move_time_, context_.now + retry_delay_);
  move_.reset();
}

}  // namespace capsule::allocator
