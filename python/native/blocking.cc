#include "native/blocking.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <thread>
#include <vector>

#include "native/batch_window.h"
#include "wire/udp_socket.h"

namespace capsule::python {
namespace {

// For a thread without the GIL. Throws what a handler raises.
void CheckSignals() {
  // Only the main thread runs signal handlers, and another thread may outlive the interpreter.
  if (gettid() != getpid()) return;
  const py::gil_scoped_acquire acquire;
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

}  // namespace

GilRelease::~GilRelease() {
  try {
    PyEval_RestoreThread(thread_state_);
  } catch (...) {
    // The interpreter called pthread_exit. Unwinding would release Python objects without the GIL,
    // so the thread waits for the process to end.
    while (true) pause();
  }
}

void InputWaiters::WaitForInput(int descriptor, Duration timeout) {
  if (!wakeup_.is_open()) wakeup_ = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  std::array<pollfd, 2> requests = {{{descriptor, POLLIN, 0}, {wakeup_.get(), POLLIN, 0}}};
  ++thread_count_;
  RunWithoutGil([&] { wire::WaitForEvents(requests, timeout); });
  --thread_count_;
  eventfd_t count = 0;
  if (requests[1].revents != 0) eventfd_read(wakeup_.get(), &count);
}

void InputWaiters::WakeThreads() const {
  if (thread_count_ > 0) eventfd_write(wakeup_.get(), 1);
}

BlockingChannel::Lock BlockingChannel::AcquireChannel() {
  if (owner_.IsInherited()) throw StatusError{MakeInheritedError("object")};
  Lock lock(mutex_, std::try_to_lock);
  while (!lock && !lock.try_lock_for(kSignalCheckInterval)) CheckSignals();
  if (channel_ == nullptr) channel_ = GetOrThrow(Channel::Open(options_));
  return lock;
}

void BlockingChannel::RunBatch(uint32_t epoch, size_t count, const SubmitFunction& submit,
                               const CompleteFunction& complete) {
  // One call may consist of many batches that are each shorter than kSignalCheckInterval.
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  const GilRelease release;
  const Lock lock = AcquireChannel();
  std::unique_ptr<Channel> channel = std::move(channel_);
  const client::EpochLimit limit(*channel, epoch);
  absl::Status status;
  std::vector<size_t> throttled_indexes;
  // Since the last other completion. A pause of this process does not count.
  Duration throttled_duration{};
  TimePoint last_poll_time = Clock::now();
  TimePoint next_signal_check = last_poll_time + kSignalCheckInterval;
  size_t next_index = 0;
  BatchWindow window(options_.timeout);
  std::vector<TimePoint> submit_times(count);
  const auto can_submit = [&] {
    return status.ok() && (next_index < count || !throttled_indexes.empty());
  };
  while (can_submit() || channel->GetPendingCount() > 0) {
    while (can_submit() && channel->GetPendingCount() < window.size()) {
      const bool is_resend = !throttled_indexes.empty();
      const size_t index = is_resend ? throttled_indexes.back() : next_index;
      submit_times[index] = last_poll_time;
      const absl::Status submit_status = submit(*channel, index);
      // A completion returns a credit.
      if (absl::IsResourceExhausted(submit_status) && channel->GetPendingCount() > 0) break;
      status = submit_status;
      if (is_resend) {
        throttled_indexes.pop_back();
      } else {
        ++next_index;
      }
    }
    if (channel->GetPendingCount() == 0) break;
    const std::span<const Completion> completions = channel->Poll(kSignalCheckInterval);
    const TimePoint now = Clock::now();
    throttled_duration +=
        std::min<Duration>(now - std::exchange(last_poll_time, now), kSignalCheckInterval);
    for (const Completion& completion : completions) {
      window.RecordCompletion(completion.outcome, submit_times.at(completion.tag), now);
      const bool is_throttled = completion.outcome == Outcome::kThrottled;
      if (!is_throttled) throttled_duration = {};
      if (is_throttled && throttled_duration < options_.timeout) {
        throttled_indexes.push_back(completion.tag);
      } else {
        status.Update(complete(completion));
      }
    }
    if (!throttled_indexes.empty()) std::this_thread::sleep_for(kThrottleDelay);
    if (now >= next_signal_check) {
      CheckSignals();
      next_signal_check = now + kSignalCheckInterval;
    }
  }
  channel_ = std::move(channel);
  ThrowIfError(status);
}

}  // namespace capsule::python
