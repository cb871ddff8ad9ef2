// The counters of a front end, and how they change the origin's answer to `stats`.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "capsule/allocation.h"

namespace capsule::memcached {

enum Counter : uint8_t {
  // Each key of a get or gets is in one of the first eight. docs/memcached.md explains them.
  kItemHits,
  kAbsenceHits,
  kFills,
  kUnadmittedMisses,
  kOversizedMisses,
  kContendedMisses,
  kExpiringMisses,
  kUnavailableMisses,

  // Stores that the origin never saw, and the deletes that it got in their place.
  kOversizedStores,
  kOwnDeleteHits,
  kOwnDeleteMisses,
  // Reads whose result no client got.
  kOwnGetHits,
  kOwnGetMisses,
  kOwnMetaDebugs,

  kBytesRead,
  kBytesWritten,
  kAcceptedConnections,
  kRejectedConnections,
  kIdleKicks,
  // Reset keeps these.
  kOpenConnections,
  kMaxConnections,
  // Clients that watch the origin's connection events.
  kConnectionWatchers,
  kCounterCount,
};

// Thread-safe.
class Statistics {
 public:
  void Add(Counter counter, int64_t count) { counts_[counter] += count; }
  uint64_t Get(Counter counter) const { return counts_[counter]; }
  void RecordOwnGet(bool is_hit) { Add(is_hit ? kOwnGetHits : kOwnGetMisses, 1); }
  void Reset();

  // The value that the origin's statistic `name` would have if the clients were connected to it.
  // Absent when that is `origin_value`.
  std::optional<uint64_t> Adjust(std::string_view name, std::string_view origin_value) const;
  // The reply to `stats capsule`. `allocation` may be null.
  std::string FormatCacheStats(const Allocation& allocation,
                               std::string_view suspect_addresses) const;

 private:
  std::array<std::atomic<uint64_t>, kCounterCount> counts_{};
};

}  // namespace capsule::memcached
