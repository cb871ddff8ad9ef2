// Runs this replica's copy of the ledger on an event loop: feeds it events and performs its
// effects.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "authority/authority.h"
#include "replica/change_buffer.h"
#include "replica/leader_hint.h"
#include "replica/leader_judge.h"
#include "replica/ledger_store.h"
#include "replica/task.h"

namespace capsule::replica {

using ResponseCallback = std::function<void(proto::LedgerResponse)>;

// The replica that forwarded a request, and its call ID.
using RequestOrigin = std::pair<uint32_t, uint64_t>;

// Every public method is thread-safe and returns without waiting for the cell. Calls from one
// thread reach the cell in order, except for heartbeats and for requests that wait. Those are
// admitted in the order of arrival, after any status request. Callbacks run on the cell's event
// loop, never inside the call that caused them. Destroy it after that loop has stopped.
class LedgerRunner {
 public:
  // Called on the cell's event loop.
  class Output {
   public:
    virtual void SendToSwitches(std::vector<allocator::OutgoingMessage> messages) = 0;
    // Precedes the messages of a new term.
    virtual void HandleLeaderChange() = 0;
    virtual void AnnounceHead(proto::HeadAnnouncement announcement) = 0;
    virtual void PublishChanges(proto::EncodedChangeBatch batch) = 0;
    virtual void PublishEvents(const std::vector<proto::FleetEvent>& events) = 0;

   protected:
    ~Output() = default;
  };

  LedgerRunner(asio::io_context& io_context, allocator::LedgerOptions options, LedgerStore& store,
               Output& output);

  // Until this call the cell has no known leader and answers every request with UNAVAILABLE.
  void Start();

  LeaderHint GetLeader() const;
  proto::LedgerHead::Confirmation GetConfirmation() const { return confirmation_; }
  // Of this replica's writes since the leader last changed.
  CommitTimes GetCommitTimes() const;
  // False also while the cell's event loop is stalled, so that other replicas take over.
  bool IsLeading() const;
  // True when a store call has succeeded since the last call of this function.
  bool TakeStoreSuccess();

  void PostponeElection(uint32_t leader_id);
  void TransferLeadership(uint32_t replica_id);
  void HandleReplicaCrash(uint32_t replica_id);
  void HandleMemberStart(uint32_t replica_id, size_t replica_count);
  void HandleHeadAnnouncement(proto::HeadAnnouncement announcement);

  // `callback` runs exactly once.
  void HandleRequest(proto::LedgerRequest request, ResponseCallback callback);
  // Drops the request and `callback` while a copy from `origin` is in progress or has just been
  // answered.
  void HandleForwardedRequest(RequestOrigin origin, proto::LedgerRequest request,
                              ResponseCallback callback);
  // While the cell leads, a heartbeat waits for the next tick, so that it costs no wake-up.
  void HandleNodeMessage(proto::NodeMessage message);

 private:
  struct WaitingRequest {
    proto::LedgerRequest request;
    ResponseCallback callback;
    TimePoint arrival_time;
  };

  // Runs `handle_event` on the event loop, and then the effects.
  template <typename Function>
  void PostEvent(Function handle_event);

  // The rest runs on the event loop.
  Task<void> RunTicks();
  void Tick();
  void EnqueueRequest(proto::LedgerRequest request, ResponseCallback callback);
  // Passes waiting requests to the cell for a bounded time, so that a backlog cannot delay
  // renewals. They keep waiting while this replica has won an election and is loading.
  void AdmitRequests();
  // Schedules one TakeEffects() after the events that are already queued on the event loop, so that
  // they share a transaction.
  void ScheduleEffects();
  void PerformEffects();
  void PublishState();
  void StartWrite(allocator::StoreWrite write);
  void HandleStoreResult(const allocator::StoreResult& result);

  asio::io_context& io_context_;
  const uint32_t replica_id_;
  LedgerStore& store_;
  Output& output_;

  // Event loop only.
  allocator::LedgerOptions options_;
  // Absent before Start().
  std::optional<allocator::Authority> authority_;
  bool are_effects_scheduled_ = false;
  std::deque<WaitingRequest> waiting_requests_;
  absl::flat_hash_map<allocator::RequestHandle, ResponseCallback> callbacks_;
  allocator::RequestHandle last_handle_ = 0;
  // Of the forwarded requests that are in progress or were answered recently. Under load, copies
  // that were sent before the answer arrive after it.
  absl::flat_hash_set<RequestOrigin> origins_;
  std::deque<std::pair<TimePoint, RequestOrigin>> origin_expiries_;
  ChangeBuffer changes_;

  std::atomic<proto::LedgerHead::Confirmation> confirmation_ =
      proto::LedgerHead::CONFIRMATION_PENDING;
  mutable std::mutex mutex_;
  // Guarded by mutex_.
  LeaderHint leader_;
  // When the event loop last found that this replica leads. Absent if it does not.
  std::optional<TimePoint> leading_time_;
  bool has_store_success_ = false;
  // When the first attempt of the write in flight started.
  std::optional<TimePoint> write_time_;
  Duration commit_latency_{};
  std::vector<proto::NodeMessage> heartbeats_;
};

}  // namespace capsule::replica
