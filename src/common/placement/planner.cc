#include "placement/planner.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "placement/stage_fit.h"
#include "placement/switch_choice.h"

namespace capsule::placement {
namespace {

// The emptiest switches whose residents may make room. A search ends with the first batch that has
// a plan.
constexpr size_t kNeighborBatchSize = 64;
constexpr size_t kMaxNeighborHosts = 256;
// Bounds the search for a destination among the neighbors whose departure makes room.
constexpr size_t kMaxSingleNeighborsTried = 1024;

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
  const std::vector<SwitchId> emptiest_ids = ListEmptiestSwitches(memory, demand, 1, excluded);
  const char* other = excluded ? "other " : "";
  if (emptiest_ids.empty()) {
    return MakeError(kCode, "no {}switch that meets the rack constraints accepts {} words now",
                     other, needed_words);
  }
  const uint64_t free_words =
      uint64_t{memory.switches().at(emptiest_ids.front()).free_blocks.total_count()} * kBlockWords;
  return MakeError(kCode, "no room for {} words in {} arrays: the emptiest {}switch has {} free{}",
                   needed_words, demand.block_counts.size(), other, free_words,
                   free_words < needed_words ? "" : ", but in too few stages");
}

// A resident whose departure makes room for the request. Ordered by the blocks to copy.
struct Neighbor {
  uint32_t copied_block_count = 0;
  SwitchId switch_id = 0;
  AllocationId allocation_id = 0;

  auto operator<=>(const Neighbor&) const = default;
};

void ListNeighbors(const FleetMemory& memory, SwitchId switch_id, const Demand& demand,
                   std::optional<Requester> requester, std::vector<Neighbor>& neighbors) {
  const SwitchMemory& host = memory.switches().at(switch_id);
  const BlockLayout& current = GetCurrentLayout(memory, switch_id, requester);
  const uint32_t block_count = SumBlocks(demand);
  const size_t available_count = host.free_blocks.total_count() + current.blocks().size();
  const uint32_t max_neighbor_count =
      std::min(memory.FindMaxFreeCount(switch_id), host.GetMaxResidentBlockCount());
  if (available_count + max_neighbor_count < block_count) return;
  for (const auto& [id, resident] : host.residents) {
    const uint32_t neighbor_count = memory.CountBlocks(resident);
    if (!memory.IsMovable(id, resident) || (requester && id == requester->allocation_id) ||
        neighbor_count > max_neighbor_count || available_count + neighbor_count < block_count) {
      continue;
    }
    StageCounts free_counts = host.free_blocks.stage_counts();
    std::ranges::transform(free_counts, memory.GetStageCounts(resident), free_counts.begin(),
                           std::plus());
    if (CanFit(free_counts, demand.block_counts, current)) {
      neighbors.push_back({neighbor_count + (current.empty() ? block_count : 0), switch_id, id});
    }
  }
}

Reservation MakeReservation(const FleetMemory& memory, const Demand& demand,
                            std::optional<Requester> requester, const Move& move) {
  FreeBlocks free_blocks = memory.switches().at(move.source).free_blocks;
  memory.CopyResident(move.source, move.allocation_id).ForEachBlock([&](BlockId block) {
    free_blocks.Release(block);
  });
  const BlockLayout& current = GetCurrentLayout(memory, move.source, requester);
  const BlockLayout planned = FitLayout(free_blocks, demand.block_counts, current).value();
  return {move.source, CountByStage(ListRetiredBlocks(planned, current)),
          requester ? requester->allocation_id : 0};
}

std::optional<Plan> ChooseNeighbor(const FleetMemory& memory, const Demand& demand,
                                   std::optional<Requester> requester,
                                   std::vector<Neighbor> neighbors) {
  std::ranges::sort(neighbors);
  neighbors.resize(std::min(neighbors.size(), kMaxSingleNeighborsTried));
  for (const auto& [copied_block_count, host, id] : neighbors) {
    Demand displaced = GetCurrentDemand(memory.CopyResident(host, id));
    displaced.spread_min_free_blocks = demand.spread_min_free_blocks;
    if (const auto destination = ChooseSwitch(memory, displaced, host)) {
      const Move move{id, host, *destination, FitNewLayout(memory, *destination, displaced)};
      return Plan{host, {}, move, MakeReservation(memory, demand, requester, move)};
    }
  }
  return std::nullopt;
}

std::optional<Plan> PlanNeighborMove(const FleetMemory& memory, const Demand& demand,
                                     std::optional<Requester> requester) {
  std::vector<Neighbor> neighbors;
  std::optional<SwitchId> own_id;
  if (requester)
    ListNeighbors(memory, own_id.emplace(requester->switch_id), demand, requester, neighbors);
  for (size_t count = 0;
       const SwitchId id : ListEmptiestSwitches(memory, demand, kMaxNeighborHosts, own_id)) {
    ListNeighbors(memory, id, demand, requester, neighbors);
    if (++count % kNeighborBatchSize != 0) continue;
    if (auto plan = ChooseNeighbor(memory, demand, requester, std::exchange(neighbors, {})))
      return plan;
  }
  return ChooseNeighbor(memory, demand, requester, std::move(neighbors));
}

absl::StatusOr<Plan> PlanOnAnySwitch(const FleetMemory& memory, const Demand& demand,
                                     std::optional<Requester> requester) {
  std::optional<SwitchId> excluded;
  if (requester) excluded = requester->switch_id;
  if (const auto switch_id = ChooseSwitch(memory, demand, excluded)) {
    return Plan{*switch_id, FitNewLayout(memory, *switch_id, demand), std::nullopt};
  }
  if (demand.may_move_neighbor) {
    if (auto plan = PlanNeighborMove(memory, demand, requester)) return *std::move(plan);
  }
  return DescribeRefusal(memory, demand, excluded);
}

}  // namespace

Demand GetCurrentDemand(const Resident& resident) {
  Demand demand{.block_counts = {}, .racks = resident.racks};
  demand.packets_per_s = resident.packets_per_s;
  demand.block_counts.reserve(resident.layout.size());
  for (size_t array = 0; array < resident.layout.size(); ++array) {
    demand.block_counts.push_back(resident.layout[array].size());
  }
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
    return Plan{switch_id, *std::move(layout), std::nullopt};
  }
  return PlanOnAnySwitch(memory, demand, Requester{switch_id, allocation_id});
}

std::optional<AllocationId> FindBlockingChange(const FleetMemory& memory,
                                               const Plan& settled_plan) {
  if (const std::optional<Move>& move = settled_plan.neighbor_move) {
    for (const auto& [neighbor_id, reservation] : memory.reservations()) {
      if (reservation.requester_id == move->allocation_id) return neighbor_id;
    }
    const Resident& neighbor = memory.switches().at(move->source).residents.at(move->allocation_id);
    if (!neighbor.movable) return move->allocation_id;
    if (!CanReceive(move->destination, memory.switches().at(move->destination),
                    GetCurrentDemand(neighbor))) {
      return memory.FindPendingRelease(move->destination);
    }
  }
  return memory.FindPendingRelease(settled_plan.switch_id);
}

absl::StatusOr<Move> PlanMove(const FleetMemory& memory, SwitchId source,
                              AllocationId allocation_id, const RackFilter& racks,
                              std::optional<SwitchId> destination) {
  Demand demand = GetCurrentDemand(memory.CopyResident(source, allocation_id));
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
