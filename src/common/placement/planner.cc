#include "placement/planner.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "placement/stage_fit.h"
#include "placement/switch_choice.h"

namespace capsule::placement {
namespace {

// Rebalancing must cut the peak load to this fraction.
constexpr double kRebalanceMaxPeakRatio = 0.95;

absl::Status DescribeRefusal(const FleetMemory& memory, const Demand& demand,
                             std::optional<SwitchId> excluded) {
  constexpr auto kCode = absl::StatusCode::kResourceExhausted;
  const uint64_t needed_words = uint64_t{SumBlocks(demand)} * kBlockWords;
  if (!CanFit(FreeBlocks().stage_counts(), demand.block_counts, {})) {
    return MakeError(kCode,
                     "{} words in {} arrays do not fit an empty switch: it has {} stages of {} "
                     "words, and arrays cannot share a stage",
                     needed_words, demand.block_counts.size(), kStageCount, kStageWords);
  }
  const char* other = excluded ? "other " : "";
  const auto& switches = memory.accepting_switches();
  const auto find_emptiest = [&](const Demand& constraints) {
    return std::ranges::find_if(switches, [&](const SwitchFullness& entry) {
      return entry.second != excluded &&
             IsEligible(entry.second, memory.switches().at(entry.second), constraints);
    });
  };
  const auto emptiest = find_emptiest(demand);
  if (emptiest == switches.end()) {
    Demand relaxed{.block_counts = {}, .racks = demand.racks, .switch_id = demand.switch_id};
    relaxed.racks.shard_set_id = 0;
    if (find_emptiest(relaxed) != switches.end()) {
      return MakeError(
          kCode, "each {}switch that the allocation may use holds another of its shards", other);
    }
    if (find_emptiest({}) == switches.end()) {
      return MakeError(kCode,
                       "no {}switch accepts allocations now: each is down, silent, draining or of "
                       "an earlier release",
                       other);
    }
    return MakeError(kCode, "no {}switch that meets the rack constraints accepts {} words now",
                     other, needed_words);
  }
  const uint64_t free_words = uint64_t{kBlocksPerSwitch - emptiest->first} * kBlockWords;
  return MakeError(kCode, "no room for {} words in {} arrays: the emptiest {}switch has {} free{}",
                   needed_words, demand.block_counts.size(), other, free_words,
                   free_words < needed_words ? "" : ", but in too few stages");
}

absl::StatusOr<Plan> PlanOnAnySwitch(const FleetMemory& memory, const Demand& demand,
                                     std::optional<SwitchId> excluded) {
  const std::optional<SwitchId> switch_id = ChooseSwitch(memory, demand, excluded);
  if (!switch_id) return DescribeRefusal(memory, demand, excluded);
  return Plan{*switch_id, FitNewLayout(memory, *switch_id, demand)};
}

}  // namespace

Demand GetCurrentDemand(const Resident& resident) {
  Demand demand{.block_counts = CountByArray(resident.layout), .racks = resident.racks};
  demand.packets_per_s = resident.packets_per_s;
  return demand;
}

bool CanReceive(SwitchId id, const SwitchMemory& candidate, const Demand& demand) {
  return IsEligible(id, candidate, demand) &&
         CanFit(candidate.free_blocks.stage_counts(), demand.block_counts, {});
}

absl::StatusOr<Plan> PlanCreate(const FleetMemory& memory, const Demand& demand) {
  return PlanOnAnySwitch(memory, demand, std::nullopt);
}

absl::StatusOr<Plan> PlanResize(const FleetMemory& memory, SwitchId switch_id,
                                AllocationId allocation_id, const Demand& demand) {
  const SwitchMemory& host = memory.switches().at(switch_id);
  if (auto layout = FitLayout(host.free_blocks, demand.block_counts,
                              host.residents.at(allocation_id).layout)) {
    return Plan{switch_id, *std::move(layout)};
  }
  return PlanOnAnySwitch(memory, demand, switch_id);
}

absl::StatusOr<Move> PlanMove(const FleetMemory& memory, SwitchId source,
                              AllocationId allocation_id, const RackFilter& racks,
                              std::optional<SwitchId> destination) {
  Demand demand = GetCurrentDemand(memory.switches().at(source).residents.at(allocation_id));
  demand.racks = racks;
  if (destination) {
    const SwitchMemory* target = memory.switches().Find(*destination);
    const char* problem = nullptr;
    if (target == nullptr || !target->accepts_placements) {
      problem = "does not accept allocations now";
    } else if (*destination == source) {
      problem = "already holds the allocation";
    } else if (!racks.Accepts(target->rack)) {
      problem = "is in a rack that the allocation's constraints exclude";
    } else if (!target->Accepts(racks)) {
      problem = "holds another shard of the allocation";
    } else if (!CanReceive(*destination, *target, demand)) {
      problem = "has too little free memory for the allocation";
    }
    if (problem != nullptr) {
      return MakeError(absl::StatusCode::kResourceExhausted, "switch {} {}", *destination, problem);
    }
  } else {
    destination = ChooseSwitch(memory, demand, source);
    if (!destination) return DescribeRefusal(memory, demand, source);
  }
  return Move{allocation_id, source, *destination, FitNewLayout(memory, *destination, demand)};
}

std::optional<Move> PlanRebalance(const FleetMemory& memory, SwitchId source, double min_load,
                                  LoadMetric metric) {
  const SwitchMemory& host = memory.switches().at(source);
  const double peak = GetLoad(host, metric);
  if (peak <= std::max(min_load, kRebalanceThreshold * ComputeMeanLoad(memory, metric))) {
    return std::nullopt;
  }
  // Each move lowers the larger load of the two switches, so no sequence of moves repeats a state.
  double best_peak = kRebalanceMaxPeakRatio * peak;
  std::optional<Move> best;
  for (const auto& [id, resident] : host.residents) {
    const double load = GetLoad(resident, metric);
    if (!memory.IsMovable(id, resident) || peak - load > best_peak) continue;
    const Demand demand = GetCurrentDemand(resident);
    for (const auto& [destination, candidate] : memory.switches()) {
      if (metric == LoadMetric::kCoreShare && candidate.has_delays) continue;
      if (memory.IsAvoided(destination) || memory.HasMoveFailed(source, destination)) continue;
      const double new_peak = std::max(peak - load, GetLoad(candidate, metric) + load);
      const bool is_better =
          new_peak < best_peak || (best && new_peak == best_peak && id < best->allocation_id);
      if (!is_better || !CanReceive(destination, candidate, demand)) continue;
      best_peak = new_peak;
      best = Move{id, source, destination, {}};
    }
  }
  if (best) {
    const Resident& resident = host.residents.at(best->allocation_id);
    best->layout = FitNewLayout(memory, best->destination, GetCurrentDemand(resident));
  }
  return best;
}

}  // namespace capsule::placement
