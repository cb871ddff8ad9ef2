// Keeps FleetRecord.voters at the best list of switches, by the joint changes of VoterConfig.
#pragma once

#include <optional>
#include <vector>

#include "liveness/report_barrier.h"

namespace capsule::allocator {

class VoterSet {
 public:
  VoterSet(Context& context, const Ledger& ledger, LedgerState& state, const SwitchMonitor& monitor,
           ReportBarrier& barrier)
      : context_(context), ledger_(ledger), state_(state), monitor_(monitor), barrier_(barrier) {}

  void Tick();
  // Stores the next step toward the best list.
  void Flush();

  // Follows SwitchMonitor::PrepareRemoval. UNAVAILABLE while it is a voter.
  absl::Status Retire(SwitchId switch_id);

 private:
  // The switches that have ever joined, and are not being removed.
  std::vector<VoterConfig::Candidate> ListCandidates(const VoterConfig& config) const;
  void BeginChangeIfDue(VoterConfig config);
  void StoreVoters(const VoterConfig& config, Mutation mutation = {});

  Context& context_;
  const Ledger& ledger_;
  LedgerState& state_;
  const SwitchMonitor& monitor_;
  ReportBarrier& barrier_;
  // The newer list was committed at or before it. Absent until that commit.
  std::optional<uint64_t> change_sequence_ = ledger_.first_sequence();
  // When the best list is next computed, which scans all switches.
  TimePoint selection_time_;
  // The state's switch_change_count at the last tick.
  uint64_t seen_change_count_ = 0;
};

}  // namespace capsule::allocator
