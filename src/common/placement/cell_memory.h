// Which blocks of a cell's switches are granted, and to whom. The allocator keeps this current and
// the planner reads it. No I/O and no randomness.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "placement/block_layout.h"
#include "placement/switch_table.h"

namespace capsule::placement {

struct RackFilter {
  // Empty: any rack.
  std::vector<uint32_t> allowed;
  std::vector<uint32_t> excluded;

  bool Accepts(uint32_t rack) const;
};

// What one allocation holds on one switch. During a move it is resident on both.
struct Resident {
  BlockLayout layout;
  // Revoked, but not yet confirmed zeroed. Disjoint from `layout`.
  std::vector<BlockId> retired_blocks;
  // The planner may choose it as the neighbor to move, or move it to balance load.
  bool movable = false;
  // No quota or rack group confines it to this cell.
  bool may_leave_cell = false;
  // Where the planner may move it.
  RackFilter racks;
  double packets_per_s = 0;

  uint32_t CountBlocks() const { return layout.blocks().size() + retired_blocks.size(); }

  template <typename Function>
  void ForEachBlock(Function function) const {
    for (const BlockId block : layout.blocks()) function(block);
    for (const BlockId block : retired_blocks) function(block);
  }
};

struct SwitchMemory {
  uint32_t rack = 0;
  // False when down, draining or held for a request. Residents may still resize in place.
  bool accepts_placements = false;
  // The sum over `residents`.
  double packets_per_s = 0;
  // The order of iteration varies between processes, so no plan may depend on it.
  absl::flat_hash_map<AllocationId, Resident> residents;
  FreeBlocks free_blocks;
};

class CellMemory {
 public:
  // Adds the switch or changes its attributes.
  void SetSwitch(SwitchId switch_id, uint32_t rack, bool accepts_placements);
  // Forgets the switch and its residents.
  void RemoveSwitch(SwitchId switch_id);

  // Adds or replaces a resident. Aborts if one of its blocks is granted to another.
  void SetResident(SwitchId switch_id, AllocationId allocation_id, Resident resident);
  // The next two do nothing for an unknown resident. This one returns the blocks released.
  uint32_t RemoveResident(SwitchId switch_id, AllocationId allocation_id);
  void SetPacketRate(SwitchId switch_id, AllocationId allocation_id, double packets_per_s);

  // For trying out several grants. The residents' blocks stay granted.
  CellMemory CopyWithoutResidents() const;

  const SwitchTable<SwitchMemory>& switches() const { return switches_; }

 private:
  SwitchTable<SwitchMemory> switches_;
};

}  // namespace capsule::placement
