#include "scheduling/group_moves.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "ledger/elastic_tables.h"
#include "placement/stage_fit.h"
#include "scheduling/placer.h"

namespace capsule::allocator {
namespace {

using GroupKind = AllocationIndex::GroupKind;

// The records of a proto::MoveGroup must fit one transaction, with their destinations. The margin
// is for the keys, the head, the rest of each move, and a new policy of the tenant.
constexpr size_t kMaxMoveGroupBytes = size_t{1400} << 10;
static_assert(kMaxMoveGroupBytes + kMaxMoveGroupSize * 2048 < store::kMaxTransactionBytes);
static_assert(kMaxMoveGroupSize <= kMaxTransactionKeys);

// One event places at most this many lost members of a group.
constexpr size_t kMaxPlacedMemberCount = 256;
// A large group tries only the emptiest racks: as many as take this many plans, and at least two.
constexpr size_t kMaxTrialPlanCount = 65'536;
// Scanning this many switches costs as much as the lookup of a record.
constexpr size_t kScannedSwitchesPerLookup = 8;
// Copying a switch, or planning a member, costs as much as this many lookups.
constexpr size_t kLookupsPerTrialStep = 8;

// kTrialAtMinimum starts nothing, and plans the elastic members on draining switches at their
// minimum.
enum class GroupAction : uint8_t { kStart, kTrialAtMinimum };

struct Member {
  RecordPointer record;
  placement::Demand demand;
  uint32_t block_count = 0;
  // Absent if it stays on its switch, or returns to its reserved blocks.
  std::optional<placement::Plan> plan = std::nullopt;
};

const AllocationIndex::Group& GetAffinityIndex(const LedgerState& state, const Record& record) {
  return state.allocations().GetGroup(record.tenant().id(), GroupKind::kAffinity,
                                      record.spec().racks().affinity_group());
}

// Absent if no member of `group` has a switch.
std::optional<uint32_t> FindRack(const LedgerState& state, const AllocationIndex::Group& group) {
  if (group.placed_ids.empty()) return std::nullopt;
  return state.allocations().Find(*group.placed_ids.begin())->primary().rack();
}

bool CanAffinityGroupMoveTo(const LedgerState& state, const Record& record, uint32_t rack) {
  return FindRack(state, GetAffinityIndex(state, record)).value_or(rack) != rack;
}

// The rack in which `record` needs no free blocks: it stays on its switch, or has reserved blocks.
std::optional<uint32_t> FindRackOfOwnBlocks(const placement::FleetMemory& memory,
                                            const Record& record) {
  const placement::SwitchMemory* host = memory.switches().Find(record.primary().host().switch_id());
  if (record.has_primary() && host != nullptr && host->accepts_placements)
    return record.primary().rack();
  return FindReservedRack(memory, record);
}

// `record` and the rest of its affinity group, largest first.
std::vector<Member> ListMembers(const LedgerState& state, const Record& record,
                                GroupAction action) {
  AllocationIdSet ids = GetAffinityGroup(state, record);
  ids.insert(record.id());
  std::vector<Member> members;
  for (const AllocationId id : ids) {
    const RecordPointer member = state.allocations().Find(id);
    const proto::AllocationSpec& spec = member->spec();
    const bool shrinks = action == GroupAction::kTrialAtMinimum && IsElastic(spec) &&
                         state.draining_switch_ids().contains(member->primary().host().switch_id());
    const Tables tables = shrinks ? MakeElasticTables(spec, 0) : spec.tables();
    placement::Demand demand = MakeDemandWithoutAffinity(state, *member, tables);
    const uint32_t block_count = placement::SumCounts(demand.block_counts);
    members.push_back({member, std::move(demand), block_count});
  }
  std::ranges::stable_sort(members, std::greater<>(), &Member::block_count);
  return members;
}

// Sets the plan of each member. Returns false unless all fit in `rack`.
bool PlanInRack(const placement::FleetMemory& memory, std::vector<Member>& members, uint32_t rack,
                WorkMeter& work) {
  const auto accepts_rack = [&](const Member& member) { return member.demand.racks.Accepts(rack); };
  if (!std::ranges::all_of(members, accepts_rack)) return false;
  placement::FleetMemory scratch = memory.CopyRack(rack);
  work.AddLookups(memory.switches().size() / kScannedSwitchesPerLookup +
                  scratch.switches().size() * kLookupsPerTrialStep);
  for (Member& member : members) {
    member.plan.reset();
    if (FindRackOfOwnBlocks(memory, *member.record) == rack) continue;
    work.AddLookups(kLookupsPerTrialStep);
    placement::Demand demand = member.demand;
    demand.racks.allowed = {rack};
    absl::StatusOr<placement::Plan> plan = placement::PlanCreate(scratch, demand);
    if (!plan.ok()) return false;
    placement::Resident resident;
    resident.layout = plan->layout;
    resident.racks = demand.racks;
    scratch.SetResident(plan->switch_id, member.record->id(), std::move(resident));
    member.plan = *std::move(plan);
  }
  return true;
}

bool HasBusyMember(const std::vector<Member>& members) {
  return std::ranges::any_of(members, [](const Member& member) {
    return member.record->has_primary() && IsBusy(*member.record);
  });
}

absl::Status MakeNoRoomError() {
  return absl::ResourceExhaustedError("no switch has room for the affinity group");
}

// The rack that the members with a switch can leave as a proto::MoveGroup.
absl::StatusOr<uint32_t> FindSourceRack(const LedgerState& state,
                                        const std::vector<Member>& members) {
  const proto::Residency* source = nullptr;
  std::set<SwitchId> source_ids;
  std::set<AllocationId> shard_set_ids;
  size_t move_count = 0;
  size_t byte_count = 0;
  for (const Member& member : members) {
    if (!member.record->has_primary()) continue;
    const proto::Residency& primary = member.record->primary();
    if (!state.IsLive(primary))
      return absl::FailedPreconditionError("a switch of its affinity group has failed");
    const AllocationId set_id = GetShardSetId(*member.record);
    if (set_id != 0 && !shard_set_ids.insert(set_id).second)
      return absl::FailedPreconditionError("its affinity group has shards, which share no switch");
    source = &primary;
    source_ids.insert(primary.host().switch_id());
    byte_count += member.record->ByteSizeLong() + primary.ByteSizeLong();
    ++move_count;
  }
  for (const SwitchId id : source_ids) {
    // Release 0.2.1 seals no member until it is the source of every move of the group.
    if (source_ids.size() == 1 || !IsDrainOnly(*state.FindSwitch(id))) continue;
    return MakeError(
        absl::StatusCode::kFailedPrecondition,
        "its affinity group is on several switches, and switch {} runs an earlier release", id);
  }
  if (byte_count > kMaxMoveGroupBytes) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "the records of its affinity group would have over {} bytes",
                     kMaxMoveGroupBytes);
  }
  if (move_count < 2) return MakeNoRoomError();
  return source->rack();
}

void StoreMoveGroup(LedgerState& state, const std::vector<Member>& members) {
  std::vector<Record> records;
  for (const auto& [record, demand, block_count, plan] : members) {
    if (!plan || !record->has_primary()) continue;
    BeginMove(state, records.emplace_back(*record), plan->switch_id, record->spec().tables(),
              plan->layout);
  }
  for (Record& record : records) {
    proto::MoveGroup& group = *record.mutable_move()->mutable_group();
    group.set_allocation_id(records.front().id());
    group.set_move_version(records.front().move().version());
    group.set_move_count(records.size());
  }
  state.StoreAllocations(std::move(records));
}

DeferredPlans StartPlans(LedgerState& state, const std::vector<Member>& members, uint32_t rack) {
  if (HasBusyMember(members)) return {};
  DeferredPlans deferred_plans;
  size_t placed_count = 0;
  // The lost members follow once that move has ended.
  const bool changes_rack = std::ranges::any_of(members, [&](const Member& member) {
    return member.record->has_primary() && member.record->primary().rack() != rack;
  });
  for (const auto& [record, demand, block_count, plan] : members) {
    if (plan && record->has_primary()) {
      StartMove(state, *record, plan->switch_id, record->spec().tables(), plan->layout);
    } else if (plan && !changes_rack && AwaitsPlacement(*record) &&
               !state.IsEpochTooEarly(*record, record->epoch())) {
      if (++placed_count > kMaxPlacedMemberCount) {
        deferred_plans.emplace(record->id(), *plan);
        continue;
      }
      Record next = *record;
      AssignPrimary(state, next, *plan);
      state.StoreAllocation(std::move(next));
    }
  }
  return deferred_plans;
}

// The racks that `members` may get and that have enough free blocks for them, best first.
std::vector<uint32_t> ListCandidateRacks(const LedgerState& state,
                                         const std::vector<Member>& members) {
  const placement::FleetMemory& memory = state.memory();
  state.work().AddLookups(memory.switches().size() / kScannedSwitchesPerLookup);
  std::vector<uint32_t> racks;
  for (const Member& member : members) {
    if (member.record->has_primary()) racks.push_back(member.record->primary().rack());
  }
  const bool is_rack_fixed = racks.size() > 1;
  if (is_rack_fixed) {
    racks.erase(racks.begin() + 1, racks.end());
  } else if (const auto plan = placement::PlanCreate(memory, members.front().demand); plan.ok()) {
    // The planner's choice for the largest member comes first, which spreads the groups.
    racks.push_back(memory.switches().at(plan->switch_id).rack);
  }
  std::map<uint32_t, uint64_t> usable_counts;
  for (const uint32_t rack : racks) usable_counts[rack] = 0;
  for (const SwitchId switch_id : memory.ListDestinations()) {
    const placement::SwitchMemory& host = memory.switches().at(switch_id);
    if (!is_rack_fixed && !usable_counts.contains(host.rack)) racks.push_back(host.rack);
    usable_counts[host.rack] += host.free_blocks.total_count();
  }
  uint64_t needed_count = 0;
  for (const Member& member : members) {
    needed_count += member.block_count;
    if (const std::optional<uint32_t> rack = FindRackOfOwnBlocks(memory, *member.record))
      usable_counts[*rack] += member.block_count;
  }
  const auto get_usable_count = [&](uint32_t rack) { return usable_counts.at(rack); };
  std::erase_if(racks, [&](uint32_t rack) { return get_usable_count(rack) < needed_count; });
  if (const size_t max_count = std::max<size_t>(2, kMaxTrialPlanCount / members.size());
      racks.size() > max_count) {
    std::ranges::stable_sort(racks, std::greater<>(), get_usable_count);
    racks.erase(racks.begin() + static_cast<ptrdiff_t>(max_count), racks.end());
  }
  return racks;
}

std::optional<DeferredPlans> MoveToOneRack(LedgerState& state, const Record& record,
                                           std::optional<uint32_t> excluded_rack,
                                           GroupAction action) {
  std::vector<Member> members = ListMembers(state, record, action);
  if (state.fleet().recovering()) return std::nullopt;
  for (const uint32_t rack : ListCandidateRacks(state, members)) {
    if (rack == excluded_rack || !PlanInRack(state.memory(), members, rack, state.work())) continue;
    return action == GroupAction::kStart ? StartPlans(state, members, rack) : DeferredPlans();
  }
  return std::nullopt;
}

// Whether `record` and its affinity group would fit in `rack` but for its anti-affinity group.
bool FitsInVacatedRack(const LedgerState& state, const placement::FleetMemory& memory,
                       const Record& record, uint32_t rack, GroupAction action) {
  std::vector<Member> members = ListMembers(state, record, action);
  for (Member& member : members) {
    if (member.record->id() == record.id()) member.demand.racks.excluded.clear();
  }
  return PlanInRack(memory, members, rack, state.work());
}

absl::StatusOr<SwitchId> MoveToOneSwitch(LedgerState& state, const Record& record,
                                         const std::set<SwitchId>& excluded_ids,
                                         GroupAction action) {
  if (GetAffinityGroup(state, record).size() > kMaxMoveGroupSize) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "its affinity group has over {} members", kMaxMoveGroupSize);
  }
  std::vector<Member> members = ListMembers(state, record, action);
  CAPSULE_ASSIGN_OR_RETURN(const uint32_t source_rack, FindSourceRack(state, members));
  if (state.fleet().recovering()) return absl::FailedPreconditionError("a recovery is in progress");
  absl::Status error = MakeNoRoomError();
  for (const SwitchId switch_id : state.memory().ListDestinations()) {
    const placement::SwitchMemory& host = state.memory().switches().at(switch_id);
    if (host.rack == source_rack) continue;
    for (Member& member : members) {
      if (member.record->has_primary()) member.demand.switch_id = switch_id;
    }
    if (!PlanInRack(state.memory(), members, host.rack, state.work())) continue;
    if (excluded_ids.contains(switch_id)) {
      error = MakeError(
          absl::StatusCode::kAborted,
          "a move has failed to reach switch {}, which has room for its affinity group", switch_id);
      continue;
    }
    if (action == GroupAction::kTrialAtMinimum) return switch_id;
    if (HasBusyMember(members))
      return absl::UnavailableError("a member of its affinity group has a change in progress");
    StoreMoveGroup(state, members);
    return switch_id;
  }
  return error;
}

std::optional<placement::Goal> MakeGoal(const LedgerState& state, const Record& record,
                                        GroupAction action) {
  const std::vector<Member> members = ListMembers(state, record, action);
  const absl::StatusOr<uint32_t> source_rack = FindSourceRack(state, members);
  if (!source_rack.ok()) return std::nullopt;
  // One array for each stage, with the blocks that the members have in it now.
  placement::Demand demand;
  demand.block_counts.assign(kStageCount, 0);
  demand.racks.excluded = {*source_rack};
  for (const Member& member : members) {
    for (const auto& [switch_id, host] : state.memory().switches()) {
      if (!member.demand.racks.Accepts(host.rack) && demand.racks.Accepts(host.rack))
        demand.racks.excluded.push_back(host.rack);
    }
    if (!member.record->has_primary()) continue;
    const placement::BlockLayout layout = placement::TruncateLayout(
        DecodeBlocks(member.record->primary().layout()), member.demand.block_counts);
    for (const placement::BlockId block : layout.blocks())
      ++demand.block_counts[placement::GetStage(block)];
  }
  if (std::reduce(demand.block_counts.begin(), demand.block_counts.end()) > kBlocksPerSwitch)
    return std::nullopt;
  for (uint32_t& count : demand.block_counts) count = std::clamp(count, 1U, kBlocksPerStage);
  // The lost members may fit nowhere in that rack, so nothing shrinks for it.
  return placement::Goal{
      .demand = std::move(demand), .max_move_count = UINT32_MAX, .may_shrink = false};
}

RecordPointer MovePeer(LedgerState& state, const Record& record, GroupAction action) {
  std::vector<RecordPointer> peers;
  for (const AllocationId id : state.allocations()
                                   .GetGroup(record.tenant().id(), GroupKind::kAntiAffinity,
                                             record.spec().racks().anti_affinity_group())
                                   .ids) {
    RecordPointer peer = state.allocations().Find(id);
    if (id != record.id() && peer->has_primary()) peers.push_back(std::move(peer));
  }
  if (peers.empty()) return nullptr;
  placement::FleetMemory vacated = state.memory();
  for (const RecordPointer& peer : peers) {
    vacated.RemoveResident(peer->primary().host().switch_id(), peer->id());
  }
  // A breadth-first search for a chain of members, each of which can take the next one's rack.
  std::vector<RecordPointer> chain = {state.allocations().Find(record.id())};
  for (size_t index = 0; index < chain.size(); ++index) {
    for (RecordPointer& peer : peers) {
      if (!peer ||
          !FitsInVacatedRack(state, vacated, *chain[index], peer->primary().rack(), action))
        continue;
      // The search passes a busy peer that fits no other rack, like an idle one.
      if (IsChangingRack(*peer) || MoveToOneRack(state, *peer, peer->primary().rack(), action))
        return peer;
      chain.push_back(std::exchange(peer, nullptr));
    }
  }
  return nullptr;
}

}  // namespace

const AllocationIdSet& GetAffinityGroup(const LedgerState& state, const Record& record) {
  return GetAffinityIndex(state, record).ids;
}

RecordPointer FindOnlyPlacedMember(const LedgerState& state, const Record& record) {
  const AllocationIdSet& ids = GetAffinityIndex(state, record).placed_ids;
  return ids.size() == 1 ? state.allocations().Find(*ids.begin()) : nullptr;
}

std::optional<DeferredPlans> MoveAffinityGroup(LedgerState& state, const Record& record) {
  if (record.spec().racks().affinity_group().empty()) return std::nullopt;
  return MoveToOneRack(state, record, std::nullopt, GroupAction::kStart);
}

absl::StatusOr<SwitchId> StartMoveGroup(LedgerState& state, const Record& record,
                                        const std::set<SwitchId>& excluded_ids) {
  return MoveToOneSwitch(state, record, excluded_ids, GroupAction::kStart);
}

std::optional<placement::Goal> MakeGroupGoal(const LedgerState& state, const Record& record) {
  return MakeGoal(state, record, GroupAction::kStart);
}

void MoveGroupsToReservedRacks(LedgerState& state) {
  std::set<std::pair<uint32_t, std::string>> checked_groups;
  size_t attempt_count = 0;
  for (const AllocationId id : AllocationIdSet(state.allocations().unplaced_member_ids())) {
    const RecordPointer record = state.allocations().Find(id);
    const std::string& group = record->spec().racks().affinity_group();
    const std::optional<uint32_t> rack = FindReservedRack(state.memory(), *record);
    if (!rack || !checked_groups.emplace(record->tenant().id(), group).second ||
        !CanAffinityGroupMoveTo(state, *record, *rack)) {
      continue;
    }
    MoveAffinityGroup(state, *record);
    if (++attempt_count == kMaxPlacementsPerTick) return;
  }
}

bool AwaitsMoveOfMember(const LedgerState& state, const Record& record) {
  const std::optional<uint32_t> rack = FindReservedRack(state.memory(), record);
  if (!rack || !IsInRackGroup(record.spec())) return false;
  // A failover or a change of the record restores a reservation whose blocks may be taken.
  placement::FreeBlocks free_blocks =
      state.memory().switches().at(record.former_switch_id()).free_blocks;
  free_blocks.SetReservedCounts({});
  const auto former_blocks = FindFormerBlocks(record);
  if (!former_blocks || !placement::FitSameStages(free_blocks, *former_blocks)) return false;
  const placement::Demand demand = MakeDemandWithoutAffinity(state, record, record.spec().tables());
  return std::ranges::count(demand.racks.excluded, *rack) > 0 ||
         CanAffinityGroupMoveTo(state, record, *rack);
}

bool IsAffinityGroupLost(const LedgerState& state, const Record& record) {
  const AllocationIndex::Group& group = GetAffinityIndex(state, record);
  return group.ids.size() > group.ids.count(record.id()) && group.placed_ids.empty();
}

absl::Status CheckLostMembersAllowRack(const LedgerState& state, const Record& record) {
  const AllocationIndex::Group& group = GetAffinityIndex(state, record);
  const std::optional<uint32_t> rack = FindRack(state, group);
  if (!rack || group.placed_ids.size() > 1) return absl::OkStatus();
  for (const auto& [allowed_racks, ids] : group.ids_by_allowed_racks) {
    if (std::ranges::count(allowed_racks, *rack) > 0) continue;
    return MakeError(absl::StatusCode::kResourceExhausted,
                     "its affinity group is in rack {}, which the lost allocation {:016x} excludes",
                     *rack, *ids.begin());
  }
  return absl::OkStatus();
}

RecordPointer VacateRack(LedgerState& state, const Record& record) {
  return MovePeer(state, record, GroupAction::kStart);
}

bool CanMoveMembersAtMinimum(LedgerState& state, const Record& record) {
  constexpr GroupAction kTrial = GroupAction::kTrialAtMinimum;
  if (MovePeer(state, record, kTrial)) return true;
  if (record.spec().racks().affinity_group().empty()) return false;
  if (MoveToOneRack(state, record, std::nullopt, kTrial)) return true;
  const absl::Status status = MoveToOneSwitch(state, record, {}, kTrial).status();
  if (!absl::IsResourceExhausted(status)) return status.ok();
  const std::optional<placement::Goal> goal = MakeGoal(state, record, kTrial);
  const auto plan = goal ? placement::PlanRoom(state.memory(), *goal).plan : std::nullopt;
  return plan && !plan->moves.empty();
}

}  // namespace capsule::allocator
