#include "ledger/ledger_state.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "ledger/elastic_tables.h"

namespace capsule::allocator {
namespace {

// A write of the fleet's record reserves this many allocation IDs.
constexpr uint64_t kAllocationNumberBatchSize = 256;
// Of the allocations that wait for one switch.
constexpr size_t kMaxDirectWakeCount = 128;

// Where the planner may move an allocation by itself. A member of a group stays in its rack, which
// keeps every constraint without looking at the other members.
placement::RackFilter GetAutomaticMoveRacks(const Record& record, uint32_t current_rack) {
  const proto::RackConstraints& racks = record.spec().racks();
  if (!racks.affinity_group().empty() || !racks.anti_affinity_group().empty()) {
    return {.allowed = {current_rack}, .excluded = {}, .shard_set_id = GetShardSetId(record)};
  }
  return {.allowed = {racks.allowed_racks().begin(), racks.allowed_racks().end()},
          .excluded = {},
          .shard_set_id = GetShardSetId(record)};
}

void CheckTransition(const Record& before, const Record& after) {
  CAPSULE_CHECK(after.revision() > before.revision() && after.epoch() >= before.epoch() &&
                    after.version() >= before.version() &&
                    after.tenant().id() == before.tenant().id(),
                "allocation {:016x} goes from revision {}, epoch {}, version {} to {}, {}, {}",
                after.id(), before.revision(), before.epoch(), before.version(), after.revision(),
                after.epoch(), after.version());
}

}  // namespace

LedgerState::LedgerState(Context& context, Ledger& ledger, Publisher& publisher)
    : context_(context), ledger_(ledger), publisher_(publisher) {}

void LedgerState::ApplyCommitted(CommittedRecords records) {
  for (auto& [tenant_id, policy] : records.policies)
    policies_.ApplyCommitted(tenant_id, std::move(policy));
  std::vector<SwitchId> replaced_ids;
  for (const auto& [switch_id, record] : records.switches) {
    const proto::SwitchRecord* previous = FindSwitch(switch_id);
    if (record && previous != nullptr && previous->generation() == record->generation()) continue;
    replaced_ids.push_back(switch_id);
    // No earlier record has a residency of a new generation.
    if (record && previous != nullptr && previous->generation() < record->generation()) continue;
    // The generation decides which of their residencies are live.
    for (const AllocationId id : allocations_.GetSwitchUsage(switch_id).ids) {
      records.allocations.emplace(id, allocations_.Find(id));
    }
  }
  // First, because the same transaction may grant those blocks to another allocation.
  for (const auto& [id, record] : records.allocations) {
    if (const RecordPointer previous = allocations_.Find(id)) ReleaseBlocks(*previous);
  }
  for (const SwitchId switch_id : replaced_ids) memory_.RemoveSwitch(switch_id);
  for (const auto& [switch_id, record] : records.switches) {
    IndexSwitch(switch_id, record ? &*record : nullptr);
    publisher_.ApplySwitch(switch_id, record ? &*record : nullptr);
  }
  for (const auto& [id, record] : records.allocations) {
    if (record) CheckRecord(*record);
    context_.work.AddWrite(0);
    const RecordPointer previous = allocations_.Replace(id, record);
    takeover_index_.Replace(previous.get(), record.get());
    if (record) {
      GrantBlocks(*record);
      UpdateAllocationTraffic(*record);
    } else {
      allocation_traffic_.erase(id);
    }
    publisher_.UpdatePlacements(previous.get(), record.get());
  }
}

void LedgerState::BeginTerm(const LedgerSnapshot& snapshot) {
  fleet_ = snapshot.fleet;
  term_start_time_ = context_.now;
  policies_.BeginTerm(takeover_index_.TakePolicies());
  publisher_.BeginTerm();
  for (const auto& [key, count] : takeover_index_.primary_counts()) {
    const proto::SwitchRecord* host = FindSwitch(key.first);
    if (host == nullptr || host->generation() != key.second) AddFailedSwitch(key.first);
  }
  for (const auto& [key, count] : takeover_index_.revoked_counts()) {
    backlog_switch_ids_.insert(key.first);
  }
  for (const RecordPointer& record : allocations_.FindAll(takeover_index_.busy_ids())) {
    // The last leader may have committed a loss or a deletion and never announced it. Watchers
    // should not wait for a list to learn of those.
    if (record->state() != proto::ALLOCATION_STATE_SERVING) publisher_.Announce(*record);
    Wake(record->id());
  }
  publisher_.FinishTransaction();
}

void LedgerState::StoreFleet(proto::FleetRecord record, Mutation mutation) {
  if (record.last_allocation_number() != fleet_.last_allocation_number())
    reserved_number_count_ = 0;
  if (record.recovering() != fleet_.recovering() || record.halt_reason() != fleet_.halt_reason()) {
    mutation.commit_callbacks.emplace_back([this, record] { publisher_.ApplyFleet(record); });
  }
  fleet_ = std::move(record);
  mutation.writes.push_back({GetFleetRecordKey(), fleet_.SerializeAsString()});
  ledger_.Append(std::move(mutation));
}

void LedgerState::StoreGrantorHistories(GrantorHistories histories) {
  *fleet_.mutable_grantor_histories() = std::move(histories);
  Mutation mutation;
  mutation.commit_callbacks.emplace_back(
      [this, record = fleet_] { publisher_.ApplyFleet(record); });
  StoreFleet(fleet_, std::move(mutation));
}

void LedgerState::StoreRevision(Record record, Mutation mutation) {
  AddRevision(std::move(record), mutation);
  ledger_.Append(std::move(mutation));
}

RecordPointer LedgerState::AddRevision(Record record, Mutation& mutation, bool announces) {
  CheckRecord(record);
  ApplyNewestPolicy(record);
  RecordPointer stored = std::make_shared<const Record>(std::move(record));
  ReplaceAllocation(stored->id(), stored, mutation, announces);
  return stored;
}

void LedgerState::StoreAllocation(Record record, Mutation mutation) {
  record.set_revision(GetNextRevision(record));
  StoreRevision(std::move(record), std::move(mutation));
}

void LedgerState::StoreAllocations(std::vector<Record> records) {
  Mutation mutation;
  for (Record& record : records) {
    record.set_revision(GetNextRevision(record));
    AddRevision(std::move(record), mutation);
  }
  ledger_.Append(std::move(mutation));
}

void LedgerState::EraseAllocation(AllocationId id, Mutation mutation) {
  ReplaceAllocation(id, nullptr, mutation);
  ledger_.Append(std::move(mutation));
}

void LedgerState::ReplaceAllocation(AllocationId id, const RecordPointer& record,
                                    Mutation& mutation, bool announces) {
  const RecordPointer previous = allocations_.Replace(id, record);
  if (previous && record) CheckTransition(*previous, *record);
  if (previous && record && KeepsLayouts(*previous, *record)) {
    if (UpdateResidents(*record) > 0) ++release_count_;
  } else {
    const size_t released_count = previous ? ReleaseBlocks(*previous) : 0;
    const size_t granted_count = record ? GrantBlocks(*record) : 0;
    if (!record || released_count > granted_count) ++release_count_;
  }

  Mutation::Write& write = mutation.writes.emplace_back();
  write.key = GetAllocationKey(id);
  if (record) {
    write.value = record->SerializeAsString();
    changed_tenant_ids_.push_back(record->tenant().id());
    UpdateAllocationTraffic(*record);
  } else {
    allocation_traffic_.erase(id);
    const uint32_t tenant_id = previous->tenant().id();
    changed_tenant_ids_.push_back(tenant_id);
    if (allocations_.GetTenantUsage(tenant_id).ids.empty()) policies_.Forget(tenant_id);
  }
  context_.work.AddWrite(write.value ? write.value->size() : 0);
  Wake(id);
  ++uncommitted_counts_[id];
  mutation.commit_callbacks.emplace_back([this, id, previous, record, announces] {
    const auto uncommitted = uncommitted_counts_.find(id);
    if (--uncommitted->second == 0) uncommitted_counts_.erase(uncommitted);
    publisher_.UpdatePlacements(previous.get(), record.get());
    if (record && announces) publisher_.Announce(*record);
    Wake(id);
  });
}

void LedgerState::UpdateAllocationTraffic(const Record& record) {
  AllocationTraffic& entry = allocation_traffic_[record.id()];
  const bool suspends_ttl =
      !record.operation().request_key().empty() || record.tenant().suspended();
  if (std::exchange(entry.suspends_ttl, suspends_ttl) ||
      entry.primary_generation != record.primary().generation()) {
    entry.traffic.activity_time = context_.now;
  }
  entry.primary_generation = record.primary().generation();
  entry.is_moving = record.has_move();
}

size_t LedgerState::ReleaseBlocks(const Record& record) {
  ReleaseLostBlocks(record.id());
  size_t block_count = 0;
  for (const proto::Residency* residency : ListResidencies(record)) {
    if (!IsLive(*residency)) continue;
    block_count += memory_.RemoveResident(residency->host().switch_id(), record.id());
  }
  return block_count;
}

size_t LedgerState::GrantBlocks(const Record& record) {
  if (const auto former = FindFormerBlocks(record)) {
    memory_.ReserveLostBlocks(record.id(), record.former_switch_id(),
                              placement::CountByStage(former->blocks()), GetShardSetId(record));
  }
  size_t block_count = 0;
  for (const proto::Residency* residency : ListResidencies(record)) {
    if (!IsLive(*residency)) continue;
    placement::Resident resident = MakeResident(record, *residency);
    resident.layout = DecodeBlocks(residency->layout());
    block_count += resident.CountBlocks();
    memory_.SetResident(residency->host().switch_id(), record.id(), std::move(resident));
  }
  return block_count;
}

bool LedgerState::KeepsLayouts(const Record& previous, const Record& record) const {
  if (!previous.has_primary() || !record.has_primary()) return false;
  const auto keeps_layout = [&](const proto::Residency* before, const proto::Residency* after) {
    const SwitchId switch_id = after->host().switch_id();
    return before->host().switch_id() == switch_id && before->generation() == after->generation() &&
           before->layout() == after->layout() &&
           (after->retired_blocks().empty() ||
            std::ranges::equal(before->retired_blocks(), after->retired_blocks())) &&
           IsLive(*after) && memory_.HasResident(switch_id, record.id());
  };
  return std::ranges::equal(ListResidencies(previous), ListResidencies(record), keeps_layout);
}

size_t LedgerState::UpdateResidents(const Record& record) {
  size_t block_count = 0;
  for (const proto::Residency* residency : ListResidencies(record)) {
    block_count += memory_.UpdateResident(residency->host().switch_id(), record.id(),
                                          MakeResident(record, *residency));
  }
  return block_count;
}

placement::Resident LedgerState::MakeResident(const Record& record,
                                              const proto::Residency& residency) {
  // The rate counts where the allocation is heading.
  const proto::Residency& target =
      record.move().has_destination() ? record.move().destination() : record.primary();
  const bool is_target = &residency == &target;
  const auto& retired = residency.retired_blocks();
  return {.layout = {},
          .retired_blocks = {retired.begin(), retired.end()},
          .movable = &residency == &record.primary() && !IsBusy(record),
          .is_leaving = !is_target,
          .racks = GetAutomaticMoveRacks(record, residency.rack()),
          .packets_per_s = is_target ? GetPacketRate(record) : 0,
          .core_share = is_target ? GetAllocationTraffic(record.id()).core_share.value_or(0) : 0,
          .min_block_counts = is_target && IsElastic(record.spec())
                                  ? CountArrayBlocks(MakeElasticTables(record.spec(), 0))
                                  : std::vector<uint32_t>(),
          .tenant_id = record.tenant().id()};
}

bool LedgerState::IsLive(const proto::Residency& residency) const {
  const proto::SwitchRecord* host = FindSwitch(residency.host().switch_id());
  return host != nullptr && host->generation() == residency.generation();
}

bool LedgerState::IsFenced(const proto::Residency& residency) const {
  const proto::SwitchRecord* host = FindSwitch(residency.host().switch_id());
  return host == nullptr || host->unfenced_generation() != residency.generation();
}

SwitchSession* LedgerState::FindCommittedSession(SwitchId switch_id) {
  return uncommitted_switch_ids_.contains(switch_id) ? nullptr : publisher_.FindSession(switch_id);
}

const proto::PlacementStatus* LedgerState::FindStatus(AllocationId id,
                                                      const proto::Residency& residency) {
  if (!IsCommitted(id) || !IsLive(residency)) return nullptr;
  return publisher_.FindSession(residency.host().switch_id())->FindStatus(id);
}

bool LedgerState::AreRevocationsComplete(const Record& record) {
  return std::ranges::all_of(record.revoked(), [&](const proto::Residency& residency) {
    if (!IsLive(residency)) return !residency.may_serve() || IsFenced(residency);
    const proto::PlacementStatus* status = FindStatus(record.id(), residency);
    return status != nullptr && status->allocation_id() == 0;
  });
}

AllocationId LedgerState::IssueAllocationId() {
  if (reserved_number_count_ == 0) {
    proto::FleetRecord next = fleet_;
    next.set_last_allocation_number(next.last_allocation_number() + kAllocationNumberBatchSize);
    StoreFleet(std::move(next));
    reserved_number_count_ = kAllocationNumberBatchSize;
  }
  --reserved_number_count_;
  return GetLastAllocationId();
}

AllocationId LedgerState::GetLastAllocationId() const {
  return fleet_.last_allocation_number() - reserved_number_count_;
}

uint64_t LedgerState::IssueGeneration() {
  fleet_.set_last_generation(fleet_.last_generation() + 1);
  StoreFleet(fleet_);
  return fleet_.last_generation();
}

bool LedgerState::HoldsLease(SwitchId switch_id) {
  const SwitchSession* session = publisher_.FindSession(switch_id);
  return session != nullptr && session->holds_lease();
}

bool LedgerState::IsStalled(SwitchId switch_id) {
  const SwitchSession* session = publisher_.FindSession(switch_id);
  return session != nullptr && session->IsStalled();
}

proto::Residency LedgerState::MakeResidency(SwitchId switch_id, uint32_t version,
                                            std::string layout) const {
  const proto::SwitchRecord& host = switches_.at(switch_id);
  proto::Residency residency;
  *residency.mutable_host() = MakePeer(host);
  residency.set_rack(host.spec().rack());
  residency.set_generation(host.generation());
  residency.set_version(version);
  residency.set_layout(std::move(layout));
  return residency;
}

void LedgerState::SetHealthy(SwitchId switch_id, bool is_healthy) {
  if (is_healthy == healthy_switch_ids_.contains(switch_id)) return;
  if (is_healthy) {
    healthy_switch_ids_.insert(switch_id);
  } else {
    healthy_switch_ids_.erase(switch_id);
  }
  UpdateAdmission(switch_id);
}

void LedgerState::UpdateAdmission(SwitchId switch_id) {
  const proto::SwitchRecord& record = switches_.at(switch_id);
  const bool accepts_placements =
      record.state() == proto::SWITCH_STATE_UP && !record.draining() && !IsDrainOnly(record) &&
      record.unregistered_data_address().empty() && healthy_switch_ids_.contains(switch_id) &&
      !failed_switch_ids_.contains(switch_id);
  memory_.SetSwitch(switch_id, record.spec().rack(), accepts_placements);
  if (accepts_placements) {
    ++release_count_;
    ++admission_count_;
  }
  if (record.state() == proto::SWITCH_STATE_UP && record.draining()) {
    draining_switch_ids_.insert(switch_id);
  } else {
    draining_switch_ids_.erase(switch_id);
  }
}

void LedgerState::RecordTraffic(const proto::Report& report) {
  const SwitchId switch_id = report.switch_id();
  const uint64_t generation = switches_.at(switch_id).generation();
  switch_traffic_[switch_id].AddSwitchSample(context_.now, generation, report);
  memory_.SetHasDelays(switch_id, switch_traffic_[switch_id].has_delays);
  for (const auto& sample : report.traffic()) allocation_traffic_.prefetch(sample.allocation_id());
  for (const proto::AllocationTraffic& sample : report.traffic()) {
    const auto entry = allocation_traffic_.find(sample.allocation_id());
    if (entry == allocation_traffic_.end()) continue;
    auto& [primary_generation, is_moving, suspends_ttl, traffic] = entry->second;
    if (primary_generation != generation) continue;
    const std::pair previous_load(traffic.packets_per_s, traffic.core_share);
    // An earlier leader may have restarted the idle time without a write.
    traffic.activity_time = std::max(traffic.activity_time, term_start_time_);
    traffic.AddAllocationSample(context_.now, generation, sample);
    if (!is_moving && std::pair(traffic.packets_per_s, traffic.core_share) != previous_load) {
      memory_.SetLoad(switch_id, entry->first, traffic.packets_per_s.value_or(0),
                      traffic.core_share.value_or(0));
    }
  }
}

const Traffic& LedgerState::GetAllocationTraffic(AllocationId id) const {
  static const Traffic kNoTraffic;
  const auto entry = allocation_traffic_.find(id);
  return entry == allocation_traffic_.end() ? kNoTraffic : entry->second.traffic;
}

double LedgerState::GetPacketRate(const Record& record) const {
  return GetAllocationTraffic(record.id())
      .packets_per_s.value_or(record.spec().expected_packets_per_s());
}

void LedgerState::WakeWaiters(SwitchId switch_id) {
  const AllocationIdSet& ids = allocations_.GetSwitchUsage(switch_id).waiting_ids;
  if (ids.size() > kMaxDirectWakeCount) {
    backlog_switch_ids_.insert(switch_id);
    return;
  }
  for (const AllocationId id : ids) {
    if (IsCommitted(id)) Wake(id);
  }
}

std::optional<AllocationId> LedgerState::TakeWokenId() {
  if (woken_ids_.empty()) return std::nullopt;
  const AllocationId id = *woken_ids_.begin();
  woken_ids_.erase(woken_ids_.begin());
  return id;
}

}  // namespace capsule::allocator
