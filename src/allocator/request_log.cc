#include "allocator/request_log.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <utility>

#include "allocator/validation.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

// The wall clocks of two allocators may differ by this much.
constexpr int64_t kMaxClockSkewMs = 1000;
constexpr size_t kMaxExportedResults = 256;

// FNV-1a. The value is stored, so it must not depend on the build or the process.
uint64_t ComputeDigest(const std::string& bytes) {
  uint64_t digest = 0xcbf29ce484222325;
  for (const char byte : bytes) digest = (digest ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  return digest | 1;
}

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
  identity.digest = ComputeDigest(bytes);
  identity.first_attempt_unix_ms = request.first_attempt_unix_ms();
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

proto::RequestResult EncodeResult(const RequestIdentity& identity,
                                  const proto::CellResponse& response) {
  proto::RequestResult result;
  result.set_request_key(identity.key);
  result.set_request_digest(identity.digest);
  result.set_allocation_id(identity.allocation_id);
  if (response.change().evictions().key_hashes().empty()) {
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

absl::Status RequestLog::Load(LedgerSnapshot& snapshot) {
  for (const proto::AllocationRecord& record : snapshot.allocations) {
    const proto::Operation& operation = record.operation();
    if (operation.request_key().empty()) continue;
    in_progress_[operation.request_key()].identity = {operation.request_key(),
                                                      operation.request_digest(), record.id()};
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
    ledger_.RespondAfterCommit(
        handle, MakeResponse(absl::UnknownError(
                    "the request was first sent before the oldest stored result, so it may have "
                    "run; check the allocation, then repeat the call with a new request_id")));
    return false;
  }
  const uint64_t digest = result ? result->request_digest() : running->second.identity.digest;
  if (digest != 0 && digest != identity.digest) {
    ledger_.RespondAfterCommit(
        handle, MakeResponse(MakeInvalidArgument(
                    "request_id was already used for a different request; use a new ID")));
  } else if (result) {
    ledger_.RespondAfterCommit(handle, DecodeResult(*result));
  } else {
    running->second.handles.push_back(handle);
  }
  return false;
}

void RequestLog::Finish(const std::string& key, proto::CellResponse response, Mutation& mutation) {
  if (key.empty()) return;
  InProgress request = TakeInProgress(key);
  results_.Add(EncodeResult(request.identity, response), mutation);
  mutation.commit_callbacks.emplace_back(
      [this, handles = std::move(request.handles), response = std::move(response)] {
        for (const RequestHandle handle : handles) context_.Respond(handle, response);
      });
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

void RequestLog::FinishImmediately(const std::string& key, proto::CellResponse response,
                                   Mutation& mutation) {
  if (key.empty()) return;
  const InProgress request = TakeInProgress(key);
  results_.Add(EncodeResult(request.identity, response), mutation);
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

bool RequestLog::MayHaveDroppedResult(const RequestIdentity& identity,
                                      const proto::AllocationRecord* record) const {
  // The record's time may be recent, and an allowance for skew would then refuse new requests.
  const int64_t min_unix_ms =
      std::max(results_.GetCompleteSinceUnixMs() + kMaxClockSkewMs,
               record == nullptr ? 0 : record->results_complete_since_unix_ms());
  // A time in the future came from a wrong clock, and would refuse every request until then.
  return identity.first_attempt_unix_ms != 0 && identity.first_attempt_unix_ms < min_unix_ms &&
         min_unix_ms < context_.options.get_unix_time_ms() + 2 * kMaxClockSkewMs;
}

}  // namespace capsule::allocator
