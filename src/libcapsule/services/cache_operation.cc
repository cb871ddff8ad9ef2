// Runs CacheSteps on a channel.
#include <thread>

#include "base/check.h"
#include "base/status.h"
#include "capsule/services/cache.h"
#include "client/epoch_limit.h"
#include "client/job_driver.h"
#include "services/cache_job.h"
#include "services/cache_steps.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// `channel` has no other capsule.
void RunAsJob(CacheOperation& operation, AllocationId allocation_id, uint32_t epoch,
              Channel& channel) {
  CacheJob job(
      allocation_id, epoch, 1, [&](size_t) { return std::move(operation); },
      [&](size_t, CacheOperation finished, Outcome) {
        operation = std::move(finished);
        return absl::OkStatus();
      });
  const absl::Status status = client::JobDriver(channel).Run(job, [] {});
  CAPSULE_CHECK(status.ok(), "the job failed before its operation ended: {}", status.ToString());
}

}  // namespace

CacheOperation::CacheOperation(Allocation allocation, std::unique_ptr<CacheSteps> steps)
    : allocation_(std::move(allocation)),
      epoch_(allocation_.GetEpoch()),
      steps_(std::move(steps)) {}
CacheOperation::CacheOperation(CacheOperation&&) noexcept = default;
CacheOperation& CacheOperation::operator=(CacheOperation&&) noexcept = default;
CacheOperation::~CacheOperation() = default;

uint32_t CacheOperation::GetCapsuleCount() const { return steps_->capsule_count(); }

absl::Status CacheOperation::SubmitCapsule(Channel& channel, uint32_t index, uint64_t tag) const {
  CAPSULE_CHECK(index < GetCapsuleCount(), "index is {}, but the step has {} capsules", index,
                GetCapsuleCount());
  const client::EpochLimit limit(channel, epoch_);
  if (steps_->MakeCapsule(index, channel.GetTimeout()).Submit(channel, allocation_, tag))
    return absl::OkStatus();
  return MakeChannelFullError();
}

bool CacheOperation::HandleCompletion(const Completion& completion) {
  CAPSULE_CHECK(GetCapsuleCount() > 0, "the operation with tag {:#x} has ended", completion.tag);
  return steps_->HandleCompletion(completion);
}

void CacheOperation::Run(Channel& channel) {
  const client::EpochLimit limit(channel, epoch_);
  client::ThrottleBackoff backoff;
  // Since the last capsule that was not throttled.
  Duration throttled_duration{};
  while (const uint32_t count = GetCapsuleCount()) {
    // Poll would also return the completions of the caller's own capsules.
    if (count > 1 && channel.GetPendingCount() == 0) {
      return RunAsJob(*this, allocation_.GetId(), epoch_, channel);
    }
    for (uint32_t index = 0; index < count;) {
      const Completion completion =
          steps_->MakeCapsule(index, channel.GetTimeout()).Call(channel, allocation_);
      const bool is_throttled = steps_->IsThrottled(completion);
      backoff.RecordCompletion(is_throttled);
      if (is_throttled && throttled_duration < channel.GetTimeout()) {
        const Duration delay = backoff.EndRound(Clock::now());
        std::this_thread::sleep_for(delay);
        throttled_duration += delay;
        continue;
      }
      if (!is_throttled) throttled_duration = {};
      // A failure decides the step, and each further capsule could wait for another timeout.
      const uint32_t end_index = completion.IsOk() || is_throttled ? index + 1 : count;
      for (; index < end_index; ++index) HandleCompletion(completion);
    }
  }
}

absl::StatusOr<CacheRead> CacheOperation::GetResult() const {
  CAPSULE_CHECK(GetCapsuleCount() == 0, "the operation has {} capsules left", GetCapsuleCount());
  return steps_->result();
}

absl::StatusOr<client::Step> CacheJob::StartOperation(size_t index) {
  CAPSULE_ASSIGN_OR_RETURN(CacheOperation operation, prepare_(index));
  return GetStep(operations_.emplace(index, std::move(operation)).first->second);
}

absl::Status CacheJob::SubmitCapsule(Channel& channel, size_t index, uint32_t capsule_index,
                                     uint64_t tag) {
  return operations_.at(index).SubmitCapsule(channel, capsule_index, tag);
}

absl::StatusOr<client::Step> CacheJob::HandleCompletion(const Completion& completion) {
  const auto entry = operations_.find(completion.tag);
  entry->second.HandleCompletion(completion);
  const client::Step step = GetStep(entry->second);
  if (step.capsule_count > 0) return step;
  CAPSULE_RETURN_IF_ERROR(
      finish_(completion.tag, std::move(operations_.extract(entry).mapped()), completion.outcome));
  return step;
}

bool CacheJob::IsThrottled(size_t index, const Completion& completion) const {
  return operations_.at(index).steps_->IsThrottled(completion);
}

client::Transfer CacheJob::GetTransfer(const CacheOperation& operation) {
  return operation.steps_->GetTransfer();
}

client::Step CacheJob::GetStep(const CacheOperation& operation) {
  return {operation.GetCapsuleCount(),
          operation.steps_->IsTransferring() ? GetTransfer(operation) : client::Transfer::kNone};
}

}  // namespace capsule::services
