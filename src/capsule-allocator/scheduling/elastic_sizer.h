// Resizes the elastic allocations of one switch after another toward their shares.
//
// Its state is in memory only: each step is an ordinary resize in place, so a new leader computes
// the shares again.
#pragma once

#include <map>

#include "ledger/ledger_state.h"

namespace capsule::allocator {

class ElasticSizer {
 public:
  ElasticSizer(Context& context, LedgerState& state) : context_(context), state_(state) {}

  // Computes the shares of at most one switch.
  void Tick();

  // The allocation is idle or gone. Starts the shrink that it was too busy for.
  void Resume(AllocationId id);

 private:
  // What the shares of a switch depend on.
  struct Inputs {
    placement::StageCounts free_counts{};
    // By allocation: its words, and those that it may have.
    std::map<AllocationId, std::pair<uint64_t, uint64_t>> word_counts;

    bool operator==(const Inputs&) const = default;
  };
  struct SwitchState {
    // Of the last visit, with the shrinks that it has started.
    Inputs inputs;
    // That visit had nothing left to do.
    bool is_settled = false;
    // Leaves reclaimed memory to the request that needs it.
    TimePoint growth_time;
  };

  Inputs ReadInputs(SwitchId switch_id) const;
  // Returns false if it has not computed shares.
  bool VisitSwitch(SwitchId switch_id, SwitchState& visited);
  // Grows as far toward `word_count` as the free blocks allow. Returns whether it has started.
  bool StartGrowth(Record record, uint64_t word_count);

  Context& context_;
  LedgerState& state_;
  TimePoint next_visit_time_;
  SwitchId cursor_ = 0;
  std::map<SwitchId, SwitchState> switches_;
  // The shares of busy allocations that are too large.
  std::map<AllocationId, uint64_t> pending_word_counts_;
};

}  // namespace capsule::allocator
