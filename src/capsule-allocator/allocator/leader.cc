#include "allocator/leader.h"

#include <utility>
#include <vector>

#include "allocator/queries.h"
#include "allocator_limits/limits.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

using Request = proto::CellRequest;

// How long a cell lacks a quorum before it refuses a change. A create outlasts a pause of the
// switches. Other changes also outlast the term of a leader whose own link has failed.
constexpr Duration kCreateRefusalDelay = kSilenceTimeout - kSuspicionTimeout;
constexpr Duration kChangeRefusalDelay = 2 * kIsolationTimeout;

bool RequiresOperator(const Request& request) {
  return request.has_change_switch() || request.has_status() || request.has_verify() ||
         request.has_apply_tenant() || request.has_usage() || request.has_recover() ||
         request.has_report_barrier() || request.has_announce_switch() ||
         request.has_recovery_step();
}

bool IsRemoval(const Request& request) {
  return request.change_switch().action() == proto::ChangeSwitchRequest::ACTION_REMOVE;
}

bool IsForcedRemoval(const Request& request) {
  return IsRemoval(request) && request.change_switch().force();
}

bool IsAllowedBeforeConfirmation(const Request& request) {
  return request.has_status() || request.recovery_step().halt_only() ||
         request.has_announce_switch() || IsForcedRemoval(request);
}

}  // namespace

Leader::Leader(Context& context, proto::LedgerHead head)
    : context_(context),
      ledger_(context, std::move(head)),
      publisher_(context, ledger_),
      state_(context, ledger_, publisher_),
      monitor_(context, ledger_, publisher_, state_),
      barrier_(context, ledger_, publisher_, state_, monitor_),
      requests_(context, ledger_, barrier_),
      detector_(context, ledger_, state_),
      lifecycle_(context, state_, requests_),
      moves_(context, ledger_, state_, requests_, lifecycle_),
      relocator_(context, state_, requests_),
      importer_(context, ledger_, state_, requests_, relocator_),
      scheduler_(context, ledger_, state_, requests_),
      maintenance_(context, state_),
      filler_(context, state_),
      usage_(context, ledger_, state_),
      administration_(context, ledger_, state_, requests_, monitor_, detector_, voters_,
                      lifecycle_),
      verifier_(context, ledger_, state_) {
  StartLoad();
}

void Leader::Tick() {
  if (context_.now - ledger_.last_commit_time() >= kCommitTimeout) {
    resignation_ = {"the store has confirmed no write for 2 s"};
    return;
  }
  ledger_.Tick();
  if (!ledger_.is_loaded()) {
    if (load_call_id_ == 0) StartLoad();
    return;
  }
  ProbeSwitches();
  requests_.Tick();
  barrier_.Tick();
  voters_.Tick();
  policy_barrier_.Tick();
  verifier_.Tick();
  // The Scheduler and the Relocator must not see an allocation whose switch was just declared down.
  RunWorkList();
  scheduler_.Tick();
  if (!IsActive()) return;
  administration_.Tick();
  relocator_.Tick();
  maintenance_.Tick();
  filler_.Tick();
  usage_.Tick();
  moves_.Tick();
  RunWorkList();
}

void Leader::HandleRequest(RequestHandle handle, Request request) {
  if (auto response = Dispatch(handle, std::move(request))) {
    ledger_.RespondAfterCommit(handle, *std::move(response));
  }
  RunWorkList();
}

void Leader::HandleNodeMessage(const proto::NodeMessage& message) {
  if (!ledger_.is_loaded()) return;
  if (message.heartbeat().probe().sequence() != 0) {
    return barrier_.HandleHeartbeat(message.heartbeat());
  }
  if (message.has_report()) {
    // From a switch that has changed cells, until its first Configure.
    if (message.report().has_cell() && message.report().cell() != context_.options.cell) return;
    detector_.HandleReport(message.report());
  }
  if (message.has_heartbeat()) {
    HandleHeartbeat(message.heartbeat());
  } else if (message.probe_request().has_closed_connection()) {
    monitor_.HandleClosedConnection(message.sender());
  } else if (message.has_probe_request()) {
    monitor_.HandleProbeRequest(message.probe_request());
  } else if (message.has_exit_report()) {
    monitor_.HandleExitReport(message.exit_report());
  } else if (message.has_inspection()) {
    verifier_.HandleInspection(message.inspection());
  } else if (const proto::Report& report = message.report();
             message.has_report() && monitor_.HandleReport(report) && IsActive()) {
    usage_.HandleReport(report);
    if (report.has_counters()) {
      state_.RecordTraffic(report);
      maintenance_.HandleTrafficReport(report.switch_id());
    }
  }
  RunWorkList();
}

void Leader::HandleHeartbeat(const proto::Heartbeat& heartbeat) {
  const bool was_waiting = detector_.IsWaiting();
  detector_.HandleHeartbeat(heartbeat);
  if (was_waiting) {
    ProbeSwitches();
  } else {
    monitor_.HandleHeartbeat(heartbeat);
  }
}

void Leader::ProbeSwitches() {
  if (detector_.IsWaiting()) detector_.Tick();
  // That tick may have ended the wait.
  if (!detector_.IsWaiting()) monitor_.Tick();
}

void Leader::HandleCellMessage(const proto::CellMessage& message) {
  if (!IsActive() || message.to_cell() != context_.options.cell) return;
  if (message.recovery_term() != 0) {
    administration_.HandleMessage(message);
  } else if (message.kind() == proto::CellMessage::KIND_OFFER && LacksQuorum()) {
    proto::CellMessage refusal = MakeReply(proto::CellMessage::KIND_REFUSED, message);
    refusal.set_reason(barrier_.DescribeQuorumLoss());
    SendAfterCommit(context_, ledger_, std::move(refusal));
  } else if (message.kind() <= proto::CellMessage::KIND_ABORT) {
    importer_.HandleMessage(message);
  } else {
    moves_.HandleMessage(message);
  }
  RunWorkList();
}

void Leader::HandleStoreResult(const StoreResult& result) {
  if (result.call_id == load_call_id_) {
    FinishLoad(result);
  } else {
    const size_t message_count = context_.effects.cell_messages.size();
    const Ledger::Progress progress = ledger_.HandleStoreResult(result);
    HoldExports(message_count);
    if (progress == Ledger::Progress::kDeposed) {
      resignation_ = {ledger_.head().has_successor_id() ? "the leadership was transferred"
                                                        : "another replica has taken over"};
    } else if (progress == Ledger::Progress::kCommitted && ledger_.is_loaded()) {
      publisher_.FinishTransaction();
    }
  }
  if (!resignation_) RunWorkList();
}

void Leader::Flush() {
  if (ledger_.is_loaded()) ledger_.SetConfirmation(detector_.GetConfirmation());
  if (IsActive()) {
    usage_.StoreChanges();
    voters_.Flush();
  }
  ledger_.Flush();
  if (!IsActive() || !ledger_.is_checked()) return;
  publisher_.Flush();
  barrier_.Flush();
}

void Leader::HoldExports(size_t first_index) {
  std::vector<proto::CellMessage>& messages = context_.effects.cell_messages;
  for (size_t index = 0; proto::CellMessage & message : std::exchange(messages, {})) {
    const bool is_new = index++ >= first_index;
    if (is_new && message.kind() == proto::CellMessage::KIND_OFFER && LacksQuorum()) continue;
    if (is_new && message.kind() == proto::CellMessage::KIND_COMMIT) {
      barrier_.Send(std::move(message));
    } else {
      messages.push_back(std::move(message));
    }
  }
}

void Leader::StartLoad() {
  load_call_id_ = context_.StartRead(GetCellPrefix(context_.options.cell), true);
}

void Leader::FinishLoad(const StoreResult& result) {
  load_call_id_ = 0;
  if (result.outcome != StoreResult::Outcome::kOk) return;
  absl::StatusOr<LedgerSnapshot> snapshot = ParseLedger(context_.options.cell, result.entries);
  if (!snapshot.ok()) {
    resignation_ = {GetMessage(snapshot.status()), kDamagedLedgerBackoff};
    return;
  }
  if (snapshot->head.term() != ledger_.head().term() ||
      snapshot->head.nonce() != ledger_.head().nonce()) {
    resignation_ = {"another replica has taken over"};
    return;
  }
  if (const absl::Status status = requests_.Load(*snapshot); !status.ok()) {
    resignation_ = {GetMessage(status), kDamagedLedgerBackoff};
    return;
  }
  context_.RecordEvent("leader_elected",
                       "allocator {} leads cell {} in term {}, with {} allocations",
                       context_.options.replica_id, context_.options.cell, ledger_.head().term(),
                       snapshot->allocations.size());
  usage_.Load(*snapshot);
  state_.Load(*snapshot);
  ledger_.SetLoaded();
  administration_.Bootstrap();
  ProbeSwitches();
}

void Leader::RunWorkList() {
  is_ready_ =
      ledger_.is_loaded() && (detector_.IsWaiting() ? detector_.HasFinishedFirstProbeRound()
                                                    : monitor_.HasFinishedFirstProbeRound());
  if (!IsActive()) return;
  detector_.FinishElectionCheck();
  // A switch failure wakes all its allocations. No request may run until each is marked lost.
  absl::InlinedVector<AllocationId, 16> advanced_ids;
  while (const std::optional<AllocationId> id = state_.TakeWokenId()) {
    AdvanceAllocation(*id);
    advanced_ids.push_back(*id);
  }
  const auto is_busy = [this](AllocationId id) {
    const RecordPointer record = state_.allocations().Find(id);
    return record && IsBusy(*record);
  };
  for (const AllocationId id : advanced_ids) {
    if (!is_busy(id)) scheduler_.FinishMergedResizes(id);
  }
  for (const AllocationId id : advanced_ids) {
    if (!is_busy(id)) relocator_.Resume(id);
  }
  GrantFreedMemory();
  for (const AllocationId id : advanced_ids) {
    if (!is_busy(id)) scheduler_.Resume(id);
  }
  GrantFreedMemory();
}

void Leader::GrantFreedMemory() {
  if (std::exchange(seen_release_count_, state_.release_count()) != state_.release_count()) {
    relocator_.PlaceLostAllocations();
  }
  scheduler_.ServeQueue();
}

void Leader::AdvanceAllocation(AllocationId id) {
  const RecordPointer record = state_.allocations().Find(id);
  if (record && record->ownership() == Record::OWNERSHIP_IMPORTING) {
    importer_.AdvanceImport(*record);
  } else if (record && record->has_move()) {
    moves_.AdvanceMove(*record);
  } else if (record) {
    lifecycle_.AdvanceAllocation(*record);
  }
}

std::optional<proto::CellResponse> Leader::Dispatch(RequestHandle handle, Request request) {
  if (!request.is_operator() && (RequiresOperator(request) || !request.has_tenant())) {
    return MakeResponse(absl::PermissionDeniedError("the request needs the operator credential"));
  }
  if (detector_.IsWaiting() && !IsAllowedBeforeConfirmation(request)) {
    const bool is_final = request.fails_while_waiting() && detector_.IsIsolated();
    return MakeResponse(absl::Status(
        is_final ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kUnavailable,
        "the switches have not confirmed the store since its cold start; see `capsule status`"));
  }
  // The ledger of a halted cell lacks acknowledged changes.
  if ((request.has_list() || request.has_get()) && state_.IsHalted()) {
    return MakeResponse(DescribeHalt());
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
  if (request.authorizes_memory_command() || request.get().renews_ttl()) {
    maintenance_.RenewTtl(request.get().allocation_id());
  }
  if (request.has_memory_change()) return AuthorizeMemoryChange(state_, requests_, request);
  if (request.has_get()) return GetAllocation(state_, request);
  if (request.has_status()) return DescribeCell(request);
  if (request.has_cancel()) return scheduler_.Cancel(request);
  if (request.has_usage()) {
    usage_.Respond(handle, request.tenant().id());
    return std::nullopt;
  }
  if (request.has_verify()) {
    verifier_.Start(handle);
    return std::nullopt;
  }
  if (request.recovery_step().halt_only()) {
    administration_.Halt(request.recovery_step());
    return proto::CellResponse();
  }
  if (request.has_announce_switch()) {
    administration_.RecordOtherSwitch(request.announce_switch());
    return proto::CellResponse();
  }
  if (request.has_report_barrier()) {
    ForwardTenantLogEntry(request);
    if (LacksQuorum())
      return MakeResponse(absl::FailedPreconditionError(barrier_.DescribeQuorumLoss()));
    state_.StoreCell(state_.cell());
    ledger_.RunAfterCommit([this, handle] { barrier_.Respond(handle, {}); });
    return std::nullopt;
  }
  if (request.has_recover() || IsForcedRemoval(request)) barrier_.Exempt(handle);
  if (request.has_tenant()) state_.policies().Observe(request);
  if (request.has_apply_tenant()) {
    ApplyTenantPolicy(handle, request);
    return std::nullopt;
  }
  absl::StatusOr<RequestIdentity> identity = IdentifyRequest(request);
  if (!identity.ok()) return MakeResponse(identity.status());
  if (requests_.Begin(handle, *identity,
                      state_.allocations().Find(identity->allocation_id).get())) {
    StartChange(*std::move(identity), std::move(request));
  } else if (IsActive()) {
    scheduler_.HandleCopy(*identity, request);
  }
  return std::nullopt;
}

void Leader::ForwardTenantLogEntry(const Request& request) {
  for (const auto& [switch_id, record] : state_.switches()) {
    if (std::ranges::count(request.tenant_log_addresses(), record.spec().node_address()) > 0) {
      context_.Send(record.spec().node_address(), request.tenant_log_message());
    }
  }
}

void Leader::ApplyTenantPolicy(RequestHandle handle, const Request& request) {
  const uint32_t tenant_id = request.tenant().id();
  if (request.apply_tenant().is_deleted()) {
    state_.policies().Erase(tenant_id);
    return ledger_.RespondAfterCommit(handle, {});
  }
  state_.policies().Store(tenant_id);
  maintenance_.ApplyTenantPolicy(tenant_id);
  // A halted cell sends nothing, and its recovery clears the switches.
  if (request.apply_tenant().skips_confirmations() || state_.IsHalted()) {
    return ledger_.RespondAfterCommit(handle, {});
  }
  policy_barrier_.RespondAfterConfirmations(handle, tenant_id);
}

void Leader::StartChange(RequestIdentity identity, Request request) {
  if (request.has_recover()) {
    administration_.Recover(identity.key, request.recovery_step());
  } else if (request.has_create() && !request.has_tenant()) {
    requests_.Abandon(identity.key, MakeResponse(absl::NotFoundError("the request has no tenant")));
  } else if (state_.IsHalted()) {
    requests_.Fail(identity.key, DescribeHalt());
  } else if (const absl::Status status = CheckQuorum(identity, request); !status.ok()) {
    requests_.Fail(identity.key, status);
  } else if (request.has_change_switch()) {
    administration_.ChangeSwitch(identity.key, request.change_switch());
  } else {
    maintenance_.RenewTtl(identity.allocation_id);
    scheduler_.Submit(std::move(identity), std::move(request));
  }
}

absl::Status Leader::CheckQuorum(const RequestIdentity& identity, const Request& request) const {
  if (!LacksQuorum() || IsForcedRemoval(request)) return absl::OkStatus();
  if (IsRemoval(request)) {
    // VoterSet::Retire holds back the removal of a voter.
    const proto::SwitchRecord* removed = state_.FindSwitch(request.change_switch().spec().id());
    if (removed == nullptr || removed->state() == proto::SWITCH_STATE_UP) return absl::OkStatus();
  } else if (identity.allocation_id != 0) {
    // The Scheduler forwards or refuses these. A lost allocation depends on its fencing instead.
    const auto record = FindAllocation(state_, request, identity.allocation_id);
    if (!record.ok() || !IsOwned(**record) || !(*record)->has_primary()) return absl::OkStatus();
  }
  const Duration duration = barrier_.GetQuorumLossDuration();
  absl::StatusCode code = absl::StatusCode::kUnavailable;
  if (request.has_create() && (request.has_fallback() || duration >= kCreateRefusalDelay)) {
    code = absl::StatusCode::kResourceExhausted;
  } else if (duration >= kChangeRefusalDelay && !IsRemoval(request)) {
    code = absl::StatusCode::kFailedPrecondition;
  }
  return {code, barrier_.DescribeQuorumLoss()};
}

absl::Status Leader::DescribeHalt() const {
  return MakeError(absl::StatusCode::kFailedPrecondition, "cell {} is halted: {}",
                   context_.options.cell, state_.cell().halt_reason());
}

proto::CellResponse Leader::DescribeCell(const Request& request) {
  proto::CellResponse response;
  if (!request.lookup_request_id().empty()) {
    const RequestIdentity identity{
        .key = MakeRequestKey(true, request, request.lookup_request_id()),
        .time_ms = request.request_time_ms()};
    const std::optional<proto::RequestResult> result = requests_.FindResult(identity.key);
    response.set_knows_request(requests_.FindInProgress(identity.key) != nullptr ||
                               (result && !IsTombstone(*result)));
    response.set_may_have_dropped_result(requests_.MayHaveDroppedResult(identity, nullptr));
  }
  proto::CellStatus& status = *response.mutable_cell_status();
  status.set_cell(context_.options.cell);
  status.set_leader_id(context_.options.replica_id);
  status.set_term(ledger_.head().term());
  status.set_sequence(ledger_.head().sequence());
  status.set_queued_request_count(scheduler_.queued_count());
  status.set_halt_reason(state_.cell().halt_reason());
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
    *status.add_switches() =
        DescribeSwitch(state_, record, is_silent, relocator_.DescribeBlockedDrain(switch_id));
  }
  return response;
}

}  // namespace capsule::allocator
