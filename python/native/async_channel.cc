#include "native/async_channel.h"

#include "native/bindings.h"

namespace capsule::python {
namespace {

// Before its task has finished, that means cancelled.
bool IsDone(py::handle future) { return future.attr("done")().cast<bool>(); }

}  // namespace

AsyncChannel::AsyncChannel(double timeout_s)
    : channel_({.timeout = ConvertToMilliseconds(timeout_s, "timeout")}) {}

void AsyncChannel::Start(py::object future, py::object owner, Call call) {
  if (owner_.IsInherited()) throw StatusError{MakeInheritedError("object")};
  if (free_indexes_.empty()) {
    free_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  Task& task = tasks_[index] = {std::move(future), std::move(owner), std::move(call)};
  channel_.driver.Start(*task.call.job, index, [&task] { return IsDone(task.future); });
}

void AsyncChannel::FinishTask(const client::JobDriver::JobResult& result) {
  const Task task = std::move(tasks_[result.tag]);
  free_indexes_.push_back(result.tag);
  if (IsDone(task.future)) return;
  if (result.status.ok()) {
    task.future.attr("set_result")(task.call.get_result());
  } else {
    task.future.attr("set_exception")(MakeException(result.status));
  }
}

std::optional<double> AsyncChannel::Poll() {
  client::JobDriver& driver = channel_.driver;
  driver.Advance(Clock::now());
  const std::span<const Completion> completions = channel_.channel->Poll();
  const TimePoint now = Clock::now();
  for (const Completion& completion : completions) driver.HandleCompletion(completion, now);
  driver.Advance(now);
  while (const auto result = driver.TakeResult()) FinishTask(*result);
  const std::optional<TimePoint> deadline = driver.GetNextDeadline();
  if (!deadline) return std::nullopt;
  return std::chrono::duration<double>(std::max(*deadline, now) - now).count();
}

void BindAsyncChannel(py::module_& module) {
  py::class_<AsyncChannel>(module, "_AsyncChannel")
      .def(py::init<double>(), py::arg("timeout"))
      .def("poll", &AsyncChannel::Poll)
      .def("fileno", &AsyncChannel::GetFileDescriptor);
}

}  // namespace capsule::python
