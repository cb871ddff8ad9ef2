#include "loadgen/ledger_check.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>

namespace capsule::loadgen {

std::vector<std::string> CheckLedger(const std::map<AllocationId, std::vector<TableSpec>>& expected,
                                     std::span<const AllocationInfo> ledger) {
  std::vector<std::string> violations;
  absl::flat_hash_map<AllocationId, const AllocationInfo*> records;
  absl::flat_hash_map<SwitchId, std::vector<AllocationId>> block_owners;
  for (const AllocationInfo& info : ledger) {
    records[info.id] = &info;
    if (info.state != AllocationState::kServing) continue;
    std::vector<AllocationId>& owners = block_owners[info.switch_id];
    for (const std::vector<uint32_t>& blocks : info.array_blocks) {
      for (const uint32_t block : blocks) {
        if (block >= owners.size()) owners.resize(block + 1);
        if (const AllocationId owner = std::exchange(owners[block], info.id); owner != 0) {
          violations.push_back(
              fmt::format("P2: block {} of switch {} belongs to allocations {:#x} and {:#x}", block,
                          info.switch_id, owner, info.id));
        }
      }
    }
  }
  for (const auto& [id, tables] : expected) {
    const auto record = records.find(id);
    if (record == records.end()) {
      violations.push_back(fmt::format("P2: acknowledged allocation {:#x} is missing", id));
    } else if (!tables.empty() &&
               !std::ranges::equal(tables, record->second->spec.tables, {}, &TableSpec::row_count,
                                   &TableSpec::row_count)) {
      violations.push_back(fmt::format("P2: allocation {:#x} lacks its acknowledged size", id));
    }
  }
  return violations;
}

}  // namespace capsule::loadgen
