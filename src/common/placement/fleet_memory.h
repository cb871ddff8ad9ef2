// Which blocks of the fleet's switches are granted, and to whom. The allocator keeps this current
// and the planner reads it. No I/O and no randomness.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "placement/block_layout.h"
#include "placement/switch_table.h"

namespace capsule::placement {

struct RackFilter {
  // Empty: any rack.
  std::vector<uint32_t> allowed;
  std::vector<uint32_t> excluded;
  // Not 0: also excludes the switches that hold a shard of this set. See SwitchMemory::Accepts.
  AllocationId shard_set_id = 0;

  bool Accepts(uint32_t rack) const;
};

// What one allocation holds on one switch. During a move it is resident on both.
struct Resident {
  BlockLayout layout;
  // Revoked, but not yet confirmed zeroed. Disjoint from `layout`.
  std::vector<BlockId> retired_blocks;
  // The planner may choose it as the neighbor to move, or move it to balance load.
  bool movable = false;
  // The change in progress ends by releasing all of its blocks.
  bool is_leaving = false;
  // Where the planner may move it.
  RackFilter racks;
  double packets_per_s = 0;
  // The fraction of a core that its capsules take.
  double core_share = 0;
  // Of `layout`. FleetMemory sets it.
  StageCounts stage_counts{};
  // For an elastic allocation: the blocks of each array at its minimum. Otherwise empty.
  std::vector<uint32_t> min_block_counts = {};
  uint32_t tenant_id = 0;

  // No change of the allocation is in progress.
  bool IsSettled() const { return movable && !is_leaving && retired_blocks.empty(); }
  uint32_t CountBlocks() const { return layout.blocks().size() + retired_blocks.size(); }
  // The blocks of `layout` beyond `min_block_counts`.
  uint32_t CountSurplusBlocks() const;
  // The blocks of `layout` that a shrink to `block_counts` frees.
  StageCounts CountBlocksBeyond(std::span<const uint32_t> block_counts) const;

  template <typename Function>
  void ForEachBlock(Function function) const {
    for (const BlockId block : layout.blocks()) function(block);
    for (const BlockId block : retired_blocks) function(block);
  }
};

struct SwitchMemory {
  uint32_t rack = 0;
  // False when down or draining. Residents may still resize in place.
  bool accepts_placements = false;
  // The sums over `residents`.
  double packets_per_s = 0;
  double core_share = 0;
  // Its capsules wait, whether for its own tenants or for other work on its core.
  bool has_delays = false;
  // The order of iteration varies between processes, so no plan may depend on it.
  absl::flat_hash_map<AllocationId, Resident> residents;
  FreeBlocks free_blocks;
  // Its key in FleetMemory::accepting_switches(), if it is there.
  std::optional<uint32_t> indexed_used_count = std::nullopt;
  // The RackFilter::shard_set_id of each resident and each reservation that has one.
  std::vector<AllocationId> shard_set_ids = {};
  // How many residents have each number of blocks.
  absl::btree_map<uint32_t, uint32_t> resident_counts_by_size = {};
  // What the Reservations need beyond the blocks of their departing residents, and the parts of
  // that which are committed, and for a series.
  StageCounts reserved_counts{};
  StageCounts committed_counts{};
  StageCounts series_counts{};
  // The blocks of elastic residents above their minimums, and their retired blocks. Neither has
  // those of a Reservation's departing residents.
  StageCounts surplus_counts{};
  StageCounts shrinking_counts{};
  // The residents that have such retired blocks.
  absl::btree_set<AllocationId> shrinking_ids = {};
  // The other blocks that the changes in progress free if they succeed.
  StageCounts releasing_counts{};

  bool Accepts(const RackFilter& filter) const;
  uint32_t GetMaxResidentBlockCount() const {
    return resident_counts_by_size.empty() ? 0 : resident_counts_by_size.rbegin()->first;
  }
};

// Erases one element that equals `id`, if there is one.
void EraseShardSetId(std::vector<AllocationId>& ids, AllocationId id);

// The blocks of a switch that no plan can use, and its ID.
using SwitchFullness = std::pair<uint32_t, SwitchId>;

// Keeps the room for one step of a RoomPlan from every other plan.
struct Reservation {
  SwitchId switch_id = 0;
  // What the step takes there. The part that the departing residents do not hold is kept from the
  // free blocks, and then from the surplus of elastic residents.
  StageCounts block_counts{};
  // Not 0: no other shard of this set gets the switch.
  AllocationId shard_set_id = 0;
  // The residents that the plan moves off the switch. No other plan moves or shrinks them.
  std::vector<AllocationId> departing_ids = {};
  // The allocation that the room is for, which no other plan moves. 0 for none.
  AllocationId requester_id = 0;
  // PreemptReservations may remove it, until it is committed.
  bool is_preemptible = false;
  // Its plan has several moves, and so may take seconds.
  bool is_for_series = false;
};

using ReservationId = uint64_t;

class FleetMemory {
 public:
  struct Load {
    double packets_per_s = 0;
    double core_share = 0;
  };

  // Adds the switch or changes its attributes.
  void SetSwitch(SwitchId switch_id, uint32_t rack, bool accepts_placements);
  // As RemoveSwitch, for a switch that SetSwitch adds again next. It moves no other entry.
  void ClearSwitch(SwitchId switch_id);
  // Forgets the switch and its residents.
  void RemoveSwitch(SwitchId switch_id);

  // Adds or replaces a resident. Aborts if one of its blocks is granted to another.
  void SetResident(SwitchId switch_id, AllocationId allocation_id, Resident resident);
  bool HasResident(SwitchId switch_id, AllocationId allocation_id) const;
  // Replaces a resident but keeps its layout, so `resident.layout` is ignored. Its retired blocks
  // must be unchanged or empty. Returns the number of blocks released.
  uint32_t UpdateResident(SwitchId switch_id, AllocationId allocation_id, Resident resident);
  // The next two do nothing for an unknown resident. This one returns the blocks released.
  uint32_t RemoveResident(SwitchId switch_id, AllocationId allocation_id);
  void SetLoad(SwitchId switch_id, AllocationId allocation_id, double packets_per_s,
               double core_share);
  void SetHasDelays(SwitchId switch_id, bool has_delays) {
    switches_.at(switch_id).has_delays = has_delays;
  }

  // These are in reservations.cc. ClearSwitch removes the reservations of its switch, and an
  // unknown ID is ignored.
  ReservationId AddReservation(Reservation reservation);
  void RemoveReservation(ReservationId id);
  // The departing resident has left, so the reservation no longer counts on its blocks, even if it
  // returns. It stays IsReserved.
  void FinishDeparture(ReservationId id, AllocationId allocation_id);
  // Elastic residents shrink for it from now on.
  void CommitReservation(ReservationId id);
  void PreemptReservations();
  bool HasReservation(ReservationId id) const { return reservations_.contains(id); }
  bool has_reservations() const { return !reservations_.empty(); }
  // A reservation names it as departing, or as its requester.
  bool IsReserved(AllocationId id) const { return HasDeparture(id) || unmovable_ids_.contains(id); }
  bool HasDeparture(AllocationId id) const { return departures_.contains(id); }
  bool IsDeparting(SwitchId switch_id, AllocationId allocation_id) const;
  // Keeps free blocks from every plan, for an allocation that has lost them. That outlasts
  // RemoveSwitch. The allocation must have no such reservation yet.
  void ReserveLostBlocks(AllocationId allocation_id, SwitchId switch_id, const StageCounts& counts,
                         AllocationId shard_set_id);
  // Returns whether that makes blocks available to a plan.
  bool ReleaseLostBlocks(AllocationId allocation_id);
  bool HasLostBlocks(AllocationId id) const { return lost_reservations_.contains(id); }
  // The sum of what ReserveLostBlocks keeps on the switch.
  StageCounts GetLostCounts(SwitchId switch_id) const {
    const auto found = lost_totals_.find(switch_id);
    return found == lost_totals_.end() ? StageCounts{} : found->second.block_counts;
  }
  bool IsMovable(AllocationId allocation_id, const Resident& resident) const {
    return resident.movable && !IsReserved(allocation_id);
  }

  // Plans avoid a move between such a pair of switches while they have another choice.
  void SetMoveFailed(SwitchId source, SwitchId destination, bool has_failed);
  bool HasMoveFailed(SwitchId source, SwitchId destination) const {
    return failed_moves_.contains({source, destination});
  }
  std::vector<SwitchId> ListFailedDestinations(SwitchId source) const;
  // The same for any move to or placement on an unstable switch, while at most half are unstable.
  void SetUnstable(SwitchId switch_id, bool is_unstable);
  bool IsUnstable(SwitchId switch_id) const { return unstable_ids_.contains(switch_id); }
  bool HasAvoidedSwitches() const {
    return !unstable_ids_.empty() && 2 * unstable_ids_.size() <= switches_.size();
  }
  bool IsAvoided(SwitchId switch_id) const { return HasAvoidedSwitches() && IsUnstable(switch_id); }
  // Those that accept placements, in ID order, but the avoided ones last.
  std::vector<SwitchId> ListDestinations() const;

  // The switches that may have gained free blocks, or begun to accept placements, since the last
  // call.
  absl::btree_set<SwitchId> TakeGainedSwitchIds() { return std::exchange(gained_ids_, {}); }

  // An allocation whose change in progress frees blocks of the switch when it ends.
  std::optional<AllocationId> FindPendingRelease(SwitchId switch_id) const;
  bool HasUnsettledResidents() const { return !unsettled_keys_.empty(); }
  // For trying out several grants: the switches of `rack` that accept placements, without their
  // residents, whose blocks stay granted. It has the same mean load, and the spares of that rack.
  FleetMemory CopyRack(uint32_t rack) const;

  const SwitchTable<SwitchMemory>& switches() const { return switches_; }
  // Those that accept placements, emptiest first.
  const absl::btree_set<SwitchFullness>& accepting_switches() const { return accepting_switches_; }
  // The most free blocks on one of those, other than `excluded`.
  uint32_t FindMaxFreeCount(std::optional<SwitchId> excluded = std::nullopt) const;
  // The first `spare_count` of those are spares: they receive only what fits no other switch.
  void SetSpareCount(uint32_t spare_count) { spare_count_ = spare_count; }
  absl::btree_set<SwitchFullness>::const_iterator FindSparesEnd() const {
    return std::ranges::next(accepting_switches_.begin(), spare_count_, accepting_switches_.end());
  }
  bool IsSpare(SwitchId switch_id) const {
    return std::any_of(accepting_switches_.begin(), FindSparesEnd(),
                       [&](const SwitchFullness& entry) { return entry.second == switch_id; });
  }
  const Load& total_load() const { return total_load_; }

 private:
  struct ReservationEntry {
    Reservation reservation;
    // By its departing residents.
    StageCounts held_counts{};
    bool is_committed = false;
    // Of FinishDeparture.
    std::vector<AllocationId> departed_ids = {};
  };
  struct LostTotals {
    StageCounts block_counts{};
    std::vector<AllocationId> shard_set_ids;
  };

  // `sign` is 1 or -1.
  void AddLoad(SwitchMemory& memory, const Resident& resident, double sign);
  // Adds the resident to `unsettled_keys_` and the totals of its switch, or removes it.
  void IndexResident(SwitchId switch_id, AllocationId allocation_id, const Resident& resident,
                     bool is_added);
  // Adds the blocks of the resident that a change or a plan can free to their total, or removes
  // them.
  void IndexReleasableBlocks(SwitchId switch_id, AllocationId allocation_id,
                             const Resident& resident, bool is_added);
  // Adds the entry to the totals of its switch, or removes it.
  void IndexReservation(const ReservationEntry& entry, bool is_added);
  void SetDepartures(ReservationId id, bool is_added);
  void RemoveReservationsOf(SwitchId switch_id);
  // Call it after each change of a switch. It also updates `accepting_switches_`.
  void ApplyReservations(SwitchId switch_id);
  void UpdateIndex(SwitchId switch_id, SwitchMemory& memory);

  SwitchTable<SwitchMemory> switches_;
  absl::btree_set<SwitchFullness> accepting_switches_;
  // Of the residents that are not settled.
  absl::btree_set<std::pair<SwitchId, AllocationId>> unsettled_keys_;
  uint32_t spare_count_ = 0;
  Load total_load_;
  std::map<ReservationId, ReservationEntry> reservations_;
  ReservationId last_reservation_id_ = 0;
  // By Reservation::departing_ids.
  absl::flat_hash_map<AllocationId, ReservationId> departures_;
  // The requesters of the reservations, and their departed residents.
  absl::btree_multiset<AllocationId> unmovable_ids_;
  // Pairs of source and destination.
  absl::btree_set<std::pair<SwitchId, SwitchId>> failed_moves_;
  absl::btree_set<SwitchId> unstable_ids_;
  absl::btree_set<SwitchId> gained_ids_;
  // Those of ReserveLostBlocks, and their sums. A copy for planning has only the sums.
  absl::flat_hash_map<AllocationId, Reservation> lost_reservations_;
  absl::flat_hash_map<SwitchId, LostTotals> lost_totals_;
};

}  // namespace capsule::placement
