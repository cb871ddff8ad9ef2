// Delays the upgrade of the store, which no earlier release can open afterwards, while refused
// nodes run. The operator can thus still return to their release.
#pragma once

#include "allocator_limits/limits.h"
#include "fleet/fleet_file.h"
#include "net/message_bus.h"
#include "replica/store_tasks.h"

namespace capsule::replica {

// Returns once `bus` has refused no node's release for kReplicaHeartbeatLifetime.
inline Task<void> WaitUntilRefusedNodesStop(const Fleet& fleet, MessageBus& bus) {
  // Allocators send heartbeats unasked. No leader has term 0, so a switch only answers this probe.
  proto::NodeMessage message;
  message.mutable_probe();
  // Counts rounds, so that a pause of this process is not silence.
  for (int64_t quiet_round_count = 0;
       quiet_round_count < kReplicaHeartbeatLifetime / kHeartbeatInterval;) {
    const TimePoint round_time = Clock::now();
    for (const SwitchConfig& config : fleet.switches) bus.Send(config.node_address, message);
    co_await SleepFor(kHeartbeatInterval);
    quiet_round_count = bus.GetLastReleaseRefusal().time < round_time ? quiet_round_count + 1 : 0;
  }
}

}  // namespace capsule::replica
