#include "allocator/request_log.h"

#include <algorithm>
#include <utility>

#include "allocator/validation.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

// A page is rewritten for each result, and a new leader reads every page. Together these keep 8
// MiB, which is about 40,000 results.
constexpr size_t kFullPageBytes = 4096;
constexpr size_t kMaxPageCount = 2048;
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
  const std::string key = MakeRequestKey(request.is_operator(), request, body.request_id());
  body.clear_request_id();
  const std::string bytes =
      fmt::format("{}/{}", static_cast<int>(request.body_case()), body.SerializeAsString());
  RequestIdentity identity{key, ComputeDigest(bytes)};
  if constexpr (requires { body.allocation_id(); }) identity.allocation_id = body.allocation_id();
  return identity;
}

}  // namespace

std::string MakeRequestKey(bool is_operator, const proto::CellRequest& request,
                           const std::string& request_id) {
  const std::string caller = is_operator ? "" : std::to_string(request.tenant().id());
  return fmt::format("{}/{}/{}", caller, request.attempt(), request_id);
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

proto::RequestResult EncodeResult(const RequestIdentity& identity, proto::CellResponse response) {
  if (response.change().has_evictions()) {
    response.mutable_change()->mutable_evictions()->clear_key_hashes();
  }
  proto::RequestResult result;
  result.set_request_key(identity.key);
  result.set_request_digest(identity.digest);
  result.set_allocation_id(identity.allocation_id);
  result.set_response(response.SerializeAsString());
  return result;
}

proto::CellResponse DecodeResult(const proto::RequestResult& result) {
  proto::CellResponse response;
  if (response.ParseFromString(result.response())) return response;
  return MakeResponse(absl::DataLossError("the stored result of the request is damaged"));
}

void RequestLog::Load(LedgerSnapshot& snapshot) {
  for (proto::ResultPage& page : snapshot.result_pages) {
    for (const proto::RequestResult& result : pages_.emplace_back(std::move(page)).results()) {
      IndexResult(result);
    }
  }
  for (const proto::AllocationRecord& record : snapshot.allocations) {
    const proto::Operation& operation = record.operation();
    if (operation.request_key().empty()) continue;
    in_progress_[operation.request_key()].identity = {operation.request_key(),
                                                      operation.request_digest(), record.id()};
  }
}

bool RequestLog::Begin(RequestHandle handle, const RequestIdentity& identity) {
  const auto result = results_.find(identity.key);
  const auto running = in_progress_.find(identity.key);
  if (result == results_.end() && running == in_progress_.end()) {
    in_progress_[identity.key] = {identity, {handle}};
    return true;
  }
  const uint64_t digest =
      result != results_.end() ? result->second->request_digest() : running->second.identity.digest;
  if (digest != 0 && digest != identity.digest) {
    ledger_.RespondAfterCommit(
        handle, MakeResponse(MakeInvalidArgument(
                    "request_id was already used for a different request; use a new ID")));
  } else if (result != results_.end()) {
    ledger_.RespondAfterCommit(handle, DecodeResult(*result->second));
  } else {
    running->second.handles.push_back(handle);
  }
  return false;
}

void RequestLog::Finish(const std::string& key, proto::CellResponse response, Mutation& mutation) {
  if (key.empty()) return;
  InProgress request = TakeInProgress(key);
  AddResult(EncodeResult(request.identity, response), mutation);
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

void RequestLog::FinishImmediately(const std::string& key, const proto::CellResponse& response,
                                   Mutation& mutation) {
  if (key.empty()) return;
  const InProgress request = TakeInProgress(key);
  AddResult(EncodeResult(request.identity, response), mutation);
  for (const RequestHandle handle : request.handles) context_.Respond(handle, response);
  mutation.is_deferrable = !request.handles.empty();
}

void RequestLog::Abandon(const std::string& key, const proto::CellResponse& response) {
  for (const RequestHandle handle : TakeInProgress(key).handles) {
    ledger_.RespondAfterCommit(handle, response);
  }
}

void RequestLog::ExportResults(AllocationId id, proto::CellMessage& message) const {
  const auto entry = allocation_results_.find(id);
  if (entry == allocation_results_.end()) return;
  const auto& results = entry->second;
  std::for_each(std::prev(results.end(), std::min(results.size(), kMaxExportedResults)),
                results.end(),
                [&](const proto::RequestResult* result) { *message.add_results() = *result; });
}

void RequestLog::ImportResults(const proto::CellMessage& message) {
  for (const proto::RequestResult& result : message.results()) {
    Mutation mutation;
    ImportResult(result, mutation);
    ledger_.Append(std::move(mutation));
  }
}

void RequestLog::ImportResult(proto::RequestResult result, Mutation& mutation) {
  const std::string& key = result.request_key();
  if (key.empty() || results_.contains(key) || IsInProgress(key)) return;
  AddResult(std::move(result), mutation);
}

const proto::RequestResult* RequestLog::FindResult(const std::string& key) const {
  const auto result = results_.find(key);
  return result == results_.end() ? nullptr : result->second;
}

RequestLog::InProgress RequestLog::TakeInProgress(const std::string& key) {
  auto node = in_progress_.extract(key);
  return node ? std::move(node.mapped()) : InProgress{{.key = key}, {}};
}

void RequestLog::AddResult(proto::RequestResult result, Mutation& mutation) {
  if (pages_.empty() || pages_.back().ByteSizeLong() >= kFullPageBytes) {
    const uint64_t number = pages_.empty() ? 0 : pages_.back().number() + 1;
    pages_.emplace_back().set_number(number);
  }
  if (pages_.size() > kMaxPageCount) DropOldestPage(mutation);
  proto::ResultPage& page = pages_.back();
  IndexResult(*page.add_results() = std::move(result));
  mutation.writes.push_back(
      {GetResultPageKey(context_.options.cell, page.number()), page.SerializeAsString()});
}

void RequestLog::IndexResult(const proto::RequestResult& result) {
  results_[result.request_key()] = &result;
  if (result.allocation_id() != 0) allocation_results_[result.allocation_id()].push_back(&result);
}

void RequestLog::DropOldestPage(Mutation& mutation) {
  for (const proto::RequestResult& result : pages_.front().results()) {
    results_.erase(result.request_key());
    const auto entry = allocation_results_.find(result.allocation_id());
    if (entry == allocation_results_.end()) continue;
    entry->second.pop_front();
    if (entry->second.empty()) allocation_results_.erase(entry);
  }
  mutation.writes.push_back(
      {GetResultPageKey(context_.options.cell, pages_.front().number()), std::nullopt});
  pages_.pop_front();
}

}  // namespace capsule::allocator
