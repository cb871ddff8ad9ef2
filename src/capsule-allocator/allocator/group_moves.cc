#include "allocator/group_moves.h"

#include <algorithm>
#include <utility>

#include "allocator/placer.h"

namespace capsule::allocator {
namespace {

using GroupKind = AllocationIndex::GroupKind;

struct Member {
  RecordPointer record;
  placement::Demand demand;
  // Absent if it stays on its switch.
  std::optional<placement::Plan> plan = std::nullopt;
};

// `record` and the rest of its affinity group, largest first.
std::vector<Member> ListMembers(const CellState& state, const Record& record) {
  AllocationIdSet ids = state.allocations().GetGroup(record.tenant().id(), GroupKind::kAffinity,
                                                     record.spec().racks().affinity_group());
  ids.insert(record.id());
  std::vector<Member> members;
  for (const AllocationId id : ids) {
    const RecordPointer member = state.allocations().Find(id);
    members.push_back({member, MakeDemandWithoutAffinity(state, *member, member->spec().tables())});
    members.back().demand.may_move_neighbor = false;
  }
  std::ranges::stable_sort(members, std::greater<>(), [](const Member& member) {
    return CountGrantedWords(member.record->spec().tables());
  });
  return members;
}

// Sets the plan of each member. Returns false unless all fit in `rack`.
bool PlanInRack(const placement::CellMemory& memory, std::vector<Member>& members, uint32_t rack) {
  const auto accepts_rack = [&](const Member& member) { return member.demand.racks.Accepts(rack); };
  if (!std::ranges::all_of(members, accepts_rack)) return false;
  placement::CellMemory scratch = memory.CopyWithoutResidents();
  for (Member& member : members) {
    member.plan.reset();
    const proto::Residency& primary = member.record->primary();
    const placement::SwitchMemory* host = memory.switches().Find(primary.host().switch_id());
    if (member.record->has_primary() && primary.rack() == rack && host != nullptr &&
        host->accepts_placements) {
      continue;
    }
    placement::Demand demand = member.demand;
    demand.racks.allowed = {rack};
    absl::StatusOr<placement::Plan> plan = placement::PlanCreate(scratch, demand);
    if (!plan.ok()) return false;
    placement::Resident resident;
    resident.layout = plan->layout;
    scratch.SetResident(plan->switch_id, member.record->id(), std::move(resident));
    member.plan = *std::move(plan);
  }
  return true;
}

void StartPlans(CellState& state, const std::vector<Member>& members) {
  const auto is_busy = [](const Member& member) {
    return member.record->has_primary() && IsBusy(*member.record);
  };
  if (std::ranges::any_of(members, is_busy)) return;
  for (const auto& [record, demand, plan] : members) {
    if (plan && record->has_primary()) {
      StartMove(state, *record, plan->switch_id, record->spec().tables(), plan->layout);
    } else if (plan && AwaitsPlacement(*record)) {
      Record next = *record;
      AssignPrimary(state, next, *plan);
      state.StoreAllocation(std::move(next));
    }
  }
}

bool MoveToOneRack(CellState& state, const placement::CellMemory& memory, const Record& record,
                   std::optional<uint32_t> excluded_rack) {
  std::vector<Member> members = ListMembers(state, record);
  // Its move would fail, and leave the group in two racks.
  const auto is_on_silent_switch = [&](const Member& member) {
    return member.record->has_primary() &&
           !state.IsHealthy(member.record->primary().host().switch_id());
  };
  if (state.cell().recovering() || std::ranges::any_of(members, is_on_silent_switch)) return false;
  // The racks that already have members need the fewest moves.
  std::vector<uint32_t> racks;
  const auto add_rack = [&](uint32_t rack) {
    if (std::ranges::count(racks, rack) == 0) racks.push_back(rack);
  };
  for (const Member& member : members) {
    if (member.record->has_primary()) add_rack(member.record->primary().rack());
  }
  for (const auto& [switch_id, host] : state.memory().switches()) add_rack(host.rack);
  for (const uint32_t rack : racks) {
    if (rack == excluded_rack || !PlanInRack(memory, members, rack)) continue;
    StartPlans(state, members);
    return true;
  }
  return false;
}

// Whether `record` and its affinity group would fit in `rack` but for its anti-affinity group.
bool FitsInVacatedRack(const CellState& state, const placement::CellMemory& memory,
                       const Record& record, uint32_t rack) {
  std::vector<Member> members = ListMembers(state, record);
  for (Member& member : members) {
    if (member.record->id() == record.id()) member.demand.racks.excluded.clear();
  }
  return PlanInRack(memory, members, rack);
}

}  // namespace

bool MoveAffinityGroup(CellState& state, const Record& record) {
  return !record.spec().racks().affinity_group().empty() &&
         MoveToOneRack(state, state.memory(), record, std::nullopt);
}

bool ReuniteAffinityGroup(CellState& state, const Record& record) {
  if (MoveAffinityGroup(state, record)) return true;
  placement::CellMemory memory = state.memory().CopyWithoutResidents();
  for (const SwitchId id : state.draining_switch_ids()) {
    memory.SetSwitch(id, memory.switches().at(id).rack, state.IsHealthy(id));
  }
  return MoveToOneRack(state, memory, record, std::nullopt);
}

bool VacateRack(CellState& state, const Record& record) {
  std::vector<RecordPointer> peers;
  for (const AllocationId id :
       state.allocations().GetGroup(record.tenant().id(), GroupKind::kAntiAffinity,
                                    record.spec().racks().anti_affinity_group())) {
    RecordPointer peer = state.allocations().Find(id);
    if (id != record.id() && peer->has_primary()) peers.push_back(std::move(peer));
  }
  if (peers.empty()) return false;
  placement::CellMemory vacated = state.memory();
  for (const RecordPointer& peer : peers) {
    vacated.RemoveResident(peer->primary().host().switch_id(), peer->id());
  }
  // A breadth-first search for a chain of members, each of which can take the next one's rack.
  std::vector<RecordPointer> chain = {state.allocations().Find(record.id())};
  for (size_t index = 0; index < chain.size(); ++index) {
    for (RecordPointer& peer : peers) {
      if (!peer || !FitsInVacatedRack(state, vacated, *chain[index], peer->primary().rack()))
        continue;
      if (IsBusy(*peer) || MoveToOneRack(state, state.memory(), *peer, peer->primary().rack()))
        return true;
      chain.push_back(std::exchange(peer, nullptr));
    }
  }
  return false;
}

}  // namespace capsule::allocator
