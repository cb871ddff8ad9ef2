// Delivers a request to the leader of its cell, on this replica or another, and repeats it through
// failovers until it has a definite answer.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <vector>

#include "replica/cell_host.h"

namespace capsule::replica {

// Event loop only.
class CellRouter {
 public:
  CellRouter(asio::io_context& io_context, CellHost& host, const ReplicaBus& bus,
             uint32_t cell_count);

  uint32_t cell_count() const { return cell_count_; }

  // Follows an allocation that has moved to another cell. A response with an error code becomes
  // that error. UNAVAILABLE, an unknown outcome, comes only at `deadline`.
  ResultTask<proto::CellResponse> Call(proto::CellRequest request, TimePoint deadline);

  // Sends a copy of `request` to every cell at once. The results are in cell order.
  Task<std::vector<absl::StatusOr<proto::CellResponse>>> CallEveryCell(proto::CellRequest request,
                                                                       TimePoint deadline);

  // The same, but the first error replaces the results.
  ResultTask<std::vector<proto::CellResponse>> CollectFromEveryCell(proto::CellRequest request,
                                                                    TimePoint deadline);

  // Take a ReplicaMessage with a request or a response.
  void HandleRemoteRequest(proto::ReplicaMessage message);
  void HandleResponse(uint64_t call_id, proto::CellResponse response);

 private:
  using ResultCallback = std::function<void(absl::StatusOr<proto::CellResponse>)>;

  using RequestOrigin = std::pair<uint32_t, uint64_t>;

  struct PendingCall {
    proto::CellRequest request;
    TimePoint deadline;
    ResultCallback callback;
    // Where the request last went.
    LeaderHint leader;
    TimePoint resend_time;
    Duration resend_interval{};
    // After UNAVAILABLE.
    Duration retry_delay{};
    std::string last_error = "it has no leader";
    uint32_t first_cell = 0;
    uint32_t hop_count = 0;
  };

  void StartCall(proto::CellRequest request, TimePoint deadline, ResultCallback callback);
  void SendRequest(uint64_t call_id, PendingCall& call);
  void ResendAndExpireCalls();

  CellHost& host_;
  const ReplicaBus& bus_;
  const uint32_t cell_count_;
  // Starts at a random value, so that a response to an earlier process matches no call.
  uint64_t last_call_id_;
  // Ordered, so that a resend keeps the arrival order.
  std::map<uint64_t, PendingCall> calls_;
  // The sender and call ID of each remote request that a local cell is working on, or has answered
  // recently. Under load, copies that were sent before the answer arrive after it.
  absl::flat_hash_set<RequestOrigin> remote_requests_;
  std::deque<std::pair<TimePoint, RequestOrigin>> answer_expiries_;
};

}  // namespace capsule::replica
