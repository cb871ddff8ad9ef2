// Makes room for large requests with moves in the background, which empty the spare switches.
//
// Its state is in memory only: the spares are the emptiest switches, so a new leader continues.
#pragma once

#include <optional>

#include "ledger/ledger_state.h"
#include "placement/consolidation.h"
#include "scheduling/consolidation_pacer.h"
#include "scheduling/relocator.h"

namespace capsule::allocator {

class Consolidator {
 public:
  Consolidator(Context& context, LedgerState& state, const Relocator& relocator,
               ConsolidationPacer& pacer)
      : context_(context), state_(state), relocator_(relocator), pacer_(pacer) {}

  void Tick();

 private:
  // Whether a recovery, a lost allocation, a drain or a fill may need the free memory.
  bool HasCompetingWork() const;
  // False for a new leader until both switches of `move` have reported their traffic twice.
  bool KnowsLoads(const placement::Move& move) const;
  // Also updates the number of spares.
  std::optional<placement::Move> PlanMoveForSpares();

  Context& context_;
  LedgerState& state_;
  const Relocator& relocator_;
  ConsolidationPacer& pacer_;
  // It follows a plan that has found no move.
  TimePoint next_plan_time_;
};

}  // namespace capsule::allocator
