#include "c_api/operation_table.h"

#include <algorithm>

#include "base/status.h"

namespace capsule::c_api {
namespace {

constexpr std::chrono::hours kMaxPollTimeout{24 * 365};

absl::Status ParseCacheResult(const services::CacheOperation& steps, OperationResult& result) {
  CAPSULE_ASSIGN_OR_RETURN(const services::CacheRead read, steps.GetResult());
  result.SetWords(read.value.has_value(), read.hit);
  result.payload = read.value.value_or("");
  return absl::OkStatus();
}

}  // namespace

absl::Status ToSubmitStatus(bool is_submitted) {
  if (is_submitted) return absl::OkStatus();
  return absl::ResourceExhaustedError("the channel is full; poll it, and submit again");
}

capsule_error* OperationTable::Start(uint64_t tag, AllocationId allocation_id,
                                     services::CacheOperation steps) {
  DropInheritedOperations();
  if (driver_->HasBacklog(allocation_id, services::CacheJob::GetTransfer(steps))) {
    return ToError(ToSubmitStatus(false));
  }
  const uint32_t index = TakeIndex();
  Operation& operation = operations_[index];
  operation.tag = tag;
  operation.steps = std::move(steps);
  operation.job = std::make_unique<services::CacheJob>(
      allocation_id, epoch_limit_, 1, [&operation](size_t) { return *std::move(operation.steps); },
      [&operation](size_t, services::CacheOperation finished, Outcome outcome) {
        operation.outcome = outcome;
        return ParseCacheResult(operation.steps.emplace(std::move(finished)), operation.result);
      });
  driver_->Start(*operation.job, index);
  driver_->Advance(Clock::now());
  return nullptr;
}

std::span<const capsule_completion> OperationTable::Poll(std::chrono::nanoseconds timeout) {
  DropInheritedOperations();
  for (const uint32_t index : completed_indexes_) {
    operations_[index] = {};
    free_indexes_.push_back(index);
  }
  completed_indexes_.clear();
  completions_.clear();
  if (timeout.count() < 0 && free_indexes_.size() == operations_.size()) return {};
  if (timeout.count() < 0 || timeout > kMaxPollTimeout) timeout = kMaxPollTimeout;

  TimePoint now = Clock::now();
  const TimePoint deadline = now + timeout;
  AdvanceJobs(now);
  do {
    const TimePoint wake_time =
        completions_.empty() ? std::clamp(driver_->next_advance_time(), now, deadline) : now;
    const std::span<const Completion> completions = channel_->Poll(wake_time - now);
    now = Clock::now();
    for (const Completion& completion : completions) {
      if ((completion.tag & client::JobDriver::kTagBit) != 0) {
        driver_->HandleCompletion(completion, now);
      } else {
        Operation& operation = operations_[completion.tag];
        AddCompletion(completion.tag, completion.outcome,
                      operation.parse_result(completion, operation.result));
      }
    }
    AdvanceJobs(now);
    // A further Poll would invalidate the views.
  } while (completions_.empty() && now < deadline);
  return completions_;
}

void OperationTable::DropPendingOperations() {
  owner_ = {};
  driver_ = std::make_unique<client::JobDriver>(*channel_);
  // The views of the last Poll stay valid until the next.
  std::ranges::sort(completed_indexes_);
  free_indexes_.clear();
  for (uint32_t index = 0; index < operations_.size(); ++index) {
    if (std::ranges::binary_search(completed_indexes_, index)) continue;
    operations_[index] = {};
    free_indexes_.push_back(index);
  }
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

void OperationTable::AdvanceJobs(TimePoint now) {
  driver_->Advance(now);
  while (const std::optional<client::JobDriver::JobResult> result = driver_->TakeResult()) {
    AddCompletion(result->tag, operations_[result->tag].outcome, result->status);
  }
}

void OperationTable::AddCompletion(uint32_t index, Outcome outcome, const absl::Status& status) {
  Operation& operation = operations_[index];
  const OperationResult& result = operation.result;
  if (!status.ok()) operation.error = {status.code(), std::string(status.message())};
  completed_indexes_.push_back(index);
  completions_.push_back({.tag = operation.tag,
                          .error = status.ok() ? nullptr : &operation.error,
                          // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): a literal.
                          .outcome = GetOutcomeName(outcome).data(),
                          .results = result.results.data(),
                          .result_count = result.results.size(),
                          .payload = result.payload.data(),
                          .payload_size = result.payload.size()});
}

}  // namespace capsule::c_api
