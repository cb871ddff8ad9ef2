// Gives a switch that was added its share of the fleet's allocations.
//
// The ledger marks such a switch as `filling`, so a new leader continues. Allocations move to it
// from the fullest switches, one at a time, until it holds the mean or no move evens
// out the memory. A switch that returns after a failure is not marked, since it may fail again.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "ledger/ledger_state.h"

namespace capsule::allocator {

class SwitchFiller {
 public:
  SwitchFiller(Context& context, LedgerState& state) : context_(context), state_(state) {}

  void Tick();
  // Call it when the allocation has stopped being busy, before its next change starts.
  void Resume(AllocationId id);

 private:
  // Marks the switches of the fleet file that have not started although the fleet has allocations.
  void MarkLateSwitches();
  bool IsDrainMoving() const;
  // Whether a fuller switch than `destination` neither answers nor has been declared down.
  bool HasSilentSource(SwitchId destination) const;
  // Returns false if no allocation can move to `destination` now.
  bool StartMoveTo(SwitchId destination, std::vector<SwitchId> serving_ids);
  bool StartMoveBetween(SwitchId source, SwitchId destination, int64_t max_word_count);
  void FinishFill(SwitchId switch_id);
  int64_t GetWordCount(SwitchId switch_id) const;

  Context& context_;
  LedgerState& state_;
  TimePoint next_check_time_;
  // When the switches that are marked may get their first move. Absent while none can get one.
  std::optional<TimePoint> start_time_;
  AllocationId moving_id_ = 0;
  // An allocation that could move if it were not busy. The fill does not end while there is one.
  AllocationId awaited_id_ = 0;
  // Each allocation is tried once, so that moves that fail cannot prolong a fill.
  absl::flat_hash_set<AllocationId> moved_ids_;
};

}  // namespace capsule::allocator
