// The thread that runs every gRPC call of a client, and the retry policy across replicas.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>
#include <grpcpp/grpcpp.h>

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "allocator/cell_options.h"
#include "base/timing.h"
#include "capsule/client.h"
#include "capsule/control.grpc.pb.h"
#include "client/replica_chooser.h"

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

  // Sends the call to one replica, and to the next after a failure or a silence, until one gives a
  // definite answer or the client's timeout plus `extra_timeout` expires. A silent replica keeps
  // its attempt, because it may only be waiting for a failover.
  template <typename RequestProto, typename ResponseProto>
  void Call(UnaryMethod<RequestProto, ResponseProto> method, RequestProto request,
            Duration extra_timeout, Client::Callback<ResponseProto> callback) {
    struct TypedAttempt : Attempt {
      ResponseProto response;
      // Lives in the context's arena, so it must be destroyed first.
      std::unique_ptr<grpc::ClientAsyncResponseReader<ResponseProto>> reader;
    };
    auto call = std::make_shared<RetriedCall>();
    if constexpr (requires { request.allocation_id(); }) {
      call->cell = allocator::GetCreatingCell(request.allocation_id());
    }
    call->prefers_leader = call->cell || std::is_same_v<ResponseProto, proto::ChangeResult>;
    call->start = [this, method, request = std::move(request)](
                      Stub& stub, std::unique_ptr<grpc::ClientContext> context, void* tag) {
      auto attempt = std::make_unique<TypedAttempt>();
      attempt->context = std::move(context);
      attempt->reader = (stub.*method)(attempt->context.get(), request, &queue_);
      attempt->reader->Finish(&attempt->response, &attempt->status, tag);
      return attempt;
    };
    call->finish = [this, callback = std::move(callback)](const absl::Status& status,
                                                          Attempt* attempt) {
      if (!status.ok()) return callback(status);
      ResponseProto& response = static_cast<TypedAttempt*>(attempt)->response;
      if constexpr (std::is_same_v<ResponseProto, proto::ChangeResult>) {
        RecordLeader(allocator::GetCreatingCell(response.allocation().id()), *attempt);
      }
      callback(std::move(response));
    };
    call->needs_quorum = !std::is_same_v<ResponseProto, proto::FleetStatus>;
    call->is_change = requires(RequestProto message) { message.request_id(); };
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

  struct Attempt {
    virtual ~Attempt() = default;

    std::unique_ptr<grpc::ClientContext> context;
    grpc::Status status;
    size_t replica = 0;
  };

  struct RetriedCall {
    // Both are null once the call has finished. `finish` gets the attempt that answered, if any.
    std::function<std::unique_ptr<Attempt>(Stub&, std::unique_ptr<grpc::ClientContext>, void* tag)>
        start;
    std::function<void(const absl::Status&, Attempt*)> finish;
    // By replica. Null: no attempt is outstanding there.
    std::vector<std::unique_ptr<Attempt>> attempts;
    TimePoint deadline;
    TimePoint slow_report_time;
    // Only the timer that was set last starts an attempt.
    uint32_t timer_count = 0;
    uint32_t failure_count = 0;
    size_t first_replica = 0;
    std::optional<size_t> last_replica;
    TimePoint last_attempt_time;
    // A replica answers a status call even when it is cut off from the others.
    bool needs_quorum = true;
    bool is_change = false;
    bool prefers_leader = false;
    // Of the allocation that the call names.
    std::optional<uint32_t> cell;
  };

  struct HedgeTimer {
    TimePoint due_time;
    std::weak_ptr<RetriedCall> call;
    uint32_t timer_number = 0;
  };

  void Run();
  void StartCall(const std::shared_ptr<RetriedCall>& call, Duration extra_timeout);
  void ScheduleAttempt(const std::shared_ptr<RetriedCall>& call, Duration delay);
  // Like ScheduleAttempt with the hedge delay, but all calls share one alarm.
  void ScheduleHedge(const std::shared_ptr<RetriedCall>& call);
  void RunHedgeTimers();
  // How much longer the call should wait for its outstanding attempt before it starts another.
  Duration GetRemainingHedgeDelay(const RetriedCall& call) const;
  size_t ChooseFirstReplica(const RetriedCall& call) const;
  void RecordLeader(uint32_t cell, const Attempt& attempt);
  void StartAttempt(const std::shared_ptr<RetriedCall>& call);
  void FinishAttempt(const std::shared_ptr<RetriedCall>& call, size_t replica);
  static void FinishCall(RetriedCall& call, const absl::Status& status, Attempt* attempt = nullptr);

  const std::vector<std::string> addresses_;
  const std::string authorization_;
  const Duration timeout_;
  const std::function<void(const std::string&)> on_slow_call_;
  std::vector<std::shared_ptr<grpc::Channel>> channels_;
  std::vector<std::unique_ptr<Stub>> stubs_;
  size_t current_replica_;
  ReplicaChooser chooser_;
  // By due time. An alarm is set while it is not empty.
  std::deque<HedgeTimer> hedge_timers_;
  // By replica: when it last completed a call that needs a quorum.
  std::vector<TimePoint> success_times_;
  // By replica: the outstanding attempts.
  std::vector<uint32_t> attempt_counts_;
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
