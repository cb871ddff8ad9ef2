// The changes that the leader starts by itself, apart from the Relocator's: rebalancing, and the
// expiry of allocations and tokens.
#pragma once

#include "ledger/ledger_state.h"
#include "placement/planner.h"
#include "scheduling/scheduler.h"

namespace capsule::allocator {

class Maintenance {
 public:
  Maintenance(Context& context, LedgerState& state, const Scheduler& scheduler)
      : context_(context), state_(state), scheduler_(scheduler) {}

  void Tick();

  // Call after each traffic report, which updates the switch's packet rates and idle times.
  void HandleTrafficReport(SwitchId switch_id);

  // Restarts the idle time of every allocation. One without a switch has none.
  void RestartIdleTimes() { idle_start_time_ = context_.now; }

  // Gives the tenant's allocations its newest policy.
  void ApplyTenantPolicy(uint32_t tenant_id);

 private:
  bool IsIdleFor(AllocationId id, Duration duration) const;
  // True for a record that is not a shard.
  bool AreShardsIdleFor(const Record& record, Duration duration) const;
  void DeleteExpiredAllocations(SwitchId switch_id);
  void DeleteIdleAllocation(Record record);
  void RebalanceSwitch(SwitchId switch_id);
  void MoveLoadAway(SwitchId switch_id, double min_load, placement::LoadMetric metric);
  void ExpireTokens();

  Context& context_;
  LedgerState& state_;
  const Scheduler& scheduler_;
  TimePoint idle_start_time_;
};

}  // namespace capsule::allocator
