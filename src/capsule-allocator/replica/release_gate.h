// Delays the upgrade of the store, which no earlier release can open afterwards, until every node
// is known to run a release that this one accepts, and every switch can be drained. The operator
// can thus still return to theirs.
#pragma once

#include <map>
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
  // meanwhile, and each switch that the store has as up has answered since the first call
  // and can be drained.
  ResultTask<bool> CheckReleases(store::StoreClient& store, MessageBus& bus);

  // These two are thread-safe. `bus` delivers only the heartbeats of a release that it accepts.
  void RecordHeartbeat(Address sender, uint32_t protocol_version);
  // Names the silent switches or the undrainable racks while the checks go on. Otherwise empty.
  std::string DescribeWait() const;

 private:
  struct StoredFleet;

  static ResultTask<StoredFleet> ReadFleet(store::StoreClient& store);
  // Both require mutex_, and return an empty string if there is no such obstacle.
  std::string DescribeSilentSwitches(const StoredFleet& stored) const;
  std::string DescribeUndrainableRacks(const StoredFleet& stored) const;

  const Fleet& fleet_;
  const std::set<SwitchId> abandoned_switch_ids_;
  TimePoint next_log_time_;

  mutable std::mutex mutex_;
  // Guarded by mutex_.
  // Of the switches that have answered, by node address.
  std::map<Address, uint32_t> protocol_versions_;
  std::string wait_reason_;
  // Later than now while the checks go on.
  TimePoint check_deadline_;
};

}  // namespace capsule::replica
