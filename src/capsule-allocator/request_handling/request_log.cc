#include "request_handling/request_log.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "ledger/validation.h"
#include "requests/request_id.h"

namespace capsule::allocator {
namespace {

// The keys of the entries that are no results. Dropping one raises the latest dropped request time
// to its own, so the requests that it concerns are refused from then on.
constexpr char kLostResultsKey[] = "lost/";
std::string MakeMemoryChangesKey(AllocationId id) { return absl::StrCat("memory-changes/", id); }

std::string MakeQueueDeadlineKey(const std::string& key) { return "queued/" + key; }
std::string MakePendingKey(const std::string& key) { return "pending/" + key; }
std::string MakeEpochKey(const std::string& key) { return "epoch/" + key; }

// See RequestLog::FindMemoryHistory. It has only what a memory command needs.
proto::LedgerResponse DescribeMemoryHistory(const Record& record) {
  proto::LedgerResponse response;
  proto::Allocation& allocation = *response.mutable_allocation();
  allocation.set_tenant_id(record.tenant().id());
  allocation.set_state(proto::ALLOCATION_STATE_DELETED);
  allocation.set_epoch(record.epoch());
  *allocation.mutable_spec()->mutable_tables() = record.spec().tables();
  if (!record.revoked().empty()) *response.mutable_peer() = record.revoked().rbegin()->host();
  return response;
}

}  // namespace

bool HasSameBody(const RequestIdentity& first, const RequestIdentity& copy) {
  return first.digest == 0 || first.digest == copy.digest ||
         (first.keyless_digest != 0 && first.keyless_digest == copy.keyless_digest);
}

bool IsTombstone(const proto::RequestResult& result) { return result.request_digest() == 0; }

RequestLog::RequestLog(Context& context, Ledger& ledger, ReportBarrier& barrier,
                       ResultStore results)
    : context_(context),
      ledger_(ledger),
      barrier_(barrier),
      results_(std::move(results)),
      evictions_(context, ledger) {}

absl::Status RequestLog::Load(const LedgerSnapshot& snapshot, Follower& follower) {
  TakeoverIndex& index = follower.state().takeover_index();
  inherited_ids_ = index.TakeIds();
  for (const RecordPointer& record : follower.state().allocations().FindAll(index.busy_ids())) {
    const std::string& key = record->operation().request_key();
    if (!key.empty()) in_progress_[key].identity = IdentifyOperation(*record);
  }
  CAPSULE_RETURN_IF_ERROR(evictions_.Load(snapshot.eviction_lists));
  return results_.Load(follower);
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

bool RequestLog::Begin(RequestHandle handle, const RequestIdentity& identity) {
  const std::optional<proto::RequestResult> result = results_.Find(identity.key);
  const auto running = in_progress_.find(identity.key);
  if (!result && running == in_progress_.end()) {
    if (MayHaveDroppedResult(identity) && !IsPending(identity.key)) {
      ledger_.RespondAfterCommit(handle, MakeResponse(requests::MakeExpiredRequestError()));
      return false;
    }
    in_progress_[identity.key] = {identity, {handle}};
    return true;
  }
  const RequestIdentity first = result ? RequestIdentity{.key = identity.key,
                                                         .digest = result->request_digest(),
                                                         .keyless_digest = result->keyless_digest()}
                                       : running->second.identity;
  if (!HasSameBody(first, identity)) {
    ledger_.RespondAfterCommit(handle, MakeResponse(requests::MakeReusedIdError()));
  } else if (result) {
    ledger_.RunAfterCommit(MakeResponder({handle}, RestoreResponse(*result)));
  } else {
    AddCopy(running->second, handle, identity.timeout_ms);
  }
  return false;
}

bool RequestLog::IsPending(const std::string& key) const {
  const auto entry = results_.Find(MakePendingKey(key));
  // The result that followed the entry may be among the lost writes.
  return entry && entry->request_time_ms() > GetMaxLostTimeMs();
}

void RequestLog::AddCopy(InProgress& request, RequestHandle handle, uint64_t timeout_ms) {
  const TimePoint deadline =
      timeout_ms == 0 ? TimePoint::max() : context_.now + std::chrono::milliseconds(timeout_ms);
  request.copy_deadlines[handle] = deadline;
  copy_keys_[{deadline, handle}] = request.identity.key;
}

void RequestLog::Finish(const std::string& key, proto::LedgerResponse response,
                        Mutation& mutation) {
  if (key.empty()) return;
  InProgress request = TakeInProgress(key);
  StoreResponse(request.identity, response, mutation);
  if (request.handles.empty()) return;
  mutation.commit_callbacks.push_back(
      MakeResponder(std::move(request.handles), std::move(response)));
}

void RequestLog::Fail(const std::string& key, const absl::Status& status) {
  if (absl::IsUnavailable(status)) return Abandon(key, MakeResponse(status));
  Mutation mutation;
  Finish(key, MakeResponse(status), mutation);
  ledger_.Append(std::move(mutation));
}

absl::Status RequestLog::FailInAdvance(const RequestIdentity& identity,
                                       const proto::LedgerResponse& error) {
  if (MayHaveDroppedResult(identity)) return requests::MakeExpiredRequestError();
  in_progress_[identity.key].identity = identity;
  Mutation mutation;
  Finish(identity.key, error, mutation);
  ledger_.Append(std::move(mutation));
  return absl::OkStatus();
}

void RequestLog::FinishImmediately(const std::string& key, proto::LedgerResponse response,
                                   Mutation& mutation) {
  if (key.empty()) return;
  const InProgress request = TakeInProgress(key);
  StoreResponse(request.identity, response, mutation);
  if (request.handles.empty()) return;
  mutation.is_deferrable = true;
  MakeResponder(request.handles, std::move(response))();
}

void RequestLog::Abandon(const std::string& key, const proto::LedgerResponse& response) {
  const InProgress request = TakeInProgress(key);
  for (const RequestHandle handle : request.handles) ledger_.RespondAfterCommit(handle, response);
}

absl::StatusOr<uint32_t> RequestLog::BindToEpoch(const RequestIdentity& identity, uint32_t epoch) {
  const std::string key = MakeEpochKey(identity.key);
  if (const auto entry = results_.Find(key)) {
    const proto::Allocation first = DecodeResult(*entry).allocation();
    if (first.id() != identity.allocation_id) return requests::MakeReusedIdError();
    return first.epoch();
  }
  // Such a request does not run.
  if (MayHaveDroppedResult(identity)) return epoch;
  proto::LedgerResponse target;
  target.mutable_allocation()->set_id(identity.allocation_id);
  target.mutable_allocation()->set_epoch(epoch);
  Mutation mutation;
  results_.Add(EncodeResult({.key = key, .time_ms = identity.time_ms}, target), mutation);
  ledger_.Append(std::move(mutation));
  return epoch;
}

void RequestLog::RecordMemoryChange(const RequestIdentity& identity) {
  int64_t& max_time_ms = memory_change_times_ms_[identity.allocation_id];
  max_time_ms = std::max(max_time_ms, identity.time_ms);
}

std::optional<proto::LedgerResponse> RequestLog::FindMemoryHistory(const RequestIdentity& identity,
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
  const auto found = memory_change_times_ms_.find(record.id());
  const int64_t max_time_ms = found == memory_change_times_ms_.end() ? 0 : found->second;
  if (!inherited_ids_.contains(record.id())) return max_time_ms;
  // No replica has accepted a later request time.
  return std::max({max_time_ms, record.operation().request_time_ms(),
                   context_.options.get_fleet_time_ms() + replica::kMaxClockLeadMs});
}

void RequestLog::RecordLostResults(Mutation& mutation) {
  const int64_t time_ms = context_.options.get_fleet_time_ms() - 1;
  results_.Add(EncodeResult({.key = kLostResultsKey, .time_ms = time_ms}, {}), mutation);
}

void RequestLog::RecordErasure(const Record& record, Mutation& mutation) {
  const AllocationId id = record.id();
  if (const int64_t time_ms = GetMaxMemoryChangeTimeMs(record); time_ms > 0) {
    results_.Add(
        EncodeResult({.key = MakeMemoryChangesKey(id), .allocation_id = id, .time_ms = time_ms},
                     DescribeMemoryHistory(record)),
        mutation);
  }
  memory_change_times_ms_.erase(id);
  inherited_ids_.erase(id);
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

void RequestLog::RenewQueuedRequest(const RequestIdentity& identity) {
  Mutation mutation;
  if (const auto deadline = results_.Find(MakeQueueDeadlineKey(identity.key)))
    results_.Add(*deadline, mutation);
  const std::string key = MakePendingKey(identity.key);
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

bool RequestLog::HasReceived(const std::string& key) const {
  const std::optional<proto::RequestResult> result = results_.Find(key);
  return result ? !IsTombstone(*result) : in_progress_.contains(key);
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

void RequestLog::StoreResponse(const RequestIdentity& identity,
                               const proto::LedgerResponse& response, Mutation& mutation) {
  results_.Add(EncodeResult(identity, response), mutation);
  const proto::Evictions& evictions = response.change().evictions();
  if (evictions.key_hashes_size() > kMaxStoredEvictedKeys) {
    evictions_.Add(identity.key, evictions, mutation);
  }
}

proto::LedgerResponse RequestLog::RestoreResponse(const proto::RequestResult& result) const {
  proto::LedgerResponse response = DecodeResult(result);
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

std::function<void()> RequestLog::MakeResponder(Handles handles, proto::LedgerResponse response) {
  return [this, handles = std::move(handles), response = std::move(response)]() mutable {
    for (const RequestHandle handle : handles) {
      proto::LedgerResponse answer;
      if (handle == handles.back()) {
        answer.Swap(&response);
      } else {
        answer = response;
      }
      if (answer.status_code() == 0) {
        barrier_.Respond(handle, std::move(answer));
      } else {
        context_.Respond(handle, std::move(answer));
      }
    }
  };
}

bool RequestLog::MayHaveDroppedResult(const RequestIdentity& identity) const {
  return identity.time_ms != 0 &&
         identity.time_ms <= std::max(results_.GetMaxDroppedTimeMs(), GetMaxLostTimeMs());
}

int64_t RequestLog::GetMaxLostTimeMs() const {
  const std::optional<proto::RequestResult> entry = results_.Find(kLostResultsKey);
  return entry ? entry->request_time_ms() : 0;
}

}  // namespace capsule::allocator
