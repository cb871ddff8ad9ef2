// Delivers a request to the leader of its cell, on this replica or another, and repeats it through
// failovers until it has a definite answer.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "replica/cell_host.h"
#include "requests/retry_budget.h"

namespace capsule::replica {

// Whether `error` is a cell's answer to a change, which every later copy of the request gets too.
bool IsStoredRefusal(const absl::Status& error);
absl::Status MakeStoredRefusal(const proto::CellResponse& response);
// The response from which CellRouter has made `result`.
proto::CellResponse ConvertToResponse(absl::StatusOr<proto::CellResponse> result);

// Front-end thread only, except where noted.
class CellRouter {
 public:
  CellRouter(asio::io_context& io_context, const Fleet& fleet, CellHost& host,
             const ReplicaBus& bus);

  uint32_t cell_count() const { return cell_count_; }

  // The API address of the replica that leads `cell`, if that is known and another replica.
  std::optional<Address> FindRemoteLeader(uint32_t cell) const;

  // Follows an allocation that has moved to another cell. A response with an error code becomes
  // that error. UNAVAILABLE, an unknown outcome, comes only at `deadline`.
  ResultTask<proto::CellResponse> Call(proto::CellRequest request, TimePoint deadline);

  // Sends a copy of `request` to every cell at once. The results are in cell order. An answer for
  // which `is_decisive` holds ends the other calls, whose results are then UNKNOWN. It must not
  // hold for UNAVAILABLE, and requires a request that no cell forwards.
  using ResponsePredicate = bool (*)(const proto::CellResponse&);
  Task<std::vector<absl::StatusOr<proto::CellResponse>>> CallEveryCell(
      proto::CellRequest request, TimePoint deadline, ResponsePredicate is_decisive = nullptr);

  // The same, but the first error replaces the results.
  ResultTask<std::vector<proto::CellResponse>> CollectFromEveryCell(proto::CellRequest request,
                                                                    TimePoint deadline);

  // Thread-safe.
  void HandleResponse(uint64_t call_id, proto::CellResponse response);

 private:
  using ResultCallback = std::function<void(absl::StatusOr<proto::CellResponse>)>;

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
    // Those that have forwarded the call since it last started at `first_cell`.
    std::set<uint32_t> visited_cells;
    // Only hops from one of `visited_cells` count: a forwarding chain can include every cell.
    uint32_t hop_count = 0;
    // Of the last forwarding response that had one.
    std::optional<proto::Allocation> exported_allocation;
  };

  void StartCall(proto::CellRequest request, TimePoint deadline, ResultCallback callback);
  void SendRequest(uint64_t call_id, PendingCall& call);
  void ApplyResponse(uint64_t call_id, proto::CellResponse response);
  void ResendAndExpireCalls();

  asio::io_context& io_context_;
  const Fleet& fleet_;
  CellHost& host_;
  const ReplicaBus& bus_;
  const uint32_t cell_count_;
  // Starts at a random value, so that a response to an earlier process matches no call.
  uint64_t last_call_id_;
  // Ordered, so that a resend keeps the arrival order.
  std::map<uint64_t, PendingCall> calls_;
  // By cell. A call is sent to each new leader without using the budget.
  std::vector<requests::RetryBudget> retry_budgets_;
};

}  // namespace capsule::replica
