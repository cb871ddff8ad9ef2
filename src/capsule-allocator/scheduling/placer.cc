#include "scheduling/placer.h"

#include <utility>

#include "base/check.h"
#include "base/status.h"
#include "placement/stage_fit.h"

namespace capsule::allocator {
namespace {

using GroupKind = AllocationIndex::GroupKind;

// The rack that `record` must respect for a lost `member` of its group. A create also leaves a
// member that fits nowhere else the rack of a switch that may return.
std::optional<uint32_t> FindRackOfLostMember(const LedgerState& state, const Record& record,
                                             const Record& member) {
  const proto::SwitchRecord* host = state.FindSwitch(member.former_switch_id());
  if (record.id() == 0 && host != nullptr && !host->draining() && AwaitsPlacement(member) &&
      state.memory().HasLostBlocks(member.id())) {
    return host->spec().rack();
  }
  return FindReservedRack(state.memory(), member);
}

absl::Status ApplyAffinity(const LedgerState& state, const Record& record,
                           placement::RackFilter& filter) {
  const AllocationIndex& index = state.allocations();
  const std::string& group = record.spec().racks().affinity_group();
  std::optional<uint32_t> rack;
  const auto& members = index.GetGroup(record.tenant().id(), GroupKind::kAffinity, group);
  // A create must not choose another rack for a lost group that is about to return.
  if (record.id() == 0 && members.placed_ids.empty()) {
    for (auto id = members.ids.begin(); !rack && id != members.ids.end(); ++id)
      rack = FindRackOfLostMember(state, record, *index.Find(*id));
  }
  for (const AllocationId id : members.placed_ids) {
    if (id == record.id()) continue;
    const RecordPointer member = index.Find(id);
    if (IsChangingRack(*member)) {
      return MakeError(absl::StatusCode::kUnavailable,
                       "affinity group '{}' is moving to another rack; retry", group);
    }
    // Every member with a switch is in this rack.
    rack = member->primary().rack();
    break;
  }
  if (!rack) return absl::OkStatus();
  if (!filter.Accepts(*rack)) {
    return MakeError(absl::StatusCode::kResourceExhausted,
                     "affinity group '{}' is in rack {}, which the other rack constraints exclude",
                     group, *rack);
  }
  filter.allowed = {*rack};
  return absl::OkStatus();
}

void ApplyAntiAffinity(const LedgerState& state, const Record& record,
                       placement::RackFilter& filter) {
  const AllocationIndex& index = state.allocations();
  const std::string& group = record.spec().racks().anti_affinity_group();
  const std::optional<uint32_t> own_rack =
      record.has_primary() ? record.primary().rack() : FindReservedRack(state.memory(), record);
  for (const AllocationId id :
       index.GetGroup(record.tenant().id(), GroupKind::kAntiAffinity, group).ids) {
    if (id == record.id()) continue;
    const RecordPointer member = index.Find(id);
    if (member->has_primary()) filter.excluded.push_back(member->primary().rack());
    if (member->move().has_destination()) {
      filter.excluded.push_back(member->move().destination().rack());
    }
    const std::optional<uint32_t> reserved_rack = FindRackOfLostMember(state, record, *member);
    if (reserved_rack && reserved_rack != own_rack) filter.excluded.push_back(*reserved_rack);
  }
}

// 0: unlimited.
uint64_t GetQuotaWords(const LedgerState& state, const proto::Tenant& tenant) {
  return tenant.quota_words() * (tenant.is_quota_per_cell() ? state.CountCells() : 1);
}

struct TwoStepLayouts {
  placement::BlockLayout shrunk;
  placement::BlockLayout grown;
};

// `current` holds the tables of `record`, and is not among `free_blocks`.
std::optional<TwoStepLayouts> FitInTwoSteps(placement::FreeBlocks free_blocks,
                                            const placement::BlockLayout& current,
                                            const Record& record, const Tables& tables) {
  const Tables smaller = TakeSmallerRowCounts(tables, record.spec().tables());
  auto shrunk = placement::FitLayout(free_blocks, CountArrayBlocks(smaller), current);
  if (!shrunk) return std::nullopt;
  for (const placement::BlockId block : placement::ListRetiredBlocks(current, *shrunk)) {
    free_blocks.Release(block);
  }
  auto grown = placement::FitLayout(free_blocks, CountArrayBlocks(tables), *shrunk);
  if (!grown) return std::nullopt;
  return TwoStepLayouts{*std::move(shrunk), *std::move(grown)};
}

}  // namespace

placement::Demand MakeDemandWithoutAffinity(const LedgerState& state, const Record& record,
                                            const Tables& tables) {
  placement::Demand demand;
  demand.block_counts = CountArrayBlocks(tables);
  demand.packets_per_s = state.GetPacketRate(record);
  const auto& allowed_racks = record.spec().racks().allowed_racks();
  demand.racks.allowed.assign(allowed_racks.begin(), allowed_racks.end());
  demand.racks.shard_set_id = GetShardSetId(record);
  ApplyAntiAffinity(state, record, demand.racks);
  return demand;
}

absl::StatusOr<placement::Demand> MakeDemand(const LedgerState& state, const Record& record,
                                             const Tables& tables) {
  placement::Demand demand = MakeDemandWithoutAffinity(state, record, tables);
  CAPSULE_RETURN_IF_ERROR(ApplyAffinity(state, record, demand.racks));
  return demand;
}

bool IsChangingRack(const Record& record) {
  return record.move().has_destination() &&
         record.move().destination().rack() != record.primary().rack();
}

bool AcceptsPlacements(const LedgerState& state, SwitchId switch_id) {
  const placement::SwitchMemory* host = state.memory().switches().Find(switch_id);
  return host != nullptr && host->accepts_placements;
}

bool IsSwitchDown(const LedgerState& state, SwitchId switch_id) {
  const proto::SwitchRecord* host = state.FindSwitch(switch_id);
  return host != nullptr && host->state() == proto::SWITCH_STATE_DOWN && !host->draining();
}

bool IsAnySwitchDown(const LedgerState& state) {
  return std::ranges::any_of(state.switches(),
                             [&](const auto& entry) { return IsSwitchDown(state, entry.first); });
}

std::optional<uint32_t> FindReservedRack(const placement::FleetMemory& memory,
                                         const Record& record) {
  const placement::SwitchMemory* host = memory.switches().Find(record.former_switch_id());
  if (host == nullptr || !host->accepts_placements || !memory.HasLostBlocks(record.id()))
    return std::nullopt;
  return host->rack;
}

std::optional<AllocationId> FindMemberInTwoRacks(const LedgerState& state, const Record& record) {
  const AllocationIndex& index = state.allocations();
  const std::string& group = record.spec().racks().anti_affinity_group();
  for (const AllocationId id :
       index.GetGroup(record.tenant().id(), GroupKind::kAntiAffinity, group).ids) {
    const RecordPointer member = index.Find(id);
    if (id != record.id() && IsChangingRack(*member)) return id;
  }
  return std::nullopt;
}

absl::Status CheckQuota(const LedgerState& state, const proto::Tenant& tenant,
                        const Tables& current, const Tables& target, uint64_t pending_word_count) {
  const uint64_t quota = GetQuotaWords(state, tenant);
  const AllocationIndex::Usage& usage = state.allocations().GetTenantUsage(tenant.id());
  const uint64_t used_words = usage.CountQuotaWords();
  const uint64_t target_words = usage.CountQuotaWords(current, target);
  if (quota == 0 || target_words <= used_words || target_words + pending_word_count <= quota)
    return absl::OkStatus();
  if (target_words <= quota) {
    return absl::UnavailableError(
        "the quota cannot be checked until another request of the tenant has been granted; retry");
  }
  if (target_words - quota <= usage.transient_word_count) {
    return absl::UnavailableError(
        "the quota cannot be checked until an allocation of the tenant has moved; retry");
  }
  return MakeError(absl::StatusCode::kResourceExhausted,
                   "tenant '{}' has a quota of {} words, uses {} and asks for {} more, including "
                   "block padding beyond {} words; shrink or delete an allocation, or ask the "
                   "operator for a larger quota",
                   tenant.name(), quota, used_words, target_words - used_words, kQuotaPaddingWords);
}

bool ExceedsQuota(const LedgerState& state, const proto::Tenant& tenant) {
  const uint64_t quota = GetQuotaWords(state, tenant);
  return quota != 0 && state.allocations().GetTenantUsage(tenant.id()).CountQuotaWords() > quota;
}

void AssignPrimary(const LedgerState& state, Record& record, const placement::Plan& plan) {
  record.set_last_version(record.last_version() + 1);
  record.set_version(record.last_version());
  record.clear_former_layout();
  *record.mutable_primary() = state.MakeResidency(
      plan.switch_id, record.version(), EncodeLayout(record.spec().tables(), plan.layout));
}

proto::MoveRecord& BeginMove(const LedgerState& state, Record& record, SwitchId destination,
                             const Tables& tables, const placement::BlockLayout& blocks) {
  record.set_state(proto::ALLOCATION_STATE_MOVING);
  record.set_last_version(record.last_version() + 1);
  proto::MoveRecord& move = *record.mutable_move();
  move.set_version(record.last_version());
  *move.mutable_destination() =
      state.MakeResidency(destination, move.version(), EncodeLayout(tables, blocks));
  return move;
}

void StartMove(LedgerState& state, Record record, SwitchId destination, const Tables& tables,
               const placement::BlockLayout& blocks) {
  BeginMove(state, record, destination, tables, blocks);
  state.StoreAllocation(std::move(record));
}

void BeginShrink(const LedgerState& state, Record& record, const Tables& tables) {
  placement::Demand demand;
  demand.block_counts = CountArrayBlocks(tables);
  const SwitchId switch_id = record.primary().host().switch_id();
  const auto plan = placement::PlanResize(state.memory(), switch_id, record.id(), demand);
  CAPSULE_CHECK(plan.ok() && plan->switch_id == switch_id,
                "allocation {:016x} cannot shrink on switch {}", record.id(), switch_id);
  BeginResizeInPlace(record, tables, plan->layout);
}

bool StartResizeInTwoSteps(LedgerState& state, Record record, const Tables& tables,
                           const placement::FreeBlocks& free_blocks) {
  const placement::BlockLayout current = DecodeBlocks(record.primary().layout());
  const auto layouts = FitInTwoSteps(free_blocks, current, record, tables);
  if (!layouts) return false;
  BeginResizeInPlace(record, TakeSmallerRowCounts(tables, record.spec().tables()), layouts->shrunk);
  for (const placement::BlockId block : placement::ListRetiredBlocks(layouts->grown, current)) {
    record.mutable_primary()->add_retired_blocks(block);
  }
  record.mutable_operation()->set_has_pending_growth(true);
  state.StoreAllocation(std::move(record));
  return true;
}

std::optional<placement::Plan> PlanMoveForResizeInTwoSteps(const placement::FleetMemory& memory,
                                                           const Record& record,
                                                           const placement::RackFilter& racks,
                                                           const Tables& tables) {
  for (const SwitchId switch_id : memory.ListDestinations()) {
    const placement::SwitchMemory& host = memory.switches().at(switch_id);
    if (switch_id == record.primary().host().switch_id() || !host.Accepts(racks)) continue;
    const auto layout =
        placement::FitLayout(host.free_blocks, CountArrayBlocks(record.spec().tables()), {});
    if (!layout) continue;
    placement::FreeBlocks free_blocks = host.free_blocks;
    for (const placement::BlockId block : layout->blocks()) free_blocks.Grant(block);
    if (FitInTwoSteps(free_blocks, *layout, record, tables))
      return placement::Plan{switch_id, *layout};
  }
  return std::nullopt;
}

void BeginPendingGrowth(Record& record, const Tables& tables,
                        std::span<const placement::BlockId> held_blocks) {
  placement::FreeBlocks blocks;
  for (placement::BlockId block = 0; block < kBlocksPerSwitch; ++block) blocks.Grant(block);
  for (const placement::BlockId block : held_blocks) blocks.Release(block);
  const auto layout = placement::FitLayout(blocks, CountArrayBlocks(tables),
                                           DecodeBlocks(record.primary().layout()));
  CAPSULE_CHECK(layout.has_value(), "allocation {:016x} holds too few blocks to grow", record.id());
  ClearPendingGrowth(record);
  BeginResizeInPlace(record, tables, *layout);
}

void StartPlannedMove(LedgerState& state, const placement::Move& move) {
  const RecordPointer record = state.allocations().Find(move.allocation_id);
  StartMove(state, *record, move.destination, record->spec().tables(), move.layout);
}

absl::Status PlanAndStartMove(LedgerState& state, Record record,
                              std::optional<SwitchId> destination) {
  const Tables tables = record.spec().tables();
  CAPSULE_ASSIGN_OR_RETURN(const placement::Demand demand, MakeDemand(state, record, tables));
  CAPSULE_ASSIGN_OR_RETURN(const placement::Move move,
                           placement::PlanMove(state.memory(), record.primary().host().switch_id(),
                                               record.id(), demand.racks, destination));
  StartMove(state, std::move(record), move.destination, tables, move.layout);
  return absl::OkStatus();
}

}  // namespace capsule::allocator
