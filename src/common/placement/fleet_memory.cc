#include "placement/fleet_memory.h"

#include <algorithm>
#include <utility>

namespace capsule::placement {
namespace {

// `load` is of a switch or of the fleet, and `part` of a resident or a switch.
void AddPart(auto& load, const auto& part, double factor) {
  load.packets_per_s = std::max(0.0, load.packets_per_s + factor * part.packets_per_s);
  load.core_share = std::max(0.0, load.core_share + factor * part.core_share);
}

}  // namespace

bool RackFilter::Accepts(uint32_t rack) const {
  return (allowed.empty() || std::ranges::count(allowed, rack) > 0) &&
         std::ranges::count(excluded, rack) == 0;
}

uint32_t Resident::CountSurplusBlocks() const {
  if (min_block_counts.empty()) return 0;
  return layout.blocks().size() - SumCounts(min_block_counts);
}

StageCounts Resident::CountBlocksBeyond(std::span<const uint32_t> block_counts) const {
  StageCounts counts{};
  for (size_t array = 0; array < block_counts.size(); ++array) {
    for (const BlockId block : layout[array].subspan(block_counts[array]))
      ++counts[GetStage(block)];
  }
  return counts;
}

void EraseShardSetId(std::vector<AllocationId>& ids, AllocationId id) {
  if (id == 0) return;
  if (const auto found = std::ranges::find(ids, id); found != ids.end()) ids.erase(found);
}

bool SwitchMemory::Accepts(const RackFilter& filter) const {
  return filter.Accepts(rack) &&
         (filter.shard_set_id == 0 || std::ranges::count(shard_set_ids, filter.shard_set_id) == 0);
}

void FleetMemory::SetSwitch(SwitchId switch_id, uint32_t rack, bool accepts_placements) {
  SwitchMemory& memory = switches_.FindOrInsert(switch_id);
  if (const auto lost = lost_totals_.find(switch_id);
      lost != lost_totals_.end() && memory.shard_set_ids.empty())
    memory.shard_set_ids = lost->second.shard_set_ids;
  memory.rack = rack;
  memory.accepts_placements = accepts_placements;
  ApplyReservations(switch_id);
}

void FleetMemory::ClearSwitch(SwitchId switch_id) {
  SwitchMemory* memory = switches_.Find(switch_id);
  if (memory == nullptr) return;
  RemoveReservationsOf(switch_id);
  AddPart(total_load_, *memory, -1);
  memory->accepts_placements = false;
  UpdateIndex(switch_id, *memory);
  *memory = SwitchMemory();
  unsettled_keys_.erase(unsettled_keys_.lower_bound({switch_id, 0}),
                        unsettled_keys_.upper_bound({switch_id, UINT64_MAX}));
}

void FleetMemory::RemoveSwitch(SwitchId switch_id) {
  ClearSwitch(switch_id);
  switches_.Erase(switch_id);
}

void FleetMemory::AddLoad(SwitchMemory& memory, const Resident& resident, double sign) {
  AddPart(memory, resident, sign);
  AddPart(total_load_, resident, sign);
}

void FleetMemory::IndexResident(SwitchId switch_id, AllocationId allocation_id,
                                const Resident& resident, bool is_added) {
  if (!resident.IsSettled()) {
    if (is_added) {
      unsettled_keys_.emplace(switch_id, allocation_id);
    } else {
      unsettled_keys_.erase({switch_id, allocation_id});
    }
  }
  auto& size_counts = switches_.at(switch_id).resident_counts_by_size;
  const auto size_count = size_counts.try_emplace(resident.CountBlocks()).first;
  size_count->second += is_added ? 1 : -1;
  if (size_count->second == 0) size_counts.erase(size_count);
  IndexReleasableBlocks(switch_id, allocation_id, resident, is_added);
}

void FleetMemory::UpdateIndex(SwitchId switch_id, SwitchMemory& memory) {
  std::optional<uint32_t> used_count;
  if (memory.accepts_placements) used_count = kBlocksPerSwitch - memory.free_blocks.total_count();
  if (used_count == memory.indexed_used_count) return;
  if (memory.indexed_used_count) accepting_switches_.erase({*memory.indexed_used_count, switch_id});
  if (used_count) accepting_switches_.emplace(*used_count, switch_id);
  if (used_count && *used_count < memory.indexed_used_count.value_or(UINT32_MAX))
    gained_ids_.insert(switch_id);
  memory.indexed_used_count = used_count;
}

uint32_t FleetMemory::FindMaxFreeCount(std::optional<SwitchId> excluded) const {
  for (const auto& [used_count, switch_id] : accepting_switches_) {
    if (switch_id != excluded) return kBlocksPerSwitch - used_count;
  }
  return 0;
}

void FleetMemory::SetResident(SwitchId switch_id, AllocationId allocation_id, Resident resident) {
  RemoveResident(switch_id, allocation_id);
  SwitchMemory& memory = switches_.at(switch_id);
  memory.free_blocks.SetReservedCounts({});
  resident.ForEachBlock([&](BlockId block) { memory.free_blocks.Grant(block); });
  AddLoad(memory, resident, 1);
  resident.stage_counts = CountByStage(resident.layout.blocks());
  IndexResident(switch_id, allocation_id, resident, true);
  if (resident.racks.shard_set_id != 0) memory.shard_set_ids.push_back(resident.racks.shard_set_id);
  memory.residents[allocation_id] = std::move(resident);
  ApplyReservations(switch_id);
}

bool FleetMemory::HasResident(SwitchId switch_id, AllocationId allocation_id) const {
  const SwitchMemory* memory = switches_.Find(switch_id);
  return memory != nullptr && memory->residents.contains(allocation_id);
}

uint32_t FleetMemory::UpdateResident(SwitchId switch_id, AllocationId allocation_id,
                                     Resident resident) {
  SwitchMemory& memory = switches_.at(switch_id);
  Resident& current = memory.residents.at(allocation_id);
  AddLoad(memory, current, -1);
  AddLoad(memory, resident, 1);
  IndexResident(switch_id, allocation_id, current, false);
  const uint32_t released_count = current.retired_blocks.size() - resident.retired_blocks.size();
  if (released_count > 0) {
    for (const BlockId block : current.retired_blocks) memory.free_blocks.Release(block);
  }
  resident.layout = std::move(current.layout);
  resident.stage_counts = current.stage_counts;
  current = std::move(resident);
  IndexResident(switch_id, allocation_id, current, true);
  if (released_count > 0) ApplyReservations(switch_id);
  return released_count;
}

uint32_t FleetMemory::RemoveResident(SwitchId switch_id, AllocationId allocation_id) {
  SwitchMemory* memory = switches_.Find(switch_id);
  if (memory == nullptr) return 0;
  const auto entry = memory->residents.find(allocation_id);
  if (entry == memory->residents.end()) return 0;
  const Resident& resident = entry->second;
  const uint32_t block_count = resident.CountBlocks();
  AddLoad(*memory, resident, -1);
  IndexResident(switch_id, allocation_id, resident, false);
  resident.ForEachBlock([&](BlockId block) { memory->free_blocks.Release(block); });
  EraseShardSetId(memory->shard_set_ids, resident.racks.shard_set_id);
  memory->residents.erase(entry);
  ApplyReservations(switch_id);
  return block_count;
}

void FleetMemory::SetLoad(SwitchId switch_id, AllocationId allocation_id, double packets_per_s,
                          double core_share) {
  SwitchMemory* memory = switches_.Find(switch_id);
  if (memory == nullptr) return;
  const auto entry = memory->residents.find(allocation_id);
  if (entry == memory->residents.end()) return;
  AddLoad(*memory, entry->second, -1);
  entry->second.packets_per_s = packets_per_s;
  entry->second.core_share = core_share;
  AddLoad(*memory, entry->second, 1);
}

void FleetMemory::SetMoveFailed(SwitchId source, SwitchId destination, bool has_failed) {
  if (has_failed) {
    failed_moves_.emplace(source, destination);
  } else {
    failed_moves_.erase({source, destination});
  }
}

void FleetMemory::SetUnstable(SwitchId switch_id, bool is_unstable) {
  if (is_unstable) {
    unstable_ids_.insert(switch_id);
  } else {
    unstable_ids_.erase(switch_id);
  }
}

std::vector<SwitchId> FleetMemory::ListFailedDestinations(SwitchId source) const {
  std::vector<SwitchId> ids;
  for (auto pair = failed_moves_.lower_bound({source, 0});
       pair != failed_moves_.end() && pair->first == source; ++pair)
    ids.push_back(pair->second);
  return ids;
}

std::optional<AllocationId> FleetMemory::FindPendingRelease(SwitchId switch_id) const {
  // The largest release, and of equal ones that with the highest ID.
  std::pair<size_t, AllocationId> largest;
  for (auto key = unsettled_keys_.lower_bound({switch_id, 0});
       key != unsettled_keys_.end() && key->first == switch_id; ++key) {
    const AllocationId id = key->second;
    const Resident& resident = switches_.at(switch_id).residents.at(id);
    largest = std::max(
        largest,
        {resident.is_leaving ? resident.CountBlocks() : resident.retired_blocks.size(), id});
  }
  return largest.first > 0 ? std::optional(largest.second) : std::nullopt;
}

std::vector<SwitchId> FleetMemory::ListDestinations() const {
  std::vector<SwitchId> ids;
  for (const auto& [id, memory] : switches_) {
    if (memory.accepts_placements) ids.push_back(id);
  }
  std::ranges::stable_partition(ids, [this](SwitchId id) { return !IsAvoided(id); });
  return ids;
}

FleetMemory FleetMemory::CopyRack(uint32_t rack) const {
  FleetMemory copy;
  for (const auto& [id, memory] : switches_) {
    if (memory.rack != rack || !memory.indexed_used_count) continue;
    if (const auto lost = lost_totals_.find(id); lost != lost_totals_.end())
      copy.lost_totals_.insert(*lost);
    copy.accepting_switches_.emplace(*memory.indexed_used_count, id);
    if (IsAvoided(id)) copy.unstable_ids_.insert(id);
    if (IsSpare(id)) ++copy.spare_count_;
    AddPart(copy.total_load_, total_load_, 1.0 / static_cast<double>(accepting_switches_.size()));
    copy.switches_.FindOrInsert(id) = {memory.rack,           memory.accepts_placements,
                                       memory.packets_per_s,  memory.core_share,
                                       memory.has_delays,     {},
                                       memory.free_blocks,    memory.indexed_used_count,
                                       memory.shard_set_ids,  {},
                                       memory.reserved_counts};
  }
  return copy;
}

}  // namespace capsule::placement
