// Counts the switches of each cell that answer this replica, whether or not it leads the cell. This
// file does no I/O.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "allocator_limits/limits.h"
#include "capsule/node.pb.h"
#include "fleet/fleet_file.h"

namespace capsule::replica {

class SwitchReachability {
 public:
  explicit SwitchReachability(const Fleet& fleet) : cell_count_(fleet.cell_count) {
    for (const SwitchConfig& config : fleet.switches) {
      switches_[config.node_address] = {.is_in_fleet_file = true, .cell = config.cell};
    }
  }

  // Returns the node addresses to probe in this heartbeat interval.
  std::vector<Address> TakeDueAddresses(TimePoint now) {
    std::erase_if(switches_, [&](const auto& entry) {
      const Entry& target = entry.second;
      return !target.is_in_fleet_file && !target.IsReachable(now) &&
             now - target.announcement_time >= kReachabilityTimeout;
    });
    std::vector<Address> addresses;
    for (uint64_t index = tick_count_++; const auto& [address, entry] : switches_) {
      if (index++ % kReachabilityRoundTickCount == 0) addresses.push_back(address);
    }
    return addresses;
  }

  void RecordAnswer(Address sender, const proto::Heartbeat& heartbeat, TimePoint now) {
    Entry& entry = switches_[sender];
    entry.answer_time = now;
    if (heartbeat.has_cell()) entry.cell = heartbeat.cell();
  }

  std::vector<Address> ListAddresses(uint32_t cell) const {
    std::vector<Address> addresses;
    for (const auto& [address, entry] : switches_) {
      if (entry.cell == cell) addresses.push_back(address);
    }
    return addresses;
  }

  // The reachable switches of `cell` that have not answered within the last heartbeat interval.
  std::vector<Address> ListQuietAddresses(uint32_t cell, TimePoint now) const {
    std::vector<Address> addresses = ListAddresses(cell);
    std::erase_if(addresses, [&](Address address) {
      const Entry& entry = switches_.at(address);
      return !entry.IsReachable(now) || now - entry.answer_time < kHeartbeatInterval;
    });
    return addresses;
  }

  // The switches of `cell` are unreachable until they answer again.
  void ForgetAnswers(uint32_t cell) {
    for (auto& [address, entry] : switches_) {
      if (entry.cell == cell) entry.answer_time = {};
    }
  }

  // Another replica reaches a switch at `address`.
  void RecordAnnouncement(Address address, TimePoint now) {
    switches_[address].announcement_time = now;
  }

  // The reachable switches that are not in the fleet file.
  std::vector<Address> ListAddedSwitches(TimePoint now) const {
    std::vector<Address> addresses;
    for (const auto& [address, entry] : switches_) {
      if (!entry.is_in_fleet_file && entry.IsReachable(now)) addresses.push_back(address);
    }
    return addresses;
  }

  // By cell: those that have answered within `timeout`.
  std::vector<uint32_t> CountReachableSwitches(TimePoint now,
                                               Duration timeout = kReachabilityTimeout) const {
    std::vector<uint32_t> counts(cell_count_);
    for (const auto& [address, entry] : switches_) {
      if (entry.cell && *entry.cell < cell_count_ && now - entry.answer_time < timeout) {
        ++counts[*entry.cell];
      }
    }
    return counts;
  }

 private:
  struct Entry {
    bool IsReachable(TimePoint now) const { return now - answer_time < kReachabilityTimeout; }

    bool is_in_fleet_file = false;
    std::optional<uint32_t> cell;
    TimePoint answer_time = {};
    TimePoint announcement_time = {};
  };

  const uint32_t cell_count_;
  uint64_t tick_count_ = 0;
  // By node address.
  std::map<Address, Entry> switches_;
};

}  // namespace capsule::replica
