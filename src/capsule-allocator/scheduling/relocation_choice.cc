#include "scheduling/relocation_choice.h"

#include <algorithm>
#include <map>
#include <utility>

#include "allocator_limits/limits.h"
#include "placement/assignment.h"
#include "placement/stage_fit.h"
#include "placement/switch_choice.h"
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

// `remaining_counts` are the blocks of all that must leave one switch, among them `layout`, and the
// destination of `plan` has room for those. Returns a plan after which it has room for the rest.
placement::Plan KeepRoomForRest(const placement::FleetMemory& memory,
                                const placement::StageCounts& remaining_counts,
                                const placement::BlockLayout& layout, const placement::Plan& plan) {
  const placement::FreeBlocks& free_blocks = memory.switches().at(plan.switch_id).free_blocks;
  const placement::StageCounts needed_counts = placement::AddCounts(
      placement::SubtractCounts(remaining_counts, placement::CountByStage(layout.blocks())),
      placement::CountByStage(plan.layout.blocks()));
  if (placement::HasAtLeast(free_blocks.stage_counts(), needed_counts)) return plan;
  return {plan.switch_id, placement::FitSameStages(free_blocks, layout).value()};
}

bool HasRoom(const placement::FleetMemory& memory, SwitchId switch_id,
             const placement::StageCounts& counts) {
  return placement::HasAtLeast(memory.switches().at(switch_id).free_blocks.stage_counts(), counts);
}

// Absent unless the destination of `plan` has room for all that must leave the present or former
// switch of `record`, each in the stages that it has there. Otherwise a plan after which that still
// holds.
std::optional<placement::Plan> KeepRoomForWholeSwitch(const placement::FleetMemory& memory,
                                                      const Record& record,
                                                      const placement::Plan& plan) {
  if (!record.has_primary()) {
    const placement::StageCounts counts = memory.GetLostCounts(record.former_switch_id());
    if (!memory.HasLostBlocks(record.id()) || !HasRoom(memory, plan.switch_id, counts))
      return std::nullopt;
    return KeepRoomForRest(memory, counts, FindFormerBlocks(record).value(), plan);
  }
  const placement::SwitchMemory& source = memory.switches().at(record.primary().host().switch_id());
  const placement::StageCounts counts = CountRemainingBlocks(source);
  if (!HasRoom(memory, plan.switch_id, counts)) return std::nullopt;
  return KeepRoomForRest(memory, counts, source.residents.at(record.id()).layout, plan);
}

// `switch_id` has room for all that `former_id` has lost. Returns whether each other former switch
// of the lost allocations `movers` has such a switch of its own too.
bool CanReplaceOtherSwitches(const LedgerState& state, const std::vector<placement::Mover>& movers,
                             SwitchId former_id, SwitchId switch_id, uint64_t& work_count) {
  const placement::FleetMemory& memory = state.memory();
  std::map<SwitchId, std::vector<const placement::Demand*>> demands_by_former_id;
  for (const placement::Mover& mover : movers) {
    if (!memory.HasLostBlocks(mover.id)) return false;
    demands_by_former_id[state.allocations().Find(mover.id)->former_switch_id()].push_back(
        &mover.demand);
  }
  demands_by_former_id.erase(former_id);
  std::vector<SwitchId> candidate_ids;
  for (const auto& [used_count, id] : memory.accepting_switches()) {
    if (candidate_ids.size() == placement::kMaxAssignedCount) break;
    if (id != switch_id) candidate_ids.push_back(id);
  }
  for (const auto& entry : demands_by_former_id) {
    const placement::StageCounts counts = memory.GetLostCounts(entry.first);
    work_count += candidate_ids.size();
    const auto replacement = std::ranges::find_if(candidate_ids, [&](SwitchId id) {
      return HasRoom(memory, id, counts) &&
             std::ranges::all_of(entry.second, [&](const placement::Demand* demand) {
               return placement::IsEligible(id, memory.switches().at(id), *demand);
             });
    });
    if (replacement == candidate_ids.end()) return false;
    candidate_ids.erase(replacement);
  }
  return true;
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
                             const placement::Demand& demand, placement::Plan plan,
                             bool may_search) {
  if (!record.has_primary() && plan.switch_id == record.former_switch_id()) return plan;
  const std::optional<placement::Plan> kept = KeepRoomForWholeSwitch(state.memory(), record, plan);
  if (kept) plan = *kept;
  if (!may_search || (kept && record.has_primary())) return plan;
  uint64_t work_count = 0;
  std::vector<placement::Mover> others = ListOtherMovers(state, record);
  std::optional<placement::Plan> corrected;
  // The search does not try the former stages, so it must not replace an assignment that has them.
  if (!kept || !CanReplaceOtherSwitches(state, others, record.former_switch_id(), plan.switch_id,
                                        work_count)) {
    corrected = placement::CorrectAssignment(
        state.memory(), {record.id(), record.primary().host().switch_id(), demand}, plan,
        std::move(others), work_count);
  }
  context.work.AddLookups(work_count);
  return std::move(corrected).value_or(std::move(plan));
}

}  // namespace capsule::allocator
