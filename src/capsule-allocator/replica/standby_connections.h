// Keeps this replica connected to the switches of the cells that it does not lead, so that a
// takeover needs no TLS handshake. At 1,000 switches those took 1.5 s; see
// journal/allocator-scale.md.
#pragma once

#include <algorithm>
#include <vector>

#include "allocator_limits/limits.h"
#include "replica/cell_host.h"

namespace capsule::replica {

// Runs forever on the thread of `bus`. The arguments must outlive it.
inline Task<void> MaintainStandbyConnections(const Fleet& fleet, uint32_t own_id, MessageBus& bus) {
  std::vector<SwitchConfig> switches = fleet.switches;
  // A replica that has restarted gets its own cells back first.
  std::ranges::stable_sort(switches, {}, [&](const SwitchConfig& config) {
    return GetElectionRank(fleet, own_id, config.cell);
  });
  while (true) {
    for (const SwitchConfig& config : switches) {
      if (bus.ConnectBothWays(config.node_address)) co_await SleepFor(kStandbyConnectInterval);
    }
    co_await SleepFor(kStandbyRoundInterval);
  }
}

}  // namespace capsule::replica
