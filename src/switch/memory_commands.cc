#include "switch/memory_commands.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace capsule::control {
namespace {

bool ChangesMemory(const proto::AccessMemoryRequest& request) {
  return request.clear() || !request.load().empty();
}

}  // namespace

void SendMemoryError(SwitchContext& context, Address recipient, uint64_t call_id,
                     const absl::Status& error) {
  proto::MemoryResult& result = *context.effects.AddMessage(recipient).mutable_memory_result();
  result.set_call_id(call_id);
  result.set_status_code(static_cast<int32_t>(error.code()));
  result.set_status_message(GetMessage(error));
}

void MemoryCommands::Enqueue(Address sender, proto::MemoryCommand command) {
  if (calls_.size() >= kMaxQueuedCommands) {
    SendMemoryError(context_, sender, command.call_id(),
                    MakeError(absl::StatusCode::kUnavailable,
                              "{} memory commands are queued for the allocation", calls_.size()));
    return;
  }
  proto::AccessMemoryRequest& request = *command.mutable_request();
  // The network can duplicate a command even if its client never retries.
  if (request.request_id().empty()) {
    request.set_request_id(fmt::format("call-{:x}", command.call_id()));
  }
  calls_.push_back({sender, command.call_id(), std::move(request)});
}

void MemoryCommands::FailQueuedCommands(const std::string& reason) {
  while (!calls_.empty()) AnswerFirstCall(absl::UnavailableError(reason));
}

std::unique_ptr<memory::AccessJob> MemoryCommands::TakeJob(const pipeline::Bounds& bounds,
                                                           const proto::Layout& layout) {
  if (!context_.HoldsLease()) FailQueuedCommands("the switch holds no lease");
  while (!calls_.empty()) {
    proto::AccessMemoryRequest& request = calls_.front().request;
    if (request.epoch() != bounds.epoch) {
      // A switch that is behind the request has yet to install its epoch.
      AnswerFirstCall(MakeError(request.epoch() < bounds.epoch ? absl::StatusCode::kDataLoss
                                                               : absl::StatusCode::kUnavailable,
                                "the request is for epoch {}, but the switch serves epoch {}",
                                request.epoch(), bounds.epoch));
    } else if (ChangesMemory(request) &&
               std::ranges::count(executed_request_ids_, request.request_id()) > 0) {
      AnswerFirstCall(GetRepeatedResult(request, bounds, layout));
    } else if (const absl::Status status = memory::ValidateLoad(request, layout); !status.ok()) {
      AnswerFirstCall(status);
    } else {
      return std::make_unique<memory::AccessJob>(bounds, layout, std::move(request));
    }
  }
  return nullptr;
}

void MemoryCommands::HandleFinishedJob(memory::AccessJob& job) {
  if (ChangesMemory(job.request())) {
    if (executed_request_ids_.size() >= kMaxExecutedRequests) {
      executed_request_ids_.erase(executed_request_ids_.begin());
    }
    executed_request_ids_.push_back(job.request().request_id());
    newest_result_ = job.result();
  }
  if (context_.HoldsLease()) {
    AnswerFirstCall(std::move(job.result()));
  } else {
    AnswerFirstCall(absl::DeadlineExceededError(
        "the switch's lease expired during the command; repeat it with the same request_id"));
  }
}

void MemoryCommands::ResetHistory(std::vector<std::string> executed_request_ids) {
  executed_request_ids_ = std::move(executed_request_ids);
  newest_result_.reset();
}

absl::StatusOr<proto::AccessMemoryResult> MemoryCommands::GetRepeatedResult(
    const proto::AccessMemoryRequest& request, const pipeline::Bounds& bounds,
    const proto::Layout& layout) const {
  if (newest_result_ && request.request_id() == executed_request_ids_.back()) {
    return *newest_result_;
  }
  if (request.snapshot()) {
    return absl::FailedPreconditionError(
        "the request has already changed the memory, and its snapshot is no longer stored");
  }
  proto::AccessMemoryResult result;
  result.set_epoch(bounds.epoch);
  result.set_version(bounds.version);
  *result.mutable_tables() = layout.tables();
  return result;
}

void MemoryCommands::AnswerFirstCall(absl::StatusOr<proto::AccessMemoryResult> result) {
  const Call& call = calls_.front();
  if (result.ok()) {
    proto::MemoryResult& answer = *context_.effects.AddMessage(call.sender).mutable_memory_result();
    answer.set_call_id(call.call_id);
    *answer.mutable_result() = *std::move(result);
  } else {
    SendMemoryError(context_, call.sender, call.call_id, result.status());
  }
  calls_.pop_front();
}

}  // namespace capsule::control
