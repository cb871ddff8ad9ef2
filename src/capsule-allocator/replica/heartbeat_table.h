// The latest heartbeat of each allocator, this one included.
#pragma once

#include <algorithm>
#include <map>
#include <mutex>

#include "allocator_limits/limits.h"
#include "capsule/ledger.pb.h"
#include "fleet/fleet_file.h"
#include "monitor/fleet_view.h"

namespace capsule::replica {

// Thread-safe.
class HeartbeatTable {
 public:
  explicit HeartbeatTable(const Fleet& fleet) {
    for (const AllocatorConfig& allocator : fleet.allocators) {
      entries_[allocator.id];
      peer_addresses_[allocator.id] = allocator.etcd_peer_address;
    }
  }

  void RecordHeartbeat(uint32_t allocator_id, const proto::ReplicaHeartbeat& heartbeat) {
    const std::lock_guard lock(mutex_);
    entries_[allocator_id] = {heartbeat, Clock::now() + kReplicaHeartbeatLifetime};
  }

  // Whether most allocators have sent a heartbeat within kReplicaIsolationTimeout.
  bool HearsMajority() const {
    const std::lock_guard lock(mutex_);
    const TimePoint min_expiry =
        Clock::now() + kReplicaHeartbeatLifetime - allocator::kReplicaIsolationTimeout;
    const auto is_recent = [&](const auto& entry) { return entry.second.expiry >= min_expiry; };
    return 2 * std::ranges::count_if(entries_, is_recent) > std::ssize(entries_);
  }

  // See ReplicaHeartbeat.is_member_joining.
  std::vector<Address> ListJoiningPeerAddresses() const {
    const std::lock_guard lock(mutex_);
    std::vector<Address> addresses;
    for (const auto& [allocator_id, entry] : entries_) {
      if (entry.heartbeat.is_member_joining() && Clock::now() < entry.expiry &&
          peer_addresses_.contains(allocator_id)) {
        addresses.push_back(peer_addresses_.at(allocator_id));
      }
    }
    return addresses;
  }

  // Of the allocators that are up.
  bool DoAllHaveDefaultNetworks(uint64_t digest) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::all_of(entries_, [digest](const auto& entry) {
      return Clock::now() >= entry.second.expiry ||
             entry.second.heartbeat.default_networks_digest() == digest;
    });
  }

  void AddStoreProblems(proto::FleetStatus& status) const {
    const std::lock_guard lock(mutex_);
    for (const auto& [allocator_id, entry] : entries_) {
      if (entry.heartbeat.store_problem().empty() || Clock::now() >= entry.expiry) continue;
      proto::StoreProblem& problem = *status.add_store_problems();
      problem.set_allocator_id(allocator_id);
      problem.set_description(entry.heartbeat.store_problem());
    }
  }

  std::vector<monitor::AllocatorState> ListAllocators() const {
    const std::lock_guard lock(mutex_);
    std::vector<monitor::AllocatorState> allocators;
    allocators.reserve(entries_.size());
    for (const auto& [allocator_id, entry] : entries_) {
      allocators.push_back(
          {allocator_id, Clock::now() < entry.expiry, entry.heartbeat.certificate_expiry_unix_s()});
    }
    return allocators;
  }

 private:
  struct Entry {
    proto::ReplicaHeartbeat heartbeat;
    TimePoint expiry;
  };

  std::map<uint32_t, Address> peer_addresses_;
  mutable std::mutex mutex_;
  std::map<uint32_t, Entry> entries_;  // Guarded by mutex_.
};

}  // namespace capsule::replica
