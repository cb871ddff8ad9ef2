#include "simulation/placement_checker.h"

#include <map>
#include <set>

#include "ledger/records.h"
#include "placement/stage_fit.h"

namespace capsule::simulation {
namespace {

bool HasRoom(const proto::SwitchStatus& status, const proto::Allocation& allocation) {
  placement::StageCounts free_counts;
  std::ranges::transform(status.used_blocks(), free_counts.begin(),
                         [](uint32_t used_count) { return kBlocksPerStage - used_count; });
  return status.state() == proto::SWITCH_STATE_UP && !status.draining() &&
         placement::CanFit(free_counts, allocator::CountArrayBlocks(allocation.spec().tables()),
                           {});
}

// Whether `other`, where it is, keeps `allocation` off the switch.
bool Excludes(const proto::Allocation& other, const proto::Allocation& allocation,
              const proto::SwitchSpec& host) {
  if (other.id() == allocation.id() || other.tenant_id() != allocation.tenant_id() ||
      other.switch_id() == 0) {
    return false;
  }
  const proto::RackConstraints& racks = allocation.spec().racks();
  const proto::RackConstraints& other_racks = other.spec().racks();
  const auto is_shared = [](const std::string& group, const std::string& other_group) {
    return !group.empty() && group == other_group;
  };
  return (GetSetId(other) == GetSetId(allocation) && other.switch_id() == host.id()) ||
         (other.rack() == host.rack()
              ? is_shared(racks.anti_affinity_group(), other_racks.anti_affinity_group())
              : is_shared(racks.affinity_group(), other_racks.affinity_group()));
}

}  // namespace

AllocationId GetSetId(const proto::Allocation& allocation) {
  return allocation.id() - allocation.spec().shard_index();
}

void CheckRackGroups(World& world, const allocator::LedgerSnapshot& ledger) {
  using Group = std::pair<uint32_t, std::string>;
  std::map<Group, uint32_t> shared_racks;
  std::set<std::pair<Group, uint32_t>> taken_racks;
  for (const proto::AllocationRecord& record : ledger.allocations) {
    if (!record.has_primary() || !allocator::IsVisible(record)) continue;
    const uint32_t rack = record.primary().rack();
    const Group affinity(record.tenant().id(), record.spec().racks().affinity_group());
    if (!affinity.second.empty() && shared_racks.emplace(affinity, rack).first->second != rack) {
      world.ReportViolation("A13: allocation {:x} is outside the rack of its group", record.id());
    }
    const Group anti_affinity(record.tenant().id(), record.spec().racks().anti_affinity_group());
    if (!anti_affinity.second.empty() && !taken_racks.emplace(anti_affinity, rack).second) {
      world.ReportViolation("A13: allocation {:x} shares rack {} in its group", record.id(), rack);
    }
  }
}

void CheckQuotas(World& world, const allocator::LedgerSnapshot& ledger) {
  std::map<uint32_t, uint64_t> word_counts;
  for (const proto::AllocationRecord& record : ledger.allocations) {
    const uint64_t quota_words = record.tenant().quota_words();
    if (quota_words == 0 || !allocator::IsVisible(record)) continue;
    uint64_t& word_count = word_counts[record.tenant().id()];
    word_count += allocator::CountWords(record.spec().tables());
    if (word_count > quota_words) {
      world.ReportViolation("tenant {} has {} words and a quota of {}", record.tenant().id(),
                            word_count, quota_words);
    }
  }
}

void CheckShardSets(World& world, const proto::AllocationList& list) {
  std::map<AllocationId, uint32_t> shard_counts;
  for (const proto::Allocation& shard : list.allocations()) ++shard_counts[GetSetId(shard)];
  for (const proto::Allocation& shard : list.allocations()) {
    const uint32_t shard_count = shard_counts.at(GetSetId(shard));
    if (shard_count != std::max(shard.spec().shard_count(), 1U)) {
      world.ReportViolation("set {:x} has {} of {} shards", GetSetId(shard), shard_count,
                            shard.spec().shard_count());
    }
  }
}

std::string FindPendingRelocation(const proto::AllocationList& list,
                                  const proto::CellStatus& status) {
  std::set<SwitchId> draining_ids;
  for (const proto::SwitchStatus& host : status.switches()) {
    if (host.draining()) draining_ids.insert(host.spec().id());
  }
  for (const proto::Allocation& allocation : list.allocations()) {
    if (allocation.switch_id() != 0 && !draining_ids.contains(allocation.switch_id())) continue;
    for (const proto::SwitchStatus& host : status.switches()) {
      const auto excludes = [&](const proto::Allocation& other) {
        return Excludes(other, allocation, host.spec());
      };
      if (!HasRoom(host, allocation) || std::ranges::any_of(list.allocations(), excludes)) continue;
      return fmt::format("allocation {:x} needs a switch and switch {} has room", allocation.id(),
                         host.spec().id());
    }
  }
  return "";
}

}  // namespace capsule::simulation
