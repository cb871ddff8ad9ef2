#include "placement/cell_memory.h"

#include <algorithm>
#include <utility>

namespace capsule::placement {

bool RackFilter::Accepts(uint32_t rack) const {
  return (allowed.empty() || std::ranges::count(allowed, rack) > 0) &&
         std::ranges::count(excluded, rack) == 0;
}

void CellMemory::SetSwitch(SwitchId switch_id, uint32_t rack, bool accepts_placements) {
  SwitchMemory& memory = switches_.FindOrInsert(switch_id);
  memory.rack = rack;
  memory.accepts_placements = accepts_placements;
}

void CellMemory::RemoveSwitch(SwitchId switch_id) { switches_.Erase(switch_id); }

void CellMemory::SetResident(SwitchId switch_id, AllocationId allocation_id, Resident resident) {
  RemoveResident(switch_id, allocation_id);
  SwitchMemory& memory = switches_.at(switch_id);
  resident.ForEachBlock([&](BlockId block) { memory.free_blocks.Grant(block); });
  memory.packets_per_s += resident.packets_per_s;
  memory.residents[allocation_id] = std::move(resident);
}

uint32_t CellMemory::RemoveResident(SwitchId switch_id, AllocationId allocation_id) {
  SwitchMemory* memory = switches_.Find(switch_id);
  if (memory == nullptr) return 0;
  const auto entry = memory->residents.find(allocation_id);
  if (entry == memory->residents.end()) return 0;
  const Resident& resident = entry->second;
  const uint32_t block_count = resident.CountBlocks();
  memory->packets_per_s = std::max(0.0, memory->packets_per_s - resident.packets_per_s);
  resident.ForEachBlock([&](BlockId block) { memory->free_blocks.Release(block); });
  memory->residents.erase(entry);
  return block_count;
}

void CellMemory::SetPacketRate(SwitchId switch_id, AllocationId allocation_id,
                               double packets_per_s) {
  SwitchMemory* memory = switches_.Find(switch_id);
  if (memory == nullptr) return;
  const auto entry = memory->residents.find(allocation_id);
  if (entry == memory->residents.end()) return;
  const double previous = std::exchange(entry->second.packets_per_s, packets_per_s);
  memory->packets_per_s = std::max(0.0, memory->packets_per_s - previous + packets_per_s);
}

CellMemory CellMemory::CopyWithoutResidents() const {
  CellMemory copy;
  for (const auto& [id, memory] : switches_) {
    copy.switches_.FindOrInsert(id) = {
        memory.rack, memory.accepts_placements, memory.packets_per_s, {}, memory.free_blocks};
  }
  return copy;
}

}  // namespace capsule::placement
