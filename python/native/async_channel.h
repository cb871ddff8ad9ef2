// The channel behind capsule.aio: runs operations, and resolves the asyncio future of each.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "native/blocking.h"

namespace capsule::python {

// Steps of capsules, as a services::CacheOperation has. The methods run with the GIL.
class AsyncOperation {
 public:
  virtual ~AsyncOperation() = default;

  // Of the current step.
  virtual uint32_t GetCapsuleCount() const { return 1; }
  // kResourceExhausted for a full channel. Only an operation of one capsule has other errors.
  virtual absl::Status SubmitCapsule(Channel& channel, uint32_t index, uint64_t tag) = 0;
  // Returns the result once there is one, and otherwise null. Throws StatusError only for the last
  // completion of a step.
  virtual py::object HandleCompletion(const Completion& completion) = 0;
};

// One capsule. `submit` takes the channel and a tag, and `parse` the completion.
template <typename Submit, typename Parse>
std::unique_ptr<AsyncOperation> MakeAsyncOperation(Submit submit, Parse parse) {
  struct Operation final : AsyncOperation {
    Operation(Submit submit_function, Parse parse_function)
        : submit(std::move(submit_function)), parse(std::move(parse_function)) {}
    absl::Status SubmitCapsule(Channel& channel, uint32_t /*index*/, uint64_t tag) override {
      return submit(channel, tag);
    }
    py::object HandleCompletion(const Completion& completion) override { return parse(completion); }

    Submit submit;
    Parse parse;
  };
  return std::make_unique<Operation>(std::move(submit), std::move(parse));
}

// For the thread of one event loop. No method blocks.
class AsyncChannel {
 public:
  explicit AsyncChannel(double timeout_s);

  // The next Poll submits it, in `epoch`. `owner` keeps alive what the operation refers to. Once
  // `future` is cancelled, no further capsule of it is submitted.
  void Start(py::object future, uint32_t epoch, py::object owner,
             std::unique_ptr<AsyncOperation> operation);
  // Returns the seconds until it is due again without input.
  std::optional<double> Poll();
  int GetFileDescriptor() const { return channel_->GetFileDescriptor(); }

 private:
  struct Task {
    py::object future;
    uint32_t epoch = 0;
    py::object owner;
    std::unique_ptr<AsyncOperation> operation;
    // A throttled capsule is sent again until then, and none waits for the channel any longer.
    TimePoint deadline{};
    // Of the current step.
    uint32_t remaining_count = 0;
  };
  // The tag of a capsule.
  struct CapsuleId {
    uint32_t task_index = 0;
    uint32_t capsule_index = 0;
  };

  void QueueStep(uint32_t task_index);
  void SubmitCapsules(TimePoint now);
  void HandleCompletion(const Completion& completion, TimePoint now);
  // Calls `method` of the future, unless that is cancelled.
  void FinishTask(uint32_t task_index, const char* method, const py::object& result);

  const ProcessOwner owner_;
  // Finalizers can start tasks while one is in use, and a deque does not move its elements.
  std::deque<Task> tasks_;
  // Destroyed first, because its capsules refer to the tasks' programs.
  const std::unique_ptr<Channel> channel_;
  std::vector<uint32_t> free_indexes_;
  std::deque<CapsuleId> unsent_capsules_;
  // After a throttled capsule.
  TimePoint resume_time_;
};

}  // namespace capsule::python
