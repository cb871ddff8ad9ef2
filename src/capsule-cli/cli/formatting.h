// The JSON and text forms of the records that several commands print. A 64-bit identifier is a
// hexadecimal string in JSON, because many parsers round large numbers.
#pragma once

#include <cmath>
#include <string>
#include <vector>

#include "cli/context.h"

namespace capsule::cli {

Json ToJson(const TableSpec& table);
Json ToJson(const CapsuleCounts& counts);
// Without the token.
Json ToJson(const AllocationInfo& info);
Json ToJson(const Notice& notice);
Json ToJson(const TenantInfo& tenant);
Json ToJson(const SwitchInfo& info);

template <typename Record>
Json ToJson(const std::vector<Record>& records) {
  Json array = Json::array();
  for (const Record& record : records) array.push_back(ToJson(record));
  return array;
}

uint64_t CountWords(const std::vector<TableSpec>& tables);

// "counts: sketch, 4096 rows x 3 arrays".
std::string FormatTable(const TableSpec& table);
// One line for each allocation, below a header.
std::string FormatAllocations(const std::vector<AllocationInfo>& allocations);
std::string FormatSwitches(const std::vector<SwitchInfo>& switches);

// The capsule rate of an AllocationInfo, a SwitchInfo or SwitchTotals.
template <typename Info>
Json ConvertRate(const Info& info) {
  return info.is_rate_unknown ? Json() : Json(info.packets_per_s);
}
template <typename Info>
std::string FormatRate(const Info& info) {
  return info.is_rate_unknown ? "unknown" : std::to_string(std::llround(info.packets_per_s));
}

}  // namespace capsule::cli
