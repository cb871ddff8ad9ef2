#include "scheduling/elastic_reclaim.h"

#include <algorithm>
#include <array>

#include "scheduling/elastic_shares.h"

namespace capsule::allocator {
namespace {

using ReclaimPlanner =
    absl::FunctionRef<absl::StatusOr<placement::Plan>(const placement::FleetMemory&)>;

// The first search covers this many switches, and each further one this many times more.
constexpr size_t kReclaimBatchFactor = 16;
// The parts of each surplus that may stay, in the order in which they are tried.
constexpr std::array kKeptFractions = {0.97, 0.9, 0.75, 0.5, 0.25};

struct Donor {
  uint64_t CountKeptWords(double kept_fraction) const {
    const auto surplus_count = static_cast<double>(CountSurplusWords(record->spec()));
    return CountWords(record->spec().tables()) -
           static_cast<uint64_t>(surplus_count * (1 - kept_fraction));
  }

  SwitchId switch_id = 0;
  RecordPointer record;
};

// The switch of `requester`, and then the emptiest.
std::vector<SwitchId> ListDonorSwitches(const LedgerState& state, const Record& requester) {
  const auto& elastic_ids = state.allocations().elastic_ids();
  const SwitchId own_id = requester.primary().host().switch_id();
  std::vector<SwitchId> ids;
  if (elastic_ids.contains(own_id)) ids.push_back(own_id);
  for (const auto& [used_count, id] : state.memory().accepting_switches()) {
    if (id != own_id && elastic_ids.contains(id)) ids.push_back(id);
  }
  return ids;
}

void AppendDonors(const LedgerState& state, SwitchId switch_id, std::vector<Donor>& donors) {
  for (const AllocationId id : state.allocations().elastic_ids().at(switch_id)) {
    RecordPointer record = state.allocations().Find(id);
    if (CountSurplusWords(record->spec()) > 0 && state.memory().HasResident(switch_id, id)) {
      donors.push_back({switch_id, std::move(record)});
    }
  }
}

// The plan once `donors` have shrunk and the changes in progress have ended.
absl::StatusOr<placement::Plan> PlanAfterShrinks(LedgerState& state, std::span<const Donor> donors,
                                                 double kept_fraction, ReclaimPlanner planner) {
  std::vector<LedgerState::TrialLayout> layouts;
  for (const Donor& donor : donors) {
    const Record& record = *donor.record;
    const auto& resident = state.memory().switches().at(donor.switch_id).residents.at(record.id());
    const Tables tables = MakeElasticTables(record.spec(), donor.CountKeptWords(kept_fraction));
    layouts.push_back({donor.switch_id, record.id(), TruncateLayout(resident.layout, tables)});
  }
  absl::StatusOr<placement::Plan> plan;
  state.VisitSettledMemory(std::move(layouts), [&](const auto& memory) { plan = planner(memory); });
  return plan;
}

// Shrinks those of `donors` that `plan` needs, by as little as `planner` allows.
std::optional<AllocationId> ShrinkDonors(LedgerState& state, std::vector<Donor> donors,
                                         const placement::Plan& plan, AllocationId requester_id,
                                         ReclaimPlanner planner) {
  std::erase_if(donors, [&](const Donor& donor) {
    return donor.switch_id != plan.switch_id && donor.record->id() != requester_id &&
           !(plan.neighbor_move && donor.switch_id == plan.neighbor_move->destination);
  });
  const auto* const fraction = std::ranges::find_if(kKeptFractions, [&](double kept_fraction) {
    return PlanAfterShrinks(state, donors, kept_fraction, planner).ok();
  });
  const double kept_fraction = fraction == kKeptFractions.end() ? 0 : *fraction;
  std::optional<AllocationId> blocker_id;
  for (const Donor& donor : donors) {
    if (IsBusy(*donor.record) ||
        StartElasticShrink(state, *donor.record, donor.CountKeptWords(kept_fraction))) {
      blocker_id = donor.record->id();
    }
  }
  return blocker_id;
}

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

std::optional<AllocationId> ReclaimElasticMemory(LedgerState& state, const Record& requester,
                                                 ReclaimPlanner planner) {
  if (state.allocations().elastic_ids().empty()) return std::nullopt;
  const std::vector<SwitchId> switch_ids = ListDonorSwitches(state, requester);
  std::vector<Donor> donors;
  for (size_t index = 0, end = kReclaimBatchFactor; index < switch_ids.size();
       end *= kReclaimBatchFactor) {
    for (; index < std::min(end, switch_ids.size()); ++index) {
      AppendDonors(state, switch_ids[index], donors);
    }
    if (donors.empty()) continue;
    const absl::StatusOr<placement::Plan> plan = PlanAfterShrinks(state, donors, 0, planner);
    if (plan.ok()) return ShrinkDonors(state, std::move(donors), *plan, requester.id(), planner);
  }
  return std::nullopt;
}

bool ReclaimForRelocation(LedgerState& state, const Record& record,
                          const placement::Demand& demand) {
  if (state.allocations().elastic_ids().empty() && !IsElastic(record.spec())) return false;
  if (IsElastic(record.spec()) && StartElasticShrink(state, record, 0)) return true;
  const auto planner = [&](const placement::FleetMemory& memory) {
    return placement::PlanCreate(memory, demand);
  };
  // Earlier shrinks may be enough.
  if (const auto plan = PlanAfterShrinks(state, {}, 0, planner); plan.ok()) {
    const std::optional<AllocationId> id = state.memory().FindPendingRelease(plan->switch_id);
    return id && IsElastic(state.allocations().Find(*id)->spec());
  }
  return ReclaimElasticMemory(state, record, planner).has_value();
}

}  // namespace capsule::allocator
