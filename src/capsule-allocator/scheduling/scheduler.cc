#include "scheduling/scheduler.h"

#include <utility>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "ledger/validation.h"

namespace capsule::allocator {
namespace {

// A lower bound of the free words that the valid create or resize `change` needs on one switch.
uint64_t CountMinNeededWords(const LedgerState& state, const PendingChange& change) {
  if (change.request.has_create())
    return CountGrantedWords(change.request.create().spec().tables());
  const RecordPointer record = state.allocations().Find(change.identity.allocation_id);
  const Tables& tables = record->spec().tables();
  const uint64_t target_count =
      CountGrantedWords(ReplaceRowCounts(tables, change.request.resize().row_counts()));
  return target_count - std::min(target_count, CountGrantedWords(tables));
}

}  // namespace

Duration GetQueueTimeout(const proto::LedgerRequest& request) {
  return std::chrono::milliseconds(request.has_create() ? request.create().queue_timeout_ms()
                                                        : request.resize().queue_timeout_ms());
}

Scheduler::Scheduler(Context& context, Ledger& ledger, LedgerState& state, RequestLog& requests)
    : context_(context),
      state_(state),
      requests_(requests),
      handler_(context, ledger, state, requests),
      merger_(ledger, state, requests, handler_) {}

void Scheduler::Submit(RequestIdentity identity, proto::LedgerRequest request) {
  const std::string key = identity.key;
  Entry& entry = entries_[key];
  const RecordPointer resized = state_.allocations().Find(identity.allocation_id);
  entry.tenant_id = (resized ? resized->tenant() : request.tenant()).id();
  entry.queue_deadline = context_.now + GetQueueTimeout(request);
  std::list<std::string>& keys = allocation_keys_[identity.allocation_id];
  entry.position = keys.insert(keys.end(), key);
  entry.change = {.identity = std::move(identity), .request = std::move(request)};
  committed_plans().Resume(entry.change);
  const std::optional<TimePoint> first_deadline = requests_.FindQueueDeadline(key);
  if (first_deadline) {
    if (*first_deadline <= context_.now && !entry.change.commitment) {
      return Remove(key, absl::ResourceExhaustedError("the queue timeout expired"));
    }
    entry.queue_deadline = std::min(entry.queue_deadline, *first_deadline);
  }
  Attempt(key);
}

proto::LedgerResponse Scheduler::Cancel(const proto::LedgerRequest& request) {
  const std::string& request_id = request.cancel().request_id();
  if (const absl::Status status = ValidateRequestId(request_id); !status.ok()) {
    return MakeResponse(status);
  }
  const std::string key = MakeRequestKey(request, request_id);
  const absl::Status cancellation = absl::CancelledError("the request was cancelled");
  if (AwaitsShrinks(key)) {
    return MakeResponse(MakeError(
        absl::StatusCode::kUnavailable,
        "elastic allocations are shrinking for request '{}', which is about to be granted; retry",
        request_id));
  }
  if (entries_.contains(key)) Remove(key, cancellation);
  const RequestIdentity* running = requests_.FindInProgress(key);
  const std::optional<proto::RequestResult> stored = requests_.FindResult(key);
  // An earlier leader may have queued it.
  const bool was_queued = requests_.FindQueueDeadline(key).has_value();
  if (running == nullptr && !stored) {
    // The request may still be on its way.
    proto::LedgerResponse tombstone = MakeResponse(cancellation);
    if (request.has_refusal()) *tombstone.mutable_refusal() = request.refusal();
    proto::LedgerResponse response = MakeResponse(
        requests_.FailInAdvance({.key = key, .time_ms = request.request_time_ms()}, tombstone));
    response.set_knows_request(was_queued);
    return response;
  }
  const proto::LedgerResponse result = stored ? DecodeResult(*stored) : proto::LedgerResponse();
  absl::Status status;
  if (result.status_code() == 0) {
    status = MakeError(absl::StatusCode::kFailedPrecondition,
                       "request '{}' has already been granted and cannot be cancelled", request_id);
  } else if (result.status_code() != cancellation.raw_code()) {
    status = MakeError(absl::StatusCode::kFailedPrecondition, "request '{}' has already failed: {}",
                       request_id, result.status_message());
  }
  proto::LedgerResponse response = MakeResponse(status);
  response.set_knows_request(was_queued || !stored || !IsTombstone(*stored));
  return response;
}

bool Scheduler::AwaitsShrinks(const std::string& key) {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? committed_plans().IsSuspended(key)
                                 : entry->second.change.commitment != nullptr;
}

void Scheduler::Resume(AllocationId id) {
  if (!state_.allocations().Find(id)) FlushChanges(id);
  ResumeWaiters(id);
}

void Scheduler::ContinueResumes() {
  while (!interrupted_ids_.empty()) {
    if (slice_.IsOver()) return context_.work.RequestTurn();
    ResumeWaiters(TakeNextIds(interrupted_ids_, interrupted_cursor_, 1).front());
  }
}

void Scheduler::ResumeWaiters(AllocationId id) {
  interrupted_ids_.erase(id);
  auto node = waiting_keys_.extract(id);
  if (!node) return;
  for (const Priority priority : {kOtherAllocation, kOperator, kOwner}) {
    ResumeKeys(id, priority, node.mapped()[priority]);
  }
}

void Scheduler::FlushChanges(AllocationId id) {
  blocked_keys_.erase(id);
  const auto found = allocation_keys_.find(id);
  if (found == allocation_keys_.end()) return;
  for (const std::string& key : std::list(found->second)) Attempt(key);
}

void Scheduler::ResumeKeys(AllocationId id, Priority priority, std::vector<std::string>& keys) {
  for (auto next = keys.begin(); next != keys.end(); ++next) {
    state_.RecordLoss(id);
    const RecordPointer record = state_.allocations().Find(id);
    const bool is_blocked =
        priority != kOtherAllocation &&
        ((record && IsBusy(*record)) || blocked_keys_.contains(id) || held_ids_.contains(id));
    // The first is never left, because the room that the allocation has vacated may be for it.
    if (!is_blocked && next != keys.begin() && slice_.IsOver()) {
      interrupted_ids_.insert(id);
      context_.work.RequestTurn();
    }
    if (is_blocked || interrupted_ids_.contains(id)) {
      std::vector<std::string>& waiting = waiting_keys_[id][priority];
      waiting.insert(waiting.end(), std::move_iterator(next), std::move_iterator(keys.end()));
      return;
    }
    std::advance(next, MergeResizes(id, {next, keys.end()}));
    if (entries_.contains(*next)) Attempt(*next);
  }
}

size_t Scheduler::MergeResizes(AllocationId id, std::span<const std::string> keys) {
  if (FindShardSetAwaitingDeletion(id)) return 0;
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
    if (waiting_keys_.contains(kAnyReleaseId)) {
      interrupted_ids_.insert(kAnyReleaseId);
      context_.work.RequestTurn();
    }
  }
  ServeHeads(UINT64_MAX, slice_, attempts_since_tick_);
  // A long round takes many ticks, in which a new request would take the memory that these fit.
  ServeHeads(uint64_t{state_.memory().FindMaxFreeCount()} * kBlockWords, early_slice_,
             early_attempts_since_tick_);
}

void Scheduler::ServeHeads(uint64_t max_word_count, WorkSlice& slice, size_t& attempt_count) {
  while (attempt_count < kMaxQueueAttemptsPerTick && queue_.size() > 0 && !slice.IsOver()) {
    const std::optional<std::string> key = queue_.TakeTurn(max_word_count);
    if (!key) return;
    ++attempt_count;
    if (!entries_.at(*key).blocker_id) Attempt(*key);
  }
}

void Scheduler::Tick() {
  attempts_since_tick_ = 0;
  early_attempts_since_tick_ = 0;
  // A change must not start between the slices of a recovery.
  while (!state_.IsHalted() && !retry_times_.empty() &&
         retry_times_.begin()->first <= context_.now && !slice_.IsOver()) {
    const std::string key = retry_times_.extract(retry_times_.begin()).value().second;
    const auto entry = entries_.find(key);
    if (entry != entries_.end() && entry->second.has_retry_time) Attempt(key);
  }
  while (!deadlines_.empty() && deadlines_.begin()->first <= context_.now) {
    const std::string key = deadlines_.begin()->second;
    if (Entry& entry = entries_.at(key);
        entry.change.commitment ||
        (entry.blocker_id && context_.now < entry.change.replan_deadline)) {
      Dequeue(key, entry);
    } else {
      Remove(key, MakeError(absl::StatusCode::kResourceExhausted, "the queue timeout expired: {}",
                            entry.shortage));
    }
  }
  for (size_t count = 0; count < kMaxRenewalsPerTick && !renewal_times_.empty() &&
                         renewal_times_.begin()->first <= context_.now;
       ++count) {
    const std::string key = renewal_times_.extract(renewal_times_.begin()).value().second;
    Entry& entry = entries_.at(key);
    requests_.RenewQueuedRequest(entry.change.identity);
    ScheduleRenewal(key, entry);
  }
}

void Scheduler::RefuseWaitingChanges(absl::FunctionRef<absl::Status(const PendingChange&)> check) {
  RefuseChanges([](const Entry& entry) { return entry.blocker_id && !entry.is_queued; }, check);
}

void Scheduler::RefuseTenantChanges(uint32_t tenant_id,
                                    absl::FunctionRef<absl::Status(const PendingChange&)> check) {
  RefuseChanges([tenant_id](const Entry& entry) { return entry.tenant_id == tenant_id; }, check);
}

void Scheduler::RefuseChanges(absl::FunctionRef<bool(const Entry&)> is_selected,
                              absl::FunctionRef<absl::Status(const PendingChange&)> check) {
  // A change that blocks its allocation is last, because its end starts those behind it.
  std::set<std::pair<bool, std::string>> keys;
  for (const auto& [key, entry] : entries_) {
    if (!is_selected(entry) || entry.change.commitment) continue;
    keys.emplace(entry.blocker_id && entry.blocker_id != entry.change.identity.allocation_id, key);
  }
  for (const auto& [is_blocking, key] : keys) {
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) continue;
    if (const absl::Status status = check(entry->second.change); !status.ok()) Remove(key, status);
  }
}

std::optional<AllocationId> Scheduler::FindShardSetAwaitingDeletion(AllocationId id) const {
  const RecordPointer record = blocked_keys_.empty() ? nullptr : state_.allocations().Find(id);
  if (!record || record->spec().shard_index() == 0) return std::nullopt;
  const auto blocked = blocked_keys_.find(GetShardSetId(*record));
  if (blocked == blocked_keys_.end()) return std::nullopt;
  const auto entry = entries_.find(blocked->second);
  const bool is_deletion = entry != entries_.end() && entry->second.change.request.has_remove();
  return is_deletion ? std::optional(blocked->first) : std::nullopt;
}

void Scheduler::Attempt(const std::string& key) {
  Entry& entry = entries_.at(key);
  RemoveWaiter(key, entry);
  const AllocationId id = entry.change.identity.allocation_id;
  if (const auto blocked = blocked_keys_.find(id);
      (blocked != blocked_keys_.end() && blocked->second != key) || held_ids_.contains(id) ||
      (interrupted_ids_.contains(id) && state_.allocations().Find(id))) {
    return AddWaiter(key, entry, id);
  }
  if (const auto set_id = FindShardSetAwaitingDeletion(id)) return AddWaiter(key, entry, *set_id);
  context_.work.AddAttempt();
  state_.RecordLoss(id);
  entry.change.queue_time = std::max(entry.queue_deadline - context_.now, Duration::zero());
  entry.change.is_queue_head = queue_.IsHead(entry.tenant_id, key);
  const AttemptResult result = handler_.Attempt(entry.change);
  if (result.retry_time) {
    entry.has_retry_time = true;
    retry_times_.emplace(*result.retry_time, key);
  }
  if (result.is_out_of_memory && context_.now < entry.queue_deadline) {
    entry.shortage = GetMessage(result.status);
    if (!Enqueue(key, entry)) return;
    if (result.blocker_id) AddWaiter(key, entry, *result.blocker_id, /*blocks_allocation=*/false);
    UnblockAllocation(id, key);
  } else if (result.blocker_id) {
    AddWaiter(key, entry, *result.blocker_id);
  } else {
    Remove(key, result.status);
  }
}

void Scheduler::AddWaiter(const std::string& key, Entry& entry, AllocationId blocker_id,
                          bool blocks_allocation) {
  const AllocationId id = entry.change.identity.allocation_id;
  Priority priority = entry.change.request.is_operator() ? kOperator : kOwner;
  if (id != blocker_id) priority = kOtherAllocation;
  std::vector<std::string>& keys = waiting_keys_[blocker_id][priority];
  // A plan holds its room, so the memory bounds those that have one.
  if (keys.size() >= kMaxWaitersPerAllocation && !entry.change.plan) {
    if (priority == kOtherAllocation && context_.now < entry.queue_deadline) {
      entry.shortage = "no switch has room yet";
      if (Enqueue(key, entry)) UnblockAllocation(id, key);
      return;
    }
    return Remove(key,
                  MakeError(absl::StatusCode::kResourceExhausted,
                            "{} requests already wait for allocation {:016x}; send fewer at once",
                            keys.size(), blocker_id));
  }
  entry.blocker_id = blocker_id;
  if (!blocks_allocation) return keys.push_back(key);
  // A blocked request whose own allocation has become busy is older than that one's waiters.
  const bool was_blocked = UnmarkBlocked(id, key);
  keys.insert(was_blocked && priority != kOtherAllocation ? keys.begin() : keys.end(), key);
  if (priority == kOtherAllocation && !entry.change.request.has_create()) blocked_keys_[id] = key;
}

void Scheduler::RemoveWaiter(const std::string& key, Entry& entry) {
  entry.has_retry_time = false;
  const std::optional<AllocationId> blocker_id = std::exchange(entry.blocker_id, std::nullopt);
  const auto waiting = blocker_id ? waiting_keys_.find(*blocker_id) : waiting_keys_.end();
  if (waiting == waiting_keys_.end()) return;
  for (std::vector<std::string>& keys : waiting->second) std::erase(keys, key);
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

bool Scheduler::Enqueue(const std::string& key, Entry& entry) {
  if (entry.is_queued) return true;
  if (!queue_.Push(entry.tenant_id, key, CountMinNeededWords(state_, entry.change),
                   requests_.FindQueueDeadline(key).has_value())) {
    Remove(key, MakeError(absl::StatusCode::kResourceExhausted,
                          "the admission queue is full ({} requests for a tenant, {} in all): {}",
                          kMaxTenantAdmissionQueueSize, kMaxAdmissionQueueSize, entry.shortage));
    return false;
  }
  entry.is_queued = true;
  deadlines_.emplace(entry.queue_deadline, key);
  requests_.StoreQueueDeadline(entry.change.identity, entry.queue_deadline);
  ScheduleRenewal(key, entry);
  return true;
}

void Scheduler::ScheduleRenewal(const std::string& key, Entry& entry) {
  entry.renewal_time = context_.now + kQueueRenewalInterval;
  renewal_times_.emplace(entry.renewal_time, key);
}

void Scheduler::Dequeue(const std::string& key, Entry& entry) {
  if (!std::exchange(entry.is_queued, false)) return;
  queue_.Remove(entry.tenant_id, key);
  deadlines_.erase({entry.queue_deadline, key});
  renewal_times_.erase({entry.renewal_time, key});
}

void Scheduler::Remove(const std::string& key, const absl::Status& status) {
  Entry& entry = entries_.at(key);
  Dequeue(key, entry);
  RemoveWaiter(key, entry);
  if (!status.ok()) requests_.Fail(key, status);
  const AllocationId id = entry.change.identity.allocation_id;
  const auto keys = allocation_keys_.find(id);
  keys->second.erase(entry.position);
  if (keys->second.empty()) allocation_keys_.erase(keys);
  if (status.ok()) room_maker().RecordGrant(entry.change, entry.tenant_id);
  if (absl::IsUnavailable(status)) committed_plans().Suspend(entry.change);
  committed_plans().Erase(entry.change);
  entries_.erase(key);
  UnblockAllocation(id, key);
}

}  // namespace capsule::allocator
