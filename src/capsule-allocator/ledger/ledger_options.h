// The configuration of one replica's copy of the ledger.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "allocator_limits/limits.h"
#include "base/allocation_id.h"
#include "base/timing.h"
#include "capsule/address.h"
#include "capsule/control.pb.h"
#include "capsule/limits.h"
#include "ledger/steady_clock.h"

namespace capsule::allocator {

struct LedgerOptions {
  uint32_t replica_id = 0;
  // This replica's position in the order of preferred leaders, from 0.
  uint32_t election_rank = 0;
  // Registered by the first leader that the ledger ever has.
  std::vector<proto::SwitchSpec> initial_switches;
  // Every address of every node in the fleet file. No endpoint may be one of them.
  std::vector<Address> fleet_addresses;
  // Tokens come from this, so outside a simulation it must be cryptographically secure.
  std::function<uint64_t()> generate_random;
  // The wall clock, in milliseconds since 1970. Used for events and recovery.
  std::function<int64_t()> get_unix_time_ms;
  // The clock that request times follow. See replica/fleet_clock.h.
  std::function<int64_t()> get_fleet_time_ms = [] { return int64_t{0}; };
  std::function<void(int64_t time_ms)> advance_fleet_time = [](int64_t /*time_ms*/) {};
  std::shared_ptr<SteadyClock> steady_clock = std::make_shared<SteadyClock>();
  // The time of `steady_clock` if no node remembers it.
  std::function<int64_t()> estimate_steady_time_ms = [] { return int64_t{0}; };
  // A WorkSlice ends after this many units of a WorkMeter, which is about 200 rewritten records,
  // or after 3 ms on this clock, which stands still in a simulation.
  uint64_t max_slice_work = 8000;
  std::function<TimePoint()> get_work_time = [] { return TimePoint(); };
  // A larger Configure is sent in parts. This is 64 KiB below the bus's kMaxMessageBytes, which
  // leaves room for the envelope of a relay.
  size_t max_configure_bytes = (size_t{24} << 20) - (size_t{64} << 10);
  size_t configure_part_bytes = size_t{4} << 20;
  // A switch above this packet rate is relieved by rebalancing even if it is not saturated.
  double rebalance_min_packets_per_s = 500'000;
};

}  // namespace capsule::allocator
