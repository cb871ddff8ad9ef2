// Blocking calls from Python threads: releasing the GIL, locking, and reacting to Ctrl-C.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <mutex>

#include "base/file.h"
#include "base/fork.h"
#include "base/status.h"
#include "base/timing.h"
#include "capsule/channel.h"
#include "client/epoch_limit.h"
#include "client/job_driver.h"
#include "native/conversion.h"

namespace capsule::python {

inline constexpr std::chrono::milliseconds kSignalCheckInterval{50};
// A poll holds its object's lock for this part of its wait, in which a channel may spin.
inline constexpr Duration kMaxLockedWait = std::chrono::microseconds(200);

// Releases the GIL for its lifetime. Use it instead of py::gil_scoped_release, which aborts the
// process when a daemon thread takes the GIL back during the interpreter's exit.
class GilRelease {
 public:
  GilRelease() = default;
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease();

 private:
  PyThreadState* const thread_state_ = PyEval_SaveThread();
};

// Guards an object that owns a socket. In a forked child, where it may be locked forever, taking it
// throws.
class OwnerMutex {
 public:
  void ThrowIfInherited() const {
    if (owner_.IsInherited()) throw StatusError{MakeInheritedError("object")};
  }
  void lock() {
    ThrowIfInherited();
    mutex_.lock();
  }
  bool try_lock() { return !owner_.IsInherited() && mutex_.try_lock(); }
  void unlock() { mutex_.unlock(); }

 private:
  const ProcessOwner owner_;
  std::mutex mutex_;
};

// Never blocks while it holds the GIL, so the owner of `mutex` may take the GIL.
inline std::unique_lock<OwnerMutex> LockMutex(OwnerMutex& mutex) {
  std::unique_lock lock(mutex, std::try_to_lock);
  if (!lock.owns_lock()) {
    const GilRelease release;
    lock.lock();
  }
  return lock;
}

template <typename Function>
auto RunWithoutGil(const Function& function) {
  const GilRelease release;
  return function();
}

// A name server may take seconds.
inline Address ResolveAddress(const std::string& text) {
  return GetOrThrow(RunWithoutGil([&] { return Address::Resolve(text); }));
}

// Calls wait(slice) with short timeouts until it returns true or `timeout_s` has passed, and runs
// Python's signal handlers in between.
template <typename Wait>
void WaitInSlices(double timeout_s, Wait wait) {
  const TimePoint deadline = Clock::now() + ConvertSeconds(timeout_s, "timeout");
  while (!wait(std::clamp<Duration>(deadline - Clock::now(), {}, kSignalCheckInterval)) &&
         Clock::now() < deadline) {
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  }
}

// Lets threads wait for the input of an object without holding its lock. The methods need the GIL.
class InputWaiters {
 public:
  // Returns when `descriptor` is readable, after `timeout`, or after WakeThreads.
  void WaitForInput(int descriptor, Duration timeout);
  // For a thread that has given the object work.
  void WakeThreads() const;

 private:
  // An eventfd, opened by the first wait.
  FileDescriptor wakeup_;
  uint32_t thread_count_ = 0;
};

// An object with threads, which Python may close while other threads are calling it.
template <typename Object>
class Closable {
 public:
  explicit Closable(std::shared_ptr<Object> object) : object_(std::move(object)) {}
  ~Closable() { Close(); }

  const ProcessOwner& owner() const { return owner_; }

  // Null if it is closed or inherited. Valid while the caller holds the GIL.
  Object* FindOpenObject() const { return owner_.IsInherited() ? nullptr : object_.get(); }

  // Calls function(object) without the GIL.
  template <typename Function>
  auto Run(const Function& function) {
    if (owner_.IsInherited()) throw StatusError{MakeInheritedError("object")};
    std::shared_ptr<Object> object = object_;
    if (!object) throw StatusError{absl::FailedPreconditionError("the object is closed")};
    const GilRelease release;
    // The last reference must be dropped without the GIL, which the object's threads may need.
    const std::shared_ptr<Object> last_reference = std::move(object);
    return function(*last_reference);
  }

  void Close() {
    std::shared_ptr<Object> object = std::move(object_);
    if (object) RunWithoutGil([&object] { object.reset(); });
  }

 private:
  const ProcessOwner owner_;
  // Guarded by the GIL.
  std::shared_ptr<Object> object_;
};

// For the result of Channel::Submit.
inline absl::Status CheckAccepted(bool is_accepted) {
  if (is_accepted) return absl::OkStatus();
  return absl::ResourceExhaustedError("the channel has too many pending capsules; call poll");
}

struct DrivenChannel {
  explicit DrivenChannel(const ChannelOptions& options)
      : channel(GetOrThrow(Channel::Open(options))), driver(*channel) {}

  const std::unique_ptr<Channel> channel;
  client::JobDriver driver;
};

// A channel for synchronous calls from any number of Python threads. It has no pending capsule
// between calls.
class BlockingChannel {
 public:
  explicit BlockingChannel(const ChannelOptions& options)
      : options_(options), channel_(std::make_unique<DrivenChannel>(options)) {}
  explicit BlockingChannel(double timeout_s)
      : BlockingChannel({.timeout = ConvertToMilliseconds(timeout_s, "timeout")}) {}

  // Calls function(channel) without the GIL.
  template <typename Function>
  auto Run(const Function& function) {
    const GilRelease release;
    const Lock lock = AcquireChannel();
    return function(*channel_->channel);
  }

  // The methods of `job` run without the GIL. After an error it waits for the capsules in flight,
  // and throws. When a signal handler raises, it abandons them.
  void RunJob(client::Job& job);

 private:
  using Lock = std::unique_lock<std::recursive_timed_mutex>;

  // Runs signal handlers while it waits. Afterwards `channel_` is open.
  Lock AcquireChannel();

  const ProcessOwner owner_;
  const ChannelOptions options_;
  // A signal handler may make a call during a batch.
  std::recursive_timed_mutex mutex_;
  // Null while a batch has taken it, and after one has been abandoned.
  std::unique_ptr<DrivenChannel> channel_;
};

}  // namespace capsule::python
