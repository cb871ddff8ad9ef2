#include "placement/consolidation.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "placement/stage_fit.h"

namespace capsule::placement {
namespace {

// Bounds the pairs of resident and destination that one plan examines for each source.
constexpr size_t kMaxPairsPerSource = 4096;

bool HasLoadHeadroom(const SwitchMemory& host, const Resident& resident,
                     const ConsolidationPolicy& policy) {
  const double packets_per_s = host.packets_per_s + resident.packets_per_s;
  return (!host.has_delays || packets_per_s < policy.idle_packets_per_s) &&
         packets_per_s <= policy.max_packets_per_s &&
         host.core_share + resident.core_share <= policy.max_core_share;
}

// Moves the largest possible resident of `source` to the fullest switch that has room for it.
std::optional<Move> PlanMoveToFullerSwitch(const FleetMemory& memory, SwitchFullness source,
                                           const ConsolidationPolicy& policy) {
  const auto& switches = memory.accepting_switches();
  const SwitchMemory& host = memory.switches().at(source.second);
  std::vector<std::pair<uint32_t, AllocationId>> candidates;
  for (const auto& [id, resident] : host.residents) {
    if (memory.IsMovable(id, resident)) candidates.emplace_back(resident.CountBlocks(), id);
  }
  std::ranges::sort(candidates, std::greater());
  for (const auto& [block_count, id] : candidates) {
    const Resident& resident = host.residents.at(id);
    const Demand demand = GetCurrentDemand(resident);
    const std::ranges::subrange with_room(
        switches.begin(), switches.upper_bound({kBlocksPerSwitch - block_count, UINT32_MAX}));
    size_t remaining_count = std::max<size_t>(kMaxPairsPerSource / candidates.size(), 1);
    for (const SwitchFullness& entry : with_room | std::views::reverse) {
      if (entry <= source || remaining_count-- == 0) break;
      const SwitchMemory& destination = memory.switches().at(entry.second);
      if (HasLoadHeadroom(destination, resident, policy) &&
          !memory.HasMoveFailed(source.second, entry.second) && !memory.IsAvoided(entry.second) &&
          CanReceive(entry.second, destination, demand)) {
        return Move{id, source.second, entry.second,
                    FitLayout(destination.free_blocks, demand.block_counts, {}).value()};
      }
    }
  }
  return std::nullopt;
}

}  // namespace

uint32_t ChooseSpareCount(const FleetMemory& memory, const ConsolidationPolicy& policy) {
  const auto& switches = memory.accepting_switches();
  double used_switch_count = 0;
  for (const auto& [used_count, id] : switches) {
    used_switch_count += static_cast<double>(used_count) / kBlocksPerSwitch;
  }
  const auto switch_count = static_cast<double>(switches.size());
  if (switches.size() < policy.min_switch_count ||
      used_switch_count < policy.min_utilization * switch_count) {
    return 0;
  }
  const uint32_t spare_count =
      std::min(policy.max_spare_count, static_cast<uint32_t>(switch_count - used_switch_count));
  const double serving_count = switch_count - spare_count;
  const FleetMemory::Load& load = memory.total_load();
  const bool has_headroom = load.packets_per_s <= serving_count * policy.max_packets_per_s &&
                            load.core_share <= serving_count * policy.max_core_share;
  return has_headroom ? spare_count : 0;
}

std::optional<Move> PlanConsolidation(const FleetMemory& memory,
                                      const ConsolidationPolicy& policy) {
  const auto& switches = memory.accepting_switches();
  const auto spares_end = memory.FindSparesEnd();
  if (spares_end == switches.begin() || std::prev(spares_end)->first == 0) return std::nullopt;
  const auto source_count = switches.begin()->first == 0
                                ? std::distance(switches.begin(), spares_end)
                                : policy.source_count;
  for (const SwitchFullness& source : switches | std::views::take(source_count)) {
    if (auto move = PlanMoveToFullerSwitch(memory, source, policy)) return move;
  }
  return std::nullopt;
}

}  // namespace capsule::placement
