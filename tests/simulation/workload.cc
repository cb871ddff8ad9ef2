#include "simulation/workload.h"

#include <absl/status/status.h>

#include <numeric>

#include "allocator/requests.h"
#include "simulation/elastic_checker.h"
#include "simulation/placement_checker.h"

namespace capsule::simulation {
namespace {

constexpr size_t kMaxPendingCalls = 8;
constexpr size_t kMaxAllocationsPerSwitch = 5;
constexpr Duration kResponseTimeout = seconds(60);
// In total since the allocation's last answer, without the pauses of its switches.
constexpr Duration kMaxHarmlessSilence = milliseconds(500);
// In an upgrade, and in a fleet that consolidates, this tenant has a quota.
constexpr uint32_t kQuotaTenantId = 5;
constexpr uint64_t kQuotaWords = uint64_t{2} * kStageCount * kStageWords;
// Exceeds the longest delay between two attempts to relocate an allocation.
constexpr Duration kRelocationTimeout = seconds(20);
constexpr Duration kConsolidationTimeout = seconds(30);

uint32_t DrawMaxRowCount(World& world) {
  // The fleet is then about 60 to 95% full.
  if (world.is_consolidating) return world.random.DrawBetween(65'000, 100'000);
  // The larger bound fills the switches, which causes re-lays, neighbor moves and refusals.
  return !world.is_upgrade && world.random.DrawChance(0.5) ? 2000 : 120'000;
}

// Applies `function` to the body of a change request.
template <typename Request, typename Function>
auto VisitChange(Request& request, Function function) {
  if (request.has_resize()) return function(*request.mutable_resize());
  if (request.has_move()) return function(*request.mutable_move());
  if (request.has_update()) return function(*request.mutable_update());
  return function(*request.mutable_remove());
}

AllocationId GetAllocationId(proto::LedgerRequest request) {
  if (request.has_create() || request.has_change_switch()) return 0;
  return VisitChange(request, [](const auto& body) { return body.allocation_id(); });
}

void SetRequestId(proto::LedgerRequest& request, const std::string& id) {
  if (request.has_create()) return request.mutable_create()->set_request_id(id);
  if (request.has_change_switch()) return request.mutable_change_switch()->set_request_id(id);
  VisitChange(request, [&](auto& body) { body.set_request_id(id); });
}

proto::LedgerRequest MakeMarkingOrClear(const proto::Allocation& allocation) {
  proto::LedgerRequest request = allocator::MakeUpdate(allocation);
  if (allocation.spec().is_managed()) {
    request.mutable_update()->set_cleared_epoch(allocation.epoch());
  } else {
    request.mutable_update()->set_marks_managed(true);
  }
  return request;
}

bool HasWorkingLeader(TestFleet& fleet) {
  const std::optional<uint32_t> leader_id = fleet.FindLeader();
  return leader_id && !fleet.GetReplica(*leader_id).is_isolated &&
         fleet.GetReplica(*leader_id).store_access == TestFleet::StoreAccess::kNormal;
}

}  // namespace

Workload::Workload(World& world)
    : world_(world),
      memory_(world),
      retries_(world),
      max_row_count_(DrawMaxRowCount(world)),
      request_probability_(world.random.DrawBetween(5, 60) / 1000.0) {}

void Workload::SubmitRandomRequest() {
  Random& random = world_.random;
  if (calls_.size() >= kMaxPendingCalls || !random.DrawChance(request_probability_)) return;
  const uint32_t switch_count = world_.fleet.switch_count();
  if (random.DrawChance(world_.is_upgrade ? 0.04 : 0.01)) {
    using Change = proto::ChangeSwitchRequest;
    const SwitchId switch_id = draining_switch_.value_or(random.DrawBetween(1, switch_count));
    auto request = allocator::MakeSwitchChange(
        draining_switch_ ? Change::ACTION_ADD : Change::ACTION_DRAIN, switch_id);
    draining_switch_ = draining_switch_ ? std::nullopt : std::optional(switch_id);
    return Submit(std::move(request));
  }
  const bool has_room = live_ids_.size() < kMaxAllocationsPerSwitch * switch_count;
  if (!live_ids_.empty() && !(has_room && random.DrawChance(world_.is_upgrade ? 0.6 : 0.3))) {
    return Submit(DrawChange(tenants_.at(random.DrawElement(live_ids_)).acknowledged));
  }
  Submit(DrawCreate());
}

void Workload::FillFleet() {
  const size_t allocation_count = kMaxAllocationsPerSwitch * world_.fleet.switch_count();
  const bool has_retries = std::exchange(world_.has_retries, false);
  for (size_t count = 0; count < allocation_count && live_ids_.size() < allocation_count; ++count) {
    proto::LedgerRequest request = DrawCreate();
    request.mutable_create()->clear_queue_timeout_ms();
    Submit(std::move(request));
    WaitForResponses();
  }
  world_.has_retries = has_retries;
}

proto::LedgerRequest Workload::DrawCreate() {
  Random& random = world_.random;
  const uint32_t row_count = random.DrawBetween(1, max_row_count_);
  const uint32_t array_count = random.DrawBetween(2, 8);
  auto request = allocator::MakeCreate(row_count, array_count, random.DrawBetween(1, 5));
  if (world_.is_upgrade && request.tenant().id() == kQuotaTenantId) {
    request.mutable_tenant()->set_quota_words(UINT32_MAX);
  }
  if (random.DrawChance(0.2))
    request.mutable_create()->set_queue_timeout_ms(random.DrawBetween(1, 2000));
  if (world_.has_shards && random.DrawChance(0.5)) {
    request.mutable_create()->mutable_spec()->set_shard_count(random.DrawBetween(1, 4));
  }
  if (world_.has_elastic && random.DrawChance(0.5)) {
    AddElasticTable(random, *request.mutable_create()->mutable_spec());
  }
  if (!world_.is_consolidating) return request;
  proto::RackConstraints& racks = *request.mutable_create()->mutable_spec()->mutable_racks();
  const std::string group = std::to_string(random.DrawBetween(1, 2));
  if (random.DrawChance(0.2)) racks.set_affinity_group(group);
  if (random.DrawChance(0.2)) racks.set_anti_affinity_group(group);
  return request;
}

proto::LedgerRequest Workload::DrawChange(const proto::Allocation& allocation) {
  Random& random = world_.random;
  if (random.DrawChance(0.2)) {
    return allocator::MakeDelete(tenants_.at(GetSetId(allocation)).acknowledged);
  }
  // The other profiles take a new epoch for a loss, or for the notice of a crash.
  if (world_.tests_fencing && world_.profile == FaultProfile::kEverything &&
      random.DrawChance(0.3)) {
    return MakeMarkingOrClear(allocation);
  }
  proto::LedgerRequest request;
  const uint32_t max_word_count = allocation.spec().max_word_count();
  if (max_word_count != 0 && random.DrawChance(0.8)) {
    request = allocator::MakeUpdate(allocation);
    request.mutable_update()->set_desired_word_count(
        random.DrawChance(0.5) ? max_word_count : random.DrawBetween(0, max_word_count));
  } else if (max_word_count == 0 && random.DrawChance(0.5)) {
    const uint32_t row_count = random.DrawBetween(1, max_row_count_);
    memory_.NoteResize(allocation.id(), row_count, false);
    request = allocator::MakeResize(allocation, {row_count});
  } else {
    request = allocator::MakeMove(allocation);
  }
  return request;
}

std::vector<AllocationId> Workload::ListChangedIds(const proto::LedgerRequest& request) const {
  const AllocationId id = GetAllocationId(request);
  if (id == 0) return {};
  const uint32_t shard_count = tenants_.at(id).acknowledged.spec().shard_count();
  std::vector<AllocationId> ids(request.has_remove() ? std::max(shard_count, 1U) : 1);
  std::iota(ids.begin(), ids.end(), id);
  return ids;
}

void Workload::Submit(proto::LedgerRequest request) {
  const std::string request_id = std::to_string(++request_count_);
  SetRequestId(request, request_id);
  if (world_.is_consolidating && request.tenant().id() == kQuotaTenantId)
    request.mutable_tenant()->set_quota_words(kQuotaWords);
  for (const AllocationId id : ListChangedIds(request)) ++tenants_.at(id).pending_count;
  proto::LedgerRequest logged = request;
  logged.clear_tenant();
  world_.Log("request for {:x}: {}", GetAllocationId(request), logged.ShortDebugString());
  const bool has_retries = world_.has_retries && !request.has_change_switch();
  calls_.push_back(has_retries ? retries_.Submit(std::move(request), request_id)
                               : world_.fleet.Submit(std::move(request)));
}

void Workload::Step() {
  retries_.Step();
  calls_.remove_if([&](const auto& call) {
    if (call->response) HandleResponse(*call);
    return call->response.has_value();
  });
  if (!HasWorkingLeader(world_.fleet)) leaderless_time_ = world_.fleet.now();
  for (auto& [id, duration] : silence_durations_) {
    if (!HasPausedSwitch(id)) duration += allocator::kStepDuration;
  }
  if (!tenants_.empty()) SendCapsule();
}

void Workload::HandleResponse(const allocator::Call& call) {
  const proto::Allocation& result = call.response->change().allocation();
  const AllocationId id = call.request.has_create() ? result.id() : GetAllocationId(call.request);
  world_.Log("response for {:x}: code {} '{}', switch {}, epoch {}, version {}", id,
             call.response->status_code(), call.response->status_message(), result.switch_id(),
             result.epoch(), result.version());
  if (id == 0) return;
  if (call.request.has_create()) {
    if (tenants_.contains(id))
      world_.ReportViolation("P2: two requests created allocation {:x}", id);
    live_ids_.push_back(id);
    for (uint32_t index = 1; index < result.spec().shard_count(); ++index) {
      live_ids_.push_back(id + index);
      tenants_[id + index].acknowledged = world_.fleet.watched_allocations.at(id + index);
    }
  }
  const std::vector<AllocationId> changed_ids = ListChangedIds(call.request);
  for (const AllocationId changed_id : changed_ids) --tenants_.at(changed_id).pending_count;
  Tenant& tenant = tenants_[id];
  if (call.request.has_resize()) memory_.NoteResize(id, call.request.resize().row_counts(0), true);
  const auto code = static_cast<absl::StatusCode>(call.response->status_code());
  if (code == absl::StatusCode::kNotFound && !tenant.is_deleted && tenant.pending_count == 0) {
    world_.ReportViolation("P2: acknowledged allocation {:x} is not found", id);
  }
  if (code != absl::StatusCode::kOk) return;
  ++change_count_;
  if (call.request.has_remove()) {
    for (const AllocationId deleted_id : changed_ids) {
      tenants_.at(deleted_id).is_deleted = true;
      std::erase(live_ids_, deleted_id);
      memory_.NoteDeletion(deleted_id);
    }
  } else if (result.revision() > tenant.acknowledged.revision()) {
    tenant.acknowledged = result;
  }
}

void Workload::SendCapsule() {
  Random& random = world_.random;
  const AllocationId id = live_ids_.empty() || random.DrawChance(0.1)
                              ? random.DrawElement(tenants_).first
                              : random.DrawElement(live_ids_);
  const proto::Allocation& watched = world_.fleet.watched_allocations.at(id);
  proto::Allocation target = tenants_.at(id).acknowledged;
  target.set_epoch(watched.epoch());
  const bool is_answered = memory_.SendCapsule(target, tenants_.at(id).first_epoch);
  if (world_.profile != FaultProfile::kHarmless) return;
  if (watched.epoch() > tenants_.at(id).first_epoch) {
    world_.ReportViolation("P3: allocation {:x} was lost without cause: {}", id,
                           watched.loss_reason());
  }
  // A restored allocation may wait for memory. CheckRelocations covers that.
  if (is_answered || tenants_.at(id).is_deleted || tenants_.at(id).pending_count > 0 ||
      watched.switch_id() == 0) {
    silence_durations_.erase(id);
  } else if (silence_durations_[id] > kMaxHarmlessSilence) {
    world_.ReportViolation("P4: allocation {:x} stopped answering without a change or a crash", id);
  }
}

bool Workload::HasPausedSwitch(AllocationId allocation_id) const {
  const proto::Allocation& watched = world_.fleet.watched_allocations.at(allocation_id);
  const std::array switch_ids = {tenants_.at(allocation_id).acknowledged.switch_id(),
                                 watched.switch_id(), watched.move_destination_switch_id()};
  return std::ranges::any_of(switch_ids, [this](SwitchId switch_id) {
    if (switch_id == 0) return false;
    const TestFleet::Switch& node = world_.fleet.GetSwitch(switch_id);
    // Only a leader grants the lease of a sole switch.
    return node.is_paused || (world_.fleet.shape().switches_per_cell == 1 && node.process &&
                              !node.process->report().holds_lease() &&
                              world_.fleet.now() - leaderless_time_ < 2 * kHeartbeatInterval);
  });
}

bool Workload::SendCapsulesFor(Duration duration) {
  const auto send_capsules = [&] {
    Step();
    return !world_.violations.empty();
  };
  return !world_.fleet.RunUntil(send_capsules, duration);
}

bool Workload::WaitForResponses() {
  const auto is_idle = [&] {
    Step();
    return calls_.empty() && retries_.IsIdle();
  };
  if (world_.fleet.RunUntil(is_idle, kResponseTimeout)) return true;
  world_.ReportViolation(
      "liveness: no response to {}",
      calls_.empty() ? "a late copy" : calls_.front()->request.ShortDebugString());
  return false;
}

proto::LedgerResponse Workload::RunQuery(const proto::LedgerRequest& request) {
  const auto call = world_.fleet.Submit(request);
  if (!world_.fleet.RunUntil([&] { return call->response.has_value(); }, kResponseTimeout)) {
    world_.ReportViolation("liveness: no response to {}", request.ShortDebugString());
  }
  return call->response.value_or(proto::LedgerResponse());
}

proto::AllocationList Workload::ListAllocations() {
  proto::LedgerRequest request = allocator::MakeOperatorRequest();
  request.mutable_list()->set_include_layout(world_.has_elastic);
  return RunQuery(request).allocations();
}

proto::CellStatus Workload::GetStatus() {
  proto::LedgerRequest request = allocator::MakeOperatorRequest();
  request.mutable_status();
  return RunQuery(request).cell_status();
}

void Workload::RestoreBackup(const allocator::MemoryStore& backup) {
  TestFleet& fleet = world_.fleet;
  world_.Log("restore the backup");
  fleet.RestoreBackup(backup);
  if (const proto::LedgerResponse response = RunQuery(allocator::MakeRecover());
      response.status_code() != 0) {
    return world_.ReportViolation("the recovery failed: {}", response.status_message());
  }
  // It is answered once the recovery has ended.
  ListAllocations();
  // The changes that the backup has in progress end meanwhile.
  fleet.RunFor(seconds(2));
  for (auto& [id, tenant] : tenants_) {
    tenant.is_deleted = true;
    memory_.NoteDeletion(id);
    memory_.SendCapsule(tenant.acknowledged, tenant.first_epoch);
  }
  live_ids_.clear();
  silence_durations_.clear();
  const proto::AllocationList list = ListAllocations();
  for (const proto::Allocation& allocation : list.allocations()) {
    world_.Log("restored {:x} on switch {}", allocation.id(), allocation.switch_id());
    tenants_[allocation.id()] = {.acknowledged = allocation, .first_epoch = allocation.epoch()};
    live_ids_.push_back(allocation.id());
    memory_.NoteRestore(allocation.id());
    // No batch has the losses of a recovery. The replicas list them, which MirrorChecker checks.
    proto::Allocation& watched = fleet.watched_allocations[allocation.id()];
    if (allocation.revision() > watched.revision()) (watched = allocation).clear_layout();
  }
  // No watcher is told of the allocations that the backup lacks.
  for (auto& [id, watched] : fleet.watched_allocations) {
    if (!tenants_.contains(id) || tenants_.at(id).is_deleted)
      watched.set_state(proto::ALLOCATION_STATE_DELETED);
  }
  CheckShardSets(world_, list);
  draining_switch_.reset();
  const proto::CellStatus status = GetStatus();
  for (const proto::SwitchStatus& entry : status.switches()) {
    if (entry.draining()) draining_switch_ = entry.spec().id();
  }
}

void Workload::CheckConsolidationEnds() {
  const TimePoint deadline = world_.fleet.now() + kConsolidationTimeout;
  const uint64_t& move_count = world_.fleet.event_counts["consolidation"];
  for (uint64_t seen_count = UINT64_MAX; std::exchange(seen_count, move_count) != move_count;) {
    if (world_.fleet.now() >= deadline)
      return world_.ReportViolation("liveness: consolidation does not end");
    SendCapsulesFor(seconds(1));
  }
}

void Workload::CheckRelocations() {
  const TimePoint deadline = world_.fleet.now() + kRelocationTimeout;
  while (true) {
    const proto::AllocationList list = ListAllocations();
    const std::string pending = world_.has_elastic ? FindElasticExcess(list, GetStatus())
                                                   : FindPendingRelocation(list, GetStatus());
    if (pending.empty()) return;
    if (world_.fleet.now() >= deadline) return world_.ReportViolation("liveness: {}", pending);
    world_.fleet.RunFor(milliseconds(500));
  }
}

void Workload::CheckAcknowledgedState() {
  std::map<AllocationId, proto::Allocation> listed;
  const proto::AllocationList list = ListAllocations();
  CheckShardSets(world_, list);
  for (const auto& allocation : list.allocations()) {
    if (!listed.emplace(allocation.id(), allocation).second) {
      world_.ReportViolation("P2: allocation {:x} is listed twice", allocation.id());
    }
  }
  proto::LedgerRequest request = allocator::MakeOperatorRequest();
  request.mutable_verify();
  const proto::LedgerResponse verification = RunQuery(request);
  for (const std::string& problem : verification.verify_result().problems()) {
    world_.ReportViolation("P2: {}", problem);
  }
  if (listed.size() != live_ids_.size()) {
    world_.ReportViolation("P2: {} allocations exist, expected {}", listed.size(),
                           live_ids_.size());
  }
  for (const AllocationId id : live_ids_) {
    proto::Allocation expected = tenants_.at(id).acknowledged;
    const proto::Allocation& actual = listed[id];
    if (ResetToMinimum(actual.spec()).SerializeAsString() !=
        ResetToMinimum(expected.spec()).SerializeAsString()) {
      world_.ReportViolation("P2: allocation {:x} is '{}', expected '{}'", id,
                             actual.spec().ShortDebugString(), expected.spec().ShortDebugString());
      continue;
    }
    // Only a run with large allocations or a drained switch can lack the memory for a new epoch.
    if (actual.state() == proto::ALLOCATION_STATE_LOST &&
        (max_row_count_ > 2000 || draining_switch_))
      continue;
    expected.set_epoch(actual.epoch());
    bool is_answered = false;
    for (int attempt = 0; attempt < 40; ++attempt)
      is_answered |= memory_.SendCapsule(expected, tenants_.at(id).first_epoch);
    if (!is_answered)
      world_.ReportViolation("liveness: allocation {:x} does not serve, state {}", id,
                             static_cast<int>(actual.state()));
  }
}

void Workload::DeleteAllocations() {
  // None of these may be cancelled.
  world_.has_retries = false;
  for (const AllocationId id : live_ids_) {
    const proto::Allocation& allocation = tenants_.at(id).acknowledged;
    if (GetSetId(allocation) == id) Submit(allocator::MakeDelete(allocation));
  }
}

}  // namespace capsule::simulation
