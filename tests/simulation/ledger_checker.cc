#include "simulation/ledger_checker.h"

#include <bitset>
#include <set>

#include "base/check.h"
#include "simulation/placement_checker.h"

namespace capsule::simulation {
namespace {

size_t CheckLedger(World& world, const allocator::LedgerSnapshot& ledger) {
  std::map<SwitchId, uint64_t> generations;
  for (const auto& record : ledger.switches) generations[record.spec().id()] = record.generation();
  std::map<SwitchId, std::bitset<kBlocksPerSwitch>> granted;
  size_t granted_count = 0;
  const auto grant_blocks = [&](const proto::Residency& residency) {
    const SwitchId switch_id = residency.host().switch_id();
    if (switch_id == 0 || generations[switch_id] != residency.generation()) return;
    const auto grant_block = [&](uint32_t block) {
      if (granted[switch_id].test(block)) {
        world.ReportViolation("P2: block {} of switch {} is granted twice", block, switch_id);
      }
      granted[switch_id].set(block);
      ++granted_count;
    };
    proto::Layout layout;
    CAPSULE_CHECK(layout.ParseFromString(residency.layout()), "a stored layout is damaged");
    for (const auto& array : layout.arrays()) std::ranges::for_each(array.blocks(), grant_block);
    std::ranges::for_each(residency.retired_blocks(), grant_block);
  };
  // By the ID of shard 0.
  std::set<std::pair<AllocationId, SwitchId>> shard_switches;
  for (const proto::AllocationRecord& record : ledger.allocations) {
    for (const proto::Residency* residency : {&record.primary(), &record.move().destination()}) {
      const SwitchId switch_id = residency->host().switch_id();
      if (switch_id != 0 && generations[switch_id] == residency->generation() &&
          !shard_switches.emplace(record.id() - record.spec().shard_index(), switch_id).second) {
        world.ReportViolation("shard {:x} shares switch {} with another", record.id(), switch_id);
      }
    }
    grant_blocks(record.primary());
    grant_blocks(record.move().destination());
    std::ranges::for_each(record.revoked(), grant_blocks);
  }
  CheckRackGroups(world, ledger);
  CheckQuotas(world, ledger);
  return granted_count;
}

}  // namespace

size_t CheckGrantedBlocks(World& world) {
  const auto entries =
      world.fleet.store.Apply(allocator::StoreRead{0, allocator::GetLedgerPrefix(), true}).entries;
  return entries.empty() ? 0 : CheckLedger(world, allocator::ParseLedger(entries).value());
}

}  // namespace capsule::simulation
