// Counts the switches that answer this replica, whether or not it leads. This
// file does no I/O.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "allocator_limits/limits.h"
#include "capsule/node.pb.h"
#include "fleet/fleet_file.h"

namespace capsule::replica {

class SwitchReachability {
 public:
  explicit SwitchReachability(const Fleet& fleet) {
    for (const SwitchConfig& config : fleet.switches) {
      switches_[config.node_address].is_in_fleet_file = true;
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

  void RecordAnswer(Address sender, TimePoint now) { switches_[sender].answer_time = now; }

  std::vector<Address> ListAddresses() const {
    std::vector<Address> addresses;
    addresses.reserve(switches_.size());
    for (const auto& [address, entry] : switches_) addresses.push_back(address);
    return addresses;
  }

  // The reachable switches that have not answered within the last heartbeat interval.
  std::vector<Address> ListQuietAddresses(TimePoint now) const {
    std::vector<Address> addresses;
    for (const auto& [address, entry] : switches_) {
      if (entry.IsReachable(now) && now - entry.answer_time >= kHeartbeatInterval)
        addresses.push_back(address);
    }
    return addresses;
  }

  // Every switch is unreachable until it answers again.
  void ForgetAnswers() {
    for (auto& [address, entry] : switches_) entry.answer_time = {};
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

  // Those that have answered within `timeout`.
  uint32_t CountReachableSwitches(TimePoint now, Duration timeout = kReachabilityTimeout) const {
    return std::ranges::count_if(
        switches_, [&](const auto& entry) { return now - entry.second.answer_time < timeout; });
  }

  // Call it in each heartbeat interval, with the highest count of another replica. True once that
  // has been higher for kReachabilitySettleTime. Every switch that has answered in that time counts
  // for this replica, so switches that answer all replicas irregularly make none look better.
  bool UpdateComparison(uint32_t other_count, TimePoint now) {
    const Duration timeout =
        kReachabilityTimeout +
        std::min<Duration>(behind_tick_count_ * kHeartbeatInterval, kReachabilitySettleTime);
    behind_tick_count_ =
        other_count > CountReachableSwitches(now, timeout) ? behind_tick_count_ + 1 : 0;
    return behind_tick_count_ * kHeartbeatInterval >= kReachabilitySettleTime;
  }

 private:
  struct Entry {
    bool IsReachable(TimePoint now) const { return now - answer_time < kReachabilityTimeout; }

    bool is_in_fleet_file = false;
    TimePoint answer_time = {};
    TimePoint announcement_time = {};
  };

  uint64_t tick_count_ = 0;
  // The last ticks in a row at which another replica reached more switches. They are counted, so
  // that a pause of this replica does not count.
  int64_t behind_tick_count_ = 0;
  // By node address.
  std::map<Address, Entry> switches_;
};

}  // namespace capsule::replica
