// The switch processes that answer each read of their tenant log with all of it, as those of
// release 0.3.0 do.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "capsule/address.h"
#include "capsule/node.pb.h"

namespace capsule::replica {

// Thread-safe.
class UnfilteredLogs {
 public:
  void RecordHeartbeat(Address sender, const proto::Heartbeat& heartbeat) {
    if (heartbeat.protocol_version() == 0 || heartbeat.filters_tenant_log()) return;
    const std::lock_guard lock(mutex_);
    incarnations_[sender] = heartbeat.incarnation();
  }

  bool Contains(Address node_address, uint64_t incarnation) const {
    const std::lock_guard lock(mutex_);
    const auto entry = incarnations_.find(node_address);
    return entry != incarnations_.end() && entry->second == incarnation;
  }

 private:
  mutable std::mutex mutex_;
  // By node address. Guarded by mutex_.
  std::map<Address, uint64_t> incarnations_;
};

}  // namespace capsule::replica
