// Chooses switches and blocks. Every function is pure: the caller grants what a plan names.
// Refusals are RESOURCE_EXHAUSTED, with the reason. A plan compares a fixed number of switches, in
// the order of their free memory, and looks at others only while it has found no room. These
// plans use free blocks only: room_planner.h makes room where they find none.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <vector>

#include "placement/fleet_memory.h"

namespace capsule::placement {

struct Demand {
  // For each array, at least 1. At most kMaxArrays entries.
  std::vector<uint32_t> block_counts;
  RackFilter racks;
  // Present: no other switch will do.
  std::optional<SwitchId> switch_id = std::nullopt;
  // The switches planned for the other shards of a new set.
  std::vector<SwitchId> excluded_switch_ids = {};
  double packets_per_s = 0;
  // ChooseSwitch sets it for its first try.
  bool avoids_unstable_switches = false;
  // Requests are spread over the switches that keep this many blocks free. When none would, they
  // are packed tightly, which keeps large gaps for large requests. Only the comparison in
  // bench/placement sets another value; see journal/placement.md.
  uint32_t spread_min_free_blocks = kBlocksPerSwitch / 4;
};

// `layout` names free blocks of `destination`.
struct Move {
  AllocationId allocation_id = 0;
  SwitchId source = 0;
  SwitchId destination = 0;
  BlockLayout layout;
};

struct Plan {
  // For a resize, a switch other than the current one means that the requester moves.
  SwitchId switch_id = 0;
  // Each entry is a free block or, for a resize in place, the current layout's entry at that index.
  BlockLayout layout;
};

// What `resident` needs on another switch.
Demand GetCurrentDemand(const Resident& resident);
// Whether the constraints of `demand` allow `candidate`, and it has room.
bool CanReceive(SwitchId id, const SwitchMemory& candidate, const Demand& demand);

absl::StatusOr<Plan> PlanCreate(const FleetMemory& memory, const Demand& demand);

// Tries in order: adding blocks, relocating the requester's own blocks, and moving the requester.
// A demand that grows no array always succeeds in place.
absl::StatusOr<Plan> PlanResize(const FleetMemory& memory, SwitchId switch_id,
                                AllocationId allocation_id, const Demand& demand);

// Moves a resident at its current size to `destination`, or to the best other switch in `racks`.
absl::StatusOr<Move> PlanMove(const FleetMemory& memory, SwitchId source,
                              AllocationId allocation_id, const RackFilter& racks,
                              std::optional<SwitchId> destination);

enum class LoadMetric : uint8_t { kPacketRate, kCoreShare };

// One move off `source`, if its load exceeds `min_load`, is well above the mean, and the move
// leaves both switches clearly below that load. Repeated plans never oscillate while loads are
// steady. With kCoreShare, a switch that has delays receives nothing.
std::optional<Move> PlanRebalance(const FleetMemory& memory, SwitchId source, double min_load,
                                  LoadMetric metric = LoadMetric::kPacketRate);

}  // namespace capsule::placement
