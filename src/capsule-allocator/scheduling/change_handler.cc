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
  demand.may_move_neighbor = change.moved_neighbor_count == 0;
  const ShardPlans plans = PlanShards(state_.memory(), record, demand);
  if (plans.granted.size() == record.spec().shard_count()) {
    StoreNewShards(context_, state_, record, plans.granted);
    return {};
  }
  const auto plan_next_shard = [&](const placement::FleetMemory& memory) {
    return placement::PlanCreate(memory, plans.next_demand);
  };
  return HandleShortage(change, record, plans.next_demand, plans.next_plan, [&] {
    const std::optional<AttemptResult> wait = WaitForRelease(change, record, plan_next_shard);
    return wait ? wait : WaitForDonor(change, ReclaimForShards(state_, record, demand));
  });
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
  const bool shrinks = HasMoreRows(current, tables);
  // A move cannot shrink a table. The shrink follows on the new switch.
  const auto get_moved_tables = [&] { return TakeLargerRowCounts(tables, current); };
  const auto plan_one_step = [&](const placement::FleetMemory& memory, placement::Demand& tried) {
    auto plan = placement::PlanResize(memory, switch_id, record.id(), tried);
    if (!plan.ok() || plan->switch_id == switch_id || !shrinks) return plan;
    tried.block_counts = CountArrayBlocks(get_moved_tables());
    const absl::Status status = CheckQuota(state_, record.tenant(), current, get_moved_tables());
    return status.ok() ? placement::PlanResize(memory, switch_id, record.id(), tried) : status;
  };
  const auto plan_first_move = [&](const placement::FleetMemory& memory) {
    return change.has_moved_first
               ? std::nullopt
               : PlanMoveForResizeInTwoSteps(memory, record, demand.racks, tables);
  };
  // Succeeds where one of the steps below would.
  const auto plan_any_step = [&](const auto& memory) -> absl::StatusOr<placement::Plan> {
    placement::Demand tried = demand;
    absl::StatusOr<placement::Plan> plan = plan_one_step(memory, tried);
    if (plan.ok() || !shrinks) return plan;
    if (CanResizeInTwoSteps(memory, record, tables)) return placement::Plan{switch_id, {}, {}};
    if (auto move = plan_first_move(memory)) return *std::move(move);
    return plan;
  };
  placement::Demand tried = demand;
  const absl::StatusOr<placement::Plan> plan = plan_one_step(state_.memory(), tried);
  if (!plan.ok() && shrinks) {
    if (StartResizeInTwoSteps(state_, record, tables)) return {};
    if (const auto move = plan_first_move(state_.memory())) {
      StartMove(state_, *state_.allocations().Find(record.id()), move->switch_id, current,
                move->layout);
      change.has_moved_first = true;
      return WaitFor(record.id());
    }
  }
  if (!IsGranted(plan)) {
    return HandleShortage(change, record, tried, plan,
                          [&] { return WaitForRoom(change, record, plan_any_step); });
  }
  if (plan->switch_id == switch_id) {
    BeginResizeInPlace(record, tables, plan->layout);
    state_.StoreAllocation(std::move(record));
  } else {
    tables = get_moved_tables();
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
  const auto plan_move = [&](const placement::FleetMemory& memory) {
    return PlanMoveOf(memory, record, demand.racks, destination);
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
  if (!IsGranted(plan)) {
    return HandleShortage(change, record, demand, plan,
                          [&] { return WaitForRoom(change, record, plan_create); });
  }
  if (record.id() == 0) record.set_id(state_.IssueAllocationId());
  AssignPrimary(state_, record, *plan);
  state_.StoreAllocation(std::move(record));
  return {};
}

AttemptResult ChangeHandler::HandleShortage(
    PendingChange& change, const Record& record, const placement::Demand& demand,
    const absl::StatusOr<placement::Plan>& plan,
    absl::FunctionRef<std::optional<AttemptResult>()> wait_for_room) {
  if (plan.ok()) {
    const placement::Move& move = *plan->neighbor_move;
    ++change.moved_neighbor_count;
    StartPlannedMove(state_, move);
    state_.AddReservation(move.allocation_id, plan->reservation);
    return WaitFor(move.allocation_id);
  }
  if (std::optional<AttemptResult> wait = wait_for_room()) return *std::move(wait);
  shortages_.Push({record.tenant().id(), record.id(), demand, context_.now});
  AttemptResult result = plan.status();
  result.is_out_of_memory = true;
  return result;
}

std::optional<AttemptResult> ChangeHandler::WaitForRoom(PendingChange& change, const Record& record,
                                                        Planner planner) {
  const std::optional<AttemptResult> wait = WaitForRelease(change, record, planner);
  return wait ? wait : WaitForDonor(change, ReclaimElasticMemory(state_, record, planner));
}

std::optional<AttemptResult> ChangeHandler::WaitForDonor(
    PendingChange& change, std::optional<AllocationId> donor_id) const {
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
  state_.VisitTrialMemory({.is_settled = true},
                          [&](const auto& settled) { settled_plan = planner(settled); });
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
