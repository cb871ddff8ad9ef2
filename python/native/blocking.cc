#include "native/blocking.h"

#include <sys/eventfd.h>
#include <unistd.h>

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
  if (channel_ == nullptr) channel_ = std::make_unique<DrivenChannel>(options_);
  return lock;
}

void BlockingChannel::RunJob(client::Job& job) {
  const GilRelease release;
  const Lock lock = AcquireChannel();
  std::unique_ptr<DrivenChannel> channel = std::move(channel_);
  const absl::Status status = channel->driver.Run(job, CheckSignals);
  channel_ = std::move(channel);
  ThrowIfError(status);
}

}  // namespace capsule::python
