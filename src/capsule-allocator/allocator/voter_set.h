// Maintains CellRecord.voters: the switches that count toward the quorum of an acknowledgement
// (ReportBarrier) and of a cold start (RollbackDetector). Those that are down do not.
//
// A rolled-back ledger names an earlier set. So a new set counts by itself only once a quorum of
// the previous one knows of it: every earlier set then has a quorum that is ahead of that ledger.
// A switch that has exited or is powered off remembers nothing, and leaves both sets at once.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "allocator/report_barrier.h"

namespace capsule::allocator {

class VoterSet {
 public:
  VoterSet(Context& context, const Ledger& ledger, CellState& state, const SwitchMonitor& monitor,
           ReportBarrier& barrier)
      : context_(context), ledger_(ledger), state_(state), monitor_(monitor), barrier_(barrier) {}

  void Tick();
  // Stores the next step toward the best set, if a tick or a change of a switch has passed.
  void Flush();

  // Prepares the removal of a switch that may still run. UNAVAILABLE while it is a voter.
  absl::Status Retire(SwitchId switch_id);

 private:
  // The stored sets, without the switches that have exited or have been removed.
  proto::Voters ListRemainingVoters() const;
  std::vector<SwitchId> ChooseVoters(const proto::Voters& current) const;

  Context& context_;
  const Ledger& ledger_;
  CellState& state_;
  const SwitchMonitor& monitor_;
  ReportBarrier& barrier_;
  // The current set was committed at or before it. Absent until that commit.
  std::optional<uint64_t> change_sequence_ = ledger_.first_sequence();
  // The state's switch_change_count at the last step. Absent after a tick.
  std::optional<uint64_t> seen_change_count_;
  std::map<SwitchId, TimePoint> retirement_end_times_;
};

}  // namespace capsule::allocator
