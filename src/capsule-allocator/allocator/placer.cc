#include "allocator/placer.h"

#include <utility>

#include "base/status.h"

namespace capsule::allocator {
namespace {

using GroupKind = AllocationIndex::GroupKind;

absl::Status ApplyAffinity(const AllocationIndex& index, const Record& record,
                           placement::RackFilter& filter) {
  const std::string& group = record.spec().racks().affinity_group();
  for (const AllocationId id : index.GetGroup(record.tenant().id(), GroupKind::kAffinity, group)) {
    const RecordPointer member = index.Find(id);
    if (id == record.id() || !member->has_primary()) continue;
    const uint32_t rack = member->primary().rack();
    if (member->move().has_destination() && member->move().destination().rack() != rack) {
      return MakeError(absl::StatusCode::kUnavailable,
                       "affinity group '{}' is moving to another rack; retry", group);
    }
    if (!filter.Accepts(rack)) {
      return MakeError(
          absl::StatusCode::kResourceExhausted,
          "affinity group '{}' is in rack {}, which the other rack constraints exclude", group,
          rack);
    }
    // Every member with a switch is in this rack.
    filter.allowed = {rack};
    break;
  }
  return absl::OkStatus();
}

void ApplyAntiAffinity(const AllocationIndex& index, const Record& record,
                       placement::RackFilter& filter) {
  const std::string& group = record.spec().racks().anti_affinity_group();
  for (const AllocationId id :
       index.GetGroup(record.tenant().id(), GroupKind::kAntiAffinity, group)) {
    if (id == record.id()) continue;
    const RecordPointer member = index.Find(id);
    if (member->has_primary()) filter.excluded.push_back(member->primary().rack());
    if (member->move().has_destination()) {
      filter.excluded.push_back(member->move().destination().rack());
    }
  }
}

}  // namespace

absl::StatusOr<placement::Demand> MakeDemand(const CellState& state, const Record& record,
                                             const Tables& tables) {
  placement::Demand demand;
  demand.block_counts = CountArrayBlocks(tables);
  demand.packets_per_s = state.GetPacketRate(record);
  const auto& allowed_racks = record.spec().racks().allowed_racks();
  demand.racks.allowed.assign(allowed_racks.begin(), allowed_racks.end());
  ApplyAntiAffinity(state.allocations(), record, demand.racks);
  CAPSULE_RETURN_IF_ERROR(ApplyAffinity(state.allocations(), record, demand.racks));
  return demand;
}

absl::Status CheckQuota(const CellState& state, const proto::Tenant& tenant,
                        uint64_t words_in_other_cells, const Tables& current,
                        const Tables& target) {
  const uint64_t quota = tenant.quota_words();
  const AllocationIndex::Usage& usage = state.allocations().GetTenantUsage(tenant.id());
  const uint64_t other_words = std::min(words_in_other_cells, UINT64_MAX / 2);
  const uint64_t used_words = other_words + usage.CountQuotaWords();
  const uint64_t target_words = other_words + usage.CountQuotaWords(current, target);
  if (quota == 0 || target_words <= std::max(quota, used_words)) return absl::OkStatus();
  return MakeError(absl::StatusCode::kResourceExhausted,
                   "tenant '{}' has a quota of {} words, uses {} and asks for {} more, including "
                   "block padding beyond {} words; shrink or delete an allocation, or ask the "
                   "operator for a larger quota",
                   tenant.name(), quota, used_words, target_words - used_words, kQuotaPaddingWords);
}

void AssignPrimary(const CellState& state, Record& record, const placement::Plan& plan) {
  record.set_last_version(record.last_version() + 1);
  record.set_version(record.last_version());
  *record.mutable_primary() = state.MakeResidency(
      plan.switch_id, record.version(), EncodeLayout(record.spec().tables(), plan.layout));
}

void StartMove(CellState& state, Record record, SwitchId destination, const Tables& tables,
               const placement::BlockLayout& blocks) {
  proto::MoveRecord& move = BeginMove(record);
  *move.mutable_destination() =
      state.MakeResidency(destination, move.version(), EncodeLayout(tables, blocks));
  state.StoreAllocation(std::move(record));
}

void StartPlannedMove(CellState& state, const placement::Move& move) {
  const RecordPointer record = state.allocations().Find(move.allocation_id);
  StartMove(state, *record, move.destination, record->spec().tables(), move.layout);
}

absl::Status PlanAndStartMove(CellState& state, Record record,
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
