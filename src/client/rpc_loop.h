// The thread that runs every gRPC call of a client, and the retry policy across replicas.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>
#include <grpcpp/grpcpp.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/timing.h"
#include "capsule/client.h"
#include "capsule/control.grpc.pb.h"

namespace capsule::client {

using Stub = proto::Control::Stub;

template <typename RequestProto, typename ResponseProto>
using UnaryMethod = std::unique_ptr<grpc::ClientAsyncResponseReader<ResponseProto>> (Stub::*)(
    grpc::ClientContext*, const RequestProto&, grpc::CompletionQueue*);

// Callbacks run on the loop thread. Methods are thread-safe unless marked "Loop thread".
class RpcLoop {
 public:
  explicit RpcLoop(const ClientOptions& options);
  ~RpcLoop() { Stop(); }

  // Cancels every call and joins the thread. Later calls fail at once, on the caller's thread.
  void Stop();
  bool IsStopping() const { return stopping_; }
  bool IsLoopThread() const { return std::this_thread::get_id() == thread_id_; }

  // Runs `task` after `delay`, or earlier at Stop. Returns false, and drops it, after Stop.
  bool RunAfter(Duration delay, std::function<void()> task);

  // Repeats the call on successive replicas until one gives a definite answer, or until the
  // client's timeout plus `extra_timeout` expires.
  template <typename RequestProto, typename ResponseProto>
  void Call(UnaryMethod<RequestProto, ResponseProto> method, RequestProto request,
            Duration extra_timeout, Client::Callback<ResponseProto> callback) {
    struct Messages {
      RequestProto request;
      ResponseProto response;
      std::unique_ptr<grpc::ClientAsyncResponseReader<ResponseProto>> reader;
    };
    auto call = std::make_shared<RetriedCall>();
    auto messages = std::make_shared<Messages>(Messages{std::move(request), {}, {}});
    call->start = [this, method, messages](Stub& stub, RetriedCall& state, void* tag) {
      messages->reader = (stub.*method)(state.context.get(), messages->request, &queue_);
      messages->reader->Finish(&messages->response, &state.status, tag);
    };
    call->finish = [messages, callback = std::move(callback)](const absl::Status& status) {
      callback(status.ok() ? absl::StatusOr<ResponseProto>(std::move(messages->response)) : status);
    };
    StartCall(call, extra_timeout);
  }

  // Loop thread. Returns a completion queue tag for one operation on `context`.
  void* MakeTag(grpc::ClientContext& context, std::function<void(bool ok)> on_completion);
  grpc::CompletionQueue* GetQueue() { return &queue_; }
  std::unique_ptr<grpc::ClientContext> MakeContext() const;
  // Loop thread. The replica that new attempts use.
  size_t GetCurrentReplica() const { return current_replica_; }
  Stub& GetStub(size_t replica) { return *stubs_[replica]; }
  // Loop thread. Moves new attempts away from `replica`. Returns the delay before the retry that
  // follows `failure_count` consecutive failures.
  Duration ReportFailure(size_t replica, uint32_t failure_count);

 private:
  struct Operation {
    std::function<void(bool ok)> on_completion;
    std::function<void()> cancel;
  };

  struct RetriedCall {
    std::function<void(Stub&, RetriedCall&, void* tag)> start;
    std::function<void(const absl::Status&)> finish;
    std::unique_ptr<grpc::ClientContext> context;
    grpc::Status status;
    TimePoint deadline;
    TimePoint slow_report_time;
    Duration attempt_timeout{};
    uint32_t failure_count = 0;
  };

  void Run();
  void StartCall(const std::shared_ptr<RetriedCall>& call, Duration extra_timeout);
  void ScheduleAttempt(const std::shared_ptr<RetriedCall>& call, Duration delay);
  void StartAttempt(const std::shared_ptr<RetriedCall>& call);
  void FinishAttempt(const std::shared_ptr<RetriedCall>& call, size_t replica);

  const std::vector<std::string> addresses_;
  const std::string authorization_;
  const Duration timeout_;
  const std::function<void(const std::string&)> on_slow_call_;
  std::vector<std::unique_ptr<Stub>> stubs_;
  size_t current_replica_;
  grpc::CompletionQueue queue_;

  std::mutex mutex_;
  // Set under mutex_.
  std::atomic<bool> stopping_ = false;
  // Owned. Guarded by mutex_.
  absl::flat_hash_set<Operation*> operations_;
  std::thread thread_;
  std::thread::id thread_id_;
};

}  // namespace capsule::client
