// What a switch's liveness thread shows to its StarvationMonitor, in memory that the two share.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "base/timing.h"
#include "capsule/address.h"

namespace capsule::control {

struct LivenessRecord {
  // Only on the liveness thread. Replaces the oldest entry of `prober_addresses`.
  void AddProberAddress(Address address) {
    const uint64_t packed = uint64_t{address.ip} << 16 | address.port;
    if (std::ranges::none_of(prober_addresses, [&](uint64_t entry) { return entry == packed; }))
      prober_addresses[prober_count++ % prober_addresses.size()] = packed;
  }

  static Address UnpackAddress(uint64_t packed) {
    return {static_cast<uint32_t>(packed >> 16), static_cast<uint16_t>(packed)};
  }

  // 0 until the switch has started.
  std::atomic<uint64_t> incarnation = 0;
  // Of the liveness thread's last poll.
  std::atomic<TimePoint> poll_time = TimePoint();
  // The consecutive polls that withheld a message because another thread showed no progress.
  std::atomic<uint64_t> failed_check_count = 0;
  // The senders of probes, which include allocators that joined later. 0 in an unused entry.
  std::array<std::atomic<uint64_t>, 16> prober_addresses{};
  uint64_t prober_count = 0;
  // Of the monitor and its predecessors. See StarvationReport.number.
  uint64_t report_count = 0;
};

static_assert(std::atomic<TimePoint>::is_always_lock_free);

}  // namespace capsule::control
