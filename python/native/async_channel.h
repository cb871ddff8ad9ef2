// The channel behind capsule.aio: runs jobs, and resolves the asyncio future of each.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "native/blocking.h"

namespace capsule::python {

// A job, and what it means to Python.
struct Call {
  std::unique_ptr<client::Job> job;
  // Runs with the GIL, after the job has succeeded. It may own what the job refers to.
  std::function<py::object()> get_result;
};

// For the thread of one event loop. No method blocks, and the jobs run with the GIL.
class AsyncChannel {
 public:
  explicit AsyncChannel(double timeout_s);

  // The next Poll starts it. `owner` keeps alive what the job refers to. Once `future` is
  // cancelled, no further capsule of it is submitted.
  void Start(py::object future, py::object owner, Call call);
  // The same for one capsule. `submit` takes the channel and a tag. `parse` takes the completion,
  // and returns the result or throws StatusError.
  template <typename Submit, typename Parse>
  void StartCapsule(py::object future, py::object owner, const Allocation& allocation,
                    uint32_t epoch, Submit submit, Parse parse) {
    const auto result = std::make_shared<py::object>();
    auto job = std::make_unique<client::CapsuleJob>(
        allocation.GetId(), epoch, 1,
        [submit = std::move(submit)](Channel& channel, size_t, uint64_t tag) {
          return submit(channel, tag);
        },
        [parse, target = result.get()](const Completion& completion) {
          try {
            *target = parse(completion);
            return absl::OkStatus();
          } catch (const StatusError& error) {
            return error.status;
          }
        });
    Start(std::move(future), std::move(owner), {std::move(job), [result] { return *result; }});
  }

  // Returns the seconds until it is due again without input, and nothing if it has no job.
  std::optional<double> Poll();
  int GetFileDescriptor() const { return channel_.channel->GetFileDescriptor(); }

 private:
  struct Task {
    py::object future;
    py::object owner;
    Call call;
  };

  void FinishTask(const client::JobDriver::JobResult& result);

  const ProcessOwner owner_;
  // Finalizers can start tasks while one is in use, and a deque does not move its elements.
  std::deque<Task> tasks_;
  // Destroyed first, because its capsules refer to the tasks' programs.
  DrivenChannel channel_;
  std::vector<uint32_t> free_indexes_;
};

}  // namespace capsule::python
