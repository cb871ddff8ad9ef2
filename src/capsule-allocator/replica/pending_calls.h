// A replica's unanswered requests to the leader. Each is repeated through failovers until it has a
// definite answer, its deadline has passed or its caller has left. This file does no I/O.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <map>

#include "capsule/ledger.pb.h"
#include "replica/leader_hint.h"
#include "requests/retry_budget.h"

namespace capsule::replica {

// Whether `error` is the leader's answer to a change, which every later copy of the request gets
// too.
bool IsStoredRefusal(const absl::Status& error);

struct LedgerCall {
  proto::LedgerRequest request;
  TimePoint deadline;
  // Whether nobody waits for the answer any more. Null: somebody always does.
  std::function<bool()> has_caller_left;
  // A response with an error code becomes that error. UNAVAILABLE is an unknown outcome.
  std::function<void(absl::StatusOr<proto::LedgerResponse>)> callback;
};

class PendingCalls {
 public:
  // Must not call this object. A request to another replica may be lost.
  using SendFunction =
      std::function<void(uint32_t replica_id, uint64_t call_id, const proto::LedgerRequest&)>;

  // `last_call_id` should be random, so that a response to an earlier process matches no call.
  PendingCalls(uint32_t own_id, uint64_t last_call_id, SendFunction send)
      : own_id_(own_id), last_call_id_(last_call_id), send_(std::move(send)) {}

  void StartCall(TimePoint now, LeaderHint leader, LedgerCall call);
  void HandleResponse(TimePoint now, uint64_t call_id, proto::LedgerResponse response);
  // Resends, expires and drops calls.
  void Tick(TimePoint now, LeaderHint leader);

 private:
  struct Entry {
    LedgerCall call;
    // Where the request last went.
    LeaderHint leader{};
    // That leader has not answered it.
    bool is_outstanding = false;
    uint32_t send_count = 0;
    TimePoint resend_time{};
    Duration resend_interval{};
    // After UNAVAILABLE.
    Duration retry_delay{};
    std::string last_error = "none is elected";
  };

  void SendRequest(TimePoint now, LeaderHint leader, uint64_t call_id, Entry& entry);
  // Returns the error that ends the call, if any.
  static absl::Status CheckWaiting(TimePoint now, LeaderHint leader, const Entry& entry);

  const uint32_t own_id_;
  uint64_t last_call_id_;
  const SendFunction send_;
  // Ordered, so that a resend keeps the arrival order.
  std::map<uint64_t, Entry> entries_;
  // A call is sent to each new leader without using the budget.
  requests::RetryBudget retry_budget_;
};

}  // namespace capsule::replica
