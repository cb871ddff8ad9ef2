// The kernel's scheduling of the calling thread.
#pragma once

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <csignal>
#include <cstdint>

#include "base/file.h"

namespace capsule {

// The number of cores that the calling thread may run on.
inline uint32_t CountAvailableCores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

// Asks for turns of `time_slice`, at least 100 us, when the calling thread competes for a core. The
// default is about 3 ms. The thread's share of the core stays the same. It needs no privilege, and
// has no effect before Linux 6.12 or under a real-time policy. New threads inherit it.
inline void SetTimeSlice(std::chrono::nanoseconds time_slice) {
  // struct sched_attr, which glibc 2.36 does not declare.
  struct {
    uint32_t size;
    uint32_t policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns;
    uint64_t deadline_ns;
    uint64_t period_ns;
  } attributes = {};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0 ||
      (attributes.policy != SCHED_OTHER && attributes.policy != SCHED_BATCH)) {
    return;
  }
  attributes.runtime_ns = time_slice.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// The total time for which the calling thread has been runnable without running, or 0 if the kernel
// does not say. It takes three system calls, and does not allocate.
inline std::chrono::nanoseconds ReadRunDelay() {
  // "RUN_TIME_NS RUN_DELAY_NS SLICE_COUNT"
  const FileDescriptor file(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 64> text = {};
  int64_t run_delay_ns = 0;
  if (read(file.get(), text.data(), text.size()) > 0) {
    std::from_chars(std::ranges::find(text, ' ') + 1, text.end(), run_delay_ns);
  }
  return std::chrono::nanoseconds(run_delay_ns);
}

// Lets the process's pending signals take effect now. The kernel gives such a signal to one thread,
// and while that one waits for a core, a SIGSTOP does not stop the others.
inline void TakePendingSignals() {
  sigset_t all_signals;
  sigset_t blocked_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &blocked_signals);
  pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
}

}  // namespace capsule
