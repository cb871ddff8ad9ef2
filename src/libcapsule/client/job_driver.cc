#include "client/job_driver.h"

#include "client/epoch_limit.h"

namespace capsule::client {
namespace {

// Bounds a wait of Run. A longer interval between two calls is a pause of the process.
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(50);
// For a capsule that waits for the channel or for other transfers.
constexpr Duration kResubmitInterval = std::chrono::milliseconds(1);
// The parts in flight for one allocation and direction. A value of 64 KiB or more has 64 of them.
constexpr uint32_t kMaxTransferWeight = 256;
constexpr uint32_t kMaxThrottledTransferWeight = 64;
// Before the higher limit applies again.
constexpr Duration kMinUnthrottledDuration = std::chrono::milliseconds(100);
// An upload holds its value while it waits. A download holds none, and its limit stops small reads
// too.
constexpr size_t kMaxWaitingUploadCount = 256;
constexpr size_t kMaxWaitingDownloadCount = 65'536;
// Up to this many queues are kept without a job, which saves their allocation.
constexpr size_t kMaxIdleQueueCount = 8;
constexpr int kCapsuleIndexShift = 32;

template <typename Entry>
uint32_t AddEntry(std::vector<Entry>& entries, std::vector<uint32_t>& free_slots, Entry entry) {
  if (free_slots.empty()) {
    entries.push_back(std::move(entry));
    return entries.size() - 1;
  }
  const uint32_t slot = free_slots.back();
  free_slots.pop_back();
  entries[slot] = std::move(entry);
  return slot;
}

}  // namespace

bool JobDriver::Queue::WasThrottledRecently(TimePoint now) const {
  return now <= resume_time + kMinUnthrottledDuration;
}

void JobDriver::Start(Job& job, uint64_t tag, std::function<bool()> is_cancelled) {
  new_jobs_.push_back({.job = &job,
                       .tag = tag,
                       .is_cancelled = std::move(is_cancelled),
                       .window = BatchWindow(channel_.GetTimeout())});
}

void JobDriver::Advance(TimePoint now) {
  UpdateClock(now);
  // NOLINTNEXTLINE(modernize-loop-convert): a job may append to the vector.
  for (size_t index = 0; index < new_jobs_.size(); ++index) AddJob(std::move(new_jobs_[index]));
  new_jobs_.clear();
  if (queues_.size() > kMaxIdleQueueCount) {
    absl::erase_if(queues_, [](const auto& entry) { return entry.second.job_count == 0; });
  }
  next_advance_time_ = TimePoint::max();
  for (auto& [allocation_id, queue] : queues_) {
    if (queue.job_count == 0) continue;
    // While the directions share a limit, they take turns.
    const size_t first_index = queue.last_transfer == Transfer::kUpload ? 1 : 0;
    StartTransfers(queue, queue.transfers.at(first_index), now);
    StartTransfers(queue, queue.transfers.at(1 - first_index), now);
    if (now < queue.resume_time) {
      next_advance_time_ = std::min(next_advance_time_, queue.resume_time);
      continue;
    }
    queue.is_channel_full =
        !SubmitCapsules(queue.throttled, now) || !SubmitCapsules(queue.unsent, now);
    const auto is_waiting = [](const TransferQueue& entry) { return !entry.waiting_slots.empty(); };
    if (queue.is_channel_full || std::ranges::any_of(queue.transfers, is_waiting)) {
      next_advance_time_ = std::min(next_advance_time_, now + kResubmitInterval);
    }
  }
}

void JobDriver::HandleCompletion(const Completion& completion, TimePoint now) {
  UpdateClock(now);
  const CapsuleId id = {static_cast<uint32_t>(completion.tag),
                        static_cast<uint32_t>((completion.tag & ~kTagBit) >> kCapsuleIndexShift)};
  const Operation& operation = operations_[id.operation_slot];
  JobState& state = jobs_[operation.job_slot];
  Queue& queue = *state.queue;
  const bool is_throttled = state.job->IsThrottled(operation.index, completion);
  queue.backoff.RecordCompletion(is_throttled);
  if (is_throttled && !HasTimedOut(operation)) {
    if (now >= queue.resume_time) queue.resume_time = now + queue.backoff.EndRound(now);
    if (queue.backoff.IsAtMaxDelay()) queue.allows_parallel_transfers = false;
    return queue.throttled.push_back(id);
  }
  if (completion.outcome <= Outcome::kFaulted) RecordReply(operation, now);
  if (operation.step.transfer == Transfer::kNone) {
    state.window.RecordCompletion(completion.outcome, operation.submit_time, now);
    if (operation.IsUploaded()) RecordStoreOutcome(operation, completion.outcome, now);
  } else if (operation.remaining_count == 1 && !queue.WasThrottledRecently(now)) {
    queue.allows_parallel_transfers = true;
  }
  EndCapsule(id.operation_slot, &completion);
}

void JobDriver::RecordReply(const Operation& operation, TimePoint now) {
  JobState& state = jobs_[operation.job_slot];
  Queue& queue = *state.queue;
  state.reply_time = running_time_;
  if (queue.is_channel_full || queue.WasThrottledRecently(now)) {
    // All capsules of the allocation then take turns.
    for (TransferQueue& transfers : queue.transfers) transfers.reply_time = running_time_;
  } else if (operation.transfer != Transfer::kNone) {
    queue.GetTransfers(operation.transfer).reply_time = running_time_;
  }
}

void JobDriver::RecordStoreOutcome(const Operation& operation, Outcome outcome, TimePoint now) {
  Queue& queue = *jobs_[operation.job_slot].queue;
  if (outcome == Outcome::kEndpointReplied) {
    queue.upload_window.RecordLatency(now - operation.submit_time, channel_.GetTimeout());
    queue.has_store_timeout = false;
  } else if (outcome == Outcome::kTimeout && !std::exchange(queue.has_store_timeout, true)) {
    // The store may hang only for these keys, so the next uploads get their turn, but only once.
    queue.GetTransfers(Transfer::kUpload).reply_time = running_time_;
  }
}

std::optional<JobDriver::JobResult> JobDriver::TakeResult() {
  if (results_.empty()) return std::nullopt;
  JobResult result = std::move(results_.front());
  results_.pop_front();
  return result;
}

std::optional<TimePoint> JobDriver::GetNextDeadline() const {
  const TimePoint deadline =
      std::min(channel_.GetNextDeadline().value_or(TimePoint::max()),
               new_jobs_.empty() && results_.empty() ? next_advance_time_ : TimePoint());
  return deadline == TimePoint::max() ? std::nullopt : std::optional(deadline);
}

bool JobDriver::HasBacklog(AllocationId allocation_id, Transfer transfer) const {
  const auto entry = queues_.find(allocation_id);
  if (entry == queues_.end() || entry->second.job_count == 0) return false;
  const Queue& queue = entry->second;
  return queue.is_channel_full ||
         (transfer != Transfer::kNone &&
          queue.transfers.at(static_cast<size_t>(transfer)).waiting_slots.size() >=
              (transfer == Transfer::kUpload ? kMaxWaitingUploadCount : kMaxWaitingDownloadCount));
}

absl::Status JobDriver::Run(Job& job, absl::FunctionRef<void()> check_interrupt) {
  Start(job, 0);
  TimePoint now = Clock::now();
  for (TimePoint check_time = now + kMaxPollInterval;;) {
    Advance(now);
    if (std::optional<JobResult> result = TakeResult()) return std::move(result->status);
    const auto completions = channel_.Poll(std::min(next_advance_time_, check_time) - now);
    now = Clock::now();
    for (const Completion& completion : completions) HandleCompletion(completion, now);
    if (now >= check_time) {
      check_interrupt();
      now = Clock::now();
      check_time = now + kMaxPollInterval;
    }
  }
}

void JobDriver::UpdateClock(TimePoint now) {
  running_time_ += std::min(now - std::exchange(clock_update_time_, now), kMaxPollInterval);
}

void JobDriver::AddJob(JobState state) {
  Queue& queue = queues_[state.job->allocation_id()];
  if (queue.job_count++ == 0) {
    queue.backoff = {};
    queue.max_uploaded_weight = 0;
    queue.upload_window = {};
    queue.has_store_timeout = false;
    queue.resume_time = {};
    queue.allows_parallel_transfers = false;
  }
  state.queue = &queue;
  state.reply_time = running_time_;
  StartOperations(AddEntry(jobs_, free_job_slots_, std::move(state)));
}

void JobDriver::StartOperations(uint32_t job_slot) {
  JobState& state = jobs_[job_slot];
  while (state.status.ok() && state.started_count < state.job->operation_count() &&
         state.active_count < state.window.size()) {
    const size_t index = state.started_count++;
    const absl::StatusOr<Step> step = state.job->StartOperation(index);
    if (!step.ok()) {
      state.status = step.status();
      break;
    }
    ++state.active_count;
    QueueStep(AddEntry(operations_, free_operation_slots_, {.job_slot = job_slot, .index = index}),
              *step);
  }
  if (state.active_count > 0) return;
  --state.queue->job_count;
  results_.push_back({state.tag, std::move(state.status)});
  state.is_cancelled = nullptr;
  free_job_slots_.push_back(job_slot);
}

void JobDriver::QueueStep(uint32_t slot, Step step) {
  Operation& operation = operations_[slot];
  JobState& state = jobs_[operation.job_slot];
  Queue& queue = *state.queue;
  TransferQueue& uploads = queue.GetTransfers(Transfer::kUpload);
  if (operation.IsUploaded()) uploads.uploaded_weight -= operation.transfer_weight;
  operation.step = step;
  if (operation.IsUploaded()) {
    uploads.uploaded_weight += operation.transfer_weight;
    queue.max_uploaded_weight = std::max(queue.max_uploaded_weight, uploads.uploaded_weight);
  }
  operation.remaining_count = step.capsule_count;
  if (step.transfer == Transfer::kNone || operation.transfer_weight > 0) return QueueCapsules(slot);
  operation.transfer = step.transfer;
  const uint32_t uploaded_weight =
      step.transfer == Transfer::kUpload ? queue.max_uploaded_weight : 0;
  // Each operation that waits holds its value in memory, here or at the endpoint.
  state.window.LimitSize((kMaxTransferWeight + std::max(kMaxTransferWeight, uploaded_weight)) /
                         step.capsule_count);
  queue.GetTransfers(step.transfer).waiting_slots.push_back(slot);
}

void JobDriver::QueueCapsules(uint32_t slot) {
  const Operation& operation = operations_[slot];
  Queue& queue = *jobs_[operation.job_slot].queue;
  for (uint32_t index = 0; index < operation.step.capsule_count; ++index) {
    queue.unsent.push_back({slot, index});
  }
}

bool JobDriver::HasRoomForTransfer(Queue& queue, const Operation& operation, TimePoint now) {
  const TransferQueue& transfers = queue.GetTransfers(operation.transfer);
  uint32_t used_weight = transfers.weight;
  if (!queue.allows_parallel_transfers && queue.WasThrottledRecently(now)) {
    // At a low rate, the parts of the other direction could delay a transfer until it expires.
    used_weight = queue.transfers[0].weight + queue.transfers[1].weight;
  } else if (transfers.operation_count < queue.upload_window.size()) {
    used_weight -= transfers.uploaded_weight;
  }
  const uint32_t max_weight =
      queue.allows_parallel_transfers ? kMaxTransferWeight : kMaxThrottledTransferWeight;
  return used_weight == 0 || used_weight + operation.step.capsule_count <= max_weight;
}

void JobDriver::StartTransfers(Queue& queue, TransferQueue& transfers, TimePoint now) {
  while (!transfers.waiting_slots.empty()) {
    const uint32_t slot = transfers.waiting_slots.front();
    Operation& operation = operations_[slot];
    const uint32_t weight = operation.step.capsule_count;
    const bool awaits_store_outcome = transfers.uploaded_weight > 0 && !queue.has_store_timeout;
    if (HasRoomForTransfer(queue, operation, now)) {
      transfers.waiting_slots.pop_front();
      transfers.weight += weight;
      ++transfers.operation_count;
      queue.last_transfer = operation.transfer;
      operation.transfer_weight = weight;
      QueueCapsules(slot);
    } else if (HasFailed(jobs_[operation.job_slot]) ||
               (HasTimedOut(operation) && !awaits_store_outcome)) {
      transfers.waiting_slots.pop_front();
      const Completion completion = {.outcome = Outcome::kUnavailable};
      for (uint32_t count = 0; count < weight; ++count) EndCapsule(slot, &completion);
    } else {
      return;
    }
  }
}

bool JobDriver::SubmitCapsules(std::deque<CapsuleId>& capsules, TimePoint now) {
  while (!capsules.empty()) {
    const CapsuleId id = capsules.front();
    Operation& operation = operations_[id.operation_slot];
    JobState& state = jobs_[operation.job_slot];
    if (HasFailed(state)) {
      capsules.pop_front();
      EndCapsule(id.operation_slot, nullptr);
      continue;
    }
    const EpochLimit limit(channel_, state.job->epoch());
    const uint64_t tag =
        kTagBit | uint64_t{id.capsule_index} << kCapsuleIndexShift | id.operation_slot;
    absl::Status status =
        state.job->SubmitCapsule(channel_, operation.index, id.capsule_index, tag);
    const bool is_full = absl::IsResourceExhausted(status);
    if (is_full && !HasTimedOut(operation)) return false;
    capsules.pop_front();
    operation.submit_time = now;
    if (status.ok()) continue;
    if (!is_full) state.status = std::move(status);
    const Completion completion = {.outcome = Outcome::kUnavailable};
    EndCapsule(id.operation_slot, &completion);
  }
  return true;
}

void JobDriver::EndCapsule(uint32_t slot, const Completion* completion) {
  Operation& operation = operations_[slot];
  JobState& state = jobs_[operation.job_slot];
  const bool ends_step = --operation.remaining_count == 0;
  if (completion != nullptr && state.status.ok()) {
    Completion indexed_completion = *completion;
    indexed_completion.tag = operation.index;
    const absl::StatusOr<Step> step = state.job->HandleCompletion(indexed_completion);
    if (!ends_step) return;
    if (step.ok() && step->capsule_count > 0) return QueueStep(slot, *step);
    state.status = step.status();
  }
  if (ends_step) EndOperation(slot);
}

void JobDriver::EndOperation(uint32_t slot) {
  const Operation& operation = operations_[slot];
  const uint32_t job_slot = operation.job_slot;
  if (operation.transfer_weight > 0) {
    TransferQueue& transfers = jobs_[job_slot].queue->GetTransfers(operation.transfer);
    transfers.weight -= operation.transfer_weight;
    if (operation.IsUploaded()) transfers.uploaded_weight -= operation.transfer_weight;
    --transfers.operation_count;
  }
  --jobs_[job_slot].active_count;
  free_operation_slots_.push_back(slot);
  StartOperations(job_slot);
}

bool JobDriver::HasTimedOut(const Operation& operation) const {
  const JobState& state = jobs_[operation.job_slot];
  // Large values take turns, so the replies to the others are progress too.
  const Duration reply_time =
      operation.transfer == Transfer::kNone
          ? state.reply_time
          : std::max(state.reply_time, state.queue->GetTransfers(operation.transfer).reply_time);
  return running_time_ - reply_time >= channel_.GetTimeout();
}

bool JobDriver::HasFailed(JobState& state) {
  if (state.status.ok() && state.is_cancelled && state.is_cancelled()) {
    state.status = absl::CancelledError("the call was cancelled");
  }
  return !state.status.ok();
}

}  // namespace capsule::client
