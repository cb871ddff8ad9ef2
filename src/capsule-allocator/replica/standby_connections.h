// Keeps this replica connected to the switches while it does not lead, so that a
// takeover needs no TLS handshake. At 1,000 switches those took 1.5 s; see
// journal/allocator-scale.md.
#pragma once

#include <algorithm>
#include <vector>

#include "allocator_limits/limits.h"
#include "replica/ledger_host.h"

namespace capsule::replica {

// Runs forever on the thread of `bus`. The arguments must outlive it.
inline Task<void> MaintainStandbyConnections(const Fleet& fleet, MessageBus& bus) {
  while (true) {
    for (const SwitchConfig& config : fleet.switches) {
      if (bus.ConnectBothWays(config.node_address)) co_await SleepFor(kStandbyConnectInterval);
    }
    co_await SleepFor(kStandbyRoundInterval);
  }
}

}  // namespace capsule::replica
