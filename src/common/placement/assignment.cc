#include "placement/assignment.h"

#include <algorithm>
#include <utility>

#include "placement/stage_fit.h"
#include "placement/switch_choice.h"

namespace capsule::placement {
namespace {

// The emptiest ones.
constexpr size_t kMaxSwitchCount = 64;
// For each of the two searches.
constexpr uint64_t kMaxAssignmentWork = 800;

void SortLargestFirst(std::vector<Mover>& movers) {
  std::ranges::sort(movers, std::greater(), [](const Mover& mover) {
    return std::pair(SumBlocks(mover.demand), mover.id);
  });
}

std::optional<std::vector<Step>> Assign(TrialMemory& trial, std::span<const Mover> movers) {
  trial.work().limit = trial.work().count + kMaxAssignmentWork;
  return trial.AssignMovers(movers, /*backtracks=*/true);
}

std::optional<Step> FindOtherStep(TrialMemory& trial, const Mover& mover, const Plan& plan,
                                  std::vector<Mover> movers) {
  const uint32_t max_room_count = trial.FindMaxRoomCount(mover.source);
  std::erase_if(movers,
                [&](const Mover& other) { return SumBlocks(other.demand) > max_room_count; });
  SortLargestFirst(movers);
  movers.resize(std::min(movers.size(), kMaxAssignedCount - 1));
  std::erase_if(movers, [&](const Mover& other) {
    std::vector<Step> moves;
    size_t cursor = 0;
    const bool fits = trial.AppendMove(other, cursor, moves);
    trial.UndoMoves(moves);
    return !fits;
  });
  TrialSwitch* const host = trial.FindSwitch(plan.switch_id);
  if (host == nullptr) return std::nullopt;
  const StageCounts counts = CountByStage(plan.layout.blocks());
  host->Take(counts);
  if (Assign(trial, movers)) return std::nullopt;
  host->Release(counts);
  movers.push_back(mover);
  SortLargestFirst(movers);
  const std::optional<std::vector<Step>> steps = Assign(trial, movers);
  if (!steps) return std::nullopt;
  return *std::ranges::find(*steps, mover.id, &Step::allocation_id);
}

}  // namespace

std::optional<Plan> CorrectAssignment(const FleetMemory& memory, const Mover& mover,
                                      const Plan& plan, std::vector<Mover> others,
                                      uint64_t& work_count) {
  if (others.empty()) return std::nullopt;
  SearchWork work;
  TrialMemory trial(memory, {.outlook = Outlook::kImmediate, .max_switch_count = kMaxSwitchCount},
                    work);
  const std::optional<Step> step = FindOtherStep(trial, mover, plan, std::move(others));
  work_count += work.count;
  if (!step) return std::nullopt;
  const FreeBlocks& free_blocks = memory.switches().at(step->switch_id).free_blocks;
  return Plan{step->switch_id,
              FitLayout(free_blocks.Restrict(step->stage_counts), step->block_counts, {}).value()};
}

}  // namespace capsule::placement
