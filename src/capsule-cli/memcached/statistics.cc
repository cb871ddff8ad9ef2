#include "memcached/statistics.h"

#include <fmt/core.h>

#include "memcached/command.h"

namespace capsule::memcached {

void Statistics::Reset() {
  for (size_t index = 0; index < kOpenConnections; ++index) counts_[index] = 0;
}

std::optional<uint64_t> Statistics::Adjust(std::string_view name,
                                           std::string_view origin_value) const {
  const std::optional<uint64_t> value = ParseInteger<uint64_t>(origin_value);
  if (!value) return std::nullopt;
  // A concurrent `stats reset` can leave the origin with less than is subtracted.
  const auto adjust = [&](uint64_t added, uint64_t subtracted) {
    return std::max(*value + added, subtracted) - subtracted;
  };
  if (name == "cmd_get") {
    return adjust(Get(kItemHits) + Get(kAbsenceHits), Get(kOwnGetHits) + Get(kOwnGetMisses));
  }
  if (name == "get_hits") return adjust(Get(kItemHits), Get(kOwnGetHits));
  if (name == "get_misses") return adjust(Get(kAbsenceHits), Get(kOwnGetMisses));
  if (name == "cmd_meta") return adjust(0, Get(kOwnMetaDebugs));
  if (name == "store_too_large") return adjust(Get(kOversizedStores), 0);
  if (name == "delete_hits") return adjust(0, Get(kOwnDeleteHits));
  if (name == "delete_misses") return adjust(0, Get(kOwnDeleteMisses));
  if (name == "bytes_read") return Get(kBytesRead);
  if (name == "bytes_written") return Get(kBytesWritten);
  if (name == "total_connections") return Get(kAcceptedConnections);
  if (name == "rejected_connections") return Get(kRejectedConnections);
  if (name == "idle_kicks") return Get(kIdleKicks);
  if (name == "curr_connections") return Get(kOpenConnections);
  if (name == "max_connections") return Get(kMaxConnections);
  return std::nullopt;
}

std::string Statistics::FormatCacheStats(const Allocation& allocation,
                                         std::string_view suspect_addresses) const {
  constexpr std::array kMissNames = {"switch_fills",     "unadmitted_misses", "oversized_misses",
                                     "contended_misses", "expiring_misses",   "unavailable_misses"};
  std::string miss_lines;
  uint64_t miss_count = 0;
  for (size_t index = 0; index < kMissNames.size(); ++index) {
    const uint64_t count = counts_[kFills + index];
    miss_lines += fmt::format("STAT {} {}\r\n", kMissNames[index], count);
    miss_count += count;
  }
  return fmt::format(
      "STAT allocation {}\r\nSTAT epoch {}\r\nSTAT switch_hits {}\r\nSTAT switch_misses "
      "{}\r\n{}STAT blocking_connections {}\r\nEND\r\n",
      allocation ? FormatAllocationId(allocation.GetId()) : "none",
      allocation ? allocation.GetEpoch() : 0, Get(kItemHits) + Get(kAbsenceHits), miss_count,
      miss_lines, suspect_addresses.empty() ? "none" : suspect_addresses);
}

}  // namespace capsule::memcached
