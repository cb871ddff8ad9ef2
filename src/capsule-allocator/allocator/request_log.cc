#include "allocator/request_log.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <utility>

#include "allocator/validation.h"
#include "allocator_limits/limits.h"
#include "base/status.h"
#include "requests/request_id.h"

namespace capsule::allocator {
namespace {

template <typename Body>
absl::StatusOr<RequestIdentity> IdentifyBody(const proto::CellRequest& request,
                                             const Body& original) {
  CAPSULE_RETURN_IF_ERROR(ValidateRequestId(original.request_id()));
  Body body = original;
  // A retry may ask for only the rest of its queue timeout.
  if constexpr (requires { body.clear_queue_timeout_ms(); }) body.clear_queue_timeout_ms();
  RequestIdentity identity{MakeRequestKey(request.is_operator(), request, body.request_id())};
  body.clear_request_id();
  std::string bytes = absl::StrCat(request.body_case(), "/");
  body.AppendToString(&bytes);
  identity.digest = requests::ComputeDigest(bytes);
  identity.time_ms = request.request_time_ms();
  identity.has_fallback = request.has_fallback();
  if constexpr (requires { body.allocation_id(); }) identity.allocation_id = body.allocation_id();
  return identity;
}

}  // namespace

std::string MakeRequestKey(bool is_operator, const proto::CellRequest& request,
                           const std::string& request_id) {
  const std::string caller = is_operator ? "" : std::to_string(request.tenant().id());
  return absl::StrCat(caller, "/", request.attempt(), "/", request_id);
}

absl::StatusOr<RequestIdentity> IdentifyRequest(const proto::CellRequest& request) {
  switch (request.body_case()) {
    case proto::CellRequest::kCreate:
      return IdentifyBody(request, request.create());
    case proto::CellRequest::kResize:
      return IdentifyBody(request, request.resize());
    case proto::CellRequest::kMove:
      return IdentifyBody(request, request.move());
    case proto::CellRequest::kUpdate:
      return IdentifyBody(request, request.update());
    case proto::CellRequest::kRemove:
      return IdentifyBody(request, request.remove());
    case proto::CellRequest::kChangeSwitch:
      return IdentifyBody(request, request.change_switch());
    case proto::CellRequest::kRecover:
      return IdentifyBody(request, request.recover());
    default:
      return MakeInvalidArgument("the request has no body that this allocator knows");
  }
}

RequestIdentity IdentifyOperation(const proto::AllocationRecord& record) {
  const proto::Operation& operation = record.operation();
  return {operation.request_key(), operation.request_digest(), record.id(),
          operation.request_time_ms()};
}

proto::RequestResult EncodeResult(const RequestIdentity& identity,
                                  const proto::CellResponse& response) {
  proto::RequestResult result;
  result.set_request_key(identity.key);
  result.set_request_digest(identity.digest);
  result.set_allocation_id(identity.allocation_id);
  result.set_request_time_ms(identity.time_ms);
  if (response.change().evictions().key_hashes_size() <= kMaxStoredEvictedKeys) {
    response.SerializeToString(result.mutable_response());
  } else {
    proto::CellResponse shortened = response;
    shortened.mutable_change()->mutable_evictions()->clear_key_hashes();
    shortened.SerializeToString(result.mutable_response());
  }
  return result;
}

proto::CellResponse DecodeResult(const proto::RequestResult& result) {
  proto::CellResponse response;
  if (response.ParseFromString(result.response())) return response;
  return MakeResponse(absl::DataLossError("the stored result of the request is damaged"));
}

RequestLog::RequestLog(Context& context, Ledger& ledger, ReportBarrier& barrier)
    : context_(context),
      ledger_(ledger),
      barrier_(barrier),
      results_(context, ledger),
      evictions_(kMaxCachedEvictedKeys / context.options.cell_count) {}

absl::Status RequestLog::Load(LedgerSnapshot& snapshot) {
  for (const proto::AllocationRecord& record : snapshot.allocations) {
    const std::string& key = record.operation().request_key();
    if (!key.empty()) in_progress_[key].identity = IdentifyOperation(record);
  }
  return results_.Load(std::move(snapshot.result_pages));
}

bool RequestLog::Begin(RequestHandle handle, const RequestIdentity& identity,
                       const proto::AllocationRecord* record) {
  const std::optional<proto::RequestResult> result = results_.Find(identity.key);
  const auto running = in_progress_.find(identity.key);
  if (!result && running == in_progress_.end()) {
    if (!MayHaveDroppedResult(identity, record)) {
      in_progress_[identity.key] = {identity, {handle}};
      return true;
    }
    ledger_.RespondAfterCommit(handle, MakeResponse(requests::MakeExpiredRequestError()));
    return false;
  }
  const uint64_t digest = result ? result->request_digest() : running->second.identity.digest;
  if (digest != 0 && digest != identity.digest) {
    ledger_.RespondAfterCommit(handle, MakeResponse(requests::MakeReusedIdError()));
  } else if (result) {
    ledger_.RunAfterCommit(MakeResponder({handle}, RestoreResponse(*result)));
  } else {
    running->second.handles.push_back(handle);
  }
  return false;
}

void RequestLog::Finish(const std::string& key, proto::CellResponse response, Mutation& mutation) {
  if (key.empty()) return;
  InProgress request = TakeInProgress(key);
  if (response.status_code() != 0) response.set_has_fallback(request.identity.has_fallback);
  StoreResponse(request.identity, response, mutation);
  if (request.handles.empty()) return;
  mutation.commit_callbacks.push_back(
      MakeResponder(std::move(request.handles), std::move(response)));
}

void RequestLog::Fail(const std::string& key, const absl::Status& status) {
  if (absl::IsUnavailable(status)) {
    Abandon(key, MakeResponse(status));
    return;
  }
  Mutation mutation;
  Finish(key, MakeResponse(status), mutation);
  ledger_.Append(std::move(mutation));
}

absl::Status RequestLog::FailInAdvance(const RequestIdentity& identity,
                                       const absl::Status& status) {
  if (MayHaveDroppedResult(identity, nullptr)) return requests::MakeExpiredRequestError();
  in_progress_[identity.key].identity = identity;
  Fail(identity.key, status);
  return absl::OkStatus();
}

void RequestLog::FinishImmediately(const std::string& key, proto::CellResponse response,
                                   Mutation& mutation) {
  if (key.empty()) return;
  const InProgress request = TakeInProgress(key);
  StoreResponse(request.identity, response, mutation);
  if (request.handles.empty()) return;
  mutation.is_deferrable = true;
  for (size_t index = 0; index + 1 < request.handles.size(); ++index) {
    context_.Respond(request.handles[index], response);
  }
  context_.Respond(request.handles.back(), std::move(response));
}

void RequestLog::Abandon(const std::string& key, const proto::CellResponse& response) {
  for (const RequestHandle handle : TakeInProgress(key).handles) {
    ledger_.RespondAfterCommit(handle, response);
  }
}

void RequestLog::ExportResults(AllocationId id, proto::CellMessage& message) const {
  results_.ExportResults(id, kMaxExportedResults, message);
}

void RequestLog::ImportResults(const proto::CellMessage& message) {
  for (const proto::RequestResult& result : message.results()) {
    Mutation mutation;
    ImportResult(result, mutation);
    ledger_.Append(std::move(mutation));
  }
}

void RequestLog::ImportResult(const proto::RequestResult& result, Mutation& mutation) {
  const std::string& key = result.request_key();
  if (key.empty() || results_.Contains(key) || IsInProgress(key)) return;
  results_.Add(result, mutation);
}

RequestLog::InProgress RequestLog::TakeInProgress(const std::string& key) {
  auto node = in_progress_.extract(key);
  return node ? std::move(node.mapped()) : InProgress{{.key = key}, {}};
}

void RequestLog::StoreResponse(const RequestIdentity& identity, const proto::CellResponse& response,
                               Mutation& mutation) {
  results_.Add(EncodeResult(identity, response), mutation);
  const proto::Evictions& evictions = response.change().evictions();
  if (evictions.key_hashes_size() > kMaxStoredEvictedKeys) evictions_.Add(identity.key, evictions);
}

proto::CellResponse RequestLog::RestoreResponse(const proto::RequestResult& result) const {
  proto::CellResponse response = DecodeResult(result);
  const proto::Evictions& stored = response.change().evictions();
  if (stored.row_count() == 0 || !stored.key_hashes().empty()) return response;
  const proto::Evictions* cached = evictions_.Find(result.request_key());
  if (cached == nullptr) {
    return MakeResponse(MakeError(absl::StatusCode::kUnknown,
                                  "an earlier copy of the request has resized the allocation and "
                                  "evicted {} rows, whose keys are no longer stored",
                                  stored.row_count()));
  }
  *response.mutable_change()->mutable_evictions() = *cached;
  return response;
}

std::function<void()> RequestLog::MakeResponder(Handles handles, proto::CellResponse response) {
  const bool is_refusal = response.status_code() != 0;
  auto respond = [this, handles = std::move(handles), response = std::move(response)] {
    for (const RequestHandle handle : handles) context_.Respond(handle, response);
  };
  if (is_refusal) return respond;
  return [this, respond = std::move(respond)]() mutable {
    barrier_.RunAfterReport(std::move(respond));
  };
}

bool RequestLog::MayHaveDroppedResult(const RequestIdentity& identity,
                                      const proto::AllocationRecord* record) const {
  const int64_t min_time_ms =
      std::max(results_.GetMaxDroppedTimeMs() + 1,
               record == nullptr ? 0 : record->results_complete_since_unix_ms());
  return identity.time_ms != 0 && identity.time_ms < min_time_ms;
}

}  // namespace capsule::allocator
