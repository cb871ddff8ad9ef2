// Makes requests idempotent. A request's result is committed together with its last change, and a
// request in progress is recorded in its allocation, so a retry finds one or the other after any
// failover. A retry whose result may have been dropped is refused.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "allocator/eviction_cache.h"
#include "allocator/ledger.h"
#include "allocator/ledger_format.h"
#include "allocator/report_barrier.h"
#include "allocator/result_store.h"

namespace capsule::allocator {

struct RequestIdentity {
  // Caller, attempt and request ID.
  std::string key;
  // Of the request's body. Detects the reuse of an ID for another request. 0 matches any body.
  uint64_t digest = 0;
  // 0 when the request names none.
  AllocationId allocation_id = 0;
  // See CellRequest.
  int64_t time_ms = 0;
  bool has_fallback = false;
};

std::string MakeRequestKey(bool is_operator, const proto::CellRequest& request,
                           const std::string& request_id);

// INVALID_ARGUMENT unless `request` is a change with a valid request ID.
absl::StatusOr<RequestIdentity> IdentifyRequest(const proto::CellRequest& request);
// Of the request that the allocation is carrying out.
RequestIdentity IdentifyOperation(const proto::AllocationRecord& record);

proto::RequestResult EncodeResult(const RequestIdentity& identity,
                                  const proto::CellResponse& response);
proto::CellResponse DecodeResult(const proto::RequestResult& result);

class RequestLog {
 public:
  RequestLog(Context& context, Ledger& ledger, ReportBarrier& barrier);

  // Takes the result pages out of `snapshot`, and notes the operations in progress.
  absl::Status Load(LedgerSnapshot& snapshot);

  void Tick() { results_.Tick(); }

  // Returns true if the request is new: the caller must run it and eventually call Finish or
  // Abandon. Otherwise `handle` gets the result of the earlier copy, or an error. `record` is
  // that of the allocation that the request names, or null.
  bool Begin(RequestHandle handle, const RequestIdentity& identity,
             const proto::AllocationRecord* record);

  // Adds the result to `mutation`, and answers once that is committed and, for a success, has
  // passed the ReportBarrier. Does nothing for an empty key.
  void Finish(const std::string& key, proto::CellResponse response, Mutation& mutation);

  // Finishes a request that changed nothing. UNAVAILABLE abandons it instead.
  void Fail(const std::string& key, const absl::Status& status);

  // Makes `status` the answer to a request that has not arrived, whatever its body. UNKNOWN if it
  // may have run and its result been dropped.
  absl::Status FailInAdvance(const RequestIdentity& identity, const absl::Status& status);

  // Like Finish, but answers at once, so that `mutation` can be deferred.
  // For a request whose success or failure follows from committed
  // state alone, so that a later leader would reach the same outcome.
  void FinishImmediately(const std::string& key, proto::CellResponse response, Mutation& mutation);

  // Answers without keeping a result, so that a retry runs again.
  void Abandon(const std::string& key, const proto::CellResponse& response);

  // The results of an allocation move with it to another cell, where a retry would otherwise run
  // again.
  void ExportResults(AllocationId id, proto::CellMessage& message) const;
  void ImportResults(const proto::CellMessage& message);
  // Adds the result to `mutation`, unless its key is known.
  void ImportResult(const proto::RequestResult& result, Mutation& mutation);

  bool IsInProgress(const std::string& key) const { return in_progress_.contains(key); }
  std::optional<proto::RequestResult> FindResult(const std::string& key) const {
    return results_.Find(key);
  }
  // `record` is as for Begin.
  bool MayHaveDroppedResult(const RequestIdentity& identity,
                            const proto::AllocationRecord* record) const;

 private:
  using Handles = absl::InlinedVector<RequestHandle, 2>;
  struct InProgress {
    RequestIdentity identity;
    Handles handles;
  };

  InProgress TakeInProgress(const std::string& key);
  void StoreResponse(const RequestIdentity& identity, const proto::CellResponse& response,
                     Mutation& mutation);
  // The first answer to the request, or UNKNOWN if its evicted keys are gone.
  proto::CellResponse RestoreResponse(const proto::RequestResult& result) const;
  // Returns the commit callback that answers `handles`.
  std::function<void()> MakeResponder(Handles handles, proto::CellResponse response);

  Context& context_;
  Ledger& ledger_;
  ReportBarrier& barrier_;
  ResultStore results_;
  EvictionCache evictions_;
  // Never iterated.
  absl::flat_hash_map<std::string, InProgress> in_progress_;
};

}  // namespace capsule::allocator
