// Single gRPC calls to the members of an etcd cluster, without retries.
#pragma once

#include <grpcpp/grpcpp.h>

#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/status.h"
#include "base/timing.h"
#include "capsule/address.h"
#include "capsule/etcd.grpc.pb.h"
#include "security/secrets.h"

namespace capsule::store {

// The generated function that prepares a call, such as &KV::Stub::PrepareAsyncRange.
template <typename Stub, typename Request, typename Response>
using EtcdMethod = std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> (Stub::*)(
    grpc::ClientContext*, const Request&, grpc::CompletionQueue*);

// Thread-safe. Destruction cancels the outstanding calls and runs their callbacks.
class EtcdTransport {
 public:
  // Fails when a TLS file is unreadable.
  static absl::StatusOr<std::unique_ptr<EtcdTransport>> Create(
      const std::vector<Address>& endpoints, const TlsFiles& tls);
  ~EtcdTransport();

  size_t endpoint_count() const { return endpoints_.size(); }

  // `callback` runs once, on the transport's thread, and must not block. A member that has no Raft
  // leader refuses the call at once.
  template <typename Stub, typename Request, typename Response>
  void StartCall(size_t endpoint_index, EtcdMethod<Stub, Request, Response> method,
                 const Request& request, Duration timeout,
                 std::type_identity_t<std::function<void(absl::StatusOr<Response>)>> callback) {
    auto* call = new TypedCall<Response>(std::move(callback));
    RegisterCall(call, timeout);
    Stub& stub = *std::get<std::unique_ptr<Stub>>(endpoints_[endpoint_index]);
    call->reader = (stub.*method)(&call->context, request, &queue_);
    call->reader->StartCall();
    call->reader->Finish(&call->response, &call->status, static_cast<Call*>(call));
  }

  template <typename Stub, typename Request, typename Response>
  absl::StatusOr<Response> CallAndWait(size_t endpoint_index,
                                       EtcdMethod<Stub, Request, Response> method,
                                       const Request& request, Duration timeout) {
    auto promise = std::make_shared<std::promise<absl::StatusOr<Response>>>();
    StartCall(endpoint_index, method, request, timeout, [promise](absl::StatusOr<Response> result) {
      promise->set_value(std::move(result));
    });
    return promise->get_future().get();
  }

 private:
  using Stubs = std::tuple<std::unique_ptr<etcdserverpb::KV::Stub>,
                           std::unique_ptr<etcdserverpb::Cluster::Stub>,
                           std::unique_ptr<etcdserverpb::Maintenance::Stub>>;

  struct Call {
    virtual ~Call() = default;
    virtual void Complete() = 0;

    grpc::ClientContext context;
    grpc::Status status;
  };

  template <typename Response>
  struct TypedCall final : Call {
    explicit TypedCall(std::function<void(absl::StatusOr<Response>)> on_completion)
        : callback(std::move(on_completion)) {}

    void Complete() override {
      if (status.ok()) return callback(std::move(response));
      callback(
          absl::Status(static_cast<absl::StatusCode>(status.error_code()), status.error_message()));
    }

    std::function<void(absl::StatusOr<Response>)> callback;
    std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> reader;
    Response response;
  };

  explicit EtcdTransport(std::vector<Stubs> endpoints);
  void RegisterCall(Call* call, Duration timeout);
  void PollCompletions();

  std::vector<Stubs> endpoints_;
  grpc::CompletionQueue queue_;
  std::mutex mutex_;
  std::set<Call*> outstanding_calls_;  // Guarded by mutex_.
  std::thread thread_;
};

}  // namespace capsule::store
