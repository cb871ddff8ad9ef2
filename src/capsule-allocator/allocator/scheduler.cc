#include "allocator/scheduler.h"

#include <utility>

#include "allocator/validation.h"
#include "allocator_limits/limits.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

Duration GetQueueTimeout(const proto::CellRequest& request) {
  return std::chrono::milliseconds(request.has_create() ? request.create().queue_timeout_ms()
                                                        : request.resize().queue_timeout_ms());
}

}  // namespace

Scheduler::Scheduler(Context& context, Ledger& ledger, CellState& state, RequestLog& requests)
    : context_(context),
      state_(state),
      requests_(requests),
      handler_(context, state, requests),
      merger_(ledger, state, requests, handler_) {}

void Scheduler::Submit(RequestIdentity identity, proto::CellRequest request) {
  const std::string key = identity.key;
  Entry& entry = entries_[key];
  const RecordPointer resized = state_.allocations().Find(identity.allocation_id);
  entry.tenant_id = (resized ? resized->tenant() : request.tenant()).id();
  entry.queue_deadline = context_.now + GetQueueTimeout(request);
  entry.change = {.identity = std::move(identity), .request = std::move(request)};
  Attempt(key);
}

absl::Status Scheduler::Cancel(const proto::CellRequest& request) {
  const std::string& request_id = request.cancel().request_id();
  CAPSULE_RETURN_IF_ERROR(ValidateRequestId(request_id));
  std::string key = MakeRequestKey(request.is_operator(), request, request_id);
  // An operator may also cancel what the tenant sent itself.
  if (const std::string tenant_key = MakeRequestKey(false, request, request_id);
      requests_.IsInProgress(tenant_key) || requests_.FindResult(tenant_key)) {
    key = tenant_key;
  }
  const absl::Status cancellation = absl::CancelledError("the request was cancelled");
  std::optional<proto::CellResponse> result;
  if (const auto stored = requests_.FindResult(key)) result = DecodeResult(*stored);
  if (entries_.contains(key)) {
    Remove(key, cancellation);
  } else if (!result && !requests_.IsInProgress(key)) {
    // The request may still be on its way.
    return requests_.FailInAdvance({.key = key, .time_ms = request.request_time_ms()},
                                   cancellation);
  } else if (!result || result->status_code() == 0) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "request '{}' has already been granted and cannot be cancelled", request_id);
  } else if (result->status_code() != cancellation.raw_code()) {
    // A later attempt may still be cancelled.
    const auto code = static_cast<absl::StatusCode>(result->status_code());
    const bool may_continue =
        result->has_fallback() && (code == absl::StatusCode::kResourceExhausted ||
                                   code == absl::StatusCode::kFailedPrecondition);
    return MakeError(
        may_continue ? absl::StatusCode::kResourceExhausted : absl::StatusCode::kFailedPrecondition,
        "request '{}' has already failed: {}", request_id, result->status_message());
  }
  return absl::OkStatus();
}

void Scheduler::Resume(AllocationId id) {
  state_.RemoveReservation(id);
  merger_.FinishMergedResizes(id);
  auto node = waiting_keys_.extract(id);
  if (!node) return;
  for (const Priority priority : {kOtherAllocation, kOperator, kOwner}) {
    ResumeKeys(id, priority, node.mapped()[priority]);
  }
}

void Scheduler::ResumeKeys(AllocationId id, Priority priority, std::vector<std::string>& keys) {
  for (auto next = keys.begin(); next != keys.end(); ++next) {
    const RecordPointer record = state_.allocations().Find(id);
    if (priority != kOtherAllocation &&
        ((record && IsBusy(*record)) || blocked_keys_.contains(id))) {
      std::vector<std::string>& waiting = waiting_keys_[id][priority];
      waiting.insert(waiting.end(), std::move_iterator(next), std::move_iterator(keys.end()));
      return;
    }
    std::advance(next, MergeResizes(id, {next, keys.end()}));
    if (entries_.contains(*next)) Attempt(*next);
  }
}

size_t Scheduler::MergeResizes(AllocationId id, std::span<const std::string> keys) {
  std::vector<PendingChange*> changes;
  for (const std::string& key : keys.first(std::min(keys.size(), kMaxMergedChangeCount))) {
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) break;
    PendingChange& change = entry->second.change;
    if (!change.request.has_resize() || change.identity.allocation_id != id) break;
    changes.push_back(&change);
  }
  const size_t merged_count = merger_.MergeResizes(changes);
  for (const std::string& key : keys.first(merged_count)) Remove(key, absl::OkStatus());
  return merged_count;
}

void Scheduler::ServeQueue() {
  if (std::exchange(served_release_count_, state_.release_count()) != state_.release_count()) {
    queue_.StartRound();
  }
  while (attempts_since_tick_ < kMaxQueueAttemptsPerTick) {
    const std::optional<std::string> key = queue_.TakeTurn();
    if (!key) return;
    ++attempts_since_tick_;
    Attempt(*key);
  }
}

void Scheduler::Tick() {
  attempts_since_tick_ = 0;
  while (!retry_times_.empty() && retry_times_.begin()->first <= context_.now) {
    const std::string key = retry_times_.extract(retry_times_.begin()).value().second;
    const auto entry = entries_.find(key);
    if (entry == entries_.end() || !entry->second.timed_blocker_id) continue;
    std::erase(waiting_keys_[*entry->second.timed_blocker_id][kOtherAllocation], key);
    Attempt(key);
  }
  while (!deadlines_.empty() && deadlines_.begin()->first <= context_.now) {
    const std::string key = deadlines_.begin()->second;
    Remove(key, MakeError(absl::StatusCode::kResourceExhausted, "the queue timeout expired: {}",
                          entries_.at(key).shortage));
  }
}

void Scheduler::Attempt(const std::string& key) {
  Entry& entry = entries_.at(key);
  entry.timed_blocker_id.reset();
  const AllocationId id = entry.change.identity.allocation_id;
  if (const auto blocked = blocked_keys_.find(id);
      blocked != blocked_keys_.end() && blocked->second != key) {
    return AddWaiter(key, entry, id);
  }
  const AttemptResult result = handler_.Attempt(entry.change);
  if (result.retry_time) {
    entry.timed_blocker_id = result.blocker_id;
    retry_times_.emplace(*result.retry_time, key);
  }
  if (result.blocker_id) {
    AddWaiter(key, entry, *result.blocker_id);
  } else if (result.is_out_of_memory && context_.now < entry.queue_deadline) {
    entry.shortage = GetMessage(result.status);
    Enqueue(key, entry);
    UnblockAllocation(id, key);
  } else {
    Remove(key, result.status);
  }
}

void Scheduler::AddWaiter(const std::string& key, Entry& entry, AllocationId blocker_id) {
  const AllocationId id = entry.change.identity.allocation_id;
  Priority priority = entry.change.request.is_operator() ? kOperator : kOwner;
  if (id != blocker_id) priority = kOtherAllocation;
  std::vector<std::string>& keys = waiting_keys_[blocker_id][priority];
  if (keys.size() >= kMaxWaitersPerAllocation) {
    return Remove(key,
                  MakeError(absl::StatusCode::kResourceExhausted,
                            "{} requests already wait for allocation {:016x}; send fewer at once",
                            keys.size(), blocker_id));
  }
  Dequeue(key, entry);
  // A blocked request whose own allocation has become busy is older than that one's waiters.
  const bool was_blocked = UnmarkBlocked(id, key);
  keys.insert(was_blocked && priority != kOtherAllocation ? keys.begin() : keys.end(), key);
  if (priority == kOtherAllocation && !entry.change.request.has_create()) blocked_keys_[id] = key;
}

bool Scheduler::UnmarkBlocked(AllocationId id, const std::string& key) {
  const auto blocked = blocked_keys_.find(id);
  if (blocked == blocked_keys_.end() || blocked->second != key) return false;
  blocked_keys_.erase(blocked);
  return true;
}

void Scheduler::UnblockAllocation(AllocationId id, const std::string& key) {
  if (!UnmarkBlocked(id, key)) return;
  // Otherwise the end of the change in progress resumes them.
  if (const RecordPointer record = state_.allocations().Find(id); !record || !IsBusy(*record)) {
    Resume(id);
  }
}

void Scheduler::Enqueue(const std::string& key, Entry& entry) {
  if (entry.is_queued) return;
  if (!queue_.Push(entry.tenant_id, key)) {
    Remove(key, MakeError(absl::StatusCode::kResourceExhausted,
                          "the admission queue is full ({} requests for a tenant, {} in all): {}",
                          kMaxTenantAdmissionQueueSize, kMaxAdmissionQueueSize, entry.shortage));
    return;
  }
  entry.is_queued = true;
  deadlines_.emplace(entry.queue_deadline, key);
}

void Scheduler::Dequeue(const std::string& key, Entry& entry) {
  if (!std::exchange(entry.is_queued, false)) return;
  queue_.Remove(entry.tenant_id, key);
  deadlines_.erase({entry.queue_deadline, key});
}

void Scheduler::Remove(const std::string& key, const absl::Status& status) {
  Dequeue(key, entries_.at(key));
  if (!status.ok()) requests_.Fail(key, status);
  const AllocationId id = entries_.at(key).change.identity.allocation_id;
  entries_.erase(key);
  UnblockAllocation(id, key);
}

}  // namespace capsule::allocator
