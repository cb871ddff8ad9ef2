#include <map>

#include "base/check.h"
#include "placement/allocators.h"
#include "placement/room_planner.h"
#include "placement/stage_fit.h"

namespace capsule::placement {
namespace {

class BlockMapAllocator final : public Allocator {
 public:
  BlockMapAllocator(uint32_t switch_count, Demand settings, bool may_move_neighbor,
                    RefusalObserver on_refusal)
      : settings_(std::move(settings)),
        may_move_neighbor_(may_move_neighbor),
        on_refusal_(std::move(on_refusal)) {
    for (SwitchId id = 0; id < switch_count; ++id) memory_.SetSwitch(id, 0, true);
  }

  Outcome SetSize(AllocationId id, const std::vector<uint32_t>& block_counts) override {
    Demand demand = settings_;
    demand.block_counts = block_counts;
    Outcome outcome;
    auto plan = PlanRequest(id, demand);
    if (!plan.ok()) {
      const std::optional<RoomPlan> room = PlanRoom(memory_, MakeGoal(id, demand)).plan;
      if (!room) {
        if (on_refusal_) on_refusal_(memory_, id, block_counts);
        return outcome;
      }
      const Step& move = room->moves.at(0);
      const FreeBlocks& free_blocks = memory_.switches().at(move.switch_id).free_blocks;
      outcome.moved_neighbor_count = 1;
      outcome.copied_block_count = Install(move.allocation_id, move.switch_id,
                                           FitLayout(free_blocks, move.block_counts, {}).value());
      plan = PlanRequest(id, demand);
      CAPSULE_CHECK(plan.ok(), "allocation {} does not fit after its neighbor moved", id);
    }
    outcome.granted = true;
    outcome.requester_moved = hosts_.contains(id) && hosts_.at(id) != plan->switch_id;
    outcome.copied_block_count += Install(id, plan->switch_id, plan->layout);
    return outcome;
  }

  void Remove(AllocationId id) override {
    memory_.RemoveResident(hosts_.at(id), id);
    hosts_.erase(id);
  }

  uint64_t Consolidate(const ConsolidationPolicy& policy) override {
    memory_.SetSpareCount(ChooseSpareCount(memory_, policy));
    const std::optional<Move> move = PlanConsolidation(memory_, policy);
    return move ? Install(move->allocation_id, move->destination, move->layout) : 0;
  }

 private:
  absl::StatusOr<Plan> PlanRequest(AllocationId id, const Demand& demand) const {
    return hosts_.contains(id) ? PlanResize(memory_, hosts_.at(id), id, demand)
                               : PlanCreate(memory_, demand);
  }

  Goal MakeGoal(AllocationId id, const Demand& demand) const {
    Goal goal{.demand = demand, .max_move_count = may_move_neighbor_ ? 1U : 0U};
    if (hosts_.contains(id)) {
      goal.requester = {hosts_.at(id), id};
      goal.in_place_block_counts = demand.block_counts;
    }
    return goal;
  }

  // Returns the number of blocks whose contents must be copied.
  uint64_t Install(AllocationId id, SwitchId host, const BlockLayout& layout) {
    uint64_t copied_block_count = 0;
    if (hosts_.contains(id)) {
      const BlockLayout& before = memory_.switches().at(hosts_.at(id)).residents.at(id).layout;
      for (size_t array = 0; array < layout.size(); ++array) {
        const size_t kept_count = std::min(before[array].size(), layout[array].size());
        for (size_t index = 0; index < kept_count; ++index) {
          const bool stays = hosts_.at(id) == host && before[array][index] == layout[array][index];
          copied_block_count += stays ? 0 : 1;
        }
      }
      Remove(id);
    }
    Resident resident;
    resident.layout = layout;
    resident.movable = true;
    memory_.SetResident(host, id, std::move(resident));
    hosts_[id] = host;
    return copied_block_count;
  }

  const Demand settings_;
  const bool may_move_neighbor_;
  const RefusalObserver on_refusal_;
  FleetMemory memory_;
  std::map<AllocationId, SwitchId> hosts_;
};

}  // namespace

std::unique_ptr<Allocator> MakeBlockMapAllocator(uint32_t switch_count,
                                                 uint32_t spread_min_free_blocks,
                                                 bool may_move_neighbor,
                                                 RefusalObserver on_refusal) {
  Demand settings;
  settings.spread_min_free_blocks = spread_min_free_blocks;
  return std::make_unique<BlockMapAllocator>(switch_count, settings, may_move_neighbor,
                                             std::move(on_refusal));
}

}  // namespace capsule::placement
