// Delivers requests to the leader, on this replica or another. PendingCalls decides when.
#pragma once

#include "replica/ledger_host.h"
#include "replica/pending_calls.h"

namespace capsule::replica {

// Main thread only, except where noted.
class LedgerRouter {
 public:
  LedgerRouter(asio::io_context& io_context, const Fleet& fleet, LedgerHost& host,
               const ReplicaBus& bus);

  const Fleet& fleet() const { return fleet_; }

  // The API address of the leader, if that is known and another replica.
  std::optional<Address> FindRemoteLeader() const;

  // See LedgerCall. UNAVAILABLE comes only at `deadline`, or after the caller has left.
  ResultTask<proto::LedgerResponse> Call(proto::LedgerRequest request, TimePoint deadline,
                                         std::function<bool()> has_caller_left = nullptr);
  // The same, for a request that is answered with `change`.
  ResultTask<proto::ChangeResult> SendChange(proto::LedgerRequest request, TimePoint deadline,
                                             std::function<bool()> has_caller_left = nullptr);

  // Thread-safe.
  void HandleResponse(uint64_t call_id, proto::LedgerResponse response);

 private:
  void SendRequest(uint32_t replica_id, uint64_t call_id, const proto::LedgerRequest& request);

  asio::io_context& io_context_;
  const Fleet& fleet_;
  LedgerHost& host_;
  const ReplicaBus& bus_;
  PendingCalls calls_;
};

}  // namespace capsule::replica
