// PlanEviction of planner.h.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "placement/stage_fit.h"
#include "placement/switch_choice.h"

namespace capsule::placement {
namespace {

// Bound the search for a series of evictions.
constexpr size_t kMaxSwitchesSearched = 16;
constexpr size_t kMaxNeighborsTried = 64;

struct EvictionSeries {
  uint32_t copied_block_count = 0;
  Move first;
};

// Takes residents off `switch_id` until `demand` fits there. Each is the smallest that ends the
// shortage, or else the largest. `scratch` is the memory without residents, and is left so.
std::optional<EvictionSeries> SimulateEvictions(const FleetMemory& memory, SwitchId switch_id,
                                                const Demand& demand,
                                                std::optional<Requester> requester,
                                                FleetMemory& scratch) {
  const SwitchMemory& host = memory.switches().at(switch_id);
  const BlockLayout& current = GetCurrentLayout(memory, switch_id, requester);
  const uint32_t max_free_count = scratch.FindMaxFreeCount(switch_id);
  const uint32_t needed_count = SumBlocks(demand);
  const size_t max_evicted_count = kMaxNeighborsTried * host.GetMaxResidentBlockCount();
  if (host.free_blocks.total_count() + current.blocks().size() + max_evicted_count < needed_count)
    return std::nullopt;
  std::vector<std::pair<uint32_t, AllocationId>> candidates;
  for (const auto& [id, resident] : host.residents) {
    const uint32_t block_count = resident.CountBlocks();
    if (memory.IsMovable(id, resident) && block_count <= max_free_count &&
        !(requester && id == requester->allocation_id)) {
      candidates.emplace_back(block_count, id);
    }
  }
  std::ranges::sort(candidates);
  StageCounts free_counts = host.free_blocks.stage_counts();
  const auto add_blocks = [&](StageCounts counts, AllocationId id) {
    host.residents.at(id).ForEachBlock([&](BlockId block) { ++counts[GetStage(block)]; });
    return counts;
  };
  std::vector<std::pair<SwitchId, AllocationId>> placements;
  const absl::Cleanup remove_placements = [&] {
    for (const auto& [destination, id] : placements) scratch.RemoveResident(destination, id);
  };
  std::optional<EvictionSeries> series;
  for (size_t attempt = 0; attempt < kMaxNeighborsTried && !candidates.empty(); ++attempt) {
    const uint32_t free_count = std::reduce(free_counts.begin(), free_counts.end());
    const auto next = std::find_if(candidates.begin(), candidates.end() - 1, [&](auto candidate) {
      return free_count + current.blocks().size() + candidate.first >= needed_count &&
             CanFit(add_blocks(free_counts, candidate.second), demand.block_counts, current);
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
    placements.emplace_back(*destination, id);
    series->copied_block_count += block_count;
    free_counts = add_blocks(free_counts, id);
    if (CanFit(free_counts, demand.block_counts, current)) return series;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Move> PlanEviction(const FleetMemory& memory, const Demand& demand,
                                 std::optional<Requester> requester) {
  FleetMemory scratch = memory.CopyWithoutResidents();
  std::optional<SwitchId> own_id;
  std::optional<EvictionSeries> best;
  if (requester)
    best =
        SimulateEvictions(memory, own_id.emplace(requester->switch_id), demand, requester, scratch);
  for (const SwitchId id : ListEmptiestSwitches(memory, demand, kMaxSwitchesSearched, own_id)) {
    const SwitchMemory& host = memory.switches().at(id);
    // The switches that follow lack even more blocks.
    if (best && host.free_blocks.total_count() + best->copied_block_count <= SumBlocks(demand))
      break;
    auto series = SimulateEvictions(memory, id, demand, requester, scratch);
    if (series && (!best || series->copied_block_count < best->copied_block_count)) {
      best = std::move(series);
    }
  }
  if (!best) return std::nullopt;
  return std::move(best->first);
}

}  // namespace capsule::placement
