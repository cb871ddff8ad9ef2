// Reads the scheduling state of another thread of this process. It needs no privilege.
#pragma once

#include <pthread.h>

#include <atomic>
#include <ctime>

#include "base/file.h"
#include "switch/progress_check.h"

namespace capsule::control {

class ThreadObserver {
 public:
  // Only one thread may call it, any number of times.
  void ObserveCallingThread() {
    if (has_thread_) return;
    stat_file_ = FileDescriptor(open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC));
    has_thread_ = stat_file_.is_open() && pthread_getcpuclockid(pthread_self(), &cpu_clock_) == 0;
  }

  // Thread-safe. A thread that has ended, or is not observed yet, is not runnable.
  ThreadState ReadState() const {
    // The file starts with "ID (NAME) STATE", and NAME has at most 15 bytes.
    std::array<char, 64> text{};
    timespec time{};
    if (!has_thread_ || pread(stat_file_.get(), text.data(), text.size() - 1, 0) <= 0 ||
        clock_gettime(cpu_clock_, &time) != 0) {
      return {};
    }
    const std::string_view fields(text.data());
    return {fields.substr(fields.rfind(')') + 1).starts_with(" R"),
            std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec)};
  }

 private:
  // Publishes the other members.
  std::atomic<bool> has_thread_ = false;
  FileDescriptor stat_file_;
  clockid_t cpu_clock_ = 0;
};

}  // namespace capsule::control
