#include "placement/switch_choice.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "placement/stage_fit.h"

namespace capsule::placement {
namespace {

// How many more switches are compared with the first that has room.
constexpr size_t kMaxSwitchesCompared = 64;
// A switch at twice the mean rate counts as this fraction of its memory fuller than one at the
// mean.
constexpr double kRateWeight = 0.25;

// Of `candidates`, the switch of the lowest cost that has room. `get_cost` takes a switch's free
// blocks and packet rate. Its value without load must not fall from one candidate to the next.
std::optional<SwitchId> FindCheapestSwitch(const FleetMemory& memory, const Demand& demand,
                                           std::optional<SwitchId> excluded, const auto& candidates,
                                           const auto& get_cost) {
  std::optional<std::pair<double, SwitchId>> best;
  size_t compared_count = 0;
  for (const auto& [used_count, id] : candidates) {
    const uint32_t free_count = kBlocksPerSwitch - used_count;
    if (best && (++compared_count > kMaxSwitchesCompared || get_cost(free_count, 0) > best->first))
      break;
    const SwitchMemory& candidate = memory.switches().at(id);
    const std::pair rank(get_cost(free_count, candidate.packets_per_s), id);
    if (demand.avoids_unstable_switches && memory.IsUnstable(id)) continue;
    if (id != excluded && (!best || rank < *best) && CanReceive(id, candidate, demand)) best = rank;
  }
  return best ? std::optional(best->second) : std::nullopt;
}

std::optional<SwitchId> ChooseEligibleSwitch(const FleetMemory& memory, const Demand& demand,
                                             std::optional<SwitchId> excluded) {
  if (demand.switch_id) {
    const SwitchMemory* required = memory.switches().Find(*demand.switch_id);
    const bool has_room = required != nullptr && CanReceive(*demand.switch_id, *required, demand);
    return has_room && demand.switch_id != excluded ? demand.switch_id : std::nullopt;
  }
  const double rate_unit =
      std::max(ComputeMeanLoad(memory, LoadMetric::kPacketRate), kNegligiblePacketsPerS);
  // A busy request weighs the rate of a switch more than an idle one does.
  const double rate_weight = kRateWeight * (1 + 4 * demand.packets_per_s / rate_unit);
  const uint32_t block_count = SumBlocks(demand);
  const auto get_free_share = [&](uint32_t free_count) {
    return static_cast<double>(free_count - block_count) / kBlocksPerSwitch;
  };
  const auto& switches = memory.accepting_switches();
  const auto find_first_below = [&](uint64_t free_count) {
    return free_count > kBlocksPerSwitch
               ? switches.begin()
               : switches.upper_bound(
                     {static_cast<uint32_t>(kBlocksPerSwitch - free_count), UINT32_MAX});
  };
  const auto spares_end = memory.FindSparesEnd();
  const auto is_spare = [&](auto entry) {
    return entry != switches.end() && (spares_end == switches.end() || *entry < *spares_end);
  };
  auto spread_end = find_first_below(uint64_t{block_count} + demand.spread_min_free_blocks);
  if (is_spare(spread_end)) spread_end = spares_end;
  const auto get_spread_cost = [&](uint32_t free_count, double packets_per_s) {
    return rate_weight * packets_per_s / rate_unit - get_free_share(free_count);
  };
  if (const auto id = FindCheapestSwitch(
          memory, demand, excluded, std::ranges::subrange(spares_end, spread_end), get_spread_cost))
    return id;
  // Packing ignores the rate of a switch until it is overloaded.
  const auto get_packing_cost = [&](uint32_t free_count, double packets_per_s) {
    return get_free_share(free_count) +
           rate_weight * std::max(0.0, packets_per_s / rate_unit - kRebalanceThreshold);
  };
  const auto pack = [&](auto begin, auto end) {
    return FindCheapestSwitch(memory, demand, excluded,
                              std::ranges::subrange(begin, end) | std::views::reverse,
                              get_packing_cost);
  };
  const auto room_end = find_first_below(block_count);
  if (is_spare(room_end)) return pack(switches.begin(), room_end);
  const std::optional<SwitchId> id = pack(spread_end, room_end);
  return id ? id : pack(switches.begin(), spares_end);
}

}  // namespace

uint32_t SumBlocks(const Demand& demand) { return SumCounts(demand.block_counts); }

bool IsEligible(SwitchId id, const SwitchMemory& candidate, const Demand& demand) {
  return candidate.accepts_placements && candidate.Accepts(demand.racks) &&
         demand.switch_id.value_or(id) == id &&
         std::ranges::count(demand.excluded_switch_ids, id) == 0;
}

double ComputeMeanLoad(const FleetMemory& memory, LoadMetric metric) {
  return GetLoad(memory.total_load(), metric) /
         std::max<size_t>(memory.accepting_switches().size(), 1);
}

std::optional<SwitchId> ChooseSwitch(const FleetMemory& memory, const Demand& demand,
                                     std::optional<SwitchId> excluded) {
  const std::vector<SwitchId> avoided_ids =
      excluded ? memory.ListFailedDestinations(*excluded) : std::vector<SwitchId>();
  if (!avoided_ids.empty() || memory.HasAvoidedSwitches()) {
    Demand preferred = demand;
    preferred.avoids_unstable_switches = memory.HasAvoidedSwitches();
    std::ranges::copy(avoided_ids, std::back_inserter(preferred.excluded_switch_ids));
    if (const auto id = ChooseEligibleSwitch(memory, preferred, excluded)) return id;
  }
  return ChooseEligibleSwitch(memory, demand, excluded);
}

BlockLayout FitNewLayout(const FleetMemory& memory, SwitchId switch_id, const Demand& demand) {
  return FitLayout(memory.switches().at(switch_id).free_blocks, demand.block_counts, {}).value();
}

}  // namespace capsule::placement
