// Which blocks of a cell's switches are granted, and to whom. The allocator keeps this current and
// the planner reads it. No I/O, no randomness, and every iteration is in ID order.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "placement/block_layout.h"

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
  // Where the planner may move it.
  RackFilter racks;
  double packets_per_s = 0;

  template <typename Function>
  void ForEachBlock(Function function) const {
    for (const auto& blocks : layout) {
      for (const BlockId block : blocks) function(block);
    }
    for (const BlockId block : retired_blocks) function(block);
  }
};

struct SwitchMemory {
  uint32_t rack = 0;
  // False when down, draining or held for a request. Residents may still resize in place.
  bool accepts_placements = false;
  FreeBlocks free_blocks;
  // The sum over `residents`.
  double packets_per_s = 0;
  std::map<AllocationId, Resident> residents;
};

class CellMemory {
 public:
  // Adds the switch or changes its attributes.
  void SetSwitch(SwitchId switch_id, uint32_t rack, bool accepts_placements);
  // Forgets the switch and its residents.
  void RemoveSwitch(SwitchId switch_id);

  // Adds or replaces a resident. Aborts if one of its blocks is granted to another.
  void SetResident(SwitchId switch_id, AllocationId allocation_id, Resident resident);
  // The next two do nothing for an unknown resident.
  void RemoveResident(SwitchId switch_id, AllocationId allocation_id);
  void SetPacketRate(SwitchId switch_id, AllocationId allocation_id, double packets_per_s);

  const std::map<SwitchId, SwitchMemory>& switches() const { return switches_; }

 private:
  Resident* FindResident(SwitchId switch_id, AllocationId allocation_id);

  std::map<SwitchId, SwitchMemory> switches_;
};

}  // namespace capsule::placement
