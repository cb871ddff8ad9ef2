// The part of FleetMemory that keeps room for plans and for lost allocations.
#include <utility>

#include "placement/fleet_memory.h"

namespace capsule::placement {
namespace {

void UpdateTotal(StageCounts& total, const StageCounts& counts, bool is_added) {
  total = is_added ? AddCounts(total, counts) : SubtractCounts(total, counts);
}

}  // namespace

ReservationId FleetMemory::AddReservation(Reservation reservation) {
  const ReservationId id = ++last_reservation_id_;
  const SwitchId switch_id = reservation.switch_id;
  if (reservation.shard_set_id != 0)
    switches_.at(switch_id).shard_set_ids.push_back(reservation.shard_set_id);
  if (reservation.requester_id != 0) unmovable_ids_.insert(reservation.requester_id);
  IndexReservation(reservations_[id] = {std::move(reservation)}, true);
  SetDepartures(id, true);
  ApplyReservations(switch_id);
  return id;
}

void FleetMemory::RemoveReservation(ReservationId id) {
  const auto entry = reservations_.find(id);
  if (entry == reservations_.end()) return;
  const Reservation& reservation = entry->second.reservation;
  SetDepartures(id, false);
  IndexReservation(entry->second, false);
  EraseShardSetId(switches_.at(reservation.switch_id).shard_set_ids, reservation.shard_set_id);
  unmovable_ids_.extract(reservation.requester_id);
  for (const AllocationId departed_id : entry->second.departed_ids)
    unmovable_ids_.extract(departed_id);
  ApplyReservations(reservation.switch_id);
  reservations_.erase(entry);
}

void FleetMemory::FinishDeparture(ReservationId id, AllocationId allocation_id) {
  const auto entry = reservations_.find(id);
  if (entry == reservations_.end() ||
      std::erase(entry->second.reservation.departing_ids, allocation_id) == 0) {
    return;
  }
  departures_.erase(allocation_id);
  unmovable_ids_.insert(entry->second.departed_ids.emplace_back(allocation_id));
}

void FleetMemory::CommitReservation(ReservationId id) {
  const auto entry = reservations_.find(id);
  if (entry == reservations_.end()) return;
  IndexReservation(entry->second, false);
  entry->second.is_committed = true;
  IndexReservation(entry->second, true);
}

void FleetMemory::PreemptReservations() {
  for (auto next = reservations_.begin(); next != reservations_.end();) {
    const auto& [id, entry] = *next++;
    if (entry.reservation.is_preemptible && !entry.is_committed) RemoveReservation(id);
  }
}

void FleetMemory::RemoveReservationsOf(SwitchId switch_id) {
  for (auto next = reservations_.begin(); next != reservations_.end();) {
    const auto& [id, entry] = *next++;
    if (entry.reservation.switch_id == switch_id) RemoveReservation(id);
  }
}

bool FleetMemory::IsDeparting(SwitchId switch_id, AllocationId allocation_id) const {
  const auto departure = departures_.find(allocation_id);
  return departure != departures_.end() &&
         reservations_.at(departure->second).reservation.switch_id == switch_id;
}

void FleetMemory::SetDepartures(ReservationId id, bool is_added) {
  const Reservation& reservation = reservations_.at(id).reservation;
  const auto& residents = switches_.at(reservation.switch_id).residents;
  for (const AllocationId allocation_id : reservation.departing_ids) {
    const auto resident = residents.find(allocation_id);
    const auto index_blocks = [&](bool is_indexed) {
      if (resident == residents.end()) return;
      IndexReleasableBlocks(reservation.switch_id, allocation_id, resident->second, is_indexed);
    };
    index_blocks(false);
    if (is_added) {
      CAPSULE_CHECK(departures_.emplace(allocation_id, id).second,
                    "allocation {:016x} departs in two reservations", allocation_id);
    } else {
      departures_.erase(allocation_id);
    }
    index_blocks(true);
  }
}

void FleetMemory::IndexReservation(const ReservationEntry& entry, bool is_added) {
  SwitchMemory& memory = switches_.at(entry.reservation.switch_id);
  const StageCounts counts = SubtractCounts(entry.reservation.block_counts, entry.held_counts);
  UpdateTotal(memory.reserved_counts, counts, is_added);
  if (entry.is_committed) UpdateTotal(memory.committed_counts, counts, is_added);
  if (entry.reservation.is_for_series) UpdateTotal(memory.series_counts, counts, is_added);
}

void FleetMemory::IndexReleasableBlocks(SwitchId switch_id, AllocationId allocation_id,
                                        const Resident& resident, bool is_added) {
  const bool is_departing = IsDeparting(switch_id, allocation_id);
  const bool is_elastic = !resident.min_block_counts.empty();
  if (!is_departing && !is_elastic && resident.IsSettled()) return;
  SwitchMemory& memory = switches_.at(switch_id);
  const StageCounts retired_counts = CountByStage(resident.retired_blocks);
  const StageCounts all_counts = AddCounts(resident.stage_counts, retired_counts);
  if (is_departing) {
    ReservationEntry& entry = reservations_.at(departures_.at(allocation_id));
    IndexReservation(entry, false);
    UpdateTotal(entry.held_counts, all_counts, is_added);
    IndexReservation(entry, true);
  } else if (!is_elastic) {
    UpdateTotal(memory.releasing_counts, resident.is_leaving ? all_counts : retired_counts,
                is_added);
  } else {
    UpdateTotal(memory.surplus_counts, resident.CountBlocksBeyond(resident.min_block_counts),
                is_added);
    UpdateTotal(memory.shrinking_counts, retired_counts, is_added);
    if (is_added && !resident.retired_blocks.empty()) memory.shrinking_ids.insert(allocation_id);
    if (!is_added) memory.shrinking_ids.erase(allocation_id);
  }
}

void FleetMemory::ReserveLostBlocks(AllocationId allocation_id, SwitchId switch_id,
                                    const StageCounts& counts, AllocationId shard_set_id) {
  lost_reservations_[allocation_id] = {switch_id, counts, shard_set_id};
  LostTotals& totals = lost_totals_[switch_id];
  UpdateTotal(totals.block_counts, counts, true);
  if (shard_set_id != 0) {
    totals.shard_set_ids.push_back(shard_set_id);
    if (SwitchMemory* memory = switches_.Find(switch_id))
      memory->shard_set_ids.push_back(shard_set_id);
  }
  ApplyReservations(switch_id);
}

bool FleetMemory::ReleaseLostBlocks(AllocationId allocation_id) {
  const auto node = lost_reservations_.extract(allocation_id);
  if (!node) return false;
  const Reservation& reservation = node.mapped();
  LostTotals& totals = lost_totals_.at(reservation.switch_id);
  UpdateTotal(totals.block_counts, reservation.block_counts, false);
  EraseShardSetId(totals.shard_set_ids, reservation.shard_set_id);
  SwitchMemory* memory = switches_.Find(reservation.switch_id);
  if (memory == nullptr) return false;
  EraseShardSetId(memory->shard_set_ids, reservation.shard_set_id);
  ApplyReservations(reservation.switch_id);
  return memory->accepts_placements;
}

void FleetMemory::ApplyReservations(SwitchId switch_id) {
  SwitchMemory* memory = switches_.Find(switch_id);
  if (memory == nullptr) return;
  memory->free_blocks.SetReservedCounts(
      AddCounts(GetLostCounts(switch_id), memory->reserved_counts));
  UpdateIndex(switch_id, *memory);
}

}  // namespace capsule::placement
