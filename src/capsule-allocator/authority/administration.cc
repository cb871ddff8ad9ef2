#include "authority/administration.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "ledger/validation.h"
#include "request_handling/queries.h"

namespace capsule::allocator {
namespace {

using SwitchRequest = proto::ChangeSwitchRequest;

bool SharesAddress(const proto::SwitchSpec& left, const proto::SwitchSpec& right) {
  return left.node_address() == right.node_address() || left.data_address() == right.data_address();
}

}  // namespace

Administration::Administration(Context& context, Ledger& ledger, LedgerState& state,
                               RequestLog& requests, SwitchMonitor& monitor,
                               RollbackDetector& detector, VoterSet& voters, Lifecycle& lifecycle,
                               JobQueue& jobs)
    : context_(context),
      ledger_(ledger),
      state_(state),
      requests_(requests),
      monitor_(monitor),
      detector_(detector),
      voters_(voters),
      recovery_job_(context, ledger, state, requests, monitor, detector, lifecycle, retired_, jobs,
                    [this] { recovery_ = {context_.now}; }) {}

void Administration::Bootstrap() {
  // A recovery registers the switches of a halted ledger.
  if (state_.IsHalted()) return;
  const uint32_t first_new_cell =
      std::max({uint32_t{state_.fleet().bootstrapped()}, state_.fleet().known_cell_count(),
                state_.switch_counts_by_cell().empty()
                    ? 0
                    : state_.switch_counts_by_cell().rbegin()->first + 1});
  for (const proto::SwitchSpec& spec : context_.options.initial_switches) {
    if (spec.cell() < first_new_cell) continue;
    if (auto record = PrepareAddition(spec); record.ok()) {
      state_.StoreSwitch(*std::move(record));
    } else {
      context_.AppendEvent("switch_invalid", GetMessage(record.status()));
    }
  }
  if (state_.fleet().bootstrapped()) return;
  proto::FleetRecord fleet = state_.fleet();
  fleet.set_bootstrapped(true);
  state_.StoreFleet(std::move(fleet));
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
  if (const auto retired = retired_.Find(switch_id);
      retired && request.action() == SwitchRequest::ACTION_REMOVE && request.force()) {
    proto::LedgerResponse response;
    *response.mutable_switch_status()->mutable_spec() = *retired;
    Mutation mutation;
    requests_.Finish(key, std::move(response), mutation);
    return retired_.Erase(retired->node_address(), std::move(mutation));
  }
  const proto::SwitchRecord* current = state_.FindSwitch(switch_id);
  const bool is_powered_off = request.force() && !monitor_.IsResponsive(switch_id);
  absl::StatusOr<proto::SwitchRecord> record = MakeInvalidArgument("the request has no action");
  if (request.action() == SwitchRequest::ACTION_ADD) {
    record = PrepareAddition(request.spec());
    // A switch of an earlier release gets no allocation. A silent one may return upgraded.
    if (record.ok()) {
      record->set_filling(!request.skip_fill() &&
                          !(IsDrainOnly(*record) && monitor_.IsResponsive(switch_id)));
    }
  } else if (current == nullptr) {
    record = MakeError(absl::StatusCode::kNotFound, "switch {} is not registered", switch_id);
  } else if (request.action() == SwitchRequest::ACTION_DRAIN) {
    record = *current;
    record->set_draining(true);
    record->set_filling(false);
  } else if (request.action() == SwitchRequest::ACTION_REMOVE) {
    record = *current;
    absl::Status status = CheckRemoval(*current, request.force());
    if (status.ok() && !is_powered_off) {
      const absl::Status grantor_status = monitor_.PrepareRemoval(switch_id);
      status = voters_.Retire(switch_id);
      status.Update(grantor_status);
    }
    if (!status.ok()) record = status;
  }
  if (!record.ok()) {
    requests_.Fail(key, record.status());
    return;
  }

  proto::LedgerResponse response;
  *response.mutable_switch_status() = DescribeSwitch(state_, *record);
  Mutation mutation;
  requests_.Finish(key, std::move(response), mutation);
  if (request.action() == SwitchRequest::ACTION_REMOVE) {
    context_.RecordEvent("switch_removed", "switch {} was removed", switch_id);
    proto::FleetRecord fleet = state_.fleet();
    fleet.set_known_cell_count(std::max(fleet.known_cell_count(), record->spec().cell() + 1));
    state_.StoreFleet(std::move(fleet));
    state_.EraseSwitch(switch_id, std::move(mutation));
    // A switch that has answered only the check of a cold start runs.
    monitor_.FinishRemoval(switch_id, is_powered_off && !detector_.HasAnswered(switch_id));
  } else {
    context_.RecordEvent(record->draining() ? "switch_draining" : "switch_added", "switch {} {}",
                         switch_id, record->draining() ? "is being drained" : "was added");
    state_.StoreSwitch(*std::move(record), std::move(mutation));
  }
}

void Administration::Tick() {
  ApplyPendingAdditions();
  RecordFinishedDrains();
  // Until the raised head is committed, the switches are ahead of it.
  if (state_.fleet().recovering() && ledger_.is_confirmed()) AdvanceRecovery();
}

void Administration::RecordFinishedDrains() {
  const auto is_empty = [this](SwitchId switch_id) {
    return state_.memory().switches().at(switch_id).residents.empty();
  };
  for (const SwitchId switch_id : std::exchange(unfinished_drain_ids_, {})) {
    if (state_.draining_switch_ids().contains(switch_id) && is_empty(switch_id)) {
      context_.RecordEvent("switch_drained", "switch {} was drained", switch_id);
    }
  }
  for (const SwitchId switch_id : state_.draining_switch_ids()) {
    if (!is_empty(switch_id)) unfinished_drain_ids_.push_back(switch_id);
  }
}

void Administration::AdvanceRecovery() {
  retired_.Tick();
  if (HasUnclearedSwitch()) {
    recovery_.cleared_time.reset();
  } else if (!recovery_.cleared_time) {
    recovery_.cleared_time = context_.now;
  }
  if (!IsFenced()) return;
  context_.RecordEvent("recovery_finished", "every switch has removed its earlier allocations");
  proto::FleetRecord fleet = state_.fleet();
  fleet.clear_recovering();
  state_.StoreFleet(std::move(fleet));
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

// A switch that neither the store nor the fleet file knows serves until its grantors' grants end.
bool Administration::IsFenced() const {
  return recovery_.cleared_time && context_.now >= *recovery_.cleared_time + kFenceDelay;
}

std::string Administration::DescribeRecoveryWait() const {
  if (!state_.fleet().recovering() || context_.now < recovery_.start_time + 2 * kFenceDelay)
    return "";
  // These come first, as they do for a forced removal.
  std::vector<std::string> names;
  for (const proto::SwitchSpec& spec : retired_.specs()) {
    names.push_back(fmt::format("the former switch {} at {}", spec.id(), spec.node_address()));
  }
  for (const SwitchId switch_id : ListUnclearedSwitches())
    names.push_back(std::to_string(switch_id));
  if (names.empty()) return "";
  return fmt::format(
      "the recovery needs these switches to confirm that they are empty: {}. Start or restart "
      "them. If one is powered off for good, run `capsule switch remove ID --force`",
      fmt::join(names, ", "));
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
  CAPSULE_RETURN_IF_ERROR(ValidateSwitchSpec(spec));
  for (const auto& [other_id, other] : state_.switches()) {
    if (SharesAddress(spec, other.spec())) {
      return MakeError(absl::StatusCode::kAlreadyExists, "switch {} has an address of switch {}",
                       spec.id(), other_id);
    }
  }
  // The removed process may still grant leases, and this one would refuse them in its name.
  if (monitor_.IsGrantor(spec.id())) {
    return MakeError(absl::StatusCode::kUnavailable,
                     "the removed switch {} is still a grantor of leases; retry, or use a new ID",
                     spec.id());
  }
  proto::SwitchRecord record;
  *record.mutable_spec() = spec;
  return record;
}

absl::Status Administration::CheckRemoval(const proto::SwitchRecord& record, bool force) const {
  const SwitchId switch_id = record.spec().id();
  // While most switches are silent, no switch is declared down, and a dead one cannot be drained.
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
