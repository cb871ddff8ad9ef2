// Starts the consolidation moves: one at a time, at most 50 a second, and after a delay if the last
// one has failed.
#pragma once

#include <optional>

#include "ledger/ledger_state.h"
#include "placement/consolidation.h"

namespace capsule::allocator {

class ConsolidationPacer {
 public:
  ConsolidationPacer(Context& context, LedgerState& state) : context_(context), state_(state) {}

  // Call it in each tick, so that a delay starts at the failure.
  bool CanStartMove();
  // Requires CanStartMove().
  void StartMove(const placement::Move& move);

  placement::ConsolidationPolicy GetPolicy() const;
  // The Consolidator has found no move that empties a spare switch.
  void RecordIdleConsolidator() { idle_time_ = context_.now; }
  TimePoint idle_time() const { return idle_time_; }

 private:
  // Forgets the move if it has ended, and delays the next one if it has failed.
  void CheckMove();

  Context& context_;
  LedgerState& state_;
  TimePoint next_move_time_;
  TimePoint idle_time_;
  // After moves that have failed. Zero after one that has succeeded.
  Duration retry_delay_{};
  std::optional<placement::Move> move_;
};

}  // namespace capsule::allocator
