#include "placement/cell_memory.h"

#include <algorithm>
#include <utility>

namespace capsule::placement {
namespace {

// `sign` is 1 or -1.
void AddLoad(SwitchMemory& memory, const Resident& resident, double sign) {
  memory.packets_per_s = std::max(0.0, memory.packets_per_s + sign * resident.packets_per_s);
  memory.core_share = std::max(0.0, memory.core_share + sign * resident.core_share);
}

}  // namespace

bool RackFilter::Accepts(uint32_t rack) const {
  return (allowed.empty() || std::ranges::count(allowed, rack) > 0) &&
         std::ranges::count(excluded, rack) == 0;
}

void CellMemory::SetSwitch(SwitchId switch_id, uint32_t rack, bool accepts_placements) {
  SwitchMemory& memory = switches_.FindOrInsert(switch_id);
  memory.rack = rack;
  memory.accepts_placements = accepts_placements;
  ApplyReservations(switch_id);
}

void CellMemory::RemoveSwitch(SwitchId switch_id) { switches_.Erase(switch_id); }

void CellMemory::SetResident(SwitchId switch_id, AllocationId allocation_id, Resident resident) {
  RemoveResident(switch_id, allocation_id);
  SwitchMemory& memory = switches_.at(switch_id);
  memory.free_blocks.SetReservedCounts({});
  resident.ForEachBlock([&](BlockId block) { memory.free_blocks.Grant(block); });
  AddLoad(memory, resident, 1);
  resident.stage_counts = CountByStage(resident.layout.blocks());
  memory.residents[allocation_id] = std::move(resident);
  ApplyReservations(switch_id);
}

uint32_t CellMemory::RemoveResident(SwitchId switch_id, AllocationId allocation_id) {
  SwitchMemory* memory = switches_.Find(switch_id);
  if (memory == nullptr) return 0;
  const auto entry = memory->residents.find(allocation_id);
  if (entry == memory->residents.end()) return 0;
  const Resident& resident = entry->second;
  const uint32_t block_count = resident.CountBlocks();
  AddLoad(*memory, resident, -1);
  resident.ForEachBlock([&](BlockId block) { memory->free_blocks.Release(block); });
  memory->residents.erase(entry);
  ApplyReservations(switch_id);
  return block_count;
}

void CellMemory::SetLoad(SwitchId switch_id, AllocationId allocation_id, double packets_per_s,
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

void CellMemory::AddReservation(AllocationId neighbor_id, const Reservation& reservation) {
  RemoveReservation(neighbor_id);
  reservations_[neighbor_id] = reservation;
  ApplyReservations(reservation.switch_id);
}

bool CellMemory::RemoveReservation(AllocationId neighbor_id) {
  const auto node = reservations_.extract(neighbor_id);
  if (node) ApplyReservations(node.mapped().switch_id);
  return !node.empty();
}

void CellMemory::ReserveLostBlocks(AllocationId allocation_id, SwitchId switch_id,
                                   const StageCounts& counts) {
  lost_reservations_[allocation_id] = {switch_id, counts};
  StageCounts& sums = lost_counts_[switch_id];
  std::ranges::transform(sums, counts, sums.begin(), std::plus());
  ApplyReservations(switch_id);
}

bool CellMemory::ReleaseLostBlocks(AllocationId allocation_id) {
  const auto node = lost_reservations_.extract(allocation_id);
  if (!node) return false;
  const SwitchId switch_id = node.mapped().switch_id;
  StageCounts& sums = lost_counts_.at(switch_id);
  std::ranges::transform(sums, node.mapped().block_counts, sums.begin(), std::minus());
  ApplyReservations(switch_id);
  const SwitchMemory* memory = switches_.Find(switch_id);
  return memory != nullptr && memory->accepts_placements;
}

void CellMemory::ApplyReservations(SwitchId switch_id) {
  SwitchMemory* memory = switches_.Find(switch_id);
  if (memory == nullptr) return;
  const auto lost = lost_counts_.find(switch_id);
  StageCounts reserved_counts = lost == lost_counts_.end() ? StageCounts{} : lost->second;
  for (const auto& [neighbor_id, reservation] : reservations_) {
    if (reservation.switch_id != switch_id) continue;
    const auto neighbor = memory->residents.find(neighbor_id);
    const StageCounts held_counts =
        neighbor == memory->residents.end() ? StageCounts{} : neighbor->second.stage_counts;
    for (uint32_t stage = 0; stage < kStageCount; ++stage) {
      const uint32_t block_count = reservation.block_counts[stage];
      reserved_counts[stage] += block_count - std::min(block_count, held_counts[stage]);
    }
  }
  memory->free_blocks.SetReservedCounts(reserved_counts);
}

bool CellMemory::IsMovable(AllocationId allocation_id, const Resident& resident) const {
  return resident.movable && std::ranges::none_of(reservations_, [&](const auto& entry) {
           return entry.second.requester_id == allocation_id;
         });
}

std::optional<AllocationId> CellMemory::FindPendingRelease(SwitchId switch_id) const {
  // The largest release, and of equal ones that with the highest ID.
  std::pair<size_t, AllocationId> largest;
  for (const auto& [id, resident] : switches_.at(switch_id).residents) {
    largest = std::max(
        largest,
        {resident.is_leaving ? resident.CountBlocks() : resident.retired_blocks.size(), id});
  }
  if (largest.first > 0) return largest.second;
  for (const auto& [neighbor_id, reservation] : reservations_) {
    if (reservation.switch_id == switch_id) return neighbor_id;
  }
  return std::nullopt;
}

CellMemory CellMemory::CopySettled() const {
  CellMemory copy;
  copy.switches_ = switches_;
  copy.lost_counts_ = lost_counts_;
  for (auto& [switch_id, memory] : copy.switches_) {
    for (const auto& [id, resident] : switches_.at(switch_id).residents) {
      if (resident.is_leaving) copy.RemoveResident(switch_id, id);
    }
    for (auto& [id, resident] : memory.residents) {
      resident.movable = true;
      for (const BlockId block : std::exchange(resident.retired_blocks, {})) {
        memory.free_blocks.Release(block);
      }
    }
    copy.ApplyReservations(switch_id);
  }
  return copy;
}

CellMemory CellMemory::CopyWithoutResidents() const {
  CellMemory copy;
  copy.lost_counts_ = lost_counts_;
  for (const auto& [id, memory] : switches_) {
    copy.switches_.FindOrInsert(id) = {memory.rack,          memory.accepts_placements,
                                       memory.packets_per_s, memory.core_share,
                                       memory.has_delays,    {},
                                       memory.free_blocks};
  }
  return copy;
}

}  // namespace capsule::placement
