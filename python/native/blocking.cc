#include "native/blocking.h"

#include <unistd.h>

#include <optional>
#include <thread>
#include <vector>

namespace capsule::python {
namespace {

// Enough to keep a switch busy, and few enough for a socket buffer of the default size.
constexpr size_t kMaxInFlightCount = 256;
constexpr std::chrono::microseconds kThrottleDelay{500};

std::optional<py::error_already_set> CheckSignals() {
  // Only the main thread runs signal handlers, and another thread may outlive the interpreter.
  if (gettid() != getpid()) return std::nullopt;
  const py::gil_scoped_acquire acquire;
  if (PyErr_CheckSignals() == 0) return std::nullopt;
  return py::error_already_set();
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

void BlockingChannel::RunBatch(size_t count, const SubmitFunction& submit,
                               const CompleteFunction& complete) {
  absl::Status status;
  std::optional<py::error_already_set> interrupt;
  Run([&](Channel& channel) {
    std::vector<size_t> throttled_indexes;
    TimePoint last_progress = Clock::now();
    TimePoint next_signal_check = last_progress + kSignalCheckInterval;
    size_t next_index = 0;
    const auto can_submit = [&] {
      return status.ok() && !interrupt && (next_index < count || !throttled_indexes.empty());
    };
    while (can_submit() || channel.GetPendingCount() > 0) {
      while (can_submit() && channel.GetPendingCount() < kMaxInFlightCount) {
        const bool is_resend = !throttled_indexes.empty();
        status = submit(channel, is_resend ? throttled_indexes.back() : next_index++);
        if (is_resend) throttled_indexes.pop_back();
      }
      if (channel.GetPendingCount() == 0) break;
      const std::span<const Completion> completions = channel.Poll(kSignalCheckInterval);
      const TimePoint now = Clock::now();
      for (const Completion& completion : completions) {
        const bool is_throttled = completion.outcome == Outcome::kThrottled;
        if (!is_throttled) last_progress = now;
        if (is_throttled && now < last_progress + timeout_) {
          throttled_indexes.push_back(completion.tag);
        } else {
          status.Update(complete(completion));
        }
      }
      if (!throttled_indexes.empty()) std::this_thread::sleep_for(kThrottleDelay);
      if (now >= next_signal_check && !interrupt) {
        interrupt = CheckSignals();
        next_signal_check = now + kSignalCheckInterval;
      }
    }
  });
  if (interrupt) throw py::error_already_set(*interrupt);
  ThrowIfError(status);
}

}  // namespace capsule::python
