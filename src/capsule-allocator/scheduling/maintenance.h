// The changes that the leader starts by itself, apart from the Relocator's: rebalancing, and the
// expiry of allocations and tokens.
#pragma once

#include <set>

#include "ledger/job_queue.h"
#include "ledger/ledger_state.h"
#include "placement/planner.h"
#include "scheduling/scheduler.h"

namespace capsule::allocator {

class Maintenance {
 public:
  Maintenance(Context& context, LedgerState& state, const Scheduler& scheduler, JobQueue& jobs)
      : context_(context), state_(state), scheduler_(scheduler), jobs_(jobs) {}

  void Tick();

  // Call after each traffic report, which updates the switch's packet rates and idle times.
  void HandleTrafficReport(SwitchId switch_id);

  // Restarts the idle time of every allocation. One without a switch has none.
  void RestartIdleTimes() { idle_start_time_ = context_.now; }

 private:
  bool IsIdleFor(AllocationId id, Duration duration) const;
  // True for a record that is not a shard.
  bool AreShardsIdleFor(const Record& record, Duration duration) const;
  void DeleteExpiredAllocations(SwitchId switch_id);
  // A report has shown that the allocation has expired, or has had its first use.
  void ApplyIdleReport(const RecordPointer& record);
  void DeleteIdleAllocation(Record record);
  void RebalanceSwitch(SwitchId switch_id);
  void MoveLoadAway(SwitchId switch_id, double min_load, placement::LoadMetric metric);
  bool HasExpiredToken() const;
  JobQueue::Step ExpireNextToken();

  Context& context_;
  LedgerState& state_;
  const Scheduler& scheduler_;
  JobQueue& jobs_;
  // The switches whose report has started a job that has not ended.
  std::set<SwitchId> expiring_switch_ids_;
  bool is_expiring_tokens_ = false;
  TimePoint idle_start_time_;
};

}  // namespace capsule::allocator
