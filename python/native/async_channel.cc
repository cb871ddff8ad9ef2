#include "native/async_channel.h"

#include <bit>

#include "native/bindings.h"

namespace capsule::python {
namespace {

// Before its task has finished, that means cancelled.
bool IsDone(const py::object& future) { return future.attr("done")().cast<bool>(); }

}  // namespace

AsyncChannel::AsyncChannel(double timeout_s)
    : channel_(
          GetOrThrow(Channel::Open({.timeout = ConvertToMilliseconds(timeout_s, "timeout")}))) {}

void AsyncChannel::Start(py::object future, uint32_t epoch, py::object owner,
                         std::unique_ptr<AsyncOperation> operation) {
  if (owner_.IsInherited()) throw StatusError{MakeInheritedError("object")};
  if (free_indexes_.empty()) {
    free_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  tasks_[index] = {std::move(future), epoch, std::move(owner), std::move(operation)};
  QueueStep(index);
}

void AsyncChannel::QueueStep(uint32_t task_index) {
  Task& task = tasks_[task_index];
  task.deadline = Clock::now() + channel_->GetTimeout();
  task.remaining_count = task.operation->GetCapsuleCount();
  for (uint32_t index = 0; index < task.remaining_count; ++index) {
    unsent_capsules_.push_back({task_index, index});
  }
}

void AsyncChannel::SubmitCapsules(TimePoint now) {
  while (!unsent_capsules_.empty() && now >= resume_time_) {
    const CapsuleId id = unsent_capsules_.front();
    Task& task = tasks_[id.task_index];
    if (IsDone(task.future)) {
      unsent_capsules_.pop_front();
      if (--task.remaining_count == 0) FinishTask(id.task_index, nullptr, {});
      continue;
    }
    const client::EpochLimit limit(*channel_, task.epoch);
    const auto tag = std::bit_cast<uint64_t>(id);
    const absl::Status status = task.operation->SubmitCapsule(*channel_, id.capsule_index, tag);
    const bool is_full = absl::IsResourceExhausted(status);
    if (is_full && now < task.deadline) return;
    unsent_capsules_.pop_front();
    if (is_full) {
      HandleCompletion({.tag = tag, .outcome = Outcome::kUnavailable}, now);
    } else if (!status.ok()) {
      FinishTask(id.task_index, "set_exception", MakeException(status));
    }
  }
}

void AsyncChannel::HandleCompletion(const Completion& completion, TimePoint now) {
  const auto id = std::bit_cast<CapsuleId>(completion.tag);
  Task& task = tasks_[id.task_index];
  if (completion.outcome == Outcome::kThrottled && now < task.deadline) {
    resume_time_ = now + kThrottleDelay;
    return unsent_capsules_.push_front(id);
  }
  const char* method = "set_result";
  py::object result;
  try {
    result = task.operation->HandleCompletion(completion);
  } catch (const StatusError& error) {
    method = "set_exception";
    result = MakeException(error.status);
  }
  if (--task.remaining_count > 0) return;
  if (!result && !IsDone(task.future)) return QueueStep(id.task_index);
  FinishTask(id.task_index, method, result);
}

void AsyncChannel::FinishTask(uint32_t task_index, const char* method, const py::object& result) {
  const Task task = std::move(tasks_[task_index]);
  free_indexes_.push_back(task_index);
  if (!IsDone(task.future)) task.future.attr(method)(result);
}

std::optional<double> AsyncChannel::Poll() {
  SubmitCapsules(Clock::now());
  const std::span<const Completion> completions = channel_->Poll();
  const TimePoint now = Clock::now();
  for (const Completion& completion : completions) HandleCompletion(completion, now);
  SubmitCapsules(now);
  TimePoint deadline = channel_->GetNextDeadline().value_or(TimePoint::max());
  if (!unsent_capsules_.empty()) deadline = std::min(deadline, now + kThrottleDelay);
  if (deadline == TimePoint::max()) return std::nullopt;
  return std::chrono::duration<double>(std::max(deadline, now) - now).count();
}

void BindAsyncChannel(py::module_& module) {
  py::class_<AsyncChannel>(module, "_AsyncChannel")
      .def(py::init<double>(), py::arg("timeout"))
      .def("poll", &AsyncChannel::Poll)
      .def("fileno", &AsyncChannel::GetFileDescriptor);
}

}  // namespace capsule::python
