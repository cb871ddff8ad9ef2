// The part of Leader that answers requests or passes them on.
#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "authority/leader.h"
#include "base/allocation_id.h"
#include "base/status.h"
#include "request_handling/queries.h"

namespace capsule::allocator {
namespace {

using Request = proto::LedgerRequest;

// How long the leader lacks a quorum before it refuses a change. A create outlasts a pause of the
// switches. Other changes also outlast the term of a leader whose own link has failed.
constexpr Duration kCreateRefusalDelay = kSilenceTimeout - kSuspicionTimeout;
constexpr Duration kChangeRefusalDelay = 2 * kIsolationTimeout;

bool RequiresOperator(const Request& request) {
  return request.has_change_switch() || request.has_status() || request.has_verify() ||
         request.has_apply_tenant() || request.has_usage() || request.has_recover() ||
         request.has_report_barrier() || request.has_recovery_step();
}

bool IsRemoval(const Request& request) {
  return request.change_switch().action() == proto::ChangeSwitchRequest::ACTION_REMOVE;
}

bool IsForcedRemoval(const Request& request) {
  return IsRemoval(request) && request.change_switch().force();
}

bool IsAllowedBeforeConfirmation(const Request& request) {
  return request.has_status() || IsForcedRemoval(request);
}

absl::Status DescribeRecovery(const Request& request) {
  return {request.fails_while_waiting() ? absl::StatusCode::kFailedPrecondition
                                        : absl::StatusCode::kUnavailable,
          "the recovery waits until every switch is empty; see `capsule status`"};
}

}  // namespace

std::optional<proto::LedgerResponse> Leader::Dispatch(RequestHandle handle, Request request) {
  if (!request.is_operator() && (RequiresOperator(request) || !request.has_tenant())) {
    return MakeResponse(absl::PermissionDeniedError("the request needs the operator credential"));
  }
  if (detector_.IsWaiting() && !IsAllowedBeforeConfirmation(request)) {
    const bool is_final = request.fails_while_waiting() && detector_.IsIsolated();
    return MakeResponse(absl::Status(
        is_final ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kUnavailable,
        "the switches have not confirmed the store since its cold start; see `capsule status`"));
  }
  // A halted ledger lacks acknowledged changes.
  if ((request.has_list() || request.has_get() || request.has_cancel()) && state_.IsHalted()) {
    return MakeHaltResponse(state_);
  }
  // The answer would announce a loss while the earlier epoch may still answer.
  if ((request.has_list() || request.has_get()) && state_.fleet().recovering()) {
    return MakeResponse(DescribeRecovery(request));
  }
  if ((request.has_list() || request.has_get()) && !monitor_.HasCaughtUp()) {
    return MakeResponse(
        absl::UnavailableError("the new leader is waiting for its switches; retry"));
  }
  if (request.has_list()) return ListAllocations(state_, request, ledger_.head().sequence());
  if (request.authorizes_memory_command()) {
    const absl::Status status = state_.policies().AuthorizeChange(request);
    if (!status.ok()) return MakeResponse(status);
  }
  if (request.has_memory_change()) return AuthorizeMemoryChange(state_, requests_, request);
  if (request.has_get()) return GetAllocation(state_, request);
  if (request.has_status()) {
    const uint32_t count = request.switch_sample_count();
    return count > 0 ? SampleSwitches(state_, count) : DescribeFleet();
  }
  if (request.has_cancel()) return scheduler_.Cancel(request);
  if (request.has_usage()) {
    usage_.Respond(handle, request);
    return std::nullopt;
  }
  if (request.has_verify()) {
    verifier_.Start(handle);
    return std::nullopt;
  }
  if (request.has_report_barrier()) {
    ForwardTenantLogEntry(request);
    if (GetVoterConfig(state_).ids().empty() && !context_.options.initial_switches.empty()) {
      return MakeResponse(
          absl::FailedPreconditionError("the fleet has no voter; start or add a switch"));
    }
    if (LacksQuorum())
      return MakeResponse(absl::FailedPreconditionError(barrier_.DescribeQuorumLoss()));
    state_.StoreFleet(state_.fleet());
    ledger_.RunAfterCommit([this, handle] { barrier_.Respond(handle, {}); });
    return std::nullopt;
  }
  if (request.has_recover() || IsForcedRemoval(request)) barrier_.Exempt(handle);
  if (request.has_tenant()) state_.policies().Observe(request);
  if (request.has_apply_tenant()) {
    ApplyTenantPolicy(handle, request);
    return std::nullopt;
  }
  return DispatchChange(handle, std::move(request));
}

std::optional<proto::LedgerResponse> Leader::DispatchChange(RequestHandle handle, Request request) {
  absl::StatusOr<RequestIdentity> identity = IdentifyRequest(request);
  if (!identity.ok()) return MakeResponse(identity.status());
  if (requests_.Begin(handle, *identity)) StartChange(*std::move(identity), std::move(request));
  return std::nullopt;
}

void Leader::ForwardTenantLogEntry(const Request& request) {
  for (const SwitchId switch_id : request.tenant_log_switch_ids()) {
    if (const proto::SwitchRecord* record = state_.FindSwitch(switch_id)) {
      context_.Send(record->spec().node_address(), request.tenant_log_message());
      if (request.has_tenant_log_read()) {
        context_.Send(record->spec().node_address(), request.tenant_log_read());
      }
    }
  }
}

void Leader::ApplyTenantPolicy(RequestHandle handle, const Request& request) {
  const uint32_t tenant_id = request.tenant().id();
  const bool is_deleted = request.apply_tenant().is_deleted();
  if (IsActive()) {
    scheduler_.RefuseTenantChanges(tenant_id, [&](const PendingChange& change) {
      return is_deleted && !change.request.is_operator()
                 ? MakeRevokedCredentialError()
                 : state_.policies().AuthorizeChange(change.request);
    });
  }
  if (is_deleted) {
    state_.policies().Erase(tenant_id);
    return ledger_.RespondAfterCommit(handle, {});
  }
  state_.policies().Store(tenant_id);
  // A halted leader sends nothing, and its recovery clears the switches.
  policy_barrier_.ApplyPolicy(handle, tenant_id,
                              !request.apply_tenant().skips_confirmations() && !state_.IsHalted());
}

void Leader::StartChange(RequestIdentity identity, Request request) {
  // Elastic allocations have shrunk for its first copy.
  const bool is_admitted = scheduler_.committed_plans().IsSuspended(identity.key);
  if (request.has_recover()) {
    administration_.recovery_job().Start(identity.key, request.recovery_step());
  } else if (request.has_create() && !request.has_tenant()) {
    requests_.Abandon(identity.key, MakeResponse(absl::NotFoundError("the request has no tenant")));
  } else if (state_.IsHalted()) {
    requests_.Abandon(identity.key, MakeHaltResponse(state_));
  } else if (!is_admitted && !request.overload_refusal().empty()) {
    proto::LedgerResponse refusal =
        MakeResponse(absl::ResourceExhaustedError(request.overload_refusal()));
    refusal.set_is_discarded(true);
    requests_.Abandon(identity.key, refusal);
  } else if (state_.fleet().recovering() && identity.allocation_id != 0) {
    requests_.Fail(identity.key, DescribeRecovery(request));
  } else if (const absl::Status status =
                 is_admitted ? absl::OkStatus() : CheckQuorum(identity, request);
             !status.ok()) {
    requests_.Fail(identity.key, status);
  } else if (request.has_change_switch()) {
    administration_.ChangeSwitch(identity.key, request.change_switch());
  } else {
    scheduler_.Submit(std::move(identity), std::move(request));
  }
}

absl::Status Leader::CheckQuorum(const RequestIdentity& identity, const Request& request) {
  if (!LacksQuorum() || IsForcedRemoval(request)) return absl::OkStatus();
  if (IsRemoval(request)) {
    // VoterSet::Retire holds back the removal of a voter.
    const proto::SwitchRecord* removed = state_.FindSwitch(request.change_switch().spec().id());
    if (removed == nullptr || removed->state() == proto::SWITCH_STATE_UP) return absl::OkStatus();
  } else if (identity.allocation_id != 0) {
    // The Scheduler refuses these. A lost allocation depends on its fencing instead.
    const auto record = FindAllocation(state_, request, identity.allocation_id);
    if (!record.ok() || !(*record)->has_primary()) return absl::OkStatus();
  }
  const Duration duration = barrier_.GetQuorumLossDuration();
  const Duration refusal_delay = request.has_create() ? kCreateRefusalDelay : kChangeRefusalDelay;
  const Duration queue_timeout = GetQueueTimeout(request);
  absl::StatusCode code = absl::StatusCode::kUnavailable;
  if (queue_timeout > Duration::zero()) {
    // The replica repeats it until then. It waits at least as long as one without a queue timeout.
    requests_.StoreQueueDeadline(identity,
                                 context_.now + std::max(queue_timeout, refusal_delay - duration));
    if (requests_.FindQueueDeadline(identity.key) <= context_.now) {
      return MakeError(absl::StatusCode::kResourceExhausted, "the queue timeout expired: {}",
                       barrier_.DescribeQuorumLoss());
    }
  } else if (request.has_create() && duration >= refusal_delay) {
    code = absl::StatusCode::kResourceExhausted;
  } else if (duration >= refusal_delay && !IsRemoval(request)) {
    code = absl::StatusCode::kFailedPrecondition;
  }
  return {code, barrier_.DescribeQuorumLoss()};
}

void Leader::RefuseWaitingChanges() {
  if (!LacksQuorum() || barrier_.GetQuorumLossDuration() < kChangeRefusalDelay ||
      context_.now < next_refusal_time_) {
    return;
  }
  next_refusal_time_ = context_.now + kChangeRefusalDelay;
  scheduler_.RefuseWaitingChanges(
      [this](const PendingChange& change) { return CheckQuorum(change.identity, change.request); });
}

proto::LedgerResponse Leader::DescribeFleet() {
  proto::LedgerResponse response;
  response.set_recovery_refusal(administration_.recovery_job().DescribeRefusal());
  proto::CellStatus& status = *response.mutable_cell_status();
  status.set_leader_id(context_.options.replica_id);
  status.set_term(ledger_.head().term());
  status.set_sequence(ledger_.head().sequence());
  status.set_recovery_term(state_.fleet().recovery_term());
  status.set_recovery_sequence(state_.fleet().recovery_sequence());
  status.set_queued_request_count(scheduler_.queued_count());
  status.mutable_recent_moves()->Assign(moves_.recent_moves().begin(), moves_.recent_moves().end());
  status.set_halt_reason(state_.fleet().halt_reason());
  status.set_wait_reason(IsActive() ? administration_.DescribeRecoveryWait()
                                    : detector_.DescribeWait());
  // The allocators of a new fleet are ready before its switches start.
  const bool has_joined_switch = std::ranges::any_of(state_.switches(), [](const auto& entry) {
    return entry.second.state() != proto::SWITCH_STATE_JOINING;
  });
  if (status.wait_reason().empty() && has_joined_switch && LacksQuorum()) {
    status.set_wait_reason(barrier_.DescribeQuorumLoss());
  }
  for (const auto& [switch_id, record] : state_.switches()) {
    const bool is_silent = !monitor_.IsResponsive(switch_id) && !detector_.HasAnswered(switch_id);
    proto::SwitchStatus& entry = *status.add_switches();
    entry = DescribeSwitch(state_, record, is_silent, relocator_.DescribeBlockedDrain(switch_id));
    entry.set_unexpected_switch_id(monitor_.GetUnexpectedId(switch_id));
  }
  return response;
}

}  // namespace capsule::allocator
