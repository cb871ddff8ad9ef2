#include "launcher/local_fleet.h"

#include <algorithm>

namespace capsule {
namespace {

constexpr uint32_t kRoutedNetwork = 10U << 24;
constexpr uint32_t kHostMask = (1U << 24) - 1;
// Allocator N is at offset N in the subnet, and switch N at kSwitchOffset + N.
constexpr uint32_t kSwitchOffset = 10;
static_assert(kMaxAllocatorCount <= kSwitchOffset &&
              kSwitchOffset + kMaxLocalSwitchCount < kSubnetSize);

constexpr uint32_t kSwitchesPerRack = 4;
constexpr uint32_t kMinDefaultRackCount = 4;
constexpr uint32_t kSwitchesPerCell = 64;

SwitchConfig MakeSwitch(uint32_t node_subnet, SwitchId id, uint32_t cell, uint32_t rack) {
  const uint32_t node_ip = node_subnet + kSwitchOffset + id;
  return {id, cell, rack, Address{kLoopbackNetwork | (node_ip & kHostMask), kDefaultSwitchPort},
          Address{node_ip, kDefaultSwitchPort + 1}};
}

absl::Status CheckCount(const char* name, uint32_t count, uint32_t max) {
  if (count >= 1 && count <= max) return absl::OkStatus();
  return MakeInvalidArgument("the {} count is {} but must be from 1 to {}", name, count, max);
}

}  // namespace

absl::StatusOr<SubnetReservation> ReserveSubnet(const Fleet& fleet) {
  return ReserveSubnet(kLoopbackNetwork | (GetNodeSubnet(fleet) & kHostMask));
}

absl::StatusOr<Fleet> MakeLocalFleet(LocalFleetShape shape, uint32_t first_ip) {
  CAPSULE_RETURN_IF_ERROR(CheckCount("switch", shape.switch_count, kMaxLocalSwitchCount));
  CAPSULE_RETURN_IF_ERROR(CheckCount("allocator", shape.allocator_count, kMaxAllocatorCount));
  if (shape.rack_count == 0) {
    shape.rack_count = std::min(
        shape.switch_count,
        std::max({shape.switch_count / kSwitchesPerRack, kMinDefaultRackCount, shape.cell_count}));
  }
  CAPSULE_RETURN_IF_ERROR(CheckCount("rack", shape.rack_count, shape.switch_count));
  if (shape.cell_count == 0) {
    shape.cell_count = std::min((shape.switch_count - 1) / kSwitchesPerCell + 1, shape.rack_count);
  }
  CAPSULE_RETURN_IF_ERROR(
      CheckCount("cell", shape.cell_count, std::min(shape.rack_count, kMaxCellCount)));

  const uint32_t subnet = shape.partitionable ? kRoutedNetwork | (first_ip & kHostMask) : first_ip;
  Fleet fleet;
  fleet.cell_count = shape.cell_count;
  for (uint32_t id = 1; id <= shape.allocator_count; ++id) {
    fleet.allocators.push_back(MakeAllocatorConfig(id, {subnet + id, kDefaultAllocatorPort}));
  }
  for (uint32_t index = 0; index < shape.switch_count; ++index) {
    const uint32_t rack = index * shape.rack_count / shape.switch_count;
    const uint32_t cell = rack % shape.cell_count;
    fleet.switches.push_back(MakeSwitch(subnet, index + 1, cell, rack));
  }
  return fleet;
}

absl::StatusOr<SwitchConfig> MakeNextSwitch(const Fleet& fleet, uint32_t rack) {
  const SwitchId id = fleet.switches.empty() ? 1 : fleet.switches.back().id + 1;
  CAPSULE_RETURN_IF_ERROR(CheckCount("switch", id, kMaxLocalSwitchCount));
  const auto neighbor = std::ranges::find(fleet.switches, rack, &SwitchConfig::rack);
  const uint32_t cell = neighbor == fleet.switches.end() ? rack % fleet.cell_count : neighbor->cell;
  return MakeSwitch(GetNodeSubnet(fleet), id, cell, rack);
}

uint32_t GetNodeSubnet(const Fleet& fleet) {
  return fleet.allocators.front().node_address.ip & ~(kSubnetSize - 1);
}

bool IsPartitionable(const Fleet& fleet) {
  return (GetNodeSubnet(fleet) & ~kHostMask) == kRoutedNetwork;
}

}  // namespace capsule
