// Times PlanRoom for a whole switch that no move makes room for, beside 30,000 allocations of which
// a third are elastic. journal/one-planner.md has the results.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>

#include "placement/room_planner.h"
#include "placement/stage_fit.h"

namespace capsule::placement {
namespace {

constexpr uint32_t kAllocationCount = 30'000;
constexpr size_t kRepeatCount = 101;

// Up to 90% full. One allocation of each switch cannot leave it, and one is being deleted.
FleetMemory MakeFleet(uint32_t switch_count) {
  FleetMemory memory;
  for (SwitchId id = 0; id < switch_count; ++id) memory.SetSwitch(id, id, true);
  const uint32_t block_count =
      kBlocksPerSwitch * 9 / 10 / (kAllocationCount / switch_count + 1) / 2;
  for (AllocationId id = 0; id < kAllocationCount; ++id) {
    const auto switch_id = static_cast<SwitchId>(id % switch_count);
    const std::vector<uint32_t> block_counts(2, block_count);
    Resident resident;
    resident.layout =
        FitLayout(memory.switches().at(switch_id).free_blocks, block_counts, {}).value();
    resident.is_leaving = id / switch_count == 1;
    resident.movable = !resident.is_leaving;
    if (id < switch_count) resident.racks.allowed = {switch_id};
    if (id / switch_count % 3 == 2) resident.min_block_counts = {1, 1};
    memory.SetResident(switch_id, id + 1, std::move(resident));
  }
  return memory;
}

void TimeRefusals(uint32_t switch_count) {
  const FleetMemory memory = MakeFleet(switch_count);
  for (const uint32_t max_move_count : {1U, UINT32_MAX}) {
    const Goal goal{.demand = {std::vector(kStageCount, kBlocksPerStage), {}},
                    .max_move_count = max_move_count,
                    .may_await_changes = true};
    std::vector<std::chrono::nanoseconds> times;
    RoomDecision decision;
    while (times.size() < kRepeatCount) {
      const auto start_time = std::chrono::steady_clock::now();
      decision = PlanRoom(memory, goal);
      times.push_back(std::chrono::steady_clock::now() - start_time);
    }
    std::ranges::sort(times);
    fmt::print("{} switches, {}: {}, {} units of work, median {} us\n", switch_count,
               max_move_count == 1 ? "one move" : "a series", decision.plan ? "granted" : "refused",
               decision.work_count, times[kRepeatCount / 2].count() / 1000);
  }
}

}  // namespace
}  // namespace capsule::placement

int main() {
  for (const uint32_t switch_count : {48, 2048}) capsule::placement::TimeRefusals(switch_count);
}
