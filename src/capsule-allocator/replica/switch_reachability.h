// Counts the switches of each cell that answer this replica, whether or not it leads the cell. This
// file does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "allocator_limits/limits.h"
#include "fleet/fleet_file.h"

namespace capsule::replica {

class SwitchReachability {
 public:
  explicit SwitchReachability(const Fleet& fleet) : fleet_(fleet) {}

  // Returns the node addresses to probe in this heartbeat interval.
  std::vector<Address> TakeDueAddresses() {
    std::vector<Address> addresses;
    for (size_t index = tick_count_++ % kReachabilityRoundTickCount; index < fleet_.switches.size();
         index += kReachabilityRoundTickCount) {
      addresses.push_back(fleet_.switches[index].node_address);
    }
    return addresses;
  }

  void RecordAnswer(SwitchId switch_id, TimePoint now) { answer_times_[switch_id] = now; }

  // By cell.
  std::vector<uint32_t> CountReachableSwitches(TimePoint now) const {
    std::vector<uint32_t> counts(fleet_.cell_count);
    for (const SwitchConfig& config : fleet_.switches) {
      const auto answer = answer_times_.find(config.id);
      if (answer != answer_times_.end() && now - answer->second < kReachabilityTimeout) {
        ++counts.at(config.cell);
      }
    }
    return counts;
  }

 private:
  const Fleet& fleet_;
  uint64_t tick_count_ = 0;
  absl::flat_hash_map<SwitchId, TimePoint> answer_times_;
};

}  // namespace capsule::replica
