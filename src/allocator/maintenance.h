// The changes that the leader starts by itself, apart from the Relocator's: rebalancing, and the
// expiry of allocations and tokens.
#pragma once

#include "allocator/cell_state.h"

namespace capsule::allocator {

class Maintenance {
 public:
  Maintenance(Context& context, CellState& state) : context_(context), state_(state) {}

  void Tick();

  // Call after a traffic report from the switch: only then is its allocations' idle time known.
  void DeleteExpiredAllocations(SwitchId switch_id);

  // Gives the tenant's allocations its newest policy.
  void ApplyTenantPolicy(uint32_t tenant_id);

 private:
  void Rebalance();
  void ExpireTokens();

  Context& context_;
  CellState& state_;
  TimePoint rebalance_time_;
  SwitchId overloaded_switch_id_ = 0;
  uint32_t overloaded_check_count_ = 0;
};

}  // namespace capsule::allocator
