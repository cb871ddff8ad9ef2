#include "c_api/operation_table.h"

#include <algorithm>

namespace capsule::c_api {
namespace {

using SteadyClock = std::chrono::steady_clock;

// Bounds the wait of a capsule that the channel has refused.
constexpr std::chrono::milliseconds kResubmitInterval{1};
constexpr std::chrono::hours kMaxPollTimeout{24 * 365};

}  // namespace

absl::Status ToSubmitStatus(bool is_submitted) {
  if (is_submitted) return absl::OkStatus();
  return absl::ResourceExhaustedError("the channel is full; poll it, and submit again");
}

capsule_error* OperationTable::Start(uint64_t tag, std::shared_ptr<const void> owner,
                                     std::unique_ptr<SteppedOperation> steps) {
  return Start(tag, std::move(owner), nullptr, [&](Channel& channel, uint32_t index) {
    absl::Status status = steps->SubmitCapsule(channel, 0, index);
    if (!status.ok()) return status;
    if (steps->GetCapsuleCount() > 1) waiting_indexes_.push_back(index);
    operations_[index].steps = std::move(steps);
    operations_[index].submitted_count = 1;
    return status;
  });
}

std::span<const capsule_completion> OperationTable::Poll(std::chrono::nanoseconds timeout) {
  for (const uint32_t index : completed_indexes_) {
    operations_[index] = {};
    free_indexes_.push_back(index);
  }
  completed_indexes_.clear();
  completions_.clear();
  if (timeout.count() < 0 && free_indexes_.size() == operations_.size()) return {};
  if (timeout.count() < 0 || timeout > kMaxPollTimeout) timeout = kMaxPollTimeout;

  const Channel::TimePoint deadline = SteadyClock::now() + timeout;
  while (true) {
    SubmitWaitingCapsules();
    if (!waiting_indexes_.empty() && timeout > kResubmitInterval) timeout = kResubmitInterval;
    for (const Completion& completion : channel_->Poll(timeout)) HandleCompletion(completion);
    // A further Poll would invalidate the views.
    if (!completions_.empty()) break;
    timeout = deadline - SteadyClock::now();
    if (timeout.count() <= 0) break;
  }
  SubmitWaitingCapsules();
  return completions_;
}

std::optional<Channel::TimePoint> OperationTable::GetNextDeadline() const {
  const std::optional<Channel::TimePoint> deadline = channel_->GetNextDeadline();
  if (waiting_indexes_.empty()) return deadline;
  const Channel::TimePoint resubmit_time = SteadyClock::now() + kResubmitInterval;
  return std::min(deadline.value_or(resubmit_time), resubmit_time);
}

uint32_t OperationTable::TakeIndex() {
  if (free_indexes_.empty()) {
    operations_.emplace_back();
    return operations_.size() - 1;
  }
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  return index;
}

void OperationTable::SubmitWaitingCapsules() {
  std::erase_if(waiting_indexes_, [&](uint32_t index) {
    Operation& operation = operations_[index];
    const client::EpochLimit limit(*channel_, operation.epoch_limit);
    while (operation.submitted_count < operation.steps->GetCapsuleCount()) {
      if (!operation.steps->SubmitCapsule(*channel_, operation.submitted_count, index).ok()) {
        return false;
      }
      ++operation.submitted_count;
    }
    return true;
  });
}

void OperationTable::HandleCompletion(const Completion& completion) {
  Operation& operation = operations_[completion.tag];
  if (operation.steps) {
    if (!operation.steps->HandleCompletion(completion)) return;
    if (operation.steps->GetCapsuleCount() > 0) {
      operation.submitted_count = 0;
      waiting_indexes_.push_back(completion.tag);
      return;
    }
  }
  OperationResult& result = operation.result;
  const absl::Status status = operation.steps ? operation.steps->GetResult(result)
                                              : operation.parse_result(completion, result);
  if (!status.ok()) operation.error = {status.code(), std::string(status.message())};
  completed_indexes_.push_back(completion.tag);
  completions_.push_back({.tag = operation.tag,
                          .error = status.ok() ? nullptr : &operation.error,
                          // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): a literal.
                          .outcome = GetOutcomeName(completion.outcome).data(),
                          .results = result.results.data(),
                          .result_count = result.results.size(),
                          .payload = result.payload.data(),
                          .payload_size = result.payload.size()});
}

}  // namespace capsule::c_api
