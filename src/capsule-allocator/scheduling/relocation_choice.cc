#include "scheduling/relocation_choice.h"

#include <utility>

#include "allocator_limits/limits.h"
#include "placement/assignment.h"
#include "placement/stage_fit.h"
#include "scheduling/placer.h"

namespace capsule::allocator {
namespace {

// The blocks of the allocations that have yet to leave the switch.
placement::StageCounts CountRemainingBlocks(const placement::SwitchMemory& source) {
  placement::StageCounts counts;
  counts.fill(kBlocksPerStage);
  return placement::SubtractCounts(
      counts,
      placement::AddCounts(source.free_blocks.CountUngrantedBlocks(), source.releasing_counts));
}

// Absent unless the destination of `plan` has room for all that remains on the switch of `record`,
// each in its present stages. Otherwise a plan after which that still holds.
std::optional<placement::Plan> KeepRoomForWholeSwitch(const placement::FleetMemory& memory,
                                                      const Record& record,
                                                      const placement::Plan& plan) {
  const placement::SwitchMemory& source = memory.switches().at(record.primary().host().switch_id());
  const placement::Resident& resident = source.residents.at(record.id());
  const placement::FreeBlocks& free_blocks = memory.switches().at(plan.switch_id).free_blocks;
  const placement::StageCounts remaining_counts = CountRemainingBlocks(source);
  if (!placement::HasAtLeast(free_blocks.stage_counts(), remaining_counts)) return std::nullopt;
  const placement::StageCounts needed_counts =
      placement::AddCounts(placement::SubtractCounts(remaining_counts, resident.stage_counts),
                           placement::CountByStage(plan.layout.blocks()));
  if (placement::HasAtLeast(free_blocks.stage_counts(), needed_counts)) return plan;
  return placement::Plan{plan.switch_id,
                         placement::FitSameStages(free_blocks, resident.layout).value()};
}

// The others that need a switch together with `record`. None if they are many.
std::vector<placement::Mover> ListOtherMovers(const LedgerState& state, const Record& record) {
  const SwitchId source = record.primary().host().switch_id();
  const AllocationIndex& index = state.allocations();
  const AllocationIdSet& ids =
      record.has_primary() ? index.GetSwitchUsage(source).ids : index.unplaced_ids();
  std::vector<placement::Mover> movers;
  if (ids.size() > kMaxPlacementsPerTick) return movers;
  for (const AllocationId id : ids) {
    const RecordPointer other = index.Find(id);
    // The rack of a member depends on the others, and a reservation has its room already.
    if (id == record.id() || !IsVisible(*other) || other->has_move() ||
        other->primary().host().switch_id() != source || IsInRackGroup(other->spec()) ||
        FindReservedRack(state.memory(), *other) || state.memory().IsReserved(id)) {
      continue;
    }
    movers.push_back(
        {id, source, MakeDemandWithoutAffinity(state, *other, other->spec().tables())});
  }
  return movers;
}

}  // namespace

placement::Plan ReviseChoice(Context& context, const LedgerState& state, const Record& record,
                             const placement::Demand& demand, placement::Plan plan) {
  if (record.has_primary()) {
    if (auto kept = KeepRoomForWholeSwitch(state.memory(), record, plan)) return *std::move(kept);
  } else if (plan.switch_id == record.former_switch_id()) {
    return plan;
  }
  uint64_t work_count = 0;
  std::optional<placement::Plan> corrected = placement::CorrectAssignment(
      state.memory(), {record.id(), record.primary().host().switch_id(), demand}, plan,
      ListOtherMovers(state, record), work_count);
  context.work.AddLookups(work_count);
  return std::move(corrected).value_or(std::move(plan));
}

}  // namespace capsule::allocator
