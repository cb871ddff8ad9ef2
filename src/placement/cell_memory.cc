#include "placement/cell_memory.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace capsule::placement {

bool RackFilter::Accepts(uint32_t rack) const {
  return (allowed.empty() || std::ranges::count(allowed, rack) > 0) &&
         std::ranges::count(excluded, rack) == 0;
}

void CellMemory::SetSwitch(SwitchId switch_id, uint32_t rack, bool accepts_placements) {
  SwitchMemory& memory = switches_[switch_id];
  memory.rack = rack;
  memory.accepts_placements = accepts_placements;
}

void CellMemory::RemoveSwitch(SwitchId switch_id) { switches_.erase(switch_id); }

void CellMemory::SetResident(SwitchId switch_id, AllocationId allocation_id, Resident resident) {
  CAPSULE_CHECK(switches_.contains(switch_id), "allocation {:x} is on unknown switch {}",
                allocation_id, switch_id);
  RemoveResident(switch_id, allocation_id);
  SwitchMemory& memory = switches_.at(switch_id);
  resident.ForEachBlock([&](BlockId block) { memory.free_blocks.Grant(block); });
  memory.packets_per_s += resident.packets_per_s;
  memory.residents.emplace(allocation_id, std::move(resident));
}

void CellMemory::RemoveResident(SwitchId switch_id, AllocationId allocation_id) {
  const Resident* resident = FindResident(switch_id, allocation_id);
  if (resident == nullptr) return;
  SetPacketRate(switch_id, allocation_id, 0);
  SwitchMemory& memory = switches_.at(switch_id);
  resident->ForEachBlock([&](BlockId block) { memory.free_blocks.Release(block); });
  memory.residents.erase(allocation_id);
}

void CellMemory::SetPacketRate(SwitchId switch_id, AllocationId allocation_id,
                               double packets_per_s) {
  Resident* resident = FindResident(switch_id, allocation_id);
  if (resident == nullptr) return;
  double& total = switches_.at(switch_id).packets_per_s;
  total = std::max(0.0, total - resident->packets_per_s + packets_per_s);
  resident->packets_per_s = packets_per_s;
}

Resident* CellMemory::FindResident(SwitchId switch_id, AllocationId allocation_id) {
  const auto memory = switches_.find(switch_id);
  if (memory == switches_.end()) return nullptr;
  const auto resident = memory->second.residents.find(allocation_id);
  return resident == memory->second.residents.end() ? nullptr : &resident->second;
}

}  // namespace capsule::placement
