#include "scheduling/change_handler.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "base/forwarding_lease.h"
#include "base/status.h"
#include "ledger/elastic_tables.h"
#include "ledger/spec_limits.h"
#include "ledger/validation.h"
#include "request_handling/managed_allocation.h"
#include "request_handling/queries.h"
#include "scheduling/elastic_reclaim.h"
#include "scheduling/lifecycle.h"
#include "scheduling/shard_sets.h"

namespace capsule::allocator {
namespace {

using Request = proto::LedgerRequest;

// The leader cancels a move that takes longer.
constexpr Duration kPendingMoveTimeout = kCopyTimeout + kSealTimeout;
// The wait for a move ends within this time once the switch that it vacates is silent.
constexpr Duration kPendingMoveCheckInterval = std::chrono::milliseconds(800);

// A move holds more memory than the allocation does before or after it.
bool HoldsTwoCopies(const Record& record) {
  return record.has_primary() && (record.has_move() || !record.revoked().empty());
}

// Such a request waits in the admission queue, for its own timeout.
bool MayQueue(const Request& request) {
  return request.create().queue_timeout_ms() > 0 || request.resize().queue_timeout_ms() > 0;
}

bool IsGranted(const absl::StatusOr<placement::Plan>& plan) {
  return plan.ok() && !plan->neighbor_move;
}

}  // namespace

AttemptResult WaitFor(AllocationId blocker_id) {
  AttemptResult result;
  result.blocker_id = blocker_id;
  return result;
}

AttemptResult ChangeHandler::Attempt(PendingChange& change) {
  const Request& request = change.request;
  Record record;
  if (!request.has_create()) {
    CAPSULE_ASSIGN_OR_RETURN(const RecordPointer current,
                             FindAllocation(state_, request, change.identity.allocation_id));
    if (IsBusy(*current)) return WaitFor(current->id());
    record = *current;
    state_.ApplyNewestPolicy(record);
  }
  CAPSULE_RETURN_IF_ERROR(state_.policies().AuthorizeChange(request));
  proto::Operation& operation = *record.mutable_operation() = MakeOperation(change.identity);
  if (change.moved_neighbor_count > 0) {
    operation.mutable_result()->set_moved_neighbor_count(change.moved_neighbor_count);
  }

  if (request.has_create()) return Create(change, std::move(record));
  if (request.has_resize()) return Resize(change, std::move(record));
  if (request.has_move()) return Move(change, std::move(record));
  if (request.has_update()) return Update(change, std::move(record));
  return Delete(std::move(record));
}

AttemptResult ChangeHandler::Delete(Record record) {
  if (record.spec().shard_index() != 0) {
    return MakeInvalidArgument(
        "allocation {:016x} is shard {} of {:016x}; delete that to delete all {} shards",
        record.id(), record.spec().shard_index(), GetShardSetId(record),
        record.spec().shard_count());
  }
  if (const auto busy_id = FindBusyShard(state_, record)) return WaitFor(*busy_id);
  const RecordPointer previous = state_.allocations().Find(record.id());
  BeginDeletion(record);
  state_.StoreAllocation(std::move(record));
  AdvanceShardSet(state_, *previous);
  return {};
}

AttemptResult ChangeHandler::Create(PendingChange& change, Record record) {
  const Request& request = change.request;
  if (!request.has_tenant()) return MakeInvalidArgument("a create request must name a tenant");
  CAPSULE_RETURN_IF_ERROR(ValidateSpec(request.create().spec()));
  *record.mutable_spec() = request.create().spec();
  CAPSULE_RETURN_IF_ERROR(InitializeElasticSpec(*record.mutable_spec()));
  *record.mutable_tenant() = request.tenant();
  record.set_tenant_revision(request.tenant_revision());
  state_.ApplyNewestPolicy(record);
  CAPSULE_RETURN_IF_ERROR(CheckEndpoints(record));
  Tables all_tables = MakeLargestTables(record.spec());
  for (uint32_t index = 1; index < record.spec().shard_count(); ++index) {
    all_tables.MergeFrom(MakeLargestTables(record.spec()));
  }
  CAPSULE_RETURN_IF_ERROR(CheckQuota(state_, record.tenant(), {}, all_tables));
  CAPSULE_RETURN_IF_ERROR(CheckSpecBytes(state_, record));
  record.mutable_operation()->set_creating_term(state_.GetTerm());
  record.set_state(proto::ALLOCATION_STATE_INSTALLING);
  record.set_epoch(1);
  if (record.spec().shard_count() > 0) return PlaceShards(change, record);
  record.set_token(context_.GenerateToken());
  return Place(change, std::move(record));
}

AttemptResult ChangeHandler::PlaceShards(PendingChange& change, const Record& record) {
  CAPSULE_RETURN_IF_ERROR(CheckNotRecovering());
  CAPSULE_ASSIGN_OR_RETURN(placement::Demand demand,
                           MakeDemand(state_, record, record.spec().tables()));
  const proto::RackConstraints& racks = record.spec().racks();
  const uint32_t shard_count = record.spec().shard_count();
  if (!racks.affinity_group().empty()) ConfineToBestRack(state_.memory(), shard_count, demand);
  const auto plan_create = [&](const placement::FleetMemory& memory) {
    return placement::PlanCreate(memory, demand);
  };
  // The shards are equal and on distinct switches, so no plan takes the room of another.
  const bool needs_own_rack = !racks.anti_affinity_group().empty();
  std::vector<placement::Plan> plans;
  while (plans.size() < shard_count) {
    demand.may_move_neighbor = change.moved_neighbor_count == 0 && plans.size() + 1 == shard_count;
    absl::StatusOr<placement::Plan> plan = plan_create(state_.memory());
    if (!plan.ok()) {
      plan = MakeError(plan.status().code(),
                       "each of the {} shards needs a {} of its own{}, and {} have room: {}",
                       shard_count, needs_own_rack ? "rack" : "switch",
                       racks.affinity_group().empty() ? "" : " in one rack", plans.size(),
                       GetMessage(plan.status()));
    }
    if (!IsGranted(plan)) return HandleShortage(change, record, demand, plan, plan_create);
    demand.excluded_switch_ids.push_back(plan->switch_id);
    if (needs_own_rack)
      demand.racks.excluded.push_back(state_.memory().switches().at(plan->switch_id).rack);
    plans.push_back(*std::move(plan));
  }
  StoreNewShards(context_, state_, record, plans);
  return {};
}

absl::StatusOr<Tables> ChangeHandler::CheckResize(const Request& request,
                                                  const Record& record) const {
  if (IsElastic(record.spec())) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "allocation {:016x} is elastic; update its desired_word_count instead",
                     record.id());
  }
  const RowCounts& row_counts = request.resize().row_counts();
  const Tables& current = record.spec().tables();
  if (row_counts.size() != current.size()) {
    return MakeInvalidArgument("row_counts has {} entries and allocation {:016x} has {} tables",
                               row_counts.size(), record.id(), current.size());
  }
  Tables tables = ReplaceRowCounts(current, row_counts);
  CAPSULE_RETURN_IF_ERROR(ValidateTables(tables));
  CAPSULE_RETURN_IF_ERROR(CheckQuota(state_, record.tenant(), current, tables));
  return tables;
}

bool ChangeHandler::CanResizeInPlace(const PendingChange& change) const {
  if (!change.request.has_resize()) return false;
  if (!state_.policies().AuthorizeChange(change.request).ok()) return false;
  const auto current = FindAllocation(state_, change.request, change.identity.allocation_id);
  if (!current.ok() || IsBusy(**current) || !(*current)->has_primary()) return false;
  Record record = **current;
  state_.ApplyNewestPolicy(record);
  const SwitchId switch_id = record.primary().host().switch_id();
  const absl::StatusOr<Tables> tables = CheckResize(change.request, record);
  if (!tables.ok()) return false;
  absl::StatusOr<placement::Demand> demand = MakeDemand(state_, record, *tables);
  if (!demand.ok()) return false;
  demand->may_move_neighbor = false;
  const auto plan = placement::PlanResize(state_.memory(), switch_id, record.id(), *demand);
  return IsGranted(plan) && plan->switch_id == switch_id;
}

AttemptResult ChangeHandler::Resize(PendingChange& change, Record record) {
  CAPSULE_ASSIGN_OR_RETURN(Tables tables, CheckResize(change.request, record));
  const Tables& current = record.spec().tables();
  *record.mutable_operation()->mutable_row_counts() = change.request.resize().row_counts();
  record.set_last_version(record.last_version() + change.merged_resize_count);
  record.set_revision(record.revision() + change.merged_resize_count);
  if (record.has_primary()) return ResizeOnSwitch(change, std::move(record), std::move(tables));
  const bool grows = HasMoreRows(tables, current);
  if (grows && !AwaitsPlacement(record)) return WaitFor(record.id());
  *record.mutable_spec()->mutable_tables() = std::move(tables);
  return grows ? Place(change, std::move(record)) : FinishInLedger(std::move(record));
}

AttemptResult ChangeHandler::ResizeOnSwitch(PendingChange& change, Record record, Tables tables) {
  const SwitchId switch_id = record.primary().host().switch_id();
  const Tables& current = record.spec().tables();
  CAPSULE_ASSIGN_OR_RETURN(placement::Demand demand, MakeDemand(state_, record, tables));
  demand.may_move_neighbor = change.moved_neighbor_count == 0;
  const auto plan_resize = [&](const placement::FleetMemory& memory) {
    return placement::PlanResize(memory, switch_id, record.id(), demand);
  };
  const Tables target = tables;
  auto plan = plan_resize(state_.memory());
  if (plan.ok() && plan->switch_id != switch_id && HasMoreRows(current, tables)) {
    // A move cannot shrink a table. The shrink follows on the new switch.
    tables = TakeLargerRowCounts(std::move(tables), current);
    demand.block_counts = CountArrayBlocks(tables);
    const absl::Status quota_status = CheckQuota(state_, record.tenant(), current, tables);
    plan = quota_status.ok() ? plan_resize(state_.memory()) : quota_status;
  }
  if (!plan.ok() && HasMoreRows(current, target)) {
    if (StartResizeInTwoSteps(state_, record, target)) return {};
    if (!change.has_moved_first &&
        MoveForResizeInTwoSteps(state_, *state_.allocations().Find(record.id()), demand.racks,
                                target)) {
      change.has_moved_first = true;
      return WaitFor(record.id());
    }
  }
  if (!IsGranted(plan)) return HandleShortage(change, record, demand, plan, plan_resize);
  if (plan->switch_id == switch_id) {
    BeginResizeInPlace(record, tables, plan->layout);
    state_.StoreAllocation(std::move(record));
  } else {
    StartMove(state_, std::move(record), plan->switch_id, tables, plan->layout);
  }
  return {};
}

AttemptResult ChangeHandler::Move(PendingChange& change, Record record) {
  if (!record.has_primary()) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "allocation {:016x} is lost and has no switch yet; move it once it serves",
                     record.id());
  }
  std::optional<SwitchId> destination;
  if (change.request.move().has_switch_id()) destination = change.request.move().switch_id();
  if (destination == record.primary().host().switch_id()) return FinishInLedger(std::move(record));
  if (destination && state_.FindSwitch(*destination) == nullptr) {
    return MakeError(absl::StatusCode::kNotFound, "switch {} is not registered", *destination);
  }
  CAPSULE_ASSIGN_OR_RETURN(const placement::Demand demand,
                           MakeDemand(state_, record, record.spec().tables()));
  const absl::Status status = PlanAndStartMove(state_, record, destination);
  if (status.ok()) return {};
  const auto plan_move =
      [&](const placement::FleetMemory& memory) -> absl::StatusOr<placement::Plan> {
    CAPSULE_ASSIGN_OR_RETURN(const placement::Move move,
                             placement::PlanMove(memory, record.primary().host().switch_id(),
                                                 record.id(), demand.racks, destination));
    return placement::Plan{move.destination, move.layout, std::nullopt};
  };
  return WaitForRoom(change, record, plan_move).value_or(status);
}

AttemptResult ChangeHandler::Update(PendingChange& change, Record record) {
  const proto::UpdateAllocationRequest& update = change.request.update();
  proto::AllocationSpec& spec = *record.mutable_spec();
  if (update.has_expected_metadata_version() &&
      update.expected_metadata_version() != spec.metadata_version()) {
    return MakeError(absl::StatusCode::kAborted, "metadata_version is {}, not {}; nothing changed",
                     spec.metadata_version(), update.expected_metadata_version());
  }
  CAPSULE_RETURN_IF_ERROR(ValidateUpdate(update, spec));
  CAPSULE_RETURN_IF_ERROR(ApplyManagedUpdate(context_, update, record));
  CAPSULE_RETURN_IF_ERROR(ApplyElasticUpdate(update, spec));
  const bool restricts_forwards = RestrictsForwards(update, spec);
  if (update.has_metadata() ||
      (update.has_endpoints() &&
       !std::ranges::equal(update.endpoints().addresses(), spec.endpoints()))) {
    spec.set_metadata_version(spec.metadata_version() + 1);
  }
  if (update.has_metadata()) spec.set_metadata(update.metadata());
  if (update.has_endpoints()) {
    *spec.mutable_endpoints() = update.endpoints().addresses();
    CAPSULE_RETURN_IF_ERROR(CheckEndpoints(record));
  }
  CAPSULE_RETURN_IF_ERROR(CheckSpecBytes(state_, record));
  if (IsLedgerOnlyUpdate(update, record)) return FinishInLedger(std::move(record));
  if (update.rotate_token()) {
    CAPSULE_RETURN_IF_ERROR(
        RotateToken(record, context_.GenerateToken(), update.previous_token_ttl_ms()));
  }
  // A switch that was declared down may accept the old token until it is fenced.
  if (!record.has_primary() && !AwaitsPlacement(record)) return WaitFor(record.id());
  if (record.has_primary()) {
    state_.StoreAllocation(std::move(record));
    return {};
  }
  if (std::exchange(change.forwarding_epoch, record.epoch()) != record.epoch())
    change.forwarding_deadline = context_.now + kForwardingFenceDelay;
  if (!restricts_forwards || context_.now >= change.forwarding_deadline)
    return FinishInLedger(std::move(record));
  AttemptResult result = WaitFor(record.id());
  result.retry_time = change.forwarding_deadline;
  return result;
}

AttemptResult ChangeHandler::Place(PendingChange& change, Record record) {
  CAPSULE_RETURN_IF_ERROR(CheckNotRecovering());
  CAPSULE_ASSIGN_OR_RETURN(placement::Demand demand,
                           MakeDemand(state_, record, record.spec().tables()));
  demand.may_move_neighbor = change.moved_neighbor_count == 0;
  const auto plan_create = [&](const placement::FleetMemory& memory) {
    return placement::PlanCreate(memory, demand);
  };
  const auto plan = plan_create(state_.memory());
  if (!IsGranted(plan)) return HandleShortage(change, record, demand, plan, plan_create);
  if (record.id() == 0) record.set_id(state_.IssueAllocationId());
  AssignPrimary(state_, record, *plan);
  state_.StoreAllocation(std::move(record));
  return {};
}

AttemptResult ChangeHandler::HandleShortage(PendingChange& change, const Record& record,
                                            const placement::Demand& demand,
                                            const absl::StatusOr<placement::Plan>& plan,
                                            Planner planner) {
  if (plan.ok()) {
    const placement::Move& move = *plan->neighbor_move;
    ++change.moved_neighbor_count;
    StartPlannedMove(state_, move);
    state_.AddReservation(move.allocation_id, plan->reservation);
    return WaitFor(move.allocation_id);
  }
  if (std::optional<AttemptResult> wait = WaitForRoom(change, record, planner))
    return *std::move(wait);
  shortages_.Push({record.tenant().id(), record.id(), demand, context_.now});
  AttemptResult result = plan.status();
  result.is_out_of_memory = true;
  return result;
}

std::optional<AttemptResult> ChangeHandler::WaitForRoom(PendingChange& change, const Record& record,
                                                        Planner planner) {
  std::optional<AttemptResult> wait = WaitForRelease(change, record, planner);
  if (wait) return wait;
  const std::optional<AllocationId> donor_id = ReclaimElasticMemory(state_, record, planner);
  if (!donor_id) return std::nullopt;
  change.release_deadline.reset();
  AttemptResult result = WaitFor(*donor_id);
  result.retry_time = context_.now + kPendingMoveCheckInterval;
  return result;
}

std::optional<AttemptResult> ChangeHandler::WaitForRelease(PendingChange& change,
                                                           const Record& record,
                                                           Planner planner) const {
  if (!change.release_deadline) change.release_deadline = context_.now + kPendingReleaseTimeout;
  if (context_.now >= *change.release_deadline) return std::nullopt;
  const placement::FleetMemory& memory = state_.memory();
  absl::StatusOr<placement::Plan> settled_plan;
  state_.VisitSettledMemory([&](const auto& settled) { settled_plan = planner(settled); });
  const std::optional<AllocationId> blocker_id =
      settled_plan.ok() ? placement::FindBlockingChange(memory, *settled_plan)
                        : FindMemberInTwoRacks(state_, record);
  if (!blocker_id) return std::nullopt;
  AttemptResult result = WaitFor(*blocker_id);
  // A reservation hides free blocks, so it must not cause a refusal however long it lasts.
  if (memory.reservations().contains(*blocker_id)) return result;
  if (!MayQueue(change.request) && HoldsTwoCopies(*state_.allocations().Find(*blocker_id)) &&
      !std::exchange(change.has_waited_for_move, true)) {
    change.release_deadline = context_.now + kPendingMoveTimeout;
  }
  result.retry_time = std::min(*change.release_deadline, context_.now + kPendingMoveCheckInterval);
  return result;
}

AttemptResult ChangeHandler::FinishInLedger(Record record) {
  allocator::FinishInLedger(context_, state_, requests_, std::move(record));
  return {};
}

absl::Status ChangeHandler::CheckNotRecovering() const {
  if (!state_.fleet().recovering()) return absl::OkStatus();
  return absl::UnavailableError("the fleet is recovering and waits for its switches; retry");
}

absl::Status ChangeHandler::CheckEndpoints(const Record& record) const {
  return ValidateEndpoints(record.spec().endpoints(), record.tenant(), [&](Address address) {
    return fleet_addresses_.contains(address) || state_.IsSwitchAddress(address.ToString());
  });
}

}  // namespace capsule::allocator
