// Resolves a fault target such as "rack:3" or "allocator:leader" to nodes.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <set>
#include <string_view>
#include <vector>

#include "capsule/fleet_info.h"
#include "launcher/node_process.h"

namespace capsule {

struct TargetContext {
  Fleet fleet;
  std::set<NodeId> faulty_nodes;
  // Called only for targets that depend on the state of the fleet.
  std::function<absl::StatusOr<FleetInfo>()> get_fleet_status;
  uint64_t random_value = 0;
};

// LocalCluster::ResolveTarget() lists the targets. The result is never empty.
absl::StatusOr<std::vector<NodeId>> ResolveFaultTarget(std::string_view target,
                                                       const TargetContext& context);

}  // namespace capsule
