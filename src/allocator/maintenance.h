// The changes that the leader starts by itself: new switches for lost allocations, drains,
// rebalancing, and the expiry of allocations and tokens. The work in one tick is bounded.
#pragma once

#include <map>

#include "allocator/cell_state.h"
#include "allocator/request_log.h"

namespace capsule::allocator {

class Maintenance {
 public:
  Maintenance(Context& context, CellState& state, RequestLog& requests)
      : context_(context), state_(state), requests_(requests) {}

  void Tick();

  // Tries to place some of the lost allocations whose earlier epochs are fenced.
  void PlaceLostAllocations();

  // Call after a traffic report from the switch: only then is its allocations' idle time known.
  void DeleteExpiredAllocations(SwitchId switch_id);

  // Gives the tenant's allocations its newest policy.
  void ApplyTenantPolicy(uint32_t tenant_id);

 private:
  struct Drain {
    AllocationId cursor = 0;
    TimePoint next_event_time;
  };

  void PlaceLostAllocation(Record record);
  void DrainSwitch(SwitchId switch_id);
  void Rebalance();
  void ExpireTokens();

  Context& context_;
  CellState& state_;
  RequestLog& requests_;
  AllocationId placement_cursor_ = 0;
  size_t placements_since_tick_ = 0;
  std::map<SwitchId, Drain> drains_;
  TimePoint rebalance_time_;
  SwitchId overloaded_switch_id_ = 0;
  uint32_t overloaded_check_count_ = 0;
};

}  // namespace capsule::allocator
