#include "scheduling/change_handler.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "base/forwarding_lease.h"
#include "base/status.h"
#include "ledger/elastic_tables.h"
#include "ledger/spec_limits.h"
#include "ledger/validation.h"
#include "placement/stage_fit.h"
#include "request_handling/managed_allocation.h"
#include "request_handling/queries.h"
#include "scheduling/group_moves.h"
#include "scheduling/lifecycle.h"
#include "scheduling/shard_sets.h"

namespace capsule::allocator {
namespace {

using Request = proto::LedgerRequest;

// At least what a change from `current` to `target` adds to its tenant's usage.
uint64_t CountAddedWords(const Tables& current, const Tables& target) {
  return CountGrantedWords(target) -
         (current.empty() ? 0 : CountWords(TakeSmallerRowCounts(target, current)));
}

// Those of every shard, at the size that counts toward the quota.
Tables ListQuotaTables(const proto::AllocationSpec& spec) {
  Tables tables = MakeLargestTables(spec);
  for (uint32_t index = 1; index < spec.shard_count(); ++index)
    tables.MergeFrom(MakeLargestTables(spec));
  return tables;
}

// For a change that would start an epoch of `record` too early.
AttemptResult WaitForClock(const Context& context, const Record& record) {
  constexpr Duration kClockCheckInterval = std::chrono::milliseconds(50);
  AttemptResult result = WaitFor(record.id());
  result.retry_time = context.now + kClockCheckInterval;
  return result;
}

// The first member to get a switch decides the rack of a lost affinity group, and only the
// Relocator plans for all members. Absent if `change` may place `record`.
std::optional<AttemptResult> WaitForRackChoice(const Context& context, const LedgerState& state,
                                               const BlockedGroups& blocked_groups,
                                               PendingChange& change, const Record& record) {
  // It covers the fencing of the members' former switches.
  constexpr Duration kRackChoiceTimeout = std::chrono::seconds(2);
  constexpr Duration kRackChoiceCheckInterval = std::chrono::milliseconds(50);
  if (change.plan || !IsAffinityGroupLost(state, record) || blocked_groups.Contains(record))
    return std::nullopt;
  if (!change.rack_choice_deadline) change.rack_choice_deadline = context.now + kRackChoiceTimeout;
  if (context.now >= *change.rack_choice_deadline) return std::nullopt;
  AttemptResult result = WaitFor(change.request.has_create() ? kRetryTimeOnlyId : record.id());
  result.retry_time = context.now + kRackChoiceCheckInterval;
  return result;
}

}  // namespace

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
  CAPSULE_RETURN_IF_ERROR(CheckQuota(change, record, {}, ListQuotaTables(record.spec())));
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
  if (auto wait = WaitForRackChoice(context_, state_, blocked_groups_, change, record))
    return *std::move(wait);
  CAPSULE_ASSIGN_OR_RETURN(const placement::Demand demand,
                           MakeDemand(change, record, record.spec().tables()));
  absl::StatusOr<std::vector<placement::Plan>> plans = PlanShards(state_.memory(), record, demand);
  if (!plans.ok()) {
    const RoomMaker::Outcome outcome =
        room_maker_.MakeRoom(change, record, MakeShardGoal(record, demand), plans.status(),
                             CountAddedWords({}, ListQuotaTables(record.spec())));
    if (const auto* result = std::get_if<AttemptResult>(&outcome)) return *result;
    plans.emplace();
    for (const Room& room : std::get<std::vector<Room>>(outcome))
      plans->push_back(FitRoom(room, record.spec().tables()));
  }
  StoreNewShards(context_, state_, record, *plans);
  return {};
}

absl::StatusOr<Tables> ChangeHandler::CheckResize(const PendingChange& change,
                                                  const Record& record) const {
  if (IsElastic(record.spec())) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "allocation {:016x} is elastic; update its desired_word_count instead",
                     record.id());
  }
  const RowCounts& row_counts = change.request.resize().row_counts();
  const Tables& current = record.spec().tables();
  if (row_counts.size() != current.size()) {
    return MakeInvalidArgument("row_counts has {} entries and allocation {:016x} has {} tables",
                               row_counts.size(), record.id(), current.size());
  }
  Tables tables = ReplaceRowCounts(current, row_counts);
  CAPSULE_RETURN_IF_ERROR(ValidateTables(tables));
  CAPSULE_RETURN_IF_ERROR(CheckQuota(change, record, current, tables));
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
  const absl::StatusOr<Tables> tables = CheckResize(change, record);
  if (!tables.ok()) return false;
  const absl::StatusOr<placement::Demand> demand = MakeDemand(change, record, *tables);
  if (!demand.ok()) return false;
  const auto plan = placement::PlanResize(state_.memory(), switch_id, record.id(), *demand);
  return plan.ok() && plan->switch_id == switch_id;
}

AttemptResult ChangeHandler::Resize(PendingChange& change, Record record) {
  CAPSULE_ASSIGN_OR_RETURN(Tables tables, CheckResize(change, record));
  const Tables& current = record.spec().tables();
  *record.mutable_operation()->mutable_row_counts() = change.request.resize().row_counts();
  record.set_last_version(record.last_version() + change.merged_resize_count);
  record.set_revision(record.revision() + change.merged_resize_count);
  if (record.has_primary()) return ResizeOnSwitch(change, std::move(record), tables);
  const bool grows = HasMoreRows(tables, current);
  if (grows && !AwaitsPlacement(record)) return WaitFor(record.id());
  if (grows && state_.IsEpochTooEarly(record, record.epoch()))
    return WaitForClock(context_, record);
  *record.mutable_spec()->mutable_tables() = std::move(tables);
  return grows ? Place(change, std::move(record)) : FinishInLedger(std::move(record));
}

AttemptResult ChangeHandler::ResizeOnSwitch(PendingChange& change, Record record,
                                            const Tables& tables) {
  CAPSULE_ASSIGN_OR_RETURN(const placement::Demand demand, MakeDemand(change, record, tables));
  const absl::StatusOr<AttemptResult> started = StartResize(change, record, tables, demand);
  if (started.ok()) return *started;
  const SwitchId switch_id = record.primary().host().switch_id();
  const Tables& current = record.spec().tables();
  const Tables moved_tables = TakeLargerRowCounts(tables, current);
  placement::Goal goal{.demand = demand,
                       .requester = placement::Requester{switch_id, record.id()},
                       .in_place_block_counts = demand.block_counts};
  goal.demand.block_counts = CountArrayBlocks(moved_tables);
  if (!CheckQuota(change, record, current, moved_tables).ok()) goal.demand.block_counts.clear();
  if (HasMoreRows(current, tables) && !change.has_moved_first)
    goal.interim_block_counts = CountArrayBlocks(current);
  const RoomMaker::Outcome outcome = room_maker_.MakeRoom(
      change, record, std::move(goal), started.status(), CountAddedWords(current, tables));
  if (const auto* result = std::get_if<AttemptResult>(&outcome)) return *result;
  const Room& room = std::get<std::vector<Room>>(outcome).front();
  if (room.is_interim) {
    AttemptResult result = MoveBeforeResize(change, FitRoom(room, current));
    change.plan->ContinueInPlace();
    room_maker_.committed_plans().Update(change);
    return result;
  }
  if (room.switch_id != switch_id) {
    StartMove(state_, std::move(record), room.switch_id, moved_tables,
              FitRoom(room, moved_tables).layout);
  } else if (const auto layout = placement::FitLayout(room.free_blocks, demand.block_counts,
                                                      DecodeBlocks(record.primary().layout()))) {
    BeginResizeInPlace(record, tables, *layout);
    state_.StoreAllocation(std::move(record));
  } else {
    CAPSULE_CHECK(StartResizeInTwoSteps(state_, record, tables, room.free_blocks),
                  "allocation {:016x} does not fit its room on switch {}", record.id(), switch_id);
  }
  return {};
}

absl::StatusOr<AttemptResult> ChangeHandler::StartResize(PendingChange& change, Record& record,
                                                         const Tables& tables,
                                                         placement::Demand demand) {
  const placement::FleetMemory& memory = state_.memory();
  const SwitchId switch_id = record.primary().host().switch_id();
  const Tables& current = record.spec().tables();
  const bool shrinks = HasMoreRows(current, tables);
  auto plan = placement::PlanResize(memory, switch_id, record.id(), demand);
  if (plan.ok() && plan->switch_id == switch_id) {
    BeginResizeInPlace(record, tables, plan->layout);
    state_.StoreAllocation(std::move(record));
    return AttemptResult();
  }
  // A move cannot shrink a table. The shrink follows on the new switch.
  const Tables moved_tables = TakeLargerRowCounts(tables, current);
  if (plan.ok() && shrinks) {
    demand.block_counts = CountArrayBlocks(moved_tables);
    const absl::Status status = CheckQuota(change, record, current, moved_tables);
    plan = status.ok() ? placement::PlanResize(memory, switch_id, record.id(), demand) : status;
    if (status.ok() && !plan.ok()) {
      plan = MakeError(plan.status().code(),
                       "a move needs the larger size of each table, and {}; shrink first, and grow "
                       "in a second resize",
                       GetMessage(plan.status()));
    }
  }
  if (plan.ok()) {
    StartMove(state_, std::move(record), plan->switch_id, moved_tables, plan->layout);
    return AttemptResult();
  }
  if (!shrinks) return plan.status();
  if (StartResizeInTwoSteps(state_, record, tables, memory.switches().at(switch_id).free_blocks))
    return AttemptResult();
  const auto move = change.has_moved_first
                        ? std::nullopt
                        : PlanMoveForResizeInTwoSteps(memory, record, demand.racks, tables);
  if (!move) return plan.status();
  return MoveBeforeResize(change, *move);
}

AttemptResult ChangeHandler::MoveBeforeResize(PendingChange& change, const placement::Plan& plan) {
  const RecordPointer record = state_.allocations().Find(change.identity.allocation_id);
  StartMove(state_, *record, plan.switch_id, record->spec().tables(), plan.layout);
  change.has_moved_first = true;
  return WaitFor(record->id());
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
  CAPSULE_ASSIGN_OR_RETURN(placement::Demand demand,
                           MakeDemand(change, record, record.spec().tables()));
  const absl::Status status = PlanAndStartMove(state_, record, destination);
  if (status.ok()) return {};
  demand.switch_id = destination;
  const RoomMaker::Outcome outcome =
      room_maker_.MakeRoom(change, record, MakeRelocationGoal(record, demand), status, 0);
  if (const auto* result = std::get_if<AttemptResult>(&outcome)) return *result;
  StartMoveInto(state_, record, std::get<std::vector<Room>>(outcome).front());
  return {};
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
  const bool is_next_epoch_too_early = state_.IsEpochTooEarly(record, record.epoch() + 1);
  CAPSULE_RETURN_IF_ERROR(ApplyManagedUpdate(context_, update, record));
  if (is_next_epoch_too_early && record.operation().has_cleared_epoch())
    return WaitForClock(context_, record);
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
  if (auto wait = WaitForRackChoice(context_, state_, blocked_groups_, change, record))
    return *std::move(wait);
  CAPSULE_ASSIGN_OR_RETURN(const placement::Demand demand,
                           MakeDemand(change, record, record.spec().tables()));
  auto plan = placement::PlanCreate(state_.memory(), demand);
  if (!plan.ok()) {
    const RoomMaker::Outcome outcome =
        room_maker_.MakeRoom(change, record, {.demand = demand}, plan.status(),
                             CountAddedWords({}, MakeLargestTables(record.spec())));
    if (const auto* result = std::get_if<AttemptResult>(&outcome)) return *result;
    plan = FitRoom(std::get<std::vector<Room>>(outcome).front(), record.spec().tables());
  }
  if (record.id() == 0) record.set_id(state_.IssueAllocationId());
  AssignPrimary(state_, record, *plan);
  state_.StoreAllocation(std::move(record));
  return {};
}

absl::Status ChangeHandler::CheckQuota(const PendingChange& change, const Record& record,
                                       const Tables& current, const Tables& target) const {
  const uint32_t tenant_id = record.tenant().id();
  return allocator::CheckQuota(
      state_, record.tenant(), current, target,
      change.commitment ? 0 : room_maker_.commitments().CountWords(tenant_id));
}

absl::StatusOr<placement::Demand> ChangeHandler::MakeDemand(const PendingChange& change,
                                                            const Record& record,
                                                            const Tables& tables) const {
  if (!change.commitment && room_maker_.commitments().HasGroupOf(record)) {
    return absl::UnavailableError("another member of its rack group is about to be placed; retry");
  }
  return allocator::MakeDemand(state_, record, tables);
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
