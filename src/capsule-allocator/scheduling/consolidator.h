// Makes room for large requests with moves in the background: one for each request that has just
// found none, and otherwise those that empty the spare switches.
//
// Its state is in memory only: the spares are the emptiest switches, so a new leader continues.
#pragma once

#include <optional>

#include "ledger/ledger_state.h"
#include "placement/consolidation.h"
#include "scheduling/relocator.h"
#include "scheduling/shortage_queue.h"

namespace capsule::allocator {

class Consolidator {
 public:
  Consolidator(Context& context, LedgerState& state, const Relocator& relocator,
               ShortageQueue& shortages)
      : context_(context), state_(state), relocator_(relocator), shortages_(shortages) {}

  void Tick();

 private:
  // Forgets the move if it has ended, and delays the next one if it has failed.
  void CheckMove();
  // Whether a recovery, a lost allocation, a drain or a fill may need the free memory.
  bool HasCompetingWork() const;
  // Also updates the number of spares.
  std::optional<placement::Move> PlanMoveForSpares();
  std::optional<placement::Move> PlanMoveForShortage(const Shortage& shortage) const;

  Context& context_;
  LedgerState& state_;
  const Relocator& relocator_;
  ShortageQueue& shortages_;
  TimePoint next_move_time_;
  // Each follows a plan of its kind that has found no move.
  TimePoint next_shortage_time_;
  TimePoint next_spare_time_;
  // After moves that have failed. Zero after one that has succeeded.
  Duration retry_delay_{};
  std::optional<placement::Move> move_;
};

}  // namespace capsule::allocator
