#include "launcher/fault_target.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <tuple>

#include "base/status.h"

namespace capsule {
namespace {

using Nodes = std::vector<NodeId>;

Nodes ListHealthyNodes(const TargetContext& context, NodeRole role) {
  Nodes nodes = ListFleetNodes(context.fleet);
  std::erase_if(
      nodes, [&](NodeId node) { return node.role != role || context.faulty_nodes.contains(node); });
  return nodes;
}

// The healthy switches that hold an allocation, in order of ID.
std::vector<SwitchInfo> ListOccupiedSwitches(const TargetContext& context, const FleetInfo& info) {
  std::vector<SwitchInfo> switches;
  for (const CellInfo& cell : info.cells) {
    std::ranges::copy_if(cell.switches, std::back_inserter(switches), [&](const SwitchInfo& entry) {
      return entry.allocation_count > 0 && context.fleet.FindSwitch(entry.spec.id).ok() &&
             !context.faulty_nodes.contains({NodeRole::kSwitch, entry.spec.id});
    });
  }
  std::ranges::sort(switches, {}, [](const SwitchInfo& entry) { return entry.spec.id; });
  return switches;
}

absl::StatusOr<Nodes> ChooseSwitch(const TargetContext& context, bool busiest) {
  // Any switch will do when the allocators cannot say which ones are occupied.
  const absl::StatusOr<FleetInfo> info = context.get_fleet_status();
  if (busiest) CAPSULE_RETURN_IF_ERROR(info.status());
  const std::vector<SwitchInfo> occupied =
      ListOccupiedSwitches(context, info.value_or(FleetInfo{}));
  if (occupied.empty()) {
    const Nodes healthy = ListHealthyNodes(context, NodeRole::kSwitch);
    return healthy.empty() ? healthy : Nodes{healthy[context.random_value % healthy.size()]};
  }
  const auto get_load = [](const SwitchInfo& entry) {
    return std::tuple(entry.packets_per_s, entry.allocation_count);
  };
  const SwitchInfo& chosen = busiest ? *std::ranges::max_element(occupied, {}, get_load)
                                     : occupied[context.random_value % occupied.size()];
  return Nodes{{NodeRole::kSwitch, chosen.spec.id}};
}

absl::StatusOr<Nodes> ChooseAllocator(const TargetContext& context, bool leader) {
  CAPSULE_ASSIGN_OR_RETURN(const FleetInfo info, context.get_fleet_status());
  const auto cell = std::ranges::find(info.cells, 0U, &CellInfo::cell);
  if (cell == info.cells.end() || !cell->leader_id) {
    return absl::UnavailableError("cell 0 has no leader at the moment");
  }
  const NodeId leader_node{NodeRole::kAllocator, *cell->leader_id};
  if (leader) return Nodes{leader_node};
  Nodes followers = ListHealthyNodes(context, NodeRole::kAllocator);
  std::erase(followers, leader_node);
  return followers.empty() ? followers : Nodes{followers[context.random_value % followers.size()]};
}

absl::StatusOr<Nodes> FindNodes(std::string_view target, const TargetContext& context) {
  if (target == "switch:any") return ChooseSwitch(context, /*busiest=*/false);
  if (target == "switch:busiest") return ChooseSwitch(context, /*busiest=*/true);
  if (target == "allocator:leader") return ChooseAllocator(context, /*leader=*/true);
  if (target == "allocator:follower") return ChooseAllocator(context, /*leader=*/false);
  Nodes nodes = ListFleetNodes(context.fleet);
  if (target == "all") return nodes;

  const std::string_view kind = target.substr(0, target.find(':'));
  const std::string selector(target.substr(std::min(kind.size() + 1, target.size())));
  uint32_t number = 0;
  const bool is_number = absl::SimpleAtoi(selector, &number);
  if (kind == "rack" && is_number) {
    std::erase_if(nodes, [&](NodeId node) {
      return node.role != NodeRole::kSwitch || context.fleet.FindSwitch(node.id)->rack != number;
    });
    return nodes;
  }
  if ((kind == "switch" || kind == "allocator") && (is_number || selector == "all")) {
    const NodeRole role = kind == "switch" ? NodeRole::kSwitch : NodeRole::kAllocator;
    std::erase_if(
        nodes, [&](NodeId node) { return node.role != role || (is_number && node.id != number); });
    return nodes;
  }
  return MakeInvalidArgument(
      "unknown target '{}'; use switch:ID|any|busiest|all, rack:N, "
      "allocator:ID|leader|follower|all, or all",
      target);
}

}  // namespace

absl::StatusOr<Nodes> ResolveFaultTarget(std::string_view target, const TargetContext& context) {
  CAPSULE_ASSIGN_OR_RETURN(Nodes nodes, FindNodes(target, context));
  if (!nodes.empty()) return nodes;
  return MakeError(absl::StatusCode::kNotFound, "target '{}' matches no node", target);
}

}  // namespace capsule
