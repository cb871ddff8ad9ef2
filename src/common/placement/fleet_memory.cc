#include "placement/fleet_memory.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

namespace capsule::placement {
namespace {

// `load` is of a switch or of the fleet, and `part` of a resident or a switch.
void AddPart(auto& load, const auto& part, double sign) {
  load.packets_per_s = std::max(0.0, load.packets_per_s + sign * part.packets_per_s);
  load.core_share = std::max(0.0, load.core_share + sign * part.core_share);
}

}  // namespace

bool RackFilter::Accepts(uint32_t rack) const {
  return (allowed.empty() || std::ranges::count(allowed, rack) > 0) &&
         std::ranges::count(excluded, rack) == 0;
}

uint32_t Resident::CountSurplusBlocks() const {
  if (min_block_counts.empty()) return 0;
  return layout.blocks().size() - std::reduce(min_block_counts.begin(), min_block_counts.end());
}

bool SwitchMemory::Accepts(const RackFilter& filter) const {
  return filter.Accepts(rack) &&
         (filter.shard_set_id == 0 || std::ranges::count(shard_set_ids, filter.shard_set_id) == 0);
}

void FleetMemory::SetSwitch(SwitchId switch_id, uint32_t rack, bool accepts_placements) {
  SwitchMemory& memory = switches_.FindOrInsert(switch_id);
  memory.rack = rack;
  memory.accepts_placements = accepts_placements;
  ApplyReservations(switch_id);
}

void FleetMemory::ClearSwitch(SwitchId switch_id) {
  SwitchMemory* memory = switches_.Find(switch_id);
  if (memory == nullptr) return;
  AddPart(total_load_, *memory, -1);
  memory->accepts_placements = false;
  UpdateIndex(switch_id, *memory);
  *memory = SwitchMemory();
  unsettled_keys_.erase(unsettled_keys_.lower_bound({switch_id, 0}),
                        unsettled_keys_.upper_bound({switch_id, UINT64_MAX}));
  surplus_blocks_.erase(switch_id);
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
  if (resident.CountSurplusBlocks() == 0) return;
  FreeBlocks& surplus = surplus_blocks_[switch_id];
  for (size_t array = 0; array < resident.layout.size(); ++array) {
    for (const BlockId block : resident.layout[array].subspan(resident.min_block_counts[array])) {
      is_added ? surplus.Grant(block) : surplus.Release(block);
    }
  }
  if (surplus.total_count() == kBlocksPerSwitch) surplus_blocks_.erase(switch_id);
}

void FleetMemory::UpdateIndex(SwitchId switch_id, SwitchMemory& memory) {
  std::optional<uint32_t> used_count;
  if (memory.accepts_placements) used_count = kBlocksPerSwitch - memory.free_blocks.total_count();
  if (used_count == memory.indexed_used_count) return;
  if (memory.indexed_used_count) accepting_switches_.erase({*memory.indexed_used_count, switch_id});
  if (used_count) accepting_switches_.emplace(*used_count, switch_id);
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
  IndexResident(switch_id, allocation_id, resident, true);
  resident.stage_counts = CountByStage(resident.layout.blocks());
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
    ApplyReservations(switch_id);
  }
  resident.layout = std::move(current.layout);
  resident.stage_counts = current.stage_counts;
  current = std::move(resident);
  IndexResident(switch_id, allocation_id, current, true);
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
  std::erase(memory->shard_set_ids, resident.racks.shard_set_id);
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

void FleetMemory::AddReservation(AllocationId neighbor_id, const Reservation& reservation) {
  RemoveReservation(neighbor_id);
  reservations_[neighbor_id] = reservation;
  ApplyReservations(reservation.switch_id);
}

bool FleetMemory::RemoveReservation(AllocationId neighbor_id) {
  const auto node = reservations_.extract(neighbor_id);
  if (node) ApplyReservations(node.mapped().switch_id);
  return !node.empty();
}

void FleetMemory::ReserveLostBlocks(AllocationId allocation_id, SwitchId switch_id,
                                    const StageCounts& counts) {
  lost_reservations_[allocation_id] = {switch_id, counts};
  StageCounts& sums = lost_counts_[switch_id];
  std::ranges::transform(sums, counts, sums.begin(), std::plus());
  ApplyReservations(switch_id);
}

bool FleetMemory::ReleaseLostBlocks(AllocationId allocation_id) {
  const auto node = lost_reservations_.extract(allocation_id);
  if (!node) return false;
  const SwitchId switch_id = node.mapped().switch_id;
  StageCounts& sums = lost_counts_.at(switch_id);
  std::ranges::transform(sums, node.mapped().block_counts, sums.begin(), std::minus());
  ApplyReservations(switch_id);
  const SwitchMemory* memory = switches_.Find(switch_id);
  return memory != nullptr && memory->accepts_placements;
}

void FleetMemory::ApplyReservations(SwitchId switch_id) {
  SwitchMemory* memory = switches_.Find(switch_id);
  if (memory == nullptr) return;
  StageCounts reserved_counts = GetLostCounts(switch_id);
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
  UpdateIndex(switch_id, *memory);
}

bool FleetMemory::IsMovable(AllocationId allocation_id, const Resident& resident) const {
  return resident.movable && std::ranges::none_of(reservations_, [&](const auto& entry) {
           return entry.second.requester_id == allocation_id;
         });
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
  if (largest.first > 0) return largest.second;
  for (const auto& [neighbor_id, reservation] : reservations_) {
    if (reservation.switch_id == switch_id) return neighbor_id;
  }
  return std::nullopt;
}

void FleetMemory::VisitSettled(absl::FunctionRef<void(const FleetMemory&)> function) {
  const Load total_load = total_load_;
  std::map<AllocationId, Reservation> reservations = std::exchange(reservations_, {});
  std::vector<std::tuple<SwitchId, AllocationId, Resident>> originals;
  // Adding and subtracting a load would leave rounding errors.
  std::map<SwitchId, Load> loads;
  for (const auto& [switch_id, id] : unsettled_keys_) {
    const SwitchMemory& memory = switches_.at(switch_id);
    originals.emplace_back(switch_id, id, memory.residents.at(id));
    loads[switch_id] = {memory.packets_per_s, memory.core_share};
  }
  for (const auto& [switch_id, id, original] : originals) {
    if (original.is_leaving) {
      RemoveResident(switch_id, id);
      continue;
    }
    Resident settled = original;
    settled.movable = true;
    settled.retired_blocks.clear();
    UpdateResident(switch_id, id, std::move(settled));
  }
  for (const auto& [id, reservation] : reservations) ApplyReservations(reservation.switch_id);
  function(*this);
  reservations_ = std::move(reservations);
  for (auto& [switch_id, id, original] : originals) SetResident(switch_id, id, std::move(original));
  for (const auto& [id, reservation] : reservations_) ApplyReservations(reservation.switch_id);
  for (const auto& [switch_id, load] : loads) {
    switches_.at(switch_id).packets_per_s = load.packets_per_s;
    switches_.at(switch_id).core_share = load.core_share;
  }
  total_load_ = total_load;
}

void FleetMemory::VisitAtMinimum(absl::FunctionRef<void(const FleetMemory&)> function) {
  std::vector<std::pair<SwitchId, FreeBlocks>> originals;
  originals.reserve(surplus_blocks_.size());
  for (const auto& [switch_id, surplus] : surplus_blocks_) {
    FreeBlocks& free_blocks = switches_.at(switch_id).free_blocks;
    originals.emplace_back(switch_id, free_blocks);
    free_blocks.ReleaseAll(surplus);
    ApplyReservations(switch_id);
  }
  is_at_minimum_ = true;
  function(*this);
  is_at_minimum_ = false;
  for (const auto& [switch_id, free_blocks] : originals) {
    SwitchMemory& memory = switches_.at(switch_id);
    memory.free_blocks = free_blocks;
    UpdateIndex(switch_id, memory);
  }
}

StageCounts FleetMemory::GetStageCounts(const Resident& resident) const {
  if (!is_at_minimum_ || resident.min_block_counts.empty()) return resident.stage_counts;
  return CountByStage(TruncateLayout(resident.layout, resident.min_block_counts).blocks());
}

Resident FleetMemory::CopyResident(SwitchId switch_id, AllocationId allocation_id) const {
  Resident resident = switches_.at(switch_id).residents.at(allocation_id);
  if (is_at_minimum_ && !resident.min_block_counts.empty()) {
    resident.layout = TruncateLayout(resident.layout, resident.min_block_counts);
    resident.stage_counts = CountByStage(resident.layout.blocks());
  }
  return resident;
}

FleetMemory FleetMemory::CopyWithoutResidents() const {
  FleetMemory copy;
  copy.lost_counts_ = lost_counts_;
  copy.accepting_switches_ = accepting_switches_;
  copy.spare_count_ = spare_count_;
  copy.total_load_ = total_load_;
  for (const auto& [id, memory] : switches_) {
    copy.switches_.FindOrInsert(id) = {
        memory.rack,        memory.accepts_placements, memory.packets_per_s,
        memory.core_share,  memory.has_delays,         {},
        memory.free_blocks, memory.indexed_used_count, memory.shard_set_ids};
  }
  return copy;
}

}  // namespace capsule::placement
