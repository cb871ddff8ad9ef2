#include "allocator/request_log.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <utility>

#include "allocator/attempt_sequence.h"
#include "allocator/validation.h"
#include "allocator_limits/limits.h"
#include "base/status.h"
#include "requests/request_id.h"

namespace capsule::allocator {
namespace {

// The keys of the entries that are no results. Dropping one raises the latest dropped request time
// to its own, so the requests that it concerns are refused from then on.
constexpr char kLostResultsKey[] = "lost/";
std::string MakeOmittedResultsKey(AllocationId id) { return absl::StrCat("omitted/", id); }
std::string MakeMemoryChangesKey(AllocationId id) { return absl::StrCat("memory-changes/", id); }

constexpr std::string_view kQueuedPrefix = "queued/";
std::string MakeQueueDeadlineKey(const std::string& key) {
  return std::string(kQueuedPrefix) + key;
}

constexpr std::string_view kPendingPrefix = "pending/";
std::string MakePendingKey(const std::string& key) { return std::string(kPendingPrefix) + key; }

// The `response` of this entry is the key of a request that waited when the move was committed.
std::string MakeExportedKey(const Record& record, size_t index) {
  return fmt::format("exported/{}/{}/{}", record.id(), record.move().version(), index);
}

// It names one import, because the request may run in another cell before the next. A create has no
// `allocation`.
std::string MakeImportedKey(const Record* allocation, std::string_view pending_key) {
  const Record& record = allocation != nullptr ? *allocation : Record::default_instance();
  return fmt::format("imported/{}/{}/{}", record.id(), record.export_sequence(), pending_key);
}

// See RequestLog::FindMemoryHistory. It has only what a memory command needs.
proto::CellResponse DescribeMemoryHistory(const Record& record) {
  proto::CellResponse response;
  proto::Allocation& allocation = *response.mutable_allocation();
  allocation.set_tenant_id(record.tenant().id());
  allocation.set_state(proto::ALLOCATION_STATE_DELETED);
  allocation.set_epoch(record.epoch());
  *allocation.mutable_spec()->mutable_tables() = record.spec().tables();
  if (!record.revoked().empty()) *response.mutable_peer() = record.revoked().rbegin()->host();
  return response;
}

}  // namespace

bool IsTombstone(const proto::RequestResult& result) {
  return result.request_digest() == 0 && result.allocation_id() == 0;
}

bool IsInAnotherCell(const Record* record) {
  return record != nullptr && !IsOwned(*record) &&
         (record->has_forwarding_cell() || record->has_move());
}

RequestLog::RequestLog(Context& context, Ledger& ledger, ReportBarrier& barrier)
    : context_(context),
      ledger_(ledger),
      barrier_(barrier),
      results_(context, ledger),
      evictions_(context, ledger) {}

absl::Status RequestLog::Load(LedgerSnapshot& snapshot) {
  for (const proto::AllocationRecord& record : snapshot.allocations) {
    const std::string& key = record.operation().request_key();
    if (!key.empty()) in_progress_[key].identity = IdentifyOperation(record);
    memory_changes_[record.id()].is_incomplete = true;
  }
  CAPSULE_RETURN_IF_ERROR(evictions_.Load(snapshot.eviction_lists));
  return results_.Load(std::move(snapshot.result_pages));
}

void RequestLog::Tick() {
  results_.Tick();
  evictions_.Tick();
  while (!copy_keys_.empty() && copy_keys_.begin()->first.first <= context_.now) {
    const auto copy = copy_keys_.extract(copy_keys_.begin());
    in_progress_.at(copy.mapped()).copy_deadlines.erase(copy.key().second);
    context_.Respond(copy.key().second,
                     MakeResponse(absl::UnavailableError("the request is still in progress")));
  }
}

bool RequestLog::Begin(RequestHandle handle, const RequestIdentity& identity,
                       const proto::AllocationRecord* record) {
  if (HasReachedQueue(identity, record)) {
    ledger_.RespondAfterCommit(
        handle, MakeRefusalBeforeQueue(context_.options.cell, context_.options.cell_count));
    return false;
  }
  std::optional<proto::RequestResult> result = results_.Find(identity.key);
  std::optional<proto::RequestResult> tombstone;
  if (result && IsTombstone(*result) &&
      (identity.allocation_id != 0 || identity.requires_earlier_copy))
    tombstone.swap(result);
  const auto running = in_progress_.find(identity.key);
  if (!result && running == in_progress_.end()) {
    const bool is_decided_here = !IsInAnotherCell(record);
    if (is_decided_here && MayHaveRun(identity, record)) {
      ledger_.RespondAfterCommit(handle, MakeResponse(requests::MakeExpiredRequestError()));
      return false;
    }
    in_progress_[identity.key] = {identity, {handle}};
    if (!is_decided_here || !tombstone) return true;
    Mutation mutation;
    Finish(identity.key, DecodeResult(*tombstone), mutation);
    ledger_.Append(std::move(mutation));
    return false;
  }
  const uint64_t digest = result ? result->request_digest() : running->second.identity.digest;
  if (digest != 0 && digest != identity.digest) {
    ledger_.RespondAfterCommit(handle, MakeResponse(requests::MakeReusedIdError()));
  } else if (result) {
    ledger_.RunAfterCommit(MakeResponder({handle}, RestoreResponse(*result)));
  } else {
    AddCopy(running->second, handle, identity.timeout_ms);
  }
  return false;
}

bool RequestLog::MayHaveRun(const RequestIdentity& identity, const Record* record) const {
  return (identity.requires_earlier_copy || MayHaveDroppedResult(identity, record)) &&
         !IsPending(identity.key, record);
}

bool RequestLog::IsPending(const std::string& key, const Record* record) const {
  const auto entry = results_.Find(MakeImportedKey(record, MakePendingKey(key)));
  // The result that followed the entry may be among the lost writes.
  return entry && entry->request_time_ms() >= GetEndTimeMs(kLostResultsKey);
}

bool RequestLog::HasReachedQueue(const RequestIdentity& identity, const Record* record) const {
  const std::string& key = identity.queue_attempt_key;
  if (key.empty() || IsInAnotherCell(record)) return false;
  const std::optional<proto::RequestResult> result = results_.Find(key);
  return result ? !IsTombstone(*result) : in_progress_.contains(key) || IsPending(key, record);
}

void RequestLog::AddCopy(InProgress& request, RequestHandle handle, uint64_t timeout_ms) {
  const TimePoint deadline =
      timeout_ms == 0 ? TimePoint::max() : context_.now + std::chrono::milliseconds(timeout_ms);
  request.copy_deadlines[handle] = deadline;
  copy_keys_[{deadline, handle}] = request.identity.key;
}

void RequestLog::Finish(const std::string& key, proto::CellResponse response, Mutation& mutation) {
  if (key.empty()) return;
  InProgress request = TakeInProgress(key);
  StoreResponse(request.identity, response, mutation);
  if (request.handles.empty()) return;
  mutation.commit_callbacks.push_back(
      MakeResponder(std::move(request.handles), std::move(response)));
}

void RequestLog::Fail(const std::string& key, const absl::Status& status) {
  Fail(key, MakeResponse(status));
}

void RequestLog::Fail(const std::string& key, proto::CellResponse refusal) {
  if (refusal.status_code() == static_cast<int32_t>(absl::StatusCode::kUnavailable)) {
    Abandon(key, refusal);
    return;
  }
  Mutation mutation;
  Finish(key, std::move(refusal), mutation);
  ledger_.Append(std::move(mutation));
}

absl::Status RequestLog::FailInAdvance(const RequestIdentity& identity,
                                       const proto::CellResponse& error) {
  if (MayHaveDroppedResult(identity, nullptr)) return requests::MakeExpiredRequestError();
  in_progress_[identity.key].identity = identity;
  Mutation mutation;
  Finish(identity.key, error, mutation);
  ledger_.Append(std::move(mutation));
  return absl::OkStatus();
}

void RequestLog::FinishImmediately(const std::string& key, proto::CellResponse response,
                                   Mutation& mutation) {
  if (key.empty()) return;
  const InProgress request = TakeInProgress(key);
  StoreResponse(request.identity, response, mutation);
  if (request.handles.empty()) return;
  mutation.is_deferrable = true;
  MakeResponder(request.handles, std::move(response))();
}

void RequestLog::Abandon(const std::string& key, const proto::CellResponse& response) {
  const InProgress request = TakeInProgress(key);
  for (const RequestHandle handle : request.handles) ledger_.RespondAfterCommit(handle, response);
}

void RequestLog::RespondToCopies(const std::string& key, const proto::CellResponse& response) {
  RequestIdentity identity = in_progress_.at(key).identity;
  Abandon(key, response);
  in_progress_[key].identity = std::move(identity);
}

void RequestLog::ExportResults(const Record* record, proto::CellMessage& message) const {
  results_.ExportResults(message.allocation_id(), kMaxExportedResults, message);
  message.set_results_complete_since_unix_ms(
      std::max(message.results_complete_since_unix_ms(),
               GetMinCompleteTimeMs(message.allocation_id(), record)));
}

void RequestLog::ImportResults(const proto::CellMessage& message) {
  memory_changes_[message.allocation_id()].is_incomplete = true;
  for (const proto::RequestResult& result : message.results()) {
    if (result.request_key().starts_with(kPendingPrefix)) continue;
    Mutation mutation;
    ImportResult(result, mutation);
    ledger_.Append(std::move(mutation));
  }
}

void RequestLog::StorePendingRequests(const Record& record) {
  absl::btree_map<std::string, int64_t> times_ms;
  for (const auto& [key, request] : in_progress_) {
    if (request.identity.allocation_id == record.id() && key != record.operation().request_key()) {
      times_ms[key] = request.identity.time_ms;
    }
  }
  // An earlier leader has queued these, and no copy has arrived since.
  for (const proto::RequestResult& entry : results_.ListEntries(record.id(), kQueuedPrefix)) {
    const RequestIdentity identity{.key = entry.request_key().substr(kQueuedPrefix.size()),
                                   .allocation_id = record.id(),
                                   .time_ms = entry.request_time_ms()};
    if (!in_progress_.contains(identity.key) && !results_.Find(identity.key) &&
        !MayHaveRun(identity, &record)) {
      times_ms[identity.key] = identity.time_ms;
    }
  }
  size_t index = 0;
  for (const auto& [key, time_ms] : times_ms) {
    proto::RequestResult entry =
        EncodeResult({.key = MakeExportedKey(record, index++), .time_ms = time_ms}, {});
    entry.set_response(key);
    Mutation mutation;
    results_.Add(entry, mutation);
    ledger_.Append(std::move(mutation));
  }
}

void RequestLog::ExportPendingRequests(const Record& record, proto::CellMessage& message) const {
  for (size_t index = 0; const auto entry = results_.Find(MakeExportedKey(record, index));
       ++index) {
    const std::string& key = entry->response();
    const int64_t time_ms = entry->request_time_ms();
    if (time_ms >= message.results_complete_since_unix_ms()) continue;
    *message.add_results() = EncodeResult({.key = MakePendingKey(key), .time_ms = time_ms}, {});
    if (auto deadline = results_.Find(MakeQueueDeadlineKey(key)))
      *message.add_results() = *deadline;
  }
}

void RequestLog::ImportPendingRequests(const Record& record, const proto::CellMessage& message) {
  for (const proto::RequestResult& entry : message.results()) {
    if (!entry.request_key().starts_with(kPendingPrefix)) continue;
    const std::string key = MakeImportedKey(&record, entry.request_key());
    Mutation mutation;
    ImportResult(EncodeResult({.key = key, .time_ms = entry.request_time_ms()}, {}), mutation);
    ledger_.Append(std::move(mutation));
  }
}

void RequestLog::ImportResult(const proto::RequestResult& result, Mutation& mutation) {
  const std::string& key = result.request_key();
  if (key.empty() || in_progress_.contains(key)) return;
  const std::optional<proto::RequestResult> known = results_.Find(key);
  if (!known || IsTombstone(*known)) results_.Add(result, mutation);
}

void RequestLog::RecordMemoryChange(const RequestIdentity& identity) {
  int64_t& max_time_ms = memory_changes_[identity.allocation_id].max_time_ms;
  max_time_ms = std::max(max_time_ms, identity.time_ms);
}

std::optional<proto::CellResponse> RequestLog::FindMemoryHistory(const RequestIdentity& identity,
                                                                 const Record* record) const {
  if (identity.time_ms == 0) return std::nullopt;
  if (record != nullptr && identity.time_ms <= GetMaxMemoryChangeTimeMs(*record)) {
    return DescribeMemoryHistory(*record);
  }
  const auto stored = results_.Find(MakeMemoryChangesKey(identity.allocation_id));
  if (!stored || identity.time_ms > stored->request_time_ms()) return std::nullopt;
  return DecodeResult(*stored);
}

int64_t RequestLog::GetMaxMemoryChangeTimeMs(const Record& record) const {
  const auto found = memory_changes_.find(record.id());
  if (found == memory_changes_.end() || !IsOwned(record)) return 0;
  const MemoryChanges& changes = found->second;
  if (!changes.is_incomplete) return changes.max_time_ms;
  // No replica has accepted a later request time.
  return std::max({changes.max_time_ms, record.operation().request_time_ms(),
                   context_.options.get_fleet_time_ms() + replica::kMaxClockLeadMs});
}

void RequestLog::RecordLostResults(Mutation& mutation) {
  const int64_t time_ms = context_.options.get_fleet_time_ms() - 1;
  results_.Add(EncodeResult({.key = kLostResultsKey, .time_ms = time_ms}, {}), mutation);
}

void RequestLog::RecordErasure(const Record& record, Mutation& mutation) {
  const AllocationId id = record.id();
  if (const int64_t time_ms = record.results_complete_since_unix_ms();
      time_ms > GetMinCompleteTimeMs(id, nullptr)) {
    results_.Add(EncodeResult({.key = MakeOmittedResultsKey(id), .time_ms = time_ms - 1}, {}),
                 mutation);
  }
  if (const int64_t time_ms = GetMaxMemoryChangeTimeMs(record); time_ms > 0) {
    results_.Add(
        EncodeResult({.key = MakeMemoryChangesKey(id), .allocation_id = id, .time_ms = time_ms},
                     DescribeMemoryHistory(record)),
        mutation);
  }
  memory_changes_.erase(id);
}

void RequestLog::StoreQueueDeadline(const RequestIdentity& identity, TimePoint deadline) {
  if (FindQueueDeadline(identity.key)) return;
  proto::RequestResult entry = EncodeResult(identity, {});
  entry.set_request_key(MakeQueueDeadlineKey(identity.key));
  entry.set_queue_deadline_unix_ms(context_.GetSteadyTimeMs() +
                                   (deadline - context_.now) / std::chrono::milliseconds(1));
  Mutation mutation;
  results_.Add(entry, mutation);
  ledger_.Append(std::move(mutation));
}

void RequestLog::RenewQueuedRequest(const RequestIdentity& identity, const Record* record) {
  Mutation mutation;
  if (const auto deadline = results_.Find(MakeQueueDeadlineKey(identity.key)))
    results_.Add(*deadline, mutation);
  const std::string key = MakeImportedKey(record, MakePendingKey(identity.key));
  results_.Add(EncodeResult({.key = key, .time_ms = identity.time_ms}, {}), mutation);
  ledger_.Append(std::move(mutation));
}

std::optional<TimePoint> RequestLog::FindQueueDeadline(const std::string& key) const {
  const std::optional<proto::RequestResult> entry = results_.Find(MakeQueueDeadlineKey(key));
  if (!entry) return std::nullopt;
  return context_.now +
         std::chrono::milliseconds(entry->queue_deadline_unix_ms() - context_.GetSteadyTimeMs());
}

const RequestIdentity* RequestLog::FindInProgress(const std::string& key) const {
  const auto running = in_progress_.find(key);
  return running == in_progress_.end() ? nullptr : &running->second.identity;
}

RequestLog::InProgress RequestLog::TakeInProgress(const std::string& key) {
  auto node = in_progress_.extract(key);
  if (!node) return {{.key = key}, {}};
  InProgress& request = node.mapped();
  for (const auto& [handle, deadline] : request.copy_deadlines) {
    copy_keys_.erase({deadline, handle});
    request.handles.push_back(handle);
  }
  return std::move(request);
}

void RequestLog::StoreResponse(const RequestIdentity& identity, proto::CellResponse& response,
                               Mutation& mutation) {
  if (identity.has_fallback &&
      AllowsFallback(response.status_code(), /*is_create=*/identity.allocation_id == 0)) {
    response.set_has_fallback(true);
    if (identity.route) {
      *response.mutable_route() = *identity.route;
      response.mutable_route()->set_first_cell(context_.options.cell);
    }
  }
  results_.Add(EncodeResult(identity, response), mutation);
  const proto::Evictions& evictions = response.change().evictions();
  if (evictions.key_hashes_size() > kMaxStoredEvictedKeys) {
    evictions_.Add(identity.key, evictions, mutation);
  }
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
  return [this, handles = std::move(handles), response = std::move(response)] {
    for (const RequestHandle handle : handles) {
      if (response.status_code() == 0) {
        barrier_.Respond(handle, response);
      } else {
        context_.Respond(handle, response);
      }
    }
  };
}

bool RequestLog::MayHaveDroppedResult(const RequestIdentity& identity,
                                      const proto::AllocationRecord* record) const {
  return identity.time_ms != 0 &&
         identity.time_ms < GetMinCompleteTimeMs(identity.allocation_id, record);
}

int64_t RequestLog::GetEndTimeMs(std::string_view key) const {
  const std::optional<proto::RequestResult> entry = results_.Find(key);
  return entry ? entry->request_time_ms() + 1 : 0;
}

int64_t RequestLog::GetMinCompleteTimeMs(AllocationId id, const Record* record) const {
  return std::max({results_.GetMaxDroppedTimeMs() + 1, GetEndTimeMs(kLostResultsKey),
                   GetEndTimeMs(MakeOmittedResultsKey(id)),
                   record == nullptr ? 0 : record->results_complete_since_unix_ms()});
}

}  // namespace capsule::allocator
