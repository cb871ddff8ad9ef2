#include "placement/planner.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/status.h"
#include "placement/stage_fit.h"

namespace capsule::placement {
namespace {

// How many more switches are compared with the first that has room.
constexpr size_t kMaxSwitchesCompared = 64;
// The emptiest switches whose residents may make room. A search ends with the first batch that has
// a plan.
constexpr size_t kNeighborBatchSize = 64;
constexpr size_t kMaxNeighborHosts = 256;
// Bounds the search for a destination among the neighbors whose departure makes room.
constexpr size_t kMaxSingleNeighborsTried = 1024;
// Bound the search for a series of evictions.
constexpr size_t kMaxSwitchesSearched = 16;
constexpr size_t kMaxNeighborsTried = 64;

// Rates below this do not influence placement.
constexpr double kNegligiblePacketsPerS = 10'000;
// A switch at twice the mean rate counts as this fraction of its memory fuller than one at the
// mean.
constexpr double kRateWeight = 0.25;

// Rebalancing starts above this multiple of the mean load, and must cut the peak to this fraction.
constexpr double kRebalanceThreshold = 1.25;
constexpr double kRebalanceMaxPeakRatio = 0.95;

uint32_t SumBlocks(const Demand& demand) {
  return std::accumulate(demand.block_counts.begin(), demand.block_counts.end(), 0U);
}

bool IsEligible(SwitchId id, const SwitchMemory& candidate, const Demand& demand) {
  return candidate.accepts_placements && candidate.Accepts(demand.racks) &&
         demand.switch_id.value_or(id) == id &&
         std::ranges::count(demand.excluded_switch_ids, id) == 0;
}

// Of the fleet, a switch or a resident.
double GetLoad(const auto& subject, LoadMetric metric) {
  return metric == LoadMetric::kPacketRate ? subject.packets_per_s : subject.core_share;
}

double ComputeMeanLoad(const FleetMemory& memory, LoadMetric metric) {
  return GetLoad(memory.total_load(), metric) /
         std::max<size_t>(memory.accepting_switches().size(), 1);
}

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
    if (id != excluded && (!best || rank < *best) && CanReceive(id, candidate, demand)) best = rank;
  }
  return best ? std::optional(best->second) : std::nullopt;
}

// The best switch, other than `excluded`, that has room for the whole of `demand`.
std::optional<SwitchId> ChooseSwitch(const FleetMemory& memory, const Demand& demand,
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

// `demand` must fit on the switch.
BlockLayout FitNewLayout(const FleetMemory& memory, SwitchId switch_id, const Demand& demand) {
  return FitLayout(memory.switches().at(switch_id).free_blocks, demand.block_counts, {}).value();
}

// Up to `max_count` of those that `demand` may use, other than `excluded`.
std::vector<SwitchId> ListEmptiestSwitches(const FleetMemory& memory, const Demand& demand,
                                           size_t max_count,
                                           std::optional<SwitchId> excluded = std::nullopt) {
  std::vector<SwitchId> ids;
  for (const auto& [used_count, id] : memory.accepting_switches()) {
    if (ids.size() == max_count) break;
    if (id != excluded && IsEligible(id, memory.switches().at(id), demand)) ids.push_back(id);
  }
  return ids;
}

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

// The allocation that a resize is for.
struct Requester {
  SwitchId switch_id = 0;
  AllocationId allocation_id = 0;
};

// A resident whose departure makes room for the request. Ordered by the blocks to copy.
struct Neighbor {
  uint32_t copied_block_count = 0;
  SwitchId switch_id = 0;
  AllocationId allocation_id = 0;

  auto operator<=>(const Neighbor&) const = default;
};

// The blocks that the requester already has on the switch.
const BlockLayout& GetCurrentLayout(const FleetMemory& memory, SwitchId switch_id,
                                    std::optional<Requester> requester) {
  static const BlockLayout kNoLayout;
  if (!requester || requester->switch_id != switch_id) return kNoLayout;
  return memory.switches().at(switch_id).residents.at(requester->allocation_id).layout;
}

void ListNeighbors(const FleetMemory& memory, SwitchId switch_id, const Demand& demand,
                   std::optional<Requester> requester, std::vector<Neighbor>& neighbors) {
  const SwitchMemory& host = memory.switches().at(switch_id);
  const BlockLayout& current = GetCurrentLayout(memory, switch_id, requester);
  const uint32_t block_count = SumBlocks(demand);
  const size_t available_count = host.free_blocks.total_count() + current.blocks().size();
  const uint32_t max_neighbor_count = memory.FindMaxFreeCount(switch_id);
  if (available_count + max_neighbor_count < block_count) return;
  for (const auto& [id, resident] : host.residents) {
    const uint32_t neighbor_count = resident.CountBlocks();
    if (!memory.IsMovable(id, resident) || (requester && id == requester->allocation_id) ||
        neighbor_count > max_neighbor_count || available_count + neighbor_count < block_count) {
      continue;
    }
    StageCounts free_counts = host.free_blocks.stage_counts();
    std::ranges::transform(free_counts, resident.stage_counts, free_counts.begin(), std::plus());
    if (CanFit(free_counts, demand.block_counts, current)) {
      neighbors.push_back({neighbor_count + (current.empty() ? block_count : 0), switch_id, id});
    }
  }
}

Reservation MakeReservation(const FleetMemory& memory, const Demand& demand,
                            std::optional<Requester> requester, const Move& move) {
  const SwitchMemory& host = memory.switches().at(move.source);
  FreeBlocks free_blocks = host.free_blocks;
  host.residents.at(move.allocation_id).ForEachBlock([&](BlockId block) {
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
    Demand displaced = GetCurrentDemand(memory.switches().at(host).residents.at(id));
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

struct EvictionSeries {
  uint32_t copied_block_count = 0;
  Move first;
};

// Takes residents off `switch_id` until `demand` fits there, in `scratch`, which starts as the
// memory without residents. Each is the smallest that ends the shortage, or else the
// largest.
std::optional<EvictionSeries> SimulateEvictions(const SwitchMemory& host, SwitchId switch_id,
                                                const Demand& demand, FleetMemory scratch) {
  const uint32_t max_free_count = scratch.FindMaxFreeCount(switch_id);
  std::vector<std::pair<uint32_t, AllocationId>> candidates;
  for (const auto& [id, resident] : host.residents) {
    const uint32_t block_count = resident.CountBlocks();
    if (resident.movable && block_count <= max_free_count) {
      candidates.emplace_back(block_count, id);
    }
  }
  std::ranges::sort(candidates);
  StageCounts free_counts = host.free_blocks.stage_counts();
  const auto add_blocks = [&](StageCounts counts, AllocationId id) {
    host.residents.at(id).ForEachBlock([&](BlockId block) { ++counts[GetStage(block)]; });
    return counts;
  };
  const uint32_t needed_count = SumBlocks(demand);
  std::optional<EvictionSeries> series;
  for (size_t attempt = 0; attempt < kMaxNeighborsTried && !candidates.empty(); ++attempt) {
    const uint32_t free_count = std::reduce(free_counts.begin(), free_counts.end());
    const auto next = std::find_if(candidates.begin(), candidates.end() - 1, [&](auto candidate) {
      return free_count + candidate.first >= needed_count &&
             CanFit(add_blocks(free_counts, candidate.second), demand.block_counts, {});
    });
    const auto [block_count, id] = *next;
    candidates.erase(next);
    const Resident& resident = host.residents.at(id);
    const Demand displaced = GetCurrentDemand(resident);
    const std::optional<SwitchId> destination = ChooseSwitch(scratch, displaced, switch_id);
    if (!destination) continue;
    Resident moved = resident;
    moved.layout = FitNewLayout(scratch, *destination, displaced);
    if (!series) series = {0, {id, switch_id, *destination, moved.layout}};
    scratch.SetResident(*destination, id, std::move(moved));
    series->copied_block_count += block_count;
    free_counts = add_blocks(free_counts, id);
    if (CanFit(free_counts, demand.block_counts, {})) return series;
  }
  return std::nullopt;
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

std::optional<Move> PlanEviction(const FleetMemory& memory, const Demand& demand) {
  const FleetMemory scratch = memory.CopyWithoutResidents();
  std::optional<EvictionSeries> best;
  for (const SwitchId id : ListEmptiestSwitches(memory, demand, kMaxSwitchesSearched)) {
    const SwitchMemory& host = memory.switches().at(id);
    // The switches that follow lack even more blocks.
    if (best && host.free_blocks.total_count() + best->copied_block_count <= SumBlocks(demand))
      break;
    auto series = SimulateEvictions(host, id, demand, scratch);
    if (series && (!best || series->copied_block_count < best->copied_block_count)) {
      best = std::move(series);
    }
  }
  if (!best) return std::nullopt;
  return std::move(best->first);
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
