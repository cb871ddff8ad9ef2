#include "allocator/administration.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "allocator/move_protocol.h"
#include "allocator/queries.h"
#include "allocator/validation.h"
#include "base/origin_generation.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

using SwitchRequest = proto::ChangeSwitchRequest;

// Recovery assumes that a cell creates fewer than 2^16 allocations a second.
constexpr int kAllocationsPerSecondBits = 16;
// Versions matter only within an epoch. The jump keeps them rising in all but extreme cases.
constexpr uint32_t kRecoveryVersionJump = 1 << 20;
constexpr char kRecoveryLossReason[] = "the store was restored from a backup";

bool SharesAddress(const proto::SwitchSpec& left, const proto::SwitchSpec& right) {
  return left.node_address() == right.node_address() || left.data_address() == right.data_address();
}

bool SharesIdOrAddress(const proto::SwitchSpec& left, const proto::SwitchSpec& right) {
  return left.id() == right.id() || SharesAddress(left, right);
}

bool IsSameNode(const proto::SwitchRecord& record, const proto::SwitchSpec& spec) {
  // The fleet file then has the bound addresses, and the ledger has the public ones.
  const bool is_behind_nat = record.first_bound_data_address() == spec.data_address() &&
                             record.spec().data_address() != spec.data_address();
  return record.spec().id() == spec.id() &&
         (record.spec().node_address() == spec.node_address() || is_behind_nat);
}

bool HasWitness(const proto::SwitchRecord& record, SwitchId witness_id) {
  return std::ranges::any_of(record.witness_sets(), [&](const proto::WitnessSet& set) {
    return std::ranges::count(set.switch_ids(), witness_id) > 0;
  });
}

}  // namespace

Administration::Administration(Context& context, Ledger& ledger, CellState& state,
                               RequestLog& requests, SwitchMonitor& monitor,
                               RollbackDetector& detector, VoterSet& voters, Lifecycle& lifecycle)
    : context_(context),
      ledger_(ledger),
      state_(state),
      requests_(requests),
      monitor_(monitor),
      detector_(detector),
      voters_(voters),
      lifecycle_(lifecycle) {}

void Administration::Bootstrap() {
  if (state_.cell().bootstrapped()) return;
  for (const proto::SwitchSpec& spec : context_.options.initial_switches) {
    if (auto record = PrepareAddition(spec); record.ok()) {
      state_.StoreSwitch(*std::move(record));
    } else {
      context_.AppendEvent("switch_invalid", GetMessage(record.status()));
    }
  }
  proto::CellRecord cell = state_.cell();
  cell.set_bootstrapped(true);
  state_.StoreCell(std::move(cell));
}

void Administration::ChangeSwitch(const std::string& key, const SwitchRequest& request) {
  const proto::SwitchRecord* current = state_.FindSwitch(request.spec().id());
  if (request.action() == SwitchRequest::ACTION_ADD && current != nullptr && current->draining()) {
    pending_additions_.push_back({key, request, monitor_.probe_counter()});
  } else {
    ApplySwitchChange(key, request);
  }
}

void Administration::ApplyPendingAdditions() {
  for (PendingAddition& addition : std::exchange(pending_additions_, {})) {
    if (monitor_.IsAwaitingAnswer(addition.request.spec().id(), addition.probe_counter + 1)) {
      pending_additions_.push_back(std::move(addition));
    } else {
      ApplySwitchChange(addition.key, addition.request);
    }
  }
}

void Administration::ApplySwitchChange(const std::string& key, const SwitchRequest& request) {
  const SwitchId switch_id = request.spec().id();
  const proto::SwitchRecord* current = state_.FindSwitch(switch_id);
  absl::StatusOr<proto::SwitchRecord> record = MakeInvalidArgument("the request has no action");
  if (request.action() == SwitchRequest::ACTION_ADD) {
    record = PrepareAddition(request.spec());
    if (record.ok()) record->set_filling(!request.skip_fill());
  } else if (current == nullptr) {
    record = MakeError(absl::StatusCode::kNotFound, "switch {} is not registered", switch_id);
  } else if (request.action() == SwitchRequest::ACTION_DRAIN) {
    record = *current;
    record->set_draining(true);
    record->set_filling(false);
  } else if (request.action() == SwitchRequest::ACTION_REMOVE) {
    record = *current;
    absl::Status status = CheckRemoval(*current, request.force());
    if (status.ok() && (!request.force() || monitor_.IsResponsive(switch_id))) {
      status = voters_.Retire(switch_id);
    }
    if (!status.ok()) record = status;
  }
  if (!record.ok()) {
    requests_.Fail(key, record.status());
    return;
  }

  proto::CellResponse response;
  *response.mutable_switch_status() = DescribeSwitch(state_, *record);
  Mutation mutation;
  requests_.Finish(key, std::move(response), mutation);
  if (request.action() == SwitchRequest::ACTION_REMOVE) {
    RemoveSwitch(*record, std::move(mutation));
  } else {
    context_.RecordEvent(record->draining() ? "switch_draining" : "switch_added", "switch {} {}",
                         switch_id, record->draining() ? "is being drained" : "was added");
    state_.StoreSwitch(*std::move(record), std::move(mutation));
  }
}

void Administration::RecordOtherSwitch(const proto::SwitchSpec& spec) {
  proto::CellRecord cell = state_.cell();
  for (const proto::SwitchSpec& other : cell.other_switches()) {
    if (other.SerializeAsString() == spec.SerializeAsString()) return;
  }
  *cell.add_other_switches() = spec;
  state_.StoreCell(std::move(cell));
}

bool Administration::HasRecoveredSince(const proto::RecoveryStep& request) const {
  return request.has_observed_sequence() &&
         request.observed_sequence() < state_.cell().recovery_sequence();
}

void Administration::Halt(const proto::RecoveryStep& request) {
  if (HasRecoveredSince(request)) return;
  proto::CellRecord cell = state_.cell();
  cell.set_halt_reason(kRecoveryHaltReason);
  state_.StoreCell(std::move(cell));
}

void Administration::Recover(const std::string& key, const proto::RecoveryStep& request) {
  if (!state_.IsHalted() || HasRecoveredSince(request)) {
    return requests_.Fail(key, absl::CancelledError("another call has recovered the cell"));
  }
  // The steps take several transactions. A leader that finds only some of them stays halted.
  proto::CellRecord cell = state_.cell();
  cell.set_halt_reason(kRecoveryHaltReason);
  const uint64_t unix_us = context_.options.get_unix_time_ms() * 1000;
  const uint64_t unix_s = unix_us / 1'000'000;
  detector_.Recover({.term = unix_s, .sequence = unix_us, .renewal = unix_us});
  cell.set_last_allocation_number(
      std::max(cell.last_allocation_number(), unix_s << kAllocationsPerSecondBits));
  state_.StoreCell(std::move(cell));
  RecoverSwitches(request);
  for (const RecordPointer& record : state_.allocations().ListRecords()) {
    RecoverAllocation(*record, unix_us);
  }

  context_.RecordEvent("recovery_started", "every allocation has a new epoch");
  recovery_ = {context_.now};
  cell = state_.cell();
  cell.clear_halt_reason();
  cell.clear_min_offer_sequences();
  cell.set_recovering(true);
  cell.set_recovery_sequence(ledger_.head().sequence() + 1);
  Mutation mutation;
  requests_.RecordLostResults(mutation);
  requests_.Finish(key, {}, mutation);
  state_.StoreCell(std::move(cell), std::move(mutation));
}

void Administration::RecoverSwitches(const proto::RecoveryStep& request) {
  for (const auto& [switch_id, record] : state_.switches()) RecoverSwitch(record);
  // The store may have lost the addition of these.
  for (const proto::SwitchSpec& spec : context_.options.initial_switches) {
    bool is_registered = state_.FindSwitch(spec.id()) != nullptr;
    for (const proto::SwitchSpec& other : request.registered_switches()) {
      if (!SharesIdOrAddress(spec, other)) continue;
      is_registered = true;
      // For RegisterReplacements.
      if (other.cell() != context_.options.cell) RecordOtherSwitch(other);
    }
    if (!is_registered) RegisterDuringRecovery(spec);
  }
}

void Administration::RecoverSwitch(proto::SwitchRecord record) {
  // Its witnesses may have changed since the backup, so only its own confirmation fences it.
  record.clear_witness_sets();
  record.set_is_silent_since_recovery(true);
  if (record.generation() == 0) record.set_generation(state_.IssueGeneration());
  monitor_.DeclareDown(std::move(record));
}

bool Administration::IsReplacedBy(const proto::SwitchRecord& record,
                                  const proto::SwitchSpec& spec) const {
  // This allocator's fleet file may be older than the store.
  return record.registration_unix_ms() <= context_.options.fleet_file_unix_ms &&
         SharesIdOrAddress(record.spec(), spec) && !IsSameNode(record, spec);
}

void Administration::RegisterDuringRecovery(const proto::SwitchSpec& spec) {
  if (!ValidateSwitchSpec(spec, context_.options.cell).ok()) return;
  context_.RecordEvent("switch_added", "switch {} of the fleet file was added", spec.id());
  proto::SwitchRecord record;
  *record.mutable_spec() = spec;
  state_.StoreSwitch(record);
  RecoverSwitch(std::move(record));
}

void Administration::RemoveSwitch(const proto::SwitchRecord& record, Mutation mutation) {
  context_.RecordEvent("switch_removed", "switch {} was removed", record.spec().id());
  state_.EraseSwitch(record.spec().id(), std::move(mutation));
  if (state_.cell().recovering()) RegisterReplacements(record);
}

void Administration::RegisterReplacements(const proto::SwitchRecord& removed) {
  for (const proto::SwitchSpec& spec : context_.options.initial_switches) {
    const auto conflicts_here = [&](const auto& entry) {
      return SharesIdOrAddress(spec, entry.second.spec());
    };
    const auto conflicts_elsewhere = [&](const proto::SwitchSpec& other) {
      return other.cell() != spec.cell() && SharesIdOrAddress(spec, other);
    };
    if (IsReplacedBy(removed, spec) && std::ranges::none_of(state_.switches(), conflicts_here) &&
        std::ranges::none_of(state_.cell().other_switches(), conflicts_elsewhere)) {
      RegisterDuringRecovery(spec);
    }
  }
}

void Administration::ReplaceExitedSwitches() {
  std::vector<proto::SwitchRecord> records;
  for (const auto& [switch_id, record] : state_.switches()) {
    if (monitor_.HasExited(switch_id) &&
        std::ranges::any_of(
            context_.options.initial_switches,
            std::bind_front(&Administration::IsReplacedBy, this, std::cref(record)))) {
      records.push_back(record);
    }
  }
  for (const proto::SwitchRecord& record : records) RemoveSwitch(record, {});
}

void Administration::RecoverAllocation(Record record, uint64_t unix_us) {
  // The other cell may not own it yet, and then takes this record.
  const bool is_in_transit = record.ownership() == Record::OWNERSHIP_EXPORTED && record.has_move();
  if (!IsVisible(record) && !is_in_transit) return;
  record.set_last_version(record.last_version() + kRecoveryVersionJump);
  record.set_revision(std::max(record.revision(), unix_us));
  proto::AllocationSpec& spec = *record.mutable_spec();
  spec.set_metadata_version(std::max(spec.metadata_version(), unix_us));
  // The store may have lost the record of a cache's origin.
  spec.set_origin_generation(kUnknownOriginGeneration);
  spec.clear_origin_socket_id();
  // The store may have lost the revocation of these tokens.
  record.set_token(context_.GenerateToken());
  record.clear_previous_token();
  record.clear_earlier_tokens();
  record.set_awaits_first_use(true);
  const uint32_t epoch = std::max(record.epoch(), static_cast<uint32_t>(unix_us / 1'000'000));
  record.set_skipped_epoch_count(record.skipped_epoch_count() + epoch - record.epoch());
  record.set_epoch(epoch);
  if (!is_in_transit) return lifecycle_.DeclareLost(std::move(record), kRecoveryLossReason);
  // That cell declares the loss, because its own recovery has discarded the destination.
  record.set_state(proto::ALLOCATION_STATE_LOST);
  record.set_loss_reason(kRecoveryLossReason);
  record.mutable_move()->set_has_no_contents(true);
  // The time since the backup is not billed.
  record.mutable_move()->set_commit_time_us(context_.GetSteadyTimeUs());
  state_.StoreAllocation(std::move(record));
}

void Administration::Tick() {
  ApplyPendingAdditions();
  // Until the raised head is committed, the switches are ahead of it.
  if (state_.cell().recovering() && ledger_.is_confirmed()) AdvanceRecovery();
}

void Administration::AdvanceRecovery() {
  ReplaceExitedSwitches();
  if (!ListUnclearedSwitches().empty()) {
    recovery_.cleared_time.reset();
  } else if (!recovery_.cleared_time) {
    recovery_.cleared_time = context_.now;
  }
  if (!IsFenced()) return;
  if (recovery_.fenced_cells.size() + 1 >= context_.options.cell_count) {
    context_.RecordEvent("recovery_finished", "every switch has removed its earlier allocations");
    proto::CellRecord cell = state_.cell();
    cell.clear_recovering();
    return state_.StoreCell(std::move(cell));
  }
  if (context_.now < recovery_.query_time) return;
  recovery_.query_time = context_.now + kCellResendInterval;
  for (uint32_t cell = 0; cell < context_.options.cell_count; ++cell) {
    if (cell == context_.options.cell || recovery_.fenced_cells.contains(cell)) continue;
    proto::CellMessage query = MakeCellMessage(proto::CellMessage::KIND_RECOVERY_QUERY, cell, 0, 0);
    query.set_recovery_term(ledger_.head().term());
    SendAfterCommit(context_, ledger_, std::move(query));
  }
}

void Administration::HandleMessage(const proto::CellMessage& message) {
  if (message.kind() == proto::CellMessage::KIND_RECOVERY_FENCED) {
    if (message.recovery_term() == ledger_.head().term()) {
      recovery_.fenced_cells.insert(message.from_cell());
    }
  } else if (!state_.cell().recovering() || IsFenced()) {
    proto::CellMessage reply = MakeReply(proto::CellMessage::KIND_RECOVERY_FENCED, message);
    reply.set_recovery_term(message.recovery_term());
    SendAfterCommit(context_, ledger_, std::move(reply));
  }
}

std::vector<SwitchId> Administration::ListUnclearedSwitches() const {
  std::vector<SwitchId> ids;
  for (const auto& [switch_id, record] : state_.switches()) {
    // An incarnation that the store does not know can count as fenced, but need not be empty.
    const bool is_running =
        record.state() == proto::SWITCH_STATE_UP || monitor_.IsResponsive(switch_id);
    const SwitchSession* session = state_.FindCommittedSession(switch_id);
    if (record.unfenced_generation() != 0 || session == nullptr ||
        (is_running && !session->IsQuiescent())) {
      ids.push_back(switch_id);
    }
  }
  return ids;
}

// A switch that neither the store nor the fleet file knows serves until its witnesses' grants end.
bool Administration::IsFenced() const {
  return recovery_.cleared_time && context_.now >= *recovery_.cleared_time + kFenceDelay;
}

std::string Administration::DescribeRecoveryWait() const {
  if (!state_.cell().recovering() || context_.now < recovery_.start_time + 2 * kFenceDelay)
    return "";
  if (const std::vector<SwitchId> ids = ListUnclearedSwitches(); !ids.empty()) {
    std::string reason = fmt::format(
        "the recovery needs these switches to confirm that they are empty: {}. Start or restart "
        "them. If one is powered off for good, run `capsule switch remove ID --force`",
        fmt::join(ids, ", "));
    for (const SwitchId switch_id : ids) {
      const proto::SwitchRecord& registered = *state_.FindSwitch(switch_id);
      for (const proto::SwitchSpec& spec : context_.options.initial_switches) {
        if (!IsReplacedBy(registered, spec)) continue;
        reason += fmt::format(". Removing switch {} at {} adds the fleet file's switch {} at {}",
                              switch_id, registered.spec().node_address(), spec.id(),
                              spec.node_address());
      }
    }
    return reason;
  }
  return IsFenced() ? "the recovery needs the switches of every other cell to be empty" : "";
}

absl::StatusOr<proto::SwitchRecord> Administration::PrepareAddition(
    const proto::SwitchSpec& spec) const {
  if (const proto::SwitchRecord* current = state_.FindSwitch(spec.id())) {
    const bool has_addresses = !spec.node_address().empty() || !spec.data_address().empty();
    if (has_addresses && spec.SerializeAsString() != current->spec().SerializeAsString()) {
      return MakeError(absl::StatusCode::kAlreadyExists,
                       "switch {} is registered with other addresses or another rack; remove it "
                       "first",
                       spec.id());
    }
    if (!current->unregistered_data_address().empty()) {
      return MakeError(
          absl::StatusCode::kFailedPrecondition,
          "switch {} receives capsules at {} but is registered with {}; remove it first", spec.id(),
          current->unregistered_data_address(), current->spec().data_address());
    }
    proto::SwitchRecord record = *current;
    record.clear_draining();
    return record;
  }
  CAPSULE_RETURN_IF_ERROR(ValidateSwitchSpec(spec, context_.options.cell));
  for (const auto& [other_id, other] : state_.switches()) {
    if (SharesAddress(spec, other.spec())) {
      return MakeError(absl::StatusCode::kAlreadyExists, "switch {} has an address of switch {}",
                       spec.id(), other_id);
    }
    // The removed process may still grant leases, and this one would confirm in its name.
    const bool may_hold_lease =
        other.state() == proto::SWITCH_STATE_UP || other.unfenced_generation() != 0;
    if (may_hold_lease && HasWitness(other, spec.id())) {
      return MakeError(absl::StatusCode::kUnavailable,
                       "the removed switch {} is still a witness of switch {}; retry, or use a new "
                       "ID",
                       spec.id(), other_id);
    }
  }
  proto::SwitchRecord record;
  *record.mutable_spec() = spec;
  // The first leader takes its switches from the fleet file.
  if (state_.cell().bootstrapped())
    record.set_registration_unix_ms(context_.options.get_unix_time_ms());
  return record;
}

absl::Status Administration::CheckRemoval(const proto::SwitchRecord& record, bool force) const {
  const SwitchId switch_id = record.spec().id();
  // While most of a cell is silent no switch is declared down, and a dead one cannot be drained.
  const bool is_responsive = monitor_.IsResponsive(switch_id) || detector_.HasAnswered(switch_id);
  if (force && !is_responsive) return absl::OkStatus();
  if (const size_t count = state_.memory().switches().at(switch_id).residents.size(); count > 0) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "switch {} holds {} allocations; {}",
                     switch_id, count,
                     is_responsive ? "drain it first"
                                   : "it is silent, so restart it, or power it off and force the "
                                     "removal");
  }
  if (record.unfenced_generation() != 0 && !force) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "switch {} is down but may still answer capsules; wait until it is fenced, or "
                     "power it off and force the removal",
                     switch_id);
  }
  return absl::OkStatus();
}

}  // namespace capsule::allocator
