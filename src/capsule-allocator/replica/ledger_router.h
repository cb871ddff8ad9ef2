// Delivers a request to the leader, on this replica or another, and repeats it through
// failovers until it has a definite answer.
#pragma once

#include <map>

#include "replica/ledger_host.h"
#include "requests/retry_budget.h"

namespace capsule::replica {

// Whether `error` is the leader's answer to a change, which every later copy of the request gets
// too.
bool IsStoredRefusal(const absl::Status& error);

// Main thread only, except where noted.
class LedgerRouter {
 public:
  LedgerRouter(asio::io_context& io_context, const Fleet& fleet, LedgerHost& host,
               const ReplicaBus& bus);

  const Fleet& fleet() const { return fleet_; }

  // The API address of the leader, if that is known and another replica.
  std::optional<Address> FindRemoteLeader() const;

  //  A response with an error code becomes
  // that error. UNAVAILABLE, an unknown outcome, comes only at `deadline`.
  ResultTask<proto::LedgerResponse> Call(proto::LedgerRequest request, TimePoint deadline);
  // The same, for a request that is answered with `change`.
  ResultTask<proto::ChangeResult> SendChange(proto::LedgerRequest request, TimePoint deadline);

  // Thread-safe.
  void HandleResponse(uint64_t call_id, proto::LedgerResponse response);

 private:
  using ResultCallback = std::function<void(absl::StatusOr<proto::LedgerResponse>)>;

  struct PendingCall {
    proto::LedgerRequest request;
    TimePoint deadline;
    ResultCallback callback;
    // Where the request last went.
    LeaderHint leader;
    TimePoint resend_time;
    Duration resend_interval{};
    // After UNAVAILABLE.
    Duration retry_delay{};
    std::string last_error = "none is elected";
  };

  void StartCall(proto::LedgerRequest request, TimePoint deadline, ResultCallback callback);
  void SendRequest(uint64_t call_id, PendingCall& call);
  void ApplyResponse(uint64_t call_id, proto::LedgerResponse response);
  void ResendAndExpireCalls();

  asio::io_context& io_context_;
  const Fleet& fleet_;
  LedgerHost& host_;
  const ReplicaBus& bus_;
  // Starts at a random value, so that a response to an earlier process matches no call.
  uint64_t last_call_id_;
  // Ordered, so that a resend keeps the arrival order.
  std::map<uint64_t, PendingCall> calls_;
  //  A call is sent to each new leader without using the budget.
  requests::RetryBudget retry_budget_;
};

}  // namespace capsule::replica
