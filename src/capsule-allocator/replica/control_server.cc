#include "replica/control_server.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "allocator_limits/limits.h"
#include "ledger/policy_table.h"
#include "replica/answer_check.h"
#include "replica/authorization.h"
#include "replica/call_classes.h"
#include "replica/call_limiter.h"
#include "replica/library_check.h"
#include "replica/load_shedder.h"
#include "replica/request_scan.h"
#include "replica/request_times.h"
#include "rpc/control_methods.h"
#include "rpc/server.h"

namespace capsule::replica {
namespace {

using CallPointer = std::shared_ptr<rpc::ServerCall>;

// Thread-safe, as is CheckRequestSize.
template <typename Request>
absl::StatusOr<Request> DecodeRequest(const rpc::ServerCall& call) {
  const auto serialized = call.LockRequest();
  if (!serialized) return MakeClosedStreamError();
  CAPSULE_ASSIGN_OR_RETURN(Request request, rpc::DecodeMessage<Request>(*serialized));
  // The ledger stores and digests requests, so no field that this version lacks may reach it.
  request.DiscardUnknownFields();
  return request;
}

// Returns the size in bytes.
template <typename Request>
absl::StatusOr<size_t> CheckRequestSize(const rpc::ServerCall& call) {
  const auto serialized = call.LockRequest();
  if (!serialized) return MakeClosedStreamError();
  CAPSULE_RETURN_IF_ERROR(ScanRequest(*serialized, *Request::descriptor()));
  return serialized->size();
}

TimePoint ComputeDeadline(const rpc::ServerCall& call, Duration queue_timeout = {}) {
  return std::min(Clock::now() + kMaxCallDuration + queue_timeout, call.deadline());
}

// An unstored refusal of a change says nothing about its other copies, so it is an unknown outcome.
void FinishWithError(rpc::ServerCall& call, const absl::Status& error, bool is_change) {
  if (!error.GetPayload(rpc::kDiscardedKey)) return call.Finish(error);
  call.AddTrailer(rpc::kDiscardedKey, std::to_string(error.raw_code()));
  call.Finish(is_change ? absl::UnavailableError(error.message()) : error);
}

size_t CountUsableDescriptors(const Fleet& fleet) {
  const auto count = static_cast<size_t>(sysconf(_SC_OPEN_MAX));
  return count - std::clamp(kReservedDescriptorCount +
                                kReservedDescriptorsPerSwitch * fleet.switches.size(),
                            count / 8, count / 2);
}

// A unary call. Its front-end thread waits while the main thread uses it.
struct UnaryCall {
  const rpc::ServerCall& call;
  // For the wait before its handler starts.
  TimePoint admission_deadline = ComputeDeadline(call);
  size_t request_bytes = 0;
  AuditRecord record{};
  // The encoded response, and what goes with it. Any thread may release `resource`.
  std::string message{};
  std::optional<Address> leader{};
  std::shared_ptr<const void> resource{};
};

CallSlots& GetThreadWatchSlots() {
  // Never destroyed, because the thread ends before the coroutines that hold its slots.
  thread_local auto* const kSlots = new CallSlots;
  return *kSlots;
}

class ControlServer {
 public:
  explicit ControlServer(ControlServerParts parts) : parts_(parts) {}

  absl::Status Start(Address address, const TlsIdentity& tls);
  void StartShutdown() {
    asio::post(GetListenerContext(), [this] { server_->StartShutdown(); });
  }

 private:
  template <typename Api, typename Request, typename Response>
  struct UnaryMethod {
    Api* api;
    ResultTask<Response> (Api::*handler)(Caller, Request);
    Audit audit;
  };

  asio::io_context& GetListenerContext() { return parts_.front_end_loops.front().io_context(); }
  void AddMethods();

  // These run on the front-end threads.
  void DispatchCall(CallPointer call);
  absl::StatusOr<Identity> VerifyCaller(const rpc::ServerCall& call) const;
  absl::StatusOr<rpc::ClientIdentity> IdentifyClient(const rpc::ServerCall& call) const;
  // Sets the identity in `record`.
  ResultTask<CallLimiter::Admission> WaitForAdmission(const rpc::ServerCall& call,
                                                      AuditRecord& record);
  void AppendAuditRecord(const rpc::ServerCall& call, const absl::Status& status,
                         AuditRecord record) const;
  proto::AllocatorList ListAllocators() const;
  Task<void> ServeGetAllocators(CallPointer call);
  Task<void> ServeWatch(CallPointer call);
  Task<absl::Status> HandleWatch(rpc::ServerCall& call, AuditRecord& record);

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
    UnaryCall unary{*call};
    const absl::Status status = co_await AdmitUnary(method, unary);
    if (unary.leader) call->AddTrailer(rpc::kLeaderKey, unary.leader->ToString());
    if (status.ok()) {
      call->Finish(status, std::move(unary.message), std::move(unary.resource));
    } else {
      FinishWithError(*call, status, requires { Request().request_id(); });
    }
    AppendAuditRecord(*call, status, std::move(unary.record));
  }

  template <typename Api, typename Request, typename Response>
  Task<absl::Status> AdmitUnary(UnaryMethod<Api, Request, Response> method, UnaryCall& unary) {
    CAPSULE_CO_ASSIGN_OR_RETURN(unary.request_bytes, CheckRequestSize<Request>(unary.call));
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto admission,
                                co_await WaitForAdmission(unary.call, unary.record));
    co_return co_await RunOn(parts_.main_context, AnswerUnary(method, unary));
  }

  // This and the next three run on the main thread.
  template <typename Api, typename Request, typename Response>
  Task<absl::Status> AnswerUnary(UnaryMethod<Api, Request, Response> method, UnaryCall& unary) {
    const std::shared_ptr<CallSlot> slot =
        co_await slots_.Acquire(GetLimitKey(*unary.record.identity), GetSlotLimits<Response>());
    absl::StatusOr<Response> response = co_await HandleUnary(method, unary, *slot);
    if (!response.ok()) {
      // A change goes on after its deadline.
      const bool may_write = std::is_same_v<Response, proto::ChangeResult> &&
                             unary.record.request && absl::IsUnavailable(response.status()) &&
                             Clock::now() >= unary.call.deadline();
      slot->ChargeBytes(unary.request_bytes + (may_write ? kUnansweredChangeChargeBytes : 0));
      co_return response.status();
    }
    if constexpr (std::is_same_v<Response, proto::ChangeResult>) {
      unary.leader = parts_.router.FindRemoteLeader();
    }
    if constexpr (kCanBeLarge<Response>) {
      // Freeing a long list takes as long as encoding it.
      const auto encode = [&response] {
        return rpc::EncodeMessage(Response(*std::move(response)));
      };
      unary.message = co_await RunOnPool(parts_.pool, encode);
      unary.resource = ReleaseOnMainThread(slot);
    } else {
      unary.message = rpc::EncodeMessage(*response);
    }
    slot->ChargeBytes(unary.request_bytes + unary.message.size());
    co_return absl::OkStatus();
  }

  std::shared_ptr<const void> ReleaseOnMainThread(std::shared_ptr<CallSlot> slot) const {
    return {nullptr, [this, slot = std::move(slot)](std::nullptr_t) mutable {
              asio::post(parts_.main_context, [released = std::move(slot)] {});
            }};
  }

  template <typename Api, typename Request, typename Response>
  ResultTask<Response> HandleUnary(const UnaryMethod<Api, Request, Response>& method,
                                   UnaryCall& unary, CallSlot& slot) {
    const rpc::ServerCall& call = unary.call;
    AuditRecord& record = unary.record;
    // After the wait, during which the tenant may have been suspended or its credential revoked.
    constexpr bool kIsGet = std::is_same_v<Request, proto::GetAllocationRequest>;
    CAPSULE_CO_ASSIGN_OR_RETURN(
        Caller caller,
        co_await Authenticate(parts_.tenants, *record.identity, unary.admission_deadline, kIsGet));
    if (!std::is_same_v<Api, AllocationApi> && !caller.is_operator) {
      co_return MakeError(absl::StatusCode::kPermissionDenied, "{} needs the operator's credential",
                          GetMethodName(call));
    }
    // Only now, so that a waiting call holds nothing but the bytes that the server accounts for.
    CAPSULE_CO_ASSIGN_OR_RETURN(Request request, DecodeRequest<Request>(call));
    caller.deadline = ComputeDeadline(call, GetQueueTimeout(request));
    caller.slot = &slot;
    caller.has_left = [bytes = std::weak_ptr(call.LockRequest())] { return bytes.expired(); };
    if (Clock::now() >= unary.admission_deadline)
      co_return absl::DeadlineExceededError("the replica is overloaded");
    if (method.audit == Audit::kAllCalls) record.request = AuditLog::CopyRequest(request);
    const bool is_change = record.request && IsChange(request);
    const absl::Status log_status = is_change ? parts_.audit_log.CheckWritable() : absl::OkStatus();
    if (!log_status.ok()) co_return rpc::MarkDiscarded(log_status);
    absl::StatusOr<Response> response;
    if constexpr (requires { request.request_id(); }) {
      response = co_await HandleChange(method, unary, caller, std::move(request));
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
  ResultTask<Response> HandleChange(UnaryMethod<Api, Request, Response> method,
                                    const UnaryCall& unary, Caller caller, Request request) {
    if (caller.tenant && caller.tenant->tenant().suspended()) {
      co_return allocator::MakeSuspendedError();
    }
    const std::string request_id = request.request_id();
    CAPSULE_CO_ASSIGN_OR_RETURN(caller.request_time_ms,
                                GetRequestTimeMs(request, parts_.clock.GetTimeMs()));
    const bool may_queue = GetQueueTimeout(request).count() > 0;
    if (kCanBeShed<Request> && !may_queue) {
      const auto refusal =
          shedder_.CheckAttempt(unary.call.FindHeader(rpc::kPreviousAttemptsKey), Clock::now());
      if (!refusal.ok()) co_return rpc::MarkDiscarded(refusal.status());
      caller.overload_refusal = *refusal;
    }
    std::optional<LoadShedder::Ticket> ticket;
    if (std::is_same_v<Response, proto::ChangeResult> && !may_queue &&
        caller.overload_refusal.empty()) {
      ticket = shedder_.BeginChange(GetLimitKey(*unary.record.identity), Clock::now());
    }
    auto response = co_await (method.api->*method.handler)(caller, std::move(request));
    if (ticket) shedder_.EndChange(*ticket);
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
  const std::function<proto::AllocatorList()> list_allocators_ = [this] {
    return ListAllocators();
  };
  CallLimiter limiter_;
  // These two belong to the main thread.
  CallSlots slots_;
  LoadShedder shedder_;
};

absl::Status ControlServer::Start(Address address, const TlsIdentity& tls) {
  AddMethods();
  rpc::ServerOptions options;
  options.address = address;
  CAPSULE_ASSIGN_OR_RETURN(options.tls_context, rpc::CreateServerTlsContext(tls));
  options.limits.max_request_bytes = kMaxRequestBytes;
  options.limits.max_connection_count =
      std::min(options.limits.max_connection_count, CountUsableDescriptors(parts_.fleet));
  for (EventLoop& loop : parts_.front_end_loops) {
    options.connection_contexts.push_back(&loop.io_context());
    SpawnTask(loop.io_context(),
              RepeatForever(kLimiterPruneInterval, [] { GetThreadWatchSlots().Prune(); }));
  }
  options.authenticate = std::bind_front(&ControlServer::IdentifyClient, this);
  options.handle_call = std::bind_front(&ControlServer::DispatchCall, this);
  options.on_eviction = [](const std::string& text) { spdlog::warn("control API: {}", text); };
  auto server = rpc::Server::Start(GetListenerContext(), std::move(options));
  if (!server.ok()) {
    return MakeError(
        absl::StatusCode::kFailedPrecondition,
        "cannot serve the control API on {}: the address is in use or not of this host",
        address.ToString());
  }
  server_ = *std::move(server);
  SpawnTask(parts_.main_context, RepeatForever(kLimiterPruneInterval, [this] {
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
  const asio::any_io_executor executor = call->executor();
  SpawnTask(executor, handler->second(std::move(call)));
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

ResultTask<CallLimiter::Admission> ControlServer::WaitForAdmission(const rpc::ServerCall& call,
                                                                   AuditRecord& record) {
  CAPSULE_CO_ASSIGN_OR_RETURN(record.identity, VerifyCaller(call));
  if (record.identity->is_operator) co_return CallLimiter::Admission();
  auto admission = limiter_.Admit(record.identity->credential_nonce, Clock::now());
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

proto::AllocatorList ControlServer::ListAllocators() const {
  proto::AllocatorList list;
  for (const AllocatorConfig& allocator : parts_.fleet.allocators) {
    list.add_addresses(allocator.api_address.ToString());
  }
  list.set_time_ms(parts_.clock.GetTimeMs());
  list.set_protocol_version(kProtocolVersion);
  return list;
}

// IdentifyClient has verified the credential.
Task<void> ControlServer::ServeGetAllocators(CallPointer call) {
  co_return call->Finish(absl::OkStatus(), rpc::EncodeMessage(ListAllocators()));
}

Task<void> ControlServer::ServeWatch(CallPointer call) {
  AuditRecord record;
  const absl::Status status = co_await HandleWatch(*call, record);
  AppendAuditRecord(*call, status, std::move(record));
  call->Finish(status);
}

Task<absl::Status> ControlServer::HandleWatch(rpc::ServerCall& call, AuditRecord& record) {
  using Request = proto::ListAllocationsRequest;
  CAPSULE_CO_RETURN_IF_ERROR(CheckRequestSize<Request>(call).status());
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto admission, co_await WaitForAdmission(call, record));
  CAPSULE_CO_ASSIGN_OR_RETURN(Request request, DecodeRequest<Request>(call));
  const WatchGrantParts grant_parts{parts_.main_context, parts_.tenants, parts_.allocation_api,
                                    parts_.mirror};
  auto grant_task = GrantWatch(grant_parts, *record.identity, request, ComputeDeadline(call));
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto grant,
                              co_await RunOn(parts_.main_context, std::move(grant_task)));
  const WatchStreamParts stream_parts{call,
                                      *grant,
                                      parts_.mirror.watch_table(),
                                      GetThreadWatchSlots(),
                                      GetLimitKey(*record.identity),
                                      parts_.pool,
                                      list_allocators_};
  co_return co_await RunWatchStream(stream_parts, std::move(request));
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
