// Which blocks of the fleet's switches are granted, and to whom. The allocator keeps this current
// and the planner reads it. No I/O and no randomness.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <map>
#include <optional>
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
  // The RackFilter::shard_set_id of each resident that has one.
  std::vector<AllocationId> shard_set_ids = {};
  // How many residents have each number of blocks.
  absl::btree_map<uint32_t, uint32_t> resident_counts_by_size = {};

  bool Accepts(const RackFilter& filter) const;
  uint32_t GetMaxResidentBlockCount() const {
    return resident_counts_by_size.empty() ? 0 : resident_counts_by_size.rbegin()->first;
  }
};

// The blocks of a switch that no plan can use, and its ID.
using SwitchFullness = std::pair<uint32_t, SwitchId>;

// Keeps the room that the move of a neighbor makes for the request that caused the move.
struct Reservation {
  // The switch that the neighbor leaves.
  SwitchId switch_id = 0;
  // What the request takes there. The part that the neighbor does not hold is kept from other
  // plans.
  StageCounts block_counts{};
  // The allocation that grows, which no plan moves meanwhile. 0 for a create.
  AllocationId requester_id = 0;
};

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

  void AddReservation(AllocationId neighbor_id, const Reservation& reservation);
  // Returns false if `neighbor_id` has none.
  bool RemoveReservation(AllocationId neighbor_id);
  // Keeps free blocks from every plan, for an allocation that has lost them. That outlasts
  // RemoveSwitch. The allocation must have no such reservation yet.
  void ReserveLostBlocks(AllocationId allocation_id, SwitchId switch_id, const StageCounts& counts);
  // Returns whether that makes blocks available to a plan.
  bool ReleaseLostBlocks(AllocationId allocation_id);
  bool HasLostBlocks(AllocationId id) const { return lost_reservations_.contains(id); }
  // The sum of what ReserveLostBlocks keeps on the switch.
  StageCounts GetLostCounts(SwitchId switch_id) const {
    const auto found = lost_counts_.find(switch_id);
    return found == lost_counts_.end() ? StageCounts{} : found->second;
  }
  bool IsMovable(AllocationId allocation_id, const Resident& resident) const;

  // An allocation whose change in progress frees or unreserves blocks of the switch when it ends.
  std::optional<AllocationId> FindPendingRelease(SwitchId switch_id) const;
  // Calls `function` while the memory is as it will be if every change in progress succeeds,
  // without reservations(). That invalidates references to residents.
  void VisitSettled(absl::FunctionRef<void(const FleetMemory&)> function);
  // Calls `function` while the surplus blocks of every elastic allocation are free, which takes a
  // constant time for each switch that has any. The residents keep their layouts, so a plan reads
  // them with the next three functions. PlanCreate, PlanResize and PlanMove do.
  void VisitAtMinimum(absl::FunctionRef<void(const FleetMemory&)> function);
  uint32_t CountBlocks(const Resident& resident) const {
    return resident.CountBlocks() - (is_at_minimum_ ? resident.CountSurplusBlocks() : 0);
  }
  StageCounts GetStageCounts(const Resident& resident) const;
  Resident CopyResident(SwitchId switch_id, AllocationId allocation_id) const;
  // For trying out several grants. The residents' blocks stay granted.
  FleetMemory CopyWithoutResidents() const;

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
  // By the ID of the neighbor.
  const std::map<AllocationId, Reservation>& reservations() const { return reservations_; }

 private:
  // `sign` is 1 or -1.
  void AddLoad(SwitchMemory& memory, const Resident& resident, double sign);
  // Adds the resident to `unsettled_keys_`, `surplus_blocks_` and its switch's
  // `resident_counts_by_size`, or removes it.
  void IndexResident(SwitchId switch_id, AllocationId allocation_id, const Resident& resident,
                     bool is_added);
  // Call it after each change of a switch. It also updates `accepting_switches_`.
  void ApplyReservations(SwitchId switch_id);
  void UpdateIndex(SwitchId switch_id, SwitchMemory& memory);

  SwitchTable<SwitchMemory> switches_;
  absl::btree_set<SwitchFullness> accepting_switches_;
  // Of the residents that are not settled.
  absl::btree_set<std::pair<SwitchId, AllocationId>> unsettled_keys_;
  // For each switch that has surplus blocks: exactly those are granted.
  std::map<SwitchId, FreeBlocks> surplus_blocks_;
  bool is_at_minimum_ = false;
  uint32_t spare_count_ = 0;
  Load total_load_;
  std::map<AllocationId, Reservation> reservations_;
  // Those of ReserveLostBlocks, and their sums. A copy for planning has only the sums.
  absl::flat_hash_map<AllocationId, Reservation> lost_reservations_;
  absl::flat_hash_map<SwitchId, StageCounts> lost_counts_;
};

}  // namespace capsule::placement
