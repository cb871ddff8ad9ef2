#include "placement/room_planner.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "placement/displacement.h"
#include "placement/stage_fit.h"
#include "placement/switch_choice.h"

namespace capsule::placement {
namespace {

// Listing the displacements may take this much work, and choosing among them as much again.
constexpr uint64_t kMaxShortSearchWork = 2000;
constexpr uint64_t kMaxLongSearchWork = 8000;
// No search for moves goes on beyond this work of one PlanRoom.
constexpr uint64_t kMaxTotalWork = 24'000;
// How many more switches than shards are compared for a series of moves.
constexpr size_t kSpareTargetCount = 7;
// A move costs as much as copying this many more blocks.
constexpr uint32_t kMoveOverheadBlocks = 16;

struct Option {
  // Blocks that are copied or, without a move, that elastic allocations lose.
  uint32_t cost = 0;
  const Target* target = nullptr;
  Displacement displacement = {};
};

bool IsAllowedElsewhere(const Goal& goal, SwitchId id, const SwitchMemory& host) {
  return !(goal.demand.block_counts.empty() && goal.interim_block_counts.empty()) &&
         goal.demand.racks.Accepts(host.rack) && goal.demand.switch_id.value_or(id) == id &&
         !(goal.requester && goal.requester->switch_id == id);
}

// The search for one goal in one trial state.
class Search {
 public:
  Search(const FleetMemory& memory, const Goal& goal, const TrialOptions& options, SearchWork& work)
      : goal_(goal), work_(work), trial_(memory, options, work) {
    if (!goal.in_place_block_counts.empty()) {
      const SwitchId own_id = goal.requester->switch_id;
      targets_[GetTargetGroup(memory.switches().at(own_id))].emplace_back(
          trial_, goal, own_switch_.emplace(memory, own_id, options));
    }
    for (TrialSwitch* host : trial_.switches()) {
      if (IsAllowedElsewhere(goal, host->id(), host->memory()))
        targets_[GetTargetGroup(host->memory())].emplace_back(trial_, goal, *host);
    }
  }

  // After a success the trial state has the plan's steps, so there is no further call.
  std::optional<RoomPlan> FindPlan(uint32_t max_move_count, uint64_t max_work) {
    max_move_count_ = max_move_count;
    std::vector<std::vector<Option>> options_by_group;
    StartWorkLimit(max_work);
    for (const auto& [group, targets] : targets_) {
      std::vector<Option> options = ListOptions(targets);
      if (HasEnoughSwitches(options)) options_by_group.push_back(std::move(options));
    }
    std::ranges::stable_sort(options_by_group, {}, [&](const std::vector<Option>& options) {
      return GetRank(options[goal_.shard_count - 1]);
    });
    StartWorkLimit(max_work);
    for (const bool backtracks : {false, true}) {
      for (const std::vector<Option>& options : options_by_group) {
        if (ChooseOptions(options, 0, backtracks)) return std::move(plan_);
      }
      if (max_move_count <= 1) break;
    }
    return std::nullopt;
  }

  bool has_avoided_risk() const { return trial_.has_avoided_risk(); }

 private:
  static std::pair<bool, uint32_t> GetRank(const Option& option) {
    return {!option.displacement.empty(), option.cost};
  }

  // All shards are in one group.
  uint32_t GetTargetGroup(const SwitchMemory& host) const {
    return goal_.shares_rack ? host.rack : 0;
  }
  // No two shards have the same key.
  uint32_t GetExclusionKey(const Target& target) const {
    const TrialSwitch& host = target.host();
    return goal_.needs_distinct_racks ? host.memory().rack : host.id();
  }

  void StartWorkLimit(uint64_t max_work) {
    work_.limit = std::min(kMaxTotalWork, work_.count + max_work);
  }

  static Option MakeOption(const Target& target, Displacement displacement) {
    Option option{target.is_in_place() ? 0 : target.needed_count(), &target,
                  std::move(displacement)};
    for (const Neighbor& neighbor : option.displacement)
      option.cost += neighbor.block_count + kMoveOverheadBlocks;
    return option;
  }

  // The cheapest first.
  std::vector<Option> ListOptions(const std::vector<Target>& targets) {
    std::vector<Option> options;
    std::set<uint32_t> displacing_keys;
    const bool may_move =
        max_move_count_ > 0 &&
        (targets.front().is_in_place() ||
         trial_.total_room_count() >= uint64_t{goal_.shard_count} * targets.front().needed_count());
    for (const Target& target : targets) {
      // Such a goal needs a layout for each switch that may have room.
      if (!goal_.interim_block_counts.empty() && !options.empty() && work_.IsOver()) break;
      if (target.HasRoom()) {
        const uint32_t free_count = SumCounts(target.host().GetRoom(0));
        const uint32_t missing_count =
            target.needed_count() - std::min(target.needed_count(), free_count);
        options.push_back({target.HasRoom(0) ? 0 : 1 + missing_count, &target});
      } else if (may_move && !work_.IsOver() &&
                 (max_move_count_ == 1 ||
                  displacing_keys.size() < goal_.shard_count + kSpareTargetCount)) {
        for (Displacement& displacement :
             max_move_count_ == 1 ? target.ListSingleDisplacements() : target.ListDisplacements()) {
          if (displacement.size() > max_move_count_) continue;
          options.push_back(MakeOption(target, std::move(displacement)));
          displacing_keys.insert(GetExclusionKey(target));
        }
      }
    }
    // Of equal ones, that with the most free blocks leaves an elastic requester the most.
    std::ranges::stable_sort(options, {}, [&](const Option& option) {
      const bool shrinks = trial_.options().may_shrink && !goal_.min_block_counts.empty();
      return std::pair(
          GetRank(option),
          shrinks ? kBlocksPerSwitch - SumCounts(option.target->host().GetRoom(0)) : 0);
    });
    return options;
  }

  bool HasEnoughSwitches(const std::vector<Option>& options) const {
    std::set<uint32_t> keys;
    size_t move_count = 0;
    for (const Option& option : options) {
      if (keys.insert(GetExclusionKey(*option.target)).second && !option.displacement.empty())
        ++move_count;
      if (keys.size() == goal_.shard_count) return move_count <= max_move_count_;
    }
    return false;
  }

  // Chooses one of `options` for each shard that has none, and then the destinations.
  bool ChooseOptions(std::span<const Option> options, size_t move_count, bool backtracks) {
    if (chosen_.size() == goal_.shard_count) return CompletePlan(backtracks);
    const size_t missing_count = goal_.shard_count - chosen_.size();
    for (size_t index = 0; index + missing_count <= options.size(); ++index) {
      const Option& option = options[index];
      const size_t new_move_count = move_count + option.displacement.size();
      if (new_move_count > 0 && work_.IsOver()) return false;
      ++work_.count;
      const auto is_excluded = [&](const Option* other) {
        return GetExclusionKey(*other->target) == GetExclusionKey(*option.target);
      };
      if (new_move_count > max_move_count_ || std::ranges::any_of(chosen_, is_excluded)) continue;
      chosen_.push_back(&option);
      const bool has_plan = ChooseOptions(options.subspan(index + 1), new_move_count, backtracks);
      chosen_.pop_back();
      if (has_plan) return true;
      if (work_.IsOver()) return false;
    }
    return false;
  }

  bool CompletePlan(bool backtracks) {
    std::vector<TrialSwitch> originals;
    std::vector<Mover> movers;
    plan_ = {.moves = {}, .placements = {}, .needs_shrinks = trial_.options().may_shrink};
    for (const Option* option : chosen_) {
      const SwitchId switch_id = originals.emplace_back(option->target->host()).id();
      plan_.placements.push_back(option->target->TakeRoom(option->displacement));
      for (const Neighbor& neighbor : option->displacement)
        movers.push_back(MakeMover(trial_, switch_id, neighbor));
    }
    work_.count += 4 * chosen_.size() + movers.size();
    if (auto moves = trial_.AssignMovers(movers, backtracks)) {
      plan_.moves = *std::move(moves);
      return true;
    }
    for (size_t index = 0; index < chosen_.size(); ++index)
      chosen_[index]->target->host() = originals[index];
    return false;
  }

  const Goal& goal_;
  SearchWork& work_;
  TrialMemory trial_;
  // It may accept no placements, and it receives no mover.
  std::optional<TrialSwitch> own_switch_;
  // By GetTargetGroup. The requester's own switch is first, and then those with the most room.
  std::map<uint32_t, std::vector<Target>> targets_;
  uint32_t max_move_count_ = 0;
  std::vector<const Option*> chosen_;
  RoomPlan plan_;
};

std::optional<AllocationId> FindBlockingChange(const FleetMemory& memory, const RoomPlan& plan) {
  const auto find_release = [&](const Step& step) {
    const StageCounts& free_counts =
        memory.switches().at(step.switch_id).free_blocks.stage_counts();
    return HasAtLeast(free_counts, step.stage_counts) ? std::nullopt
                                                      : memory.FindPendingRelease(step.switch_id);
  };
  for (const Step& move : plan.moves) {
    if (!memory.switches().at(move.source).residents.at(move.allocation_id).movable)
      return move.allocation_id;
    if (const auto id = find_release(move)) return id;
  }
  for (const Step& placement : plan.placements) {
    if (const auto id = find_release(placement)) return id;
  }
  return std::nullopt;
}

// The searches of one PlanRoom.
class Decider {
 public:
  Decider(const FleetMemory& memory, const Goal& goal)
      : memory_(memory), goal_(goal), may_shrink_(goal.may_shrink && HasSurplus()) {}

  RoomDecision Decide() {
    RoomDecision decision = ComparePlans();
    if (!decision.plan && !decision.blocker_id && has_avoided_risk_) {
      avoids_risks_ = false;
      decision = ComparePlans();
    }
    decision.awaits_reservations =
        !decision.plan && !decision.blocker_id && goal_.may_await_reservations &&
        memory_.has_reservations() &&
        (goal_.may_await_series ? FindPlan(Outlook::kUnreserved, may_shrink_, {0, 1, UINT32_MAX})
                                : FindPlan(Outlook::kOnlySeriesReserved, may_shrink_, {0, 1}));
    decision.work_count = work_.count;
    return decision;
  }

 private:
  bool HasSurplus() const {
    return !goal_.min_block_counts.empty() ||
           std::ranges::any_of(memory_.switches(), [](const auto& entry) {
             return SumCounts(entry.second.surplus_counts) > 0;
           });
  }

  RoomDecision ComparePlans() {
    if (auto plan = FindPlan(Outlook::kCurrent, false, {0, 1})) return {std::move(plan)};
    if (const auto id = FindBlocker(false)) return {.blocker_id = id};
    if (may_shrink_) {
      if (auto plan = FindPlan(Outlook::kCurrent, true, {0, 1})) return {std::move(plan)};
      if (const auto id = FindBlocker(true)) return {.blocker_id = id};
    }
    if (goal_.max_move_count <= 1) return {};
    auto plan = FindPlan(Outlook::kCurrent, false, {goal_.max_move_count});
    if (!plan && may_shrink_) plan = FindPlan(Outlook::kCurrent, true, {goal_.max_move_count});
    return {std::move(plan)};
  }

  std::optional<AllocationId> FindBlocker(bool may_shrink) {
    if (!goal_.may_await_changes || !memory_.HasUnsettledResidents()) return std::nullopt;
    const std::optional<RoomPlan> plan = FindPlan(Outlook::kSettled, may_shrink, {0, 1});
    return plan ? FindBlockingChange(memory_, *plan) : std::nullopt;
  }

  // With the first of `move_counts` that has one, as its limit.
  std::optional<RoomPlan> FindPlan(Outlook outlook, bool may_shrink,
                                   std::initializer_list<uint32_t> move_counts) {
    Search search(memory_, goal_, {outlook, may_shrink, avoids_risks_}, work_);
    for (const uint32_t move_count : move_counts) {
      if (move_count > goal_.max_move_count) break;
      // The last search for a series gets most of the work. It also finds one that needs no shrink.
      const bool is_long = move_count > 1 && may_shrink == may_shrink_;
      if (auto plan =
              search.FindPlan(move_count, is_long ? kMaxLongSearchWork : kMaxShortSearchWork))
        return plan;
    }
    has_avoided_risk_ |= search.has_avoided_risk();
    return std::nullopt;
  }

  const FleetMemory& memory_;
  const Goal& goal_;
  const bool may_shrink_;
  SearchWork work_;
  bool avoids_risks_ = true;
  bool has_avoided_risk_ = false;
};

}  // namespace

RoomDecision PlanRoom(const FleetMemory& memory, const Goal& goal) {
  return Decider(memory, goal).Decide();
}

bool FitsEmptySpares(const FleetMemory& memory, const Goal& goal, uint32_t spare_count) {
  const auto is_allowed = [&](const SwitchFullness& spare) {
    return IsEligible(spare.second, memory.switches().at(spare.second), goal.demand);
  };
  const auto& block_counts =
      goal.in_place_block_counts.empty() ? goal.demand.block_counts : goal.in_place_block_counts;
  return std::ranges::count_if(memory.accepting_switches() | std::views::take(spare_count),
                               is_allowed) >= goal.shard_count &&
         CanFit(FreeBlocks().stage_counts(), block_counts, {});
}

bool CanUsePlacement(const FleetMemory& memory, const Goal& goal, const Step& placement) {
  const SwitchMemory& host = memory.switches().at(placement.switch_id);
  if (goal.requester && goal.requester->switch_id == placement.switch_id) {
    if (goal.in_place_block_counts.empty()) return false;
    const Resident& requester = host.residents.at(goal.requester->allocation_id);
    return CanFit(AddCounts(placement.stage_counts, CountOwnFreedBlocks(requester, goal)),
                  goal.in_place_block_counts, requester.layout);
  }
  if (!IsAllowedElsewhere(goal, placement.switch_id, host)) return false;
  if (placement.interim_stage_counts) {
    return FitResizeAfterMove(goal, placement.stage_counts, *placement.interim_stage_counts)
        .has_value();
  }
  return !goal.demand.block_counts.empty() &&
         CanFit(placement.stage_counts,
                goal.min_block_counts.empty() ? goal.demand.block_counts : goal.min_block_counts,
                {});
}

}  // namespace capsule::placement
