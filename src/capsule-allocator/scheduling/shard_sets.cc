#include "scheduling/shard_sets.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/status.h"
#include "scheduling/placer.h"

namespace capsule::allocator {
namespace {

bool IsCompleteSet(const Record& record, const std::vector<RecordPointer>& shards) {
  return shards.size() == record.spec().shard_count() &&
         std::ranges::all_of(shards, [](const auto& shard) { return IsVisible(*shard); });
}

// Why the create of an incomplete set fails.
absl::Status DescribeIncompleteSet(const std::vector<RecordPointer>& shards) {
  for (const RecordPointer& shard : shards) {
    const proto::Operation& operation = shard->operation();
    if (operation.status_code() == 0) continue;
    return {static_cast<absl::StatusCode>(operation.status_code()), operation.status_message()};
  }
  return absl::ResourceExhaustedError("a shard lost its switch during the create");
}

// For the shards of an affinity group. Of the racks that `demand` allows, keeps the one with room
// for the most of `shard_count` shards, and of equal ones that with the emptiest switch.
void ConfineToBestRack(const placement::FleetMemory& memory, uint32_t shard_count,
                       placement::Demand& demand) {
  std::vector<uint32_t> racks;
  std::map<uint32_t, uint32_t> room_counts;
  for (const auto& [used_count, switch_id] : memory.accepting_switches()) {
    const placement::SwitchMemory& host = memory.switches().at(switch_id);
    if (!demand.racks.Accepts(host.rack)) continue;
    const auto [entry, is_new] = room_counts.try_emplace(host.rack);
    if (is_new) racks.push_back(host.rack);
    if (entry->second < shard_count && placement::CanReceive(switch_id, host, demand))
      ++entry->second;
  }
  if (racks.empty()) return;
  demand.racks.allowed = {
      *std::ranges::max_element(racks, {}, [&](uint32_t rack) { return room_counts.at(rack); })};
}

}  // namespace

std::vector<RecordPointer> ListShards(const LedgerState& state, const Record& record) {
  std::vector<RecordPointer> shards;
  for (uint32_t index = 0; index < record.spec().shard_count(); ++index) {
    if (RecordPointer shard = state.allocations().Find(GetShardSetId(record) + index)) {
      shards.push_back(std::move(shard));
    }
  }
  return shards;
}

std::optional<AllocationId> FindBusyShard(const LedgerState& state, const Record& record) {
  for (const RecordPointer& shard : ListShards(state, record)) {
    if (IsBusy(*shard)) return shard->id();
  }
  return std::nullopt;
}

absl::StatusOr<std::vector<placement::Plan>> PlanShards(const placement::FleetMemory& memory,
                                                        const Record& record,
                                                        placement::Demand demand) {
  const proto::RackConstraints& racks = record.spec().racks();
  const uint32_t shard_count = record.spec().shard_count();
  if (!racks.affinity_group().empty()) ConfineToBestRack(memory, shard_count, demand);
  const bool needs_own_rack = !racks.anti_affinity_group().empty();
  // The shards are equal and on distinct switches, so no plan takes the room of another.
  std::vector<placement::Plan> plans;
  while (plans.size() < shard_count) {
    absl::StatusOr<placement::Plan> plan = placement::PlanCreate(memory, demand);
    if (!plan.ok()) {
      return MakeError(plan.status().code(),
                       "each of the {} shards needs a {} of its own{}, and {} have room: {}",
                       shard_count, needs_own_rack ? "rack" : "switch",
                       racks.affinity_group().empty() ? "" : " in one rack", plans.size(),
                       GetMessage(plan.status()));
    }
    demand.excluded_switch_ids.push_back(plan->switch_id);
    if (needs_own_rack) demand.racks.excluded.push_back(memory.switches().at(plan->switch_id).rack);
    plans.push_back(*std::move(plan));
  }
  return plans;
}

placement::Goal MakeShardGoal(const Record& record, const placement::Demand& demand) {
  const proto::RackConstraints& racks = record.spec().racks();
  return {.demand = demand,
          .shard_count = record.spec().shard_count(),
          .shares_rack = !racks.affinity_group().empty(),
          .needs_distinct_racks = !racks.anti_affinity_group().empty()};
}

void StoreNewShards(Context& context, LedgerState& state, const Record& record,
                    const std::vector<placement::Plan>& plans) {
  std::vector<Record> shards(plans.size(), record);
  for (uint32_t index = 0; index < shards.size(); ++index) {
    Record& shard = shards[index];
    shard.set_id(state.IssueAllocationId());
    shard.set_token(context.GenerateToken());
    shard.mutable_spec()->set_shard_index(index);
    if (index > 0) shard.mutable_operation()->clear_request_key();
    AssignPrimary(state, shard, plans[index]);
  }
  std::reverse(shards.begin(), shards.end());
  for (Record& shard : shards) state.StoreAllocation(std::move(shard));
}

bool AwaitsOtherShards(const LedgerState& state, const Record& record) {
  if (record.spec().shard_count() == 0 || record.spec().shard_index() != 0) return false;
  const std::vector<RecordPointer> shards = ListShards(state, record);
  if (!IsVisible(record)) return shards.size() > 1;
  const auto is_installing = [](const auto& shard) { return IsCreate(shard->operation()); };
  return IsCreate(record.operation()) &&
         (!IsCompleteSet(record, shards) || std::ranges::count_if(shards, is_installing) > 1);
}

void AdvanceShardSet(LedgerState& state, const Record& record) {
  if (record.spec().shard_count() == 0) return;
  if (record.spec().shard_index() != 0) state.Wake(GetShardSetId(record));
  const std::vector<RecordPointer> shards = ListShards(state, record);
  if (IsCompleteSet(record, shards)) return;
  for (const RecordPointer& shard : shards) {
    const bool is_installing = IsCreate(shard->operation());
    if (state.HasUnrecordedLoss(*shard)) {
      state.Wake(shard->id());
      continue;
    }
    // That wake and the end of any other change call this again.
    if (!IsVisible(*shard) || (IsBusy(*shard) && !is_installing)) continue;
    Record deleted = *shard;
    if (is_installing) FailOperation(deleted, DescribeIncompleteSet(shards));
    BeginDeletion(deleted);
    state.StoreAllocation(std::move(deleted));
  }
}

std::set<uint32_t> WakeIncompleteShardSets(LedgerState& state,
                                           const std::vector<RecordPointer>& records) {
  std::set<uint32_t> tenant_ids;
  for (const RecordPointer& record : records) {
    const proto::AllocationSpec& spec = record->spec();
    if (spec.shard_count() == 0) continue;
    const RecordPointer next = state.allocations().Find(
        GetShardSetId(*record) + (spec.shard_index() + 1) % spec.shard_count());
    if (next && IsVisible(*next)) continue;
    state.Wake(record->id());
    tenant_ids.insert(record->tenant().id());
  }
  return tenant_ids;
}

Duration GetCommonIdleTime(const LedgerState& state, const Record& record, TimePoint start_time) {
  TimePoint end_time = TimePoint::max();
  for (const RecordPointer& shard : ListShards(state, record)) {
    const Traffic& traffic = state.GetAllocationTraffic(shard->id());
    if (IsBusy(*shard) || !shard->has_primary() || !traffic.is_idle_time_current) return {};
    start_time =
        std::max({start_time, traffic.activity_time, traffic.sample_time - traffic.idle_time});
    end_time = std::min(end_time, traffic.sample_time);
  }
  return end_time - start_time;
}

}  // namespace capsule::allocator
