// Keeps the spare switches empty, with one move at a time in the fleet.
//
// Its state is in memory only: the spares are the emptiest switches, so a new leader continues.
#pragma once

#include <optional>

#include "ledger/ledger_state.h"
#include "placement/consolidation.h"

namespace capsule::allocator {

class Consolidator {
 public:
  Consolidator(Context& context, LedgerState& state) : context_(context), state_(state) {}

  void Tick();

 private:
  // Whether a recovery, a lost allocation, a drain or a fill may need the free memory.
  bool HasCompetingWork() const;

  Context& context_;
  LedgerState& state_;
  TimePoint next_check_time_;
  // After moves that have failed. Zero after one that has succeeded.
  Duration retry_delay_{};
  std::optional<placement::Move> move_;
};

}  // namespace capsule::allocator
