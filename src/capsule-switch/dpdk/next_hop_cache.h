// Remembers to which MAC address the kernel sent the last datagram for each IP address. The kernel
// thus does the routing and ARP, and a host cannot redirect traffic by forging a source address.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/timing.h"
#include "dpdk/frame.h"
#include "switch_limits/limits.h"

namespace capsule::dpdk {

// Allocates nothing after construction. Not thread-safe.
class NextHopCache {
 public:
  static constexpr size_t kMaxEntryCount = 16'384;

  NextHopCache() { entries_.reserve(kMaxEntryCount); }

  // A full cache is emptied first.
  void RecordNextHop(uint32_t ip, const MacAddress& mac, TimePoint now) {
    // clear() would free the table.
    if (entries_.size() == kMaxEntryCount) absl::erase_if(entries_, [](auto&) { return true; });
    entries_[ip] = {mac, now + kNextHopRefreshInterval, now + kNextHopLifetime};
  }

  // Returns null if the caller must send through the kernel, which refreshes the entry.
  const MacAddress* SelectNextHop(uint32_t ip, TimePoint now) {
    const auto found = entries_.find(ip);
    if (found == entries_.end() || now >= found->second.expiry_time) return nullptr;
    Entry& entry = found->second;
    if (now < entry.refresh_time) return &entry.mac;
    entry.refresh_time = now + kNextHopRefreshInterval;
    return nullptr;
  }

 private:
  struct Entry {
    MacAddress mac;
    TimePoint refresh_time;
    TimePoint expiry_time;
  };

  absl::flat_hash_map<uint32_t, Entry> entries_;
};

}  // namespace capsule::dpdk
