// The state of a Client, shared by its tenant calls and its operator calls.
#pragma once

#include <absl/status/statusor.h>

#include <future>
#include <memory>
#include <string>

#include "base/status.h"
#include "base/thread.h"
#include "capsule/client.h"
#include "client/allocation_registry.h"
#include "client/client_link.h"
#include "client/notice_queue.h"
#include "client/prober.h"
#include "client/program_callback.h"
#include "client/proto_conversion.h"
#include "client/rpc_loop.h"
#include "client/watcher.h"

namespace capsule {

struct Client::Impl {
  Impl(const ClientOptions& options, const rpc::TlsContext& tls_context);
  ~Impl() { Stop(); }

  // Joins every thread.
  void Stop();

  // Calls start(callback) and blocks until the callback has run.
  template <typename Result, typename Start>
  absl::StatusOr<Result> Await(Start start) {
    if (loop.IsLoopThread()) {
      return absl::FailedPreconditionError(
          "a synchronous call from a Client callback would deadlock; use the asynchronous call");
    }
    auto promise = std::make_shared<std::promise<absl::StatusOr<Result>>>();
    auto future = promise->get_future();
    start(client::LibraryCallback<absl::StatusOr<Result>>{
        [promise](absl::StatusOr<Result> result) { promise->set_value(std::move(result)); }});
    return future.get();
  }

  // A synchronous call that returns the response message.
  template <typename RequestProto, typename ResponseProto>
  absl::StatusOr<ResponseProto> Call(rpc::Method<RequestProto, ResponseProto> method,
                                     const RequestProto& request) {
    return Await<ResponseProto>([&](Callback<ResponseProto> callback) {
      loop.Call(method, request, {}, std::move(callback));
    });
  }

  // An asynchronous call that returns an AllocationChange and updates the open handle.
  template <typename RequestProto>
  void CallChange(rpc::Method<RequestProto, proto::ChangeResult> method,
                  const RequestProto& request, const CallOptions& options, ChangeCallback callback);

  Allocation Open(const AllocationInfo& info);

  const bool has_operator_credential;
  // A hash of the CA's public key, which each fleet generates. A recovery and a renewal keep it.
  const uint64_t fleet_id;
  // Shared with the trackers, which may outlive the client.
  const std::shared_ptr<client::NoticeQueue> notices = std::make_shared<client::NoticeQueue>();
  const std::shared_ptr<client::ClientLink> link = std::make_shared<client::ClientLink>();
  client::AllocationRegistry registry;
  client::RpcLoop loop;
  client::Watcher watcher;
  std::unique_ptr<client::Prober> prober;
  Thread notice_thread;
};

namespace client {

template <typename ResponseProto>
auto ConvertResponse(const absl::StatusOr<ResponseProto>& response)
    -> absl::StatusOr<decltype(FromProto(*response))> {
  if (!response.ok()) return response.status();
  return FromProto(*response);
}

}  // namespace client
}  // namespace capsule
