// The thread that runs every gRPC call of a client, and the retry policy across replicas.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/fork.h"
#include "base/thread.h"
#include "base/timing.h"
#include "capsule/client.h"
#include "capsule/control.pb.h"
#include "client/openssl_cleanup.h"
#include "client/replica_chooser.h"
#include "client/replica_set.h"
#include "requests/request_id.h"
#include "requests/retry_budget.h"

namespace capsule::client {

// Callbacks run on the loop thread. Methods are thread-safe unless marked "Loop thread".
class RpcLoop {
 public:
  // Requires valid addresses in `options`.
  RpcLoop(const ClientOptions& options, const rpc::TlsContext& tls_context);
  ~RpcLoop() { Stop(); }

  // Acquires the thread and all its descriptors except for connections, or fails. It must succeed
  // before any other call.
  absl::Status Start();
  // Ends every call with kUnknown and joins the thread. Later calls fail at once, on the caller's
  // thread.
  void Stop();
  bool IsStopping() const;
  // In a forked child every call fails at once.
  const ProcessOwner& owner() const { return owner_; }
  bool IsLoopThread() const {
    return std::this_thread::get_id() == thread_id_ && !owner_.IsInherited();
  }

  // Runs `task` after `delay`, unless the loop stops first.
  void RunAfter(Duration delay, std::function<void()> task);

  // Sends the call to one replica, and to the next after a failure or a silence, until one gives a
  // definite answer or the client's timeout plus `extra_timeout` expires. A silent replica keeps
  // its attempt, because it may only be waiting for a failover. An empty request_id gets a new one.
  // See CallOptions for `is_request_id_unused`.
  template <typename RequestProto, typename ResponseProto>
  void Call(rpc::Method<RequestProto, ResponseProto> method, RequestProto request,
            Duration extra_timeout, std::type_identity_t<Client::Callback<ResponseProto>> callback,
            bool is_request_id_unused = false) {
    StartCall(MakeCall(method, std::move(request), std::move(callback), is_request_id_unused),
              timeout_ + extra_timeout);
  }
  // The same, with at most `timeout`.
  template <typename RequestProto, typename ResponseProto>
  void CallWithTimeout(rpc::Method<RequestProto, ResponseProto> method, RequestProto request,
                       Duration timeout,
                       std::type_identity_t<Client::Callback<ResponseProto>> callback) {
    StartCall(MakeCall(method, std::move(request), std::move(callback)),
              std::min(timeout_, timeout));
  }

  asio::any_io_executor executor() { return io_context_.get_executor(); }

  // Loop thread, as are the rest. A replica keeps its index after it has left the fleet.
  size_t GetReplicaCount() const { return replicas_.size(); }
  bool IsMember(size_t replica) const { return !replicas_[replica].is_removed; }
  rpc::Channel& GetChannel(size_t replica);
  // Moves new attempts away from `replica`. Returns the delay before the retry that follows
  // `failure_count` consecutive failures.
  Duration ReportFailure(size_t replica, uint32_t failure_count);
  // `callback` runs whenever the replicas may have changed.
  void SetDiscoveryCallback(std::function<void()> callback) { on_discovery_ = std::move(callback); }
  // Postpones the next discovery while the heartbeats of the watches agree with the last one. They
  // cannot replace it, because their age is unknown.
  void HandleHeartbeat(const proto::AllocatorList& list);

 private:
  struct Answer {
    absl::Status status;
    // Serialized.
    std::string_view message{};
    // The replica that leads the call's cell, if this client has its address.
    std::optional<size_t> leader{};
    // See rpc::kDiscardedKey.
    bool is_discarded = false;
  };

  struct RetriedCall {
    std::string_view path;
    std::string body;
    // Sets `body` from the fleet's time. Null unless the request still needs an ID.
    std::function<std::string(int64_t)> encode_with_new_id;
    // Null once the call has finished.
    std::function<void(const Answer&)> finish;
    // By replica. Absent: no attempt is outstanding there.
    std::vector<std::optional<rpc::CallHandle>> attempts;
    std::optional<asio::steady_timer> timer;
    TimePoint deadline;
    TimePoint slow_report_time;
    // Only the timer that was set last starts an attempt.
    uint32_t timer_count = 0;
    uint32_t attempt_count = 0;
    uint32_t discarded_attempt_count = 0;
    uint32_t failure_count = 0;
    std::string last_error;
    // A kUnknown answer, which ends the call unless an outstanding attempt brings the result.
    absl::Status unknown_status;
    size_t first_replica = 0;
    std::optional<size_t> last_replica;
    TimePoint last_attempt_time;
    // A replica answers a status call even when it is cut off from the others.
    bool needs_quorum = true;
    bool is_change = false;
    // An earlier call may have sent the same request ID.
    bool may_be_repeat = false;
    // Nothing waits for it and it is repeated soon, so it must not add to a backlog of handshakes.
    bool is_periodic = false;
    bool reports_slowness = true;
    bool prefers_leader = false;
  };
  using CallPointer = std::shared_ptr<RetriedCall>;

  template <typename RequestProto, typename ResponseProto>
  // NOLINTNEXTLINE(performance-unnecessary-value-param): a request that needs an ID is moved.
  CallPointer MakeCall(rpc::Method<RequestProto, ResponseProto> method, RequestProto request,
                       std::type_identity_t<Client::Callback<ResponseProto>> callback,
                       bool is_request_id_unused = false) {
    constexpr bool kReturnsChange = std::is_same_v<ResponseProto, proto::ChangeResult>;
    auto call = std::make_shared<RetriedCall>();
    call->path = method.path;
    call->prefers_leader = kReturnsChange || requires { request.allocation_id(); };
    call->needs_quorum = !std::is_same_v<ResponseProto, proto::FleetStatus> &&
                         !std::is_same_v<ResponseProto, proto::AllocatorList>;
    call->finish = [this, callback = std::move(callback)](const Answer& answer) {
      if (!answer.status.ok()) return callback(answer.status);
      if (kReturnsChange && answer.leader) chooser_.RecordLeader(*answer.leader);
      callback(rpc::DecodeMessage<ResponseProto>(answer.message));
    };
    if constexpr (requires { request.request_id(); }) {
      call->is_change = true;
      if (request.request_id().empty()) {
        call->encode_with_new_id = [request = std::move(request)](int64_t time_ms) mutable {
          request.set_request_id(requests::MakeRequestId(time_ms));
          return rpc::EncodeMessage(request);
        };
        return call;
      }
      // A cancellation has the ID of another request.
      call->may_be_repeat =
          !is_request_id_unused && !std::is_same_v<RequestProto, proto::CancelRequestRequest>;
    }
    call->body = rpc::EncodeMessage(request);
    return call;
  }

  void Run();
  void RequestStop();
  // Asks for the fleet's time and addresses, now and then periodically.
  void StartDiscovery(Duration timeout);
  void ScheduleDiscovery(TimePoint time);
  void FinishDiscovery(const absl::StatusOr<proto::AllocatorList>& list);
  void StartCall(const CallPointer& call, Duration timeout);
  void ScheduleAttempt(const CallPointer& call, Duration delay);
  // How much longer the call should wait for its outstanding attempt before it starts another.
  Duration GetRemainingHedgeDelay(const RetriedCall& call) const;
  size_t ChooseFirstReplica(const RetriedCall& call);
  std::optional<size_t> FindLeader(size_t replica, const rpc::Metadata& trailers) const;
  void StartAttempt(const CallPointer& call);
  void SendAttempt(const CallPointer& call, size_t replica);
  void FinishAttempt(const CallPointer& call, size_t replica, const Answer& answer);
  void FinishCall(const CallPointer& call, const Answer& answer);

  const ProcessOwner owner_;
  const Duration timeout_;
  const bool discovers_allocators_;
  const std::function<void(const std::string&)> on_slow_call_;
  asio::io_context io_context_{1};

  // Loop thread only.
  ReplicaSet replicas_;
  size_t current_replica_;
  ReplicaChooser chooser_;
  requests::RetryBudget retry_budget_;
  // When the fleet's clock showed 0. Absent before the first discovery has succeeded.
  std::optional<std::chrono::time_point<Clock, std::chrono::milliseconds>> fleet_clock_origin_;
  std::vector<CallPointer> calls_awaiting_clock_;
  bool is_discovering_ = false;
  // When the last discovery ended, and its addresses. They are absent if it failed, or if a
  // heartbeat has contradicted it.
  TimePoint discovery_time_;
  std::optional<std::vector<std::string>> discovered_addresses_;
  std::function<void()> on_discovery_;
  // Absent before the first discovery has ended.
  std::optional<asio::steady_timer> discovery_timer_;

  mutable std::mutex mutex_;
  // Guarded by mutex_.
  bool is_stopping_ = false;
  absl::flat_hash_set<CallPointer> unfinished_calls_;

  // The thread resets it when it ends.
  std::optional<OpenSslCleanupGuard> cleanup_guard_;
  std::atomic<std::thread::id> thread_id_;
  Thread thread_;
};

}  // namespace capsule::client
