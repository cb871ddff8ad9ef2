#include "scheduling/elastic_reclaim.h"

#include <algorithm>
#include <array>
#include <functional>
#include <set>

#include "base/status.h"
#include "ledger/elastic_tables.h"
#include "placement/stage_fit.h"
#include "scheduling/group_moves.h"

namespace capsule::allocator {
namespace {

using FitCheck = absl::FunctionRef<bool(const placement::FleetMemory&)>;

// Bounds the work of one attempt. The next one continues with the other donors.
constexpr size_t kMaxDonorsPerAttempt = 64;
// The parts of each surplus that may stay, in the order in which they are tried.
constexpr std::array kKeptFractions = {0.97, 0.9, 0.75, 0.5, 0.25, 0.0};

uint64_t CountKeptWords(const Record& record, double kept_fraction) {
  const auto surplus_count = static_cast<double>(CountSurplusWords(record.spec()));
  return CountWords(record.spec().tables()) -
         static_cast<uint64_t>(surplus_count * (1 - kept_fraction));
}

std::vector<uint32_t> CountKeptBlocks(const Record& record, double kept_fraction) {
  return CountArrayBlocks(
      TakeSmallerRowCounts(MakeElasticTables(record.spec(), CountKeptWords(record, kept_fraction)),
                           record.spec().tables()));
}

// Returns a RequestPlanner.
auto WrapPlanner(Planner planner) {
  return [planner](const auto& memory) -> absl::StatusOr<std::vector<placement::Plan>> {
    CAPSULE_ASSIGN_OR_RETURN(placement::Plan plan, planner(memory));
    return std::vector{std::move(plan)};
  };
}

// Chooses the shrinks for the plans of one request, and then starts them.
class Reclaim {
 public:
  // `is_settled`: the plans count on the changes in progress.
  Reclaim(LedgerState& state, const Record& requester, bool is_settled)
      : state_(state), requester_(requester), is_settled_(is_settled) {}

  // Returns false if no shrinks let `planner` succeed.
  bool ChooseShrinks(RequestPlanner planner) {
    absl::StatusOr<std::vector<placement::Plan>> plans;
    state_.VisitTrialMemory({.is_settled = is_settled_, .is_at_minimum = true},
                            [&](const auto& memory) { plans = planner(memory); });
    if (!plans.ok()) return false;
    for (const placement::Plan& plan : *plans) {
      switch_ids_.insert(plan.switch_id);
      if (plan.neighbor_move) switch_ids_.insert(plan.neighbor_move->destination);
    }
    if (plans->size() == 1 || plans->back().neighbor_move) {
      return ChooseShrinksOn(switch_ids_, [&](const auto& memory) { return planner(memory).ok(); });
    }
    // Each shard needs room on one switch only.
    const std::vector<uint32_t> block_counts = CountArrayBlocks(requester_.spec().tables());
    return std::ranges::all_of(switch_ids_, [&](SwitchId id) {
      return ChooseShrinksOn({id}, [&](const placement::FleetMemory& memory) {
        return placement::CanFit(memory.switches().at(id).free_blocks.stage_counts(), block_counts,
                                 {});
      });
    });
  }

  // Returns an allocation to wait for. Absent if the plans need no shrink, and none is in progress
  // on their switches.
  std::optional<AllocationId> StartShrinks() {
    std::optional<AllocationId> blocker_id;
    for (const auto& [record, word_count] : shrinks_) {
      if (IsBusy(*record) || StartElasticShrink(state_, *record, word_count))
        blocker_id = record->id();
    }
    if (blocker_id) return blocker_id;
    for (const SwitchId switch_id : switch_ids_) {
      const std::optional<AllocationId> id = state_.memory().FindPendingRelease(switch_id);
      if (id && IsElastic(state_.allocations().Find(*id)->spec())) return id;
    }
    return std::nullopt;
  }

 private:
  struct Donor {
    uint32_t surplus_count = 0;
    SwitchId switch_id = 0;
    AllocationId id = 0;

    auto operator<=>(const Donor&) const = default;
  };

  // The elastic allocations with surplus blocks on `switch_ids`, and the requester if it has any.
  std::vector<Donor> ListDonors(const std::set<SwitchId>& switch_ids) const {
    std::vector<Donor> donors;
    const auto add_donor = [&](SwitchId switch_id, AllocationId id, const auto& resident) {
      if (const uint32_t count = resident.CountSurplusBlocks(); count > 0)
        donors.push_back({count, switch_id, id});
    };
    for (const SwitchId switch_id : switch_ids) {
      for (const auto& [id, resident] : state_.memory().switches().at(switch_id).residents)
        add_donor(switch_id, id, resident);
    }
    const SwitchId own_id = requester_.primary().host().switch_id();
    if (!switch_ids.contains(own_id) && state_.memory().HasResident(own_id, requester_.id()))
      add_donor(own_id, requester_.id(), state_.memory().CopyResident(own_id, requester_.id()));
    return donors;
  }

  bool FitsAfterShrinks(std::span<const Donor> donors, double kept_fraction, FitCheck fits) {
    MemoryTrial trial{.is_settled = is_settled_};
    for (const auto& [surplus_count, switch_id, id] : donors) {
      trial.layouts.push_back(
          {switch_id, id,
           placement::TruncateLayout(
               state_.memory().switches().at(switch_id).residents.at(id).layout,
               CountKeptBlocks(*state_.allocations().Find(id), kept_fraction))});
    }
    bool has_room = false;
    state_.VisitTrialMemory(std::move(trial), [&](const auto& memory) { has_room = fits(memory); });
    return has_room;
  }

  // Chooses the smallest shrinks on `switch_ids` that satisfy `fits`. Returns false if none does.
  bool ChooseShrinksOn(const std::set<SwitchId>& switch_ids, FitCheck fits) {
    if (shrinks_.size() >= kMaxDonorsPerAttempt || FitsAfterShrinks({}, 1, fits)) return true;
    std::vector<Donor> donors = ListDonors(switch_ids);
    const bool has_more_donors = donors.size() > kMaxDonorsPerAttempt;
    std::ranges::sort(donors, std::greater());
    if (has_more_donors) donors.resize(kMaxDonorsPerAttempt);
    const auto* const fraction = std::ranges::find_if(kKeptFractions, [&](double kept_fraction) {
      return FitsAfterShrinks(donors, kept_fraction, fits);
    });
    if (fraction == kKeptFractions.end() && !has_more_donors) return false;
    const double kept_fraction = fraction == kKeptFractions.end() ? 0 : *fraction;
    for (const Donor& donor : donors) {
      const RecordPointer record = state_.allocations().Find(donor.id);
      if (CountKeptBlocks(*record, kept_fraction) != CountArrayBlocks(record->spec().tables()))
        shrinks_.emplace_back(record, CountKeptWords(*record, kept_fraction));
    }
    return true;
  }

  LedgerState& state_;
  const Record& requester_;
  const bool is_settled_;
  // Those on which the plans need room.
  std::set<SwitchId> switch_ids_;
  // Each with the words that it keeps.
  std::vector<std::pair<RecordPointer, uint64_t>> shrinks_;
};

}  // namespace

bool StartElasticShrink(LedgerState& state, Record record, uint64_t word_count) {
  const Tables tables =
      TakeSmallerRowCounts(MakeElasticTables(record.spec(), word_count), record.spec().tables());
  if (!HasMoreRows(record.spec().tables(), tables)) return false;
  if (record.has_primary()) {
    BeginShrink(state, record, tables);
    // No request waits for the evicted keys.
    record.clear_operation();
  } else {
    *record.mutable_spec()->mutable_tables() = tables;
  }
  state.StoreAllocation(std::move(record));
  return true;
}

std::optional<AllocationId> ReclaimForPlans(LedgerState& state, const Record& requester,
                                            RequestPlanner planner) {
  if (state.allocations().elastic_ids().empty()) return std::nullopt;
  // If the changes in progress make enough room, the request has already waited for them in vain.
  for (const bool is_settled : {true, false}) {
    Reclaim reclaim(state, requester, is_settled);
    if (!reclaim.ChooseShrinks(planner)) break;
    if (const std::optional<AllocationId> blocker_id = reclaim.StartShrinks()) return blocker_id;
  }
  return std::nullopt;
}

std::optional<AllocationId> ReclaimElasticMemory(LedgerState& state, const Record& requester,
                                                 Planner planner) {
  return ReclaimForPlans(state, requester, WrapPlanner(planner));
}

bool ReclaimForRelocation(LedgerState& state, const Record& record,
                          const placement::Demand& demand) {
  if (!record.has_primary()) {
    // It has no keys to drop.
    if (IsElastic(record.spec()) && StartElasticShrink(state, record, 0)) return true;
    if (!CheckLostMembersAllowRack(state, record).ok()) return false;
  }
  const auto planner = [&](const placement::FleetMemory& memory) {
    return record.has_primary() ? PlanMoveOf(memory, record, demand.racks, std::nullopt)
                                : placement::PlanCreate(memory, demand);
  };
  // A later attempt finds the room that the changes in progress make, so it needs no shrink.
  Reclaim reclaim(state, record, /*is_settled=*/true);
  return !state.allocations().elastic_ids().empty() &&
         reclaim.ChooseShrinks(WrapPlanner(planner)) && reclaim.StartShrinks();
}

bool ShrinkForFurtherMoves(LedgerState& state, const Record& record) {
  if (CountSurplusWords(record.spec()) == 0) return false;
  absl::StatusOr<placement::Demand> demand = MakeDemand(state, record, record.spec().tables());
  const auto can_evict = [&](double kept_fraction) {
    demand->block_counts = CountKeptBlocks(record, kept_fraction);
    return placement::PlanEviction(state.memory(), *demand).has_value();
  };
  if (demand.ok() && can_evict(0)) {
    const double kept_fraction = *std::ranges::find_if(kKeptFractions, can_evict);
    return StartElasticShrink(state, record, CountKeptWords(record, kept_fraction));
  }
  return CanMoveMembersAtMinimum(state, record) && StartElasticShrink(state, record, 0);
}

}  // namespace capsule::allocator
