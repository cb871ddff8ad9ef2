// The fleet and the addresses of a cluster on one machine.
//
// A cluster has one of the /20 subnets of 127.0.0.0/8 and gives each node its own address in it, so
// clusters coexist without choosing ports. A partitionable cluster moves all but the data addresses
// to the same subnet of 10.0.0.0/8, which can be routed between network namespaces.
#pragma once

#include <absl/status/statusor.h>

#include "base/loopback_subnet.h"
#include "fleet/fleet_file.h"

namespace capsule {

inline constexpr uint32_t kMaxLocalSwitchCount = 4000;

struct LocalFleetShape {
  uint32_t switch_count = 0;
  uint32_t rack_count = 0;
  uint32_t allocator_count = 0;
  uint32_t cell_count = 0;
  bool partitionable = false;
};

// For a fleet that MakeLocalFleet() made earlier.
absl::StatusOr<SubnetReservation> ReserveSubnet(const Fleet& fleet);

// A zero rack_count or cell_count selects the default that LocalClusterOptions describes. Leaves
// the secrets directory empty.
absl::StatusOr<Fleet> MakeLocalFleet(LocalFleetShape shape, uint32_t first_ip);

// A switch with the next ID and address. It is not added to `fleet`.
absl::StatusOr<SwitchConfig> MakeNextSwitch(const Fleet& fleet, uint32_t rack);

// The first address of the subnet that holds the node addresses. No node has it.
uint32_t GetNodeSubnet(const Fleet& fleet);
bool IsPartitionable(const Fleet& fleet);

}  // namespace capsule
