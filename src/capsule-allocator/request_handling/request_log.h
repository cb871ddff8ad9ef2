// Makes requests idempotent. A request's result is committed together with its last change, and a
// request in progress is recorded in its allocation, so a retry finds one or the other after any
// failover. A retry whose result may have been dropped is refused.
//
// The cancellation of a request that has not arrived leaves a tombstone: a result without a digest.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "ledger/ledger.h"
#include "ledger/ledger_format.h"
#include "liveness/report_barrier.h"
#include "request_handling/eviction_store.h"
#include "request_handling/result_store.h"

namespace capsule::allocator {

struct RequestIdentity {
  // Caller and request ID.
  std::string key;
  // Of the request's body. Detects the reuse of an ID for another request. 0 matches any body.
  uint64_t digest = 0;
  // 0 when the request names none.
  AllocationId allocation_id = 0;
  // See LedgerRequest.
  int64_t time_ms = 0;
  uint64_t timeout_ms = 0;
  // See RequestResult.
  uint64_t keyless_digest = 0;
};

// `first` is the identity of an earlier request with the same key.
bool HasSameBody(const RequestIdentity& first, const RequestIdentity& copy);

bool IsTombstone(const proto::RequestResult& result);

std::string MakeRequestKey(const proto::LedgerRequest& request, const std::string& request_id);

// INVALID_ARGUMENT unless `request` is a change with a valid request ID.
absl::StatusOr<RequestIdentity> IdentifyRequest(const proto::LedgerRequest& request);
// Of the request that the allocation is carrying out.
RequestIdentity IdentifyOperation(const proto::AllocationRecord& record);
proto::Operation MakeOperation(const RequestIdentity& identity);

proto::RequestResult EncodeResult(const RequestIdentity& identity,
                                  const proto::LedgerResponse& response);
proto::LedgerResponse DecodeResult(const proto::RequestResult& result);

class RequestLog {
 public:
  RequestLog(Context& context, Ledger& ledger, ReportBarrier& barrier, ResultStore results);

  // Completes the results, and notes the operations in progress. `follower` returned `snapshot`.
  absl::Status Load(const LedgerSnapshot& snapshot, Follower& follower);

  void Tick();

  // Returns true if the request is new: the caller must run it and eventually call Finish or
  // Abandon. Otherwise `handle` gets the result of the earlier copy, or an error.
  bool Begin(RequestHandle handle, const RequestIdentity& identity);

  // Adds the result to `mutation`, and answers once that is committed and, for a success, has
  // passed the ReportBarrier. Does nothing for an empty key.
  void Finish(const std::string& key, proto::LedgerResponse response, Mutation& mutation);

  // Finishes a request that changed nothing. UNAVAILABLE abandons it instead.
  void Fail(const std::string& key, const absl::Status& status);

  // Makes `error` the answer to a request that has not arrived, whatever its body. UNKNOWN if it
  // may have run and its result been dropped.
  absl::Status FailInAdvance(const RequestIdentity& identity, const proto::LedgerResponse& error);

  // Like Finish, but answers at once, so that `mutation` can be deferred.
  // For a request whose success or failure follows from committed
  // state alone, so that a later leader would reach the same outcome.
  void FinishImmediately(const std::string& key, proto::LedgerResponse response,
                         Mutation& mutation);

  // Answers without keeping a result, so that a retry runs again.
  void Abandon(const std::string& key, const proto::LedgerResponse& response);

  // A switch keeps the results of clears and loads for each allocation and epoch, so every copy
  // must go to those of the first. Returns the epoch of the first copy, and stores `epoch` if this
  // is it. INVALID_ARGUMENT if that copy named another allocation.
  absl::StatusOr<uint32_t> BindToEpoch(const RequestIdentity& identity, uint32_t epoch);
  // A clear or load may run, whose result only the allocation's switch keeps.
  void RecordMemoryChange(const RequestIdentity& identity);
  // For an allocation that has been deleted. Absent if the request cannot have run. Otherwise the
  // deleted `allocation` and, unless it had none, its last switch as `peer`.
  std::optional<proto::LedgerResponse> FindMemoryHistory(
      const RequestIdentity& identity, const proto::AllocationRecord* record) const;

  // For a recovery: an earlier request without a result may have run in the lost writes.
  void RecordLostResults(Mutation& mutation);

  // Adds to `mutation`, which erases `record`, what later copies of its requests need to know.
  void RecordErasure(const proto::AllocationRecord& record, Mutation& mutation);

  // The queue deadline of a request in progress holds for its copies in later terms.
  void StoreQueueDeadline(const RequestIdentity& identity, TimePoint deadline);
  std::optional<TimePoint> FindQueueDeadline(const std::string& key) const;

  // Stores the queue deadline again, and that the request has not run, so that both outlast the
  // results of its age. The request must be waiting.
  void RenewQueuedRequest(const RequestIdentity& identity);

  // Null if the request is not in progress.
  const RequestIdentity* FindInProgress(const std::string& key) const;
  std::optional<proto::RequestResult> FindResult(const std::string& key) const {
    return results_.Find(key);
  }
  // Whether the request is in progress, or has a result that is no tombstone.
  bool HasReceived(const std::string& key) const;
  bool MayHaveDroppedResult(const RequestIdentity& identity) const;

 private:
  using Handles = absl::InlinedVector<RequestHandle, 2>;
  struct InProgress {
    RequestIdentity identity;
    Handles handles;
    // The later copies, with the time at which their front ends stop waiting.
    absl::btree_map<RequestHandle, TimePoint> copy_deadlines = {};
  };

  // The request has waited here, so it has not run unless it is in progress or has a result.
  bool IsPending(const std::string& key) const;
  // The results of requests up to this time may be among the writes that a recovery has lost.
  int64_t GetMaxLostTimeMs() const;
  void AddCopy(InProgress& request, RequestHandle handle, uint64_t timeout_ms);
  // The latest request time of a clear or load that may have run. 0: none.
  int64_t GetMaxMemoryChangeTimeMs(const proto::AllocationRecord& record) const;
  InProgress TakeInProgress(const std::string& key);
  void StoreResponse(const RequestIdentity& identity, const proto::LedgerResponse& response,
                     Mutation& mutation);
  // The first answer to the request, or UNKNOWN if its evicted keys are gone.
  proto::LedgerResponse RestoreResponse(const proto::RequestResult& result) const;
  // Returns the commit callback that answers `handles`.
  std::function<void()> MakeResponder(Handles handles, proto::LedgerResponse response);

  Context& context_;
  Ledger& ledger_;
  ReportBarrier& barrier_;
  ResultStore results_;
  EvictionStore evictions_;
  // Nothing depends on the order of the hash maps.
  absl::flat_hash_map<std::string, InProgress> in_progress_;
  // The latest request time of a clear or load that this leader has authorized.
  absl::flat_hash_map<AllocationId, int64_t> memory_change_times_ms_;
  // An earlier leader has owned these allocations, and may have authorized more.
  absl::flat_hash_set<AllocationId> inherited_ids_;
  // The request key of every element of any `copy_deadlines`.
  absl::btree_map<std::pair<TimePoint, RequestHandle>, std::string> copy_keys_;
};

}  // namespace capsule::allocator
