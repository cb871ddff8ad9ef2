#include "replica/control_server.h"

#include <grpcpp/grpcpp.h>

#include <thread>

#include "base/control_metadata.h"
#include "capsule/control.grpc.pb.h"
#include "replica/call_limiter.h"

namespace capsule::replica {
namespace {

using Service = proto::Control::AsyncService;
using CompletionCallback = std::function<void(bool)>;

// For a call whose client set no deadline or a later one. A queue timeout is added to it.
constexpr Duration kMaxCallDuration = std::chrono::seconds(30);
// The whole memory of a switch is 10 MiB, and a MemoryCommand must fit a bus message.
constexpr int kMaxRequestBytes = 15 << 20;
constexpr size_t kMaxRequestIdBytes = 128;
constexpr Duration kLimiterPruneInterval = std::chrono::seconds(10);
constexpr size_t kMaxErrorBytes = 2048;
// Calls of one method that can arrive together before the polling thread accepts more.
constexpr int kAcceptorCount = 32;

enum class Audit { kDenials, kAllCalls };

template <typename Request, typename Writer>
using AcceptFunction = void (Service::*)(grpc::ServerContext*, Request*, Writer*,
                                         grpc::CompletionQueue*, grpc::ServerCompletionQueue*,
                                         void*);

template <typename Result, typename Response = typename Result::value_type>
constexpr bool kCanBeLarge = std::is_same_v<Response, proto::AllocationList> ||
                             std::is_same_v<Response, proto::TenantList> ||
                             std::is_same_v<Response, proto::AccessMemoryResult>;
constexpr size_t kMaxSmallUpdateCount = 256;

// Calls `start(tag)` on `pool`, and resumes with the result of the gRPC operation that got the tag.
template <typename Start>
Task<bool> AwaitCompletion(asio::thread_pool& pool, Start start) {
  return AwaitCallback<bool>([&pool, start = std::move(start)](const auto& callback) {
    asio::post(pool, [start, tag = new CompletionCallback(callback)] { start(tag); });
  });
}

grpc::Status ToGrpcStatus(const absl::Status& status) {
  // A client drops trailing metadata above 8 KiB, and escaping can triple the message.
  return {static_cast<grpc::StatusCode>(status.code()),
          GetMessage(status).substr(0, kMaxErrorBytes)};
}

template <typename Request>
TimePoint ComputeDeadline(const grpc::ServerContext& context, const Request& request) {
  Duration limit = kMaxCallDuration;
  if constexpr (requires { request.queue_timeout_ms(); }) {
    limit += std::chrono::milliseconds(request.queue_timeout_ms());
  }
  return Clock::now() +
         std::min<Duration>(limit, context.deadline() - std::chrono::system_clock::now());
}

template <typename Request>
absl::Status ValidateRequestId(const Request& request) {
  if constexpr (requires { request.request_id(); }) {
    if (request.request_id().empty() || request.request_id().size() > kMaxRequestIdBytes) {
      return MakeInvalidArgument("request_id needs 1 to {} bytes, not {}; use a random string",
                                 kMaxRequestIdBytes, request.request_id().size());
    }
  }
  return absl::OkStatus();
}

template <typename Request, typename Writer>
struct Call {
  Task<bool> WriteUpdate(asio::thread_pool& pool, const WatchUpdate& update) {
    const auto write = [this, &update](void* tag) {
      proto::AllocationList list;
      list.set_complete(update.is_complete);
      for (const auto& allocation : update.allocations) *list.add_allocations() = *allocation;
      writer.Write(list, tag);
    };
    return AwaitCompletion(pool, write);
  }

  Task<bool> FinishStream(asio::thread_pool& pool, const absl::Status& status) {
    return AwaitCompletion(
        pool, [this, &status](void* tag) { writer.Finish(ToGrpcStatus(status), tag); });
  }

  grpc::ServerContext context;
  Request request;
  Writer writer{&context};
};

// Serializes, encrypts and sends. The polling thread then destroys the call.
template <typename UnaryCall, typename Response>
void FinishUnaryCall(std::shared_ptr<UnaryCall> call, const absl::StatusOr<Response>& response) {
  auto& writer = call->writer;
  void* const tag = new CompletionCallback([call = std::move(call)](bool) {});
  if (response.ok()) return writer.Finish(*response, grpc::Status::OK, tag);
  writer.FinishWithError(ToGrpcStatus(response.status()), tag);
}

using WatchCall =
    Call<proto::ListAllocationsRequest, grpc::ServerAsyncWriter<proto::AllocationList>>;

class ControlServer {
 public:
  explicit ControlServer(ControlServerParts parts) : parts_(parts) {}

  absl::Status Start(Address address, const TlsIdentity& tls);

 private:
  void AddMethods();
  void PollCompletions();
  // Sets `identity` when the credential is of this fleet, even if it has been revoked.
  ResultTask<Caller> Authenticate(const grpc::ServerContext& context, TimePoint deadline,
                                  std::optional<Identity>& identity);
  ResultTask<CallLimiter::Admission> WaitForAdmission(const Caller& caller);
  Task<void> ServeWatch(std::shared_ptr<WatchCall> call);
  Task<absl::Status> HandleWatch(WatchCall& call, AuditRecord& record);
  Task<absl::Status> SendWatchUpdate(WatchCall& call, WatchUpdate update);

  // Runs on the polling thread after the first call, so a busy event loop never limits the rate.
  template <typename Request, typename Writer, typename Serve>
  void AcceptCalls(AcceptFunction<Request, Writer> accept, Serve serve) {
    const auto call = std::make_shared<Call<Request, Writer>>();
    void* const tag = new CompletionCallback([this, accept, serve, call](bool is_accepted) {
      if (is_accepted) SpawnTask(parts_.io_context, serve(call));
      AcceptCalls(accept, serve);
    });
    (service_.*accept)(&call->context, &call->request, &call->writer, queue_.get(), queue_.get(),
                       tag);
  }

  template <typename Api, typename Request, typename Response>
  struct UnaryMethod {
    using Writer = grpc::ServerAsyncResponseWriter<Response>;
    std::string_view name;
    Api* api;
    ResultTask<Response> (Api::*handler)(Caller, Request);
    Audit audit;
  };

  template <typename Api, typename Request, typename Response>
  void AddUnary(
      std::string_view name,
      std::type_identity_t<AcceptFunction<Request, grpc::ServerAsyncResponseWriter<Response>>>
          accept,
      Api& api, ResultTask<Response> (Api::*handler)(Caller, Request), Audit audit) {
    const UnaryMethod<Api, Request, Response> method{name, &api, handler, audit};
    const auto serve = [this, method](auto call) { return ServeUnary(method, std::move(call)); };
    for (int index = 0; index < kAcceptorCount; ++index) AcceptCalls(accept, serve);
  }

  template <typename Method, typename UnaryCall>
  Task<void> ServeUnary(Method method, std::shared_ptr<UnaryCall> call) {
    AuditRecord record;
    auto response = co_await HandleUnary(method, *call, record);
    if constexpr (std::is_same_v<decltype(call->request), proto::CreateAllocationRequest>) {
      if (response.ok()) record.created_allocation_id = response->allocation().id();
    }
    AppendAuditRecord(method.name, call->context, response.status(), record);
    if constexpr (std::is_same_v<decltype(response), absl::StatusOr<proto::ChangeResult>>) {
      if (response.ok()) AddLeaderMetadata(response->allocation().id(), call->context);
    }
    if constexpr (kCanBeLarge<decltype(response)>) {
      asio::post(parts_.pool, [call = std::move(call), response = std::move(response)] {
        FinishUnaryCall(call, response);
      });
    } else {
      FinishUnaryCall(std::move(call), response);
    }
  }

  template <typename Api, typename Request, typename Response, typename UnaryCall>
  ResultTask<Response> HandleUnary(const UnaryMethod<Api, Request, Response>& method,
                                   UnaryCall& call, AuditRecord& record) {
    const TimePoint deadline = ComputeDeadline(call.context, call.request);
    CAPSULE_CO_ASSIGN_OR_RETURN(Caller caller,
                                co_await Authenticate(call.context, deadline, record.identity));
    if (std::is_same_v<Api, OperatorApi> && !caller.is_operator) {
      co_return MakeError(absl::StatusCode::kPermissionDenied, "{} needs the operator's credential",
                          method.name);
    }
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto admission, co_await WaitForAdmission(caller));
    CAPSULE_CO_RETURN_IF_ERROR(ValidateRequestId(call.request));
    if (Clock::now() >= deadline)
      co_return absl::DeadlineExceededError("the replica is overloaded");
    // Cells store and digest requests, so fields that this version does not know must not reach
    // them.
    call.request.DiscardUnknownFields();
    if (method.audit == Audit::kAllCalls) {
      record.request = AuditLog::CopyRequest(call.request);
    }
    co_return co_await (method.api->*method.handler)(std::move(caller), std::move(call.request));
  }

  void AddLeaderMetadata(AllocationId id, grpc::ServerContext& context) const {
    if (const auto address = parts_.router.FindRemoteLeader(allocator::GetCreatingCell(id))) {
      context.AddTrailingMetadata(kLeaderMetadataKey, address->ToString());
    }
  }

  void AppendAuditRecord(std::string_view method, const grpc::ServerContext& context,
                         const absl::Status& status, AuditRecord& record) const {
    if (!record.request && !absl::IsUnauthenticated(status) && !absl::IsPermissionDenied(status)) {
      return;
    }
    record.method = method;
    record.peer = context.peer();
    record.status = status;
    parts_.audit_log.Append(std::move(record));
  }

  ControlServerParts parts_;
  // Writes the small updates of watches, whose cost grows with the number of watchers.
  asio::thread_pool sender_{2};
  Service service_;
  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::unique_ptr<grpc::Server> server_;
  CallLimiter limiter_;
};

absl::Status ControlServer::Start(Address address, const TlsIdentity& tls) {
  grpc::SslServerCredentialsOptions tls_options;
  tls_options.pem_key_cert_pairs.push_back({tls.private_key, tls.certificate});
  grpc::ServerBuilder builder;
  builder.AddListeningPort(address.ToString(), grpc::SslServerCredentials(tls_options));
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  // Ends the Watch streams of a client whose host has vanished.
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 30'000);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS, 500);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1);
  builder.SetMaxReceiveMessageSize(kMaxRequestBytes);
  builder.RegisterService(&service_);
  queue_ = builder.AddCompletionQueue();
  server_ = builder.BuildAndStart();
  if (!server_) {
    return MakeError(
        absl::StatusCode::kFailedPrecondition,
        "cannot serve the control API on {}: the address is in use or not of this host",
        address.ToString());
  }
  AddMethods();
  SpawnTask(parts_.io_context,
            RepeatForever(kLimiterPruneInterval, [this] { limiter_.Prune(Clock::now()); }));
  std::thread([this] {
    pthread_setname_np(pthread_self(), "grpc-server");
    PollCompletions();
  }).detach();
  return absl::OkStatus();
}

void ControlServer::AddMethods() {
  AllocationApi& tenant = parts_.allocation_api;
  OperatorApi& fleet = parts_.operator_api;
#define CAPSULE_ADD_METHOD(name, api, handler, audit) \
  AddUnary(#name, &Service::Request##name, api, handler, Audit::audit)
  CAPSULE_ADD_METHOD(CreateAllocation, tenant, &AllocationApi::Create, kAllCalls);
  CAPSULE_ADD_METHOD(ResizeAllocation, tenant, &AllocationApi::Resize, kAllCalls);
  CAPSULE_ADD_METHOD(MoveAllocation, tenant, &AllocationApi::Move, kAllCalls);
  CAPSULE_ADD_METHOD(UpdateAllocation, tenant, &AllocationApi::Update, kAllCalls);
  CAPSULE_ADD_METHOD(DeleteAllocation, tenant, &AllocationApi::Delete, kAllCalls);
  CAPSULE_ADD_METHOD(CancelRequest, tenant, &AllocationApi::Cancel, kAllCalls);
  CAPSULE_ADD_METHOD(GetAllocation, tenant, &AllocationApi::Get, kDenials);
  CAPSULE_ADD_METHOD(ListAllocations, tenant, &AllocationApi::List, kDenials);
  CAPSULE_ADD_METHOD(AccessMemory, tenant, &AllocationApi::AccessMemory, kAllCalls);
  CAPSULE_ADD_METHOD(PutTenant, fleet, &OperatorApi::PutTenant, kAllCalls);
  CAPSULE_ADD_METHOD(DeleteTenant, fleet, &OperatorApi::DeleteTenant, kAllCalls);
  CAPSULE_ADD_METHOD(ListTenants, fleet, &OperatorApi::ListTenants, kDenials);
  CAPSULE_ADD_METHOD(ChangeSwitch, fleet, &OperatorApi::ChangeSwitch, kAllCalls);
  CAPSULE_ADD_METHOD(GetFleetStatus, fleet, &OperatorApi::GetFleetStatus, kDenials);
  CAPSULE_ADD_METHOD(VerifyFleet, fleet, &OperatorApi::VerifyFleet, kDenials);
  CAPSULE_ADD_METHOD(RecoverFleet, fleet, &OperatorApi::RecoverFleet, kAllCalls);
#undef CAPSULE_ADD_METHOD
  const AcceptFunction<proto::ListAllocationsRequest,
                       grpc::ServerAsyncWriter<proto::AllocationList>>
      accept_watch = &Service::RequestWatchAllocations;
  const auto serve_watch = [this](auto call) { return ServeWatch(std::move(call)); };
  AcceptCalls(accept_watch, serve_watch);
}

void ControlServer::PollCompletions() {
  void* tag = nullptr;
  bool ok = false;
  while (queue_->Next(&tag, &ok)) {
    const std::unique_ptr<CompletionCallback> callback(static_cast<CompletionCallback*>(tag));
    (*callback)(ok);
  }
}

ResultTask<Caller> ControlServer::Authenticate(const grpc::ServerContext& context,
                                               TimePoint deadline,
                                               std::optional<Identity>& identity) {
  std::string_view authorization;
  const auto& metadata = context.client_metadata();
  if (const auto found = metadata.find("authorization"); found != metadata.end()) {
    authorization = std::string_view(found->second.data(), found->second.size());
  }
  CAPSULE_CO_ASSIGN_OR_RETURN(identity, VerifyCredential(parts_.secrets, authorization));
  Caller caller{identity->is_operator, nullptr, deadline};
  if (caller.is_operator) co_return caller;
  const auto tenant = co_await parts_.tenants.Find(identity->tenant_name, deadline);
  if (absl::IsNotFound(tenant.status()) ||
      (tenant.ok() && (*tenant)->credential_nonce() != identity->credential_nonce)) {
    co_return absl::UnauthenticatedError(
        "the credential has been revoked; ask the operator for a new one");
  }
  CAPSULE_CO_ASSIGN_OR_RETURN(caller.tenant, tenant);
  co_return caller;
}

ResultTask<CallLimiter::Admission> ControlServer::WaitForAdmission(const Caller& caller) {
  if (caller.is_operator) co_return CallLimiter::Admission();
  auto admission = limiter_.Admit(caller.tenant->tenant().id(), Clock::now());
  if (admission.ok() && admission->delay > Duration::zero()) co_await SleepFor(admission->delay);
  co_return admission;
}

Task<void> ControlServer::ServeWatch(std::shared_ptr<WatchCall> call) {
  AuditRecord record;
  const absl::Status status = co_await HandleWatch(*call, record);
  AppendAuditRecord("WatchAllocations", call->context, status, record);
  co_await call->FinishStream(sender_, status);
}

Task<absl::Status> ControlServer::HandleWatch(WatchCall& call, AuditRecord& record) {
  const TimePoint deadline = ComputeDeadline(call.context, call.request);
  CAPSULE_CO_ASSIGN_OR_RETURN(const Caller caller,
                              co_await Authenticate(call.context, deadline, record.identity));
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto admission, co_await WaitForAdmission(caller));
  const std::function<Task<absl::Status>(WatchUpdate)> send_update =
      [this, &call](WatchUpdate update) { return SendWatchUpdate(call, std::move(update)); };
  co_return co_await parts_.allocation_api.Watch(caller, call.request, send_update);
}

Task<absl::Status> ControlServer::SendWatchUpdate(WatchCall& call, WatchUpdate update) {
  // Updates carry tokens, so a revoked credential must end the stream.
  if (!update.allocations.empty()) {
    std::optional<Identity> identity;
    const auto caller =
        co_await Authenticate(call.context, ComputeDeadline(call.context, call.request), identity);
    if (!caller.ok()) co_return caller.status();
  }
  asio::thread_pool& pool =
      update.allocations.size() > kMaxSmallUpdateCount ? parts_.pool : sender_;
  const bool is_written = co_await call.WriteUpdate(pool, update);
  co_return is_written ? absl::OkStatus() : absl::CancelledError("the client closed the stream");
}

}  // namespace

absl::Status StartControlServer(Address address, const TlsIdentity& tls, ControlServerParts parts) {
  auto server = std::make_unique<ControlServer>(parts);
  CAPSULE_RETURN_IF_ERROR(server->Start(address, tls));
  // Its coroutines and its polling thread use it until the process ends.
  std::ignore = server.release();
  return absl::OkStatus();
}

}  // namespace capsule::replica
