#include "replica/control_server.h"

#include <unistd.h>

#include "allocator/policy_table.h"
#include "allocator_limits/limits.h"
#include "replica/answer_check.h"
#include "replica/call_classes.h"
#include "replica/call_limiter.h"
#include "replica/library_check.h"
#include "replica/request_scan.h"
#include "replica/request_times.h"
#include "rpc/control_methods.h"
#include "rpc/server.h"

namespace capsule::replica {
namespace {

using CallPointer = std::shared_ptr<rpc::ServerCall>;

// Pays for counting a first list that turns out to be too long.
constexpr size_t kFailedUpdateChargeBytes = size_t{256} << 10;

absl::Status MakeClosedStreamError() {
  return absl::CancelledError("the client closed the stream");
}

template <typename Request>
absl::StatusOr<Request> DecodeRequest(const rpc::ServerCall& call) {
  if (call.IsClosed()) return MakeClosedStreamError();
  return rpc::DecodeMessage<Request>(call.request());
}

template <typename Request>
TimePoint ComputeDeadline(const rpc::ServerCall& call, const Request& request) {
  Duration limit = kMaxCallDuration;
  if constexpr (requires { request.queue_timeout_ms(); }) {
    limit += std::chrono::milliseconds(request.queue_timeout_ms());
  }
  return std::min(Clock::now() + limit, call.deadline());
}

// An unstored refusal of a change says nothing about its other copies, so it is an unknown outcome.
void FinishWithError(rpc::ServerCall& call, const absl::Status& error, bool is_change) {
  if (!error.GetPayload(rpc::kDiscardedKey)) return call.Finish(error);
  call.AddTrailer(rpc::kDiscardedKey, std::to_string(error.raw_code()));
  call.Finish(is_change ? absl::UnavailableError(error.message()) : error);
}

std::string EncodeUpdate(const WatchUpdate& update) {
  proto::EncodedAllocationList list;
  list.set_complete(update.is_complete);
  for (const auto& allocation : update.allocations) list.add_allocations(allocation->bytes);
  return rpc::EncodeMessage(list);
}

Task<bool> WriteMessage(rpc::ServerCall& call, std::string message) {
  return AwaitCallback<bool>([&call, message = std::move(message)](const auto& callback) mutable {
    call.Write(std::move(message), callback);
  });
}

class ControlServer {
 public:
  explicit ControlServer(ControlServerParts parts) : parts_(parts) {}

  absl::Status Start(Address address, const TlsIdentity& tls);
  void StartShutdown() { server_->StartShutdown(); }

 private:
  template <typename Api, typename Request, typename Response>
  struct UnaryMethod {
    Api* api;
    ResultTask<Response> (Api::*handler)(Caller, Request);
    Audit audit;
  };

  struct Watcher {
    Identity identity;
    Caller caller;
    // Of the tenant cache when the credential was last checked.
    uint64_t cache_generation = 0;
  };

  void AddMethods();
  void DispatchCall(CallPointer call);
  absl::StatusOr<Identity> VerifyCaller(const rpc::ServerCall& call) const;
  absl::StatusOr<rpc::ClientIdentity> IdentifyClient(const rpc::ServerCall& call) const;
  ResultTask<Caller> Authenticate(const Identity& identity, TimePoint deadline,
                                  bool accepts_revoked = false);
  ResultTask<CallLimiter::Admission> WaitForAdmission(const Identity& identity);
  void AppendAuditRecord(const rpc::ServerCall& call, const absl::Status& status,
                         AuditRecord record) const;
  void AddLeaderTrailer(rpc::ServerCall& call) const;
  Task<void> ServeGetAllocators(CallPointer call);
  Task<void> ServeWatch(CallPointer call);
  Task<absl::Status> HandleWatch(rpc::ServerCall& call, AuditRecord& record);
  // See AllocationApi::SendUpdate.
  ResultTask<bool> SendWatchUpdate(rpc::ServerCall& call, Watcher& watcher,
                                   AllocationMirror::Subscription& subscription);

  template <typename Api, typename Request, typename Response>
  void AddUnary(rpc::Method<Request, Response> method, Api& api,
                ResultTask<Response> (Api::*handler)(Caller, Request), Audit audit) {
    const UnaryMethod<Api, Request, Response> unary{&api, handler, audit};
    handlers_[method.path] = [this, unary](CallPointer call) {
      return ServeUnary(unary, std::move(call));
    };
  }

  template <typename Api, typename Request, typename Response>
  Task<void> ServeUnary(UnaryMethod<Api, Request, Response> method, CallPointer call) {
    AuditRecord record;
    std::shared_ptr<CallSlot> slot;
    const size_t request_bytes = call->request().size();
    absl::StatusOr<Response> response = co_await HandleUnary(method, *call, record, slot);
    if (!response.ok()) {
      // A change goes on after its deadline.
      const bool may_write = std::is_same_v<Response, proto::ChangeResult> && record.request &&
                             absl::IsUnavailable(response.status()) &&
                             Clock::now() >= call->deadline();
      if (slot) slot->ChargeBytes(request_bytes + (may_write ? kUnansweredChangeChargeBytes : 0));
      FinishWithError(*call, response.status(), requires { Request().request_id(); });
    } else if constexpr (kCanBeLarge<Response>) {
      // Freeing a long list takes as long as encoding it.
      const auto encode = [&response] {
        return rpc::EncodeMessage(Response(*std::move(response)));
      };
      std::string message = co_await RunOnPool(parts_.pool, encode);
      slot->ChargeBytes(request_bytes + message.size());
      call->Finish(absl::OkStatus(), std::move(message), slot);
    } else {
      if constexpr (std::is_same_v<Response, proto::ChangeResult>) {
        AddLeaderTrailer(*call);
      }
      call->Finish(absl::OkStatus(), rpc::EncodeMessage(*response));
      slot->ChargeBytes(request_bytes + response->GetCachedSize());
    }
    AppendAuditRecord(*call, response.status(), std::move(record));
  }

  template <typename Api, typename Request, typename Response>
  ResultTask<Response> HandleUnary(const UnaryMethod<Api, Request, Response>& method,
                                   rpc::ServerCall& call, AuditRecord& record,
                                   std::shared_ptr<CallSlot>& slot) {
    CAPSULE_CO_RETURN_IF_ERROR(ScanRequest(call.request(), *Request::descriptor()));
    const TimePoint deadline = ComputeDeadline(call, proto::Empty());
    CAPSULE_CO_ASSIGN_OR_RETURN(record.identity, VerifyCaller(call));
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto admission, co_await WaitForAdmission(*record.identity));
    slot = co_await slots_.Acquire(GetLimitKey(*record.identity), GetSlotLimits<Response>());
    // After the wait, during which the tenant may have been suspended or its credential revoked.
    constexpr bool kIsGet = std::is_same_v<Request, proto::GetAllocationRequest>;
    CAPSULE_CO_ASSIGN_OR_RETURN(Caller caller,
                                co_await Authenticate(*record.identity, deadline, kIsGet));
    if (!std::is_same_v<Api, AllocationApi> && !caller.is_operator) {
      co_return MakeError(absl::StatusCode::kPermissionDenied, "{} needs the operator's credential",
                          GetMethodName(call));
    }
    // Only now, so that a waiting call holds nothing but the bytes that the server accounts for.
    CAPSULE_CO_ASSIGN_OR_RETURN(Request request, DecodeRequest<Request>(call));
    caller.deadline = ComputeDeadline(call, request);
    if (Clock::now() >= deadline)
      co_return absl::DeadlineExceededError("the replica is overloaded");
    // The ledger stores and digests requests, so fields that this version does not know must not
    // reach it.
    request.DiscardUnknownFields();
    if (method.audit == Audit::kAllCalls) record.request = AuditLog::CopyRequest(request);
    const bool is_change = record.request && IsChange(request);
    const absl::Status log_status = is_change ? parts_.audit_log.CheckWritable() : absl::OkStatus();
    if (!log_status.ok()) co_return rpc::MarkDiscarded(log_status);
    absl::StatusOr<Response> response;
    if constexpr (requires { request.request_id(); }) {
      response = co_await HandleChange(method, caller, std::move(request));
    } else {
      response = co_await (method.api->*method.handler)(caller, std::move(request));
    }
    CAPSULE_CO_RETURN_IF_ERROR(co_await CheckAnswer<Request>(parts_.tenants, caller, response));
    if constexpr (std::is_same_v<Request, proto::CreateAllocationRequest>) {
      if (response.ok()) record.created_allocation_id = response->allocation().id();
    }
    if (is_change && response.ok()) {
      DescribeCall(call, record);
      auto commit = parts_.audit_log.Commit(std::exchange(record, {}));
      CAPSULE_CO_RETURN_IF_ERROR(co_await std::move(commit));
    }
    co_return response;
  }

  template <typename Api, typename Request, typename Response>
  ResultTask<Response> HandleChange(UnaryMethod<Api, Request, Response> method, Caller caller,
                                    Request request) {
    if (caller.tenant && caller.tenant->tenant().suspended()) {
      co_return allocator::MakeSuspendedError();
    }
    const std::string request_id = request.request_id();
    CAPSULE_CO_ASSIGN_OR_RETURN(caller.request_time_ms,
                                GetRequestTimeMs(request, parts_.clock.GetTimeMs()));
    auto response = co_await (method.api->*method.handler)(caller, std::move(request));
    constexpr bool kChangesCell = std::is_same_v<Response, proto::ChangeResult> ||
                                  std::is_same_v<Response, proto::SwitchStatus>;
    if (response.ok() || !kChangesCell) co_return response;
    co_return co_await parts_.allocation_api.ConfirmRefusal(caller, request_id, response.status());
  }

  void DescribeCall(const rpc::ServerCall& call, AuditRecord& record) const {
    record.method = GetMethodName(call);
    record.peer = "ipv4:" + call.peer().ToString();
  }

  // The result outlives `call`.
  std::string_view GetMethodName(const rpc::ServerCall& call) const {
    const auto handler = handlers_.find(call.path());
    if (handler == handlers_.end()) return "unknown";
    return handler->first.substr(handler->first.rfind('/') + 1);
  }

  ControlServerParts parts_;
  // By path.
  absl::flat_hash_map<std::string_view, std::function<Task<void>(CallPointer)>> handlers_;
  std::unique_ptr<rpc::Server> server_;
  CallLimiter limiter_;
  CallSlots slots_;
};

absl::Status ControlServer::Start(Address address, const TlsIdentity& tls) {
  AddMethods();
  rpc::ServerOptions options;
  options.address = address;
  CAPSULE_ASSIGN_OR_RETURN(options.tls_context, rpc::CreateServerTlsContext(tls));
  options.limits.max_request_bytes = kMaxRequestBytes;
  // The other half of the descriptors is for the bus, the store and files.
  options.limits.max_connection_count =
      std::min<size_t>(options.limits.max_connection_count, sysconf(_SC_OPEN_MAX) / 2);
  options.authenticate = std::bind_front(&ControlServer::IdentifyClient, this);
  options.handle_call = std::bind_front(&ControlServer::DispatchCall, this);
  auto server = rpc::Server::Start(parts_.io_context, std::move(options));
  if (!server.ok()) {
    return MakeError(
        absl::StatusCode::kFailedPrecondition,
        "cannot serve the control API on {}: the address is in use or not of this host",
        address.ToString());
  }
  server_ = *std::move(server);
  SpawnTask(parts_.io_context, RepeatForever(kLimiterPruneInterval, [this] {
              limiter_.Prune(Clock::now());
              slots_.Prune();
            }));
  return absl::OkStatus();
}

void ControlServer::AddMethods() {
  using enum Audit;
  AllocationApi& tenant = parts_.allocation_api;
  OperatorApi& fleet = parts_.operator_api;
  AddUnary(rpc::kCreateAllocation, tenant, &AllocationApi::Create, kAllCalls);
  AddUnary(rpc::kResizeAllocation, tenant, &AllocationApi::Resize, kAllCalls);
  AddUnary(rpc::kMoveAllocation, tenant, &AllocationApi::Move, kAllCalls);
  AddUnary(rpc::kUpdateAllocation, tenant, &AllocationApi::Update, kAllCalls);
  AddUnary(rpc::kDeleteAllocation, tenant, &AllocationApi::Delete, kAllCalls);
  AddUnary(rpc::kCancelRequest, tenant, &AllocationApi::Cancel, kAllCalls);
  AddUnary(rpc::kGetAllocation, tenant, &AllocationApi::Get, kDenials);
  AddUnary(rpc::kListAllocations, tenant, &AllocationApi::List, kDenials);
  AddUnary(rpc::kAccessMemory, tenant, &AllocationApi::AccessMemory, kAllCalls);
  AddUnary(rpc::kCreateTenant, fleet, &OperatorApi::CreateTenant, kAllCalls);
  AddUnary(rpc::kUpdateTenant, fleet, &OperatorApi::UpdateTenant, kAllCalls);
  AddUnary(rpc::kPutTenant, fleet, &OperatorApi::PutTenant, kAllCalls);
  AddUnary(rpc::kDeleteTenant, fleet, &OperatorApi::DeleteTenant, kAllCalls);
  AddUnary(rpc::kGetTenant, fleet, &OperatorApi::GetTenant, kDenials);
  AddUnary(rpc::kListTenants, fleet, &OperatorApi::ListTenants, kDenials);
  AddUnary(rpc::kChangeSwitch, fleet, &OperatorApi::ChangeSwitch, kAllCalls);
  AddUnary(rpc::kGetFleetStatus, parts_.observer, &FleetObserver::GetFleetStatus, kDenials);
  AddUnary(rpc::kVerifyFleet, fleet, &OperatorApi::VerifyFleet, kDenials);
  AddUnary(rpc::kRecoverFleet, fleet, &OperatorApi::RecoverFleet, kAllCalls);
  handlers_[rpc::kGetAllocators.path] = std::bind_front(&ControlServer::ServeGetAllocators, this);
  handlers_[rpc::kWatchAllocations.path] = std::bind_front(&ControlServer::ServeWatch, this);
}

void ControlServer::DispatchCall(CallPointer call) {
  const auto handler = handlers_.find(call->path());
  if (handler == handlers_.end()) {
    return call->Finish(absl::UnimplementedError("control.proto has no such method"));
  }
  SpawnTask(parts_.io_context, handler->second(std::move(call)));
}

absl::StatusOr<Identity> ControlServer::VerifyCaller(const rpc::ServerCall& call) const {
  return VerifyCredential(parts_.secrets, call.FindHeader(rpc::kAuthorizationKey).value_or(""));
}

// With the nonce, the holder of a revoked credential cannot use up its tenant's limits.
absl::StatusOr<rpc::ClientIdentity> ControlServer::IdentifyClient(
    const rpc::ServerCall& call) const {
  CAPSULE_RETURN_IF_ERROR(CheckLibraryRelease(call));
  const absl::StatusOr<Identity> identity = VerifyCaller(call);
  AppendAuditRecord(call, identity.status(), {});
  if (!identity.ok()) return identity.status();
  return rpc::ClientIdentity{
      fmt::format("{:x} {}", identity->credential_nonce, identity->tenant_name),
      identity->is_operator};
}

ResultTask<Caller> ControlServer::Authenticate(const Identity& identity, TimePoint deadline,
                                               bool accepts_revoked) {
  Caller caller{identity.is_operator, nullptr, deadline};
  if (caller.is_operator) co_return caller;
  const auto tenant = co_await parts_.tenants.Find(identity.tenant_name, deadline);
  caller.is_revoked = tenant.ok() && (*tenant)->credential_nonce() != identity.credential_nonce;
  accepts_revoked &= tenant.ok() && IsNonceOfTenant(identity.credential_nonce, **tenant);
  if (absl::IsNotFound(tenant.status()) || (caller.is_revoked && !accepts_revoked))
    co_return allocator::MakeRevokedCredentialError();
  CAPSULE_CO_ASSIGN_OR_RETURN(caller.tenant, tenant);
  co_return caller;
}

ResultTask<CallLimiter::Admission> ControlServer::WaitForAdmission(const Identity& identity) {
  if (identity.is_operator) co_return CallLimiter::Admission();
  auto admission = limiter_.Admit(identity.credential_nonce, Clock::now());
  if (admission.ok() && admission->delay > Duration::zero()) co_await SleepFor(admission->delay);
  co_return admission;
}

void ControlServer::AppendAuditRecord(const rpc::ServerCall& call, const absl::Status& status,
                                      AuditRecord record) const {
  if (!record.request && !absl::IsUnauthenticated(status) && !absl::IsPermissionDenied(status)) {
    return;
  }
  DescribeCall(call, record);
  record.status = status;
  parts_.audit_log.Append(std::move(record));
}

void ControlServer::AddLeaderTrailer(rpc::ServerCall& call) const {
  if (const auto address = parts_.router.FindRemoteLeader()) {
    call.AddTrailer(rpc::kLeaderKey, address->ToString());
  }
}

Task<void> ControlServer::ServeGetAllocators(CallPointer call) {
  const absl::Status status = VerifyCaller(*call).status();
  AppendAuditRecord(*call, status, {});
  if (!status.ok()) co_return call->Finish(status);
  proto::AllocatorList list;
  for (const AllocatorConfig& allocator : parts_.fleet.allocators) {
    list.add_addresses(allocator.api_address.ToString());
  }
  list.set_time_ms(parts_.clock.GetTimeMs());
  list.set_protocol_version(kProtocolVersion);
  call->Finish(status, rpc::EncodeMessage(list));
}

Task<void> ControlServer::ServeWatch(CallPointer call) {
  AuditRecord record;
  const absl::Status status = co_await HandleWatch(*call, record);
  AppendAuditRecord(*call, status, std::move(record));
  call->Finish(status);
}

Task<absl::Status> ControlServer::HandleWatch(rpc::ServerCall& call, AuditRecord& record) {
  using Request = proto::ListAllocationsRequest;
  CAPSULE_CO_RETURN_IF_ERROR(ScanRequest(call.request(), *Request::descriptor()));
  CAPSULE_CO_ASSIGN_OR_RETURN(Request request, DecodeRequest<Request>(call));
  request.DiscardUnknownFields();
  CAPSULE_CO_ASSIGN_OR_RETURN(record.identity, VerifyCaller(call));
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto admission, co_await WaitForAdmission(*record.identity));
  CAPSULE_CO_ASSIGN_OR_RETURN(
      Caller caller, co_await Authenticate(*record.identity, ComputeDeadline(call, request),
                                           /*accepts_revoked=*/!request.tokens().empty()));
  caller.deadline = call.deadline();
  Watcher watcher{*record.identity, caller};
  const AllocationApi::SendUpdate send_update = [this, &call, &watcher](auto& subscription) {
    return SendWatchUpdate(call, watcher, subscription);
  };
  co_return co_await parts_.allocation_api.Watch(caller, request, send_update);
}

ResultTask<bool> ControlServer::SendWatchUpdate(rpc::ServerCall& call, Watcher& watcher,
                                                AllocationMirror::Subscription& subscription) {
  std::shared_ptr<CallSlot> slot;
  if (subscription.HasChanges())
    slot = co_await slots_.Acquire(GetLimitKey(watcher.identity), kWatchSlots);
  if (call.IsClosed()) co_return MakeClosedStreamError();
  absl::StatusOr<WatchUpdate> changes = subscription.TakeChanges();
  if (!changes.ok() && slot) slot->ChargeBytes(kFailedUpdateChargeBytes);
  CAPSULE_CO_ASSIGN_OR_RETURN(WatchUpdate update, std::move(changes));
  // Updates carry tokens, so a revoked credential must end the stream, unless the caller has them.
  const uint64_t generation = parts_.tenants.cache_generation();
  const bool has_tokens = !update.allocations.empty();
  const bool may_be_revoked = std::exchange(watcher.cache_generation, generation) != generation;
  if ((has_tokens || may_be_revoked) && !watcher.caller.is_revoked) {
    const auto current = co_await Authenticate(watcher.identity, ComputeDeadline(call, update));
    if (has_tokens || absl::IsUnauthenticated(current.status())) {
      CAPSULE_CO_RETURN_IF_ERROR(current.status());
    }
  }
  const auto encode = [&update] { return EncodeUpdate(update); };
  std::string message;
  if (update.allocations.size() <= kMaxSmallUpdateCount) {
    message = encode();
  } else {
    message = co_await RunOnPool(parts_.pool, encode);
  }
  if (slot) std::exchange(slot, nullptr)->ChargeBytes(message.size() + update.filtered_byte_count);
  update.allocations.clear();
  const bool is_written = co_await WriteMessage(call, std::move(message));
  if (!is_written) co_return MakeClosedStreamError();
  co_return update.has_more;
}

}  // namespace

absl::StatusOr<std::function<void()>> StartControlServer(Address address, const TlsIdentity& tls,
                                                         ControlServerParts parts) {
  auto server = std::make_unique<ControlServer>(parts);
  CAPSULE_RETURN_IF_ERROR(server->Start(address, tls));
  // Its coroutines use it until the process ends.
  return [server = server.release()] { server->StartShutdown(); };
}

}  // namespace capsule::replica
