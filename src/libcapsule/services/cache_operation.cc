// Runs CacheSteps on a channel.
#include "base/check.h"
#include "capsule/services/cache.h"
#include "client/epoch_limit.h"
#include "services/cache_steps.h"
#include "services/tables.h"

namespace capsule::services {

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
  while (const uint32_t count = GetCapsuleCount()) {
    // Poll would also return the completions of the caller's own capsules.
    const bool may_poll = count > 1 && channel.GetPendingCount() == 0;
    for (uint32_t index = 0; index < count;) {
      while (may_poll && index < count && SubmitCapsule(channel, index, 0).ok()) ++index;
      if (!may_poll || channel.GetPendingCount() == 0) {
        HandleCompletion(
            steps_->MakeCapsule(index++, channel.GetTimeout()).Call(channel, allocation_));
      }
      while (may_poll && channel.GetPendingCount() > 0) {
        for (const Completion& completion : channel.Poll(std::chrono::seconds(1))) {
          HandleCompletion(completion);
        }
      }
    }
  }
}

absl::StatusOr<CacheRead> CacheOperation::GetResult() const {
  CAPSULE_CHECK(GetCapsuleCount() == 0, "the operation has {} capsules left", GetCapsuleCount());
  return steps_->result();
}

}  // namespace capsule::services
