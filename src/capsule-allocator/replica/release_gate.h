// Delays the upgrade of the store, which no earlier release can open afterwards, until every node
// is known to run a release that this one accepts. The operator can thus still return to theirs.
#pragma once

#include <mutex>
#include <set>
#include <string>

#include "fleet/fleet_file.h"
#include "net/message_bus.h"
#include "replica/store_tasks.h"

namespace capsule::replica {

class ReleaseGate {
 public:
  // The operator has given up the contents of `abandoned_switch_ids`.
  ReleaseGate(const Fleet& fleet, std::set<SwitchId> abandoned_switch_ids)
      : fleet_(fleet), abandoned_switch_ids_(std::move(abandoned_switch_ids)) {}

  // Probes the switches for kReplicaHeartbeatLifetime. Returns whether `bus` has refused no node
  // meanwhile, and each switch that the store has as up has answered since the first call.
  ResultTask<bool> CheckReleases(store::StoreClient& store, MessageBus& bus);

  // These two are thread-safe. `bus` delivers only the heartbeats of a release that it accepts.
  void RecordHeartbeat(Address sender);
  // Names the silent switches while the checks go on. Otherwise empty.
  std::string DescribeWait() const;

 private:
  const Fleet& fleet_;
  const std::set<SwitchId> abandoned_switch_ids_;
  TimePoint next_log_time_;

  mutable std::mutex mutex_;
  // Guarded by mutex_.
  std::set<Address> answered_addresses_;
  std::string wait_reason_;
  // Later than now while the checks go on.
  TimePoint check_deadline_;
};

}  // namespace capsule::replica
