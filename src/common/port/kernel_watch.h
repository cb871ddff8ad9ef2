// Tells a socket that is being polled when the kernel has something for it, without a system call
// of its own. All such sockets of a thread share one epoll instance, which it reads every
// kKernelCheckInterval.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/file.h"
#include "base/timing.h"
#include "port/limits.h"

namespace capsule::port {

// Not thread-safe, but different objects may be on different threads.
class KernelWatch {
 public:
  KernelWatch();

  // Watches until `descriptor` is readable. Does not start if the kernel refuses.
  void Start(int descriptor);

  void Stop() { is_started_ = false; }

  // True from a Start until the descriptor may have become readable, or another thread asks.
  bool IsQuiet(TimePoint now) {
    is_started_ = is_started_ && epoll_id_ == thread_state_.epoll_id;
    if (is_started_ && now >= thread_state_.next_check_time) [[unlikely]] {
      thread_state_.next_check_time = now + kKernelCheckInterval;
      CountEvents();
    }
    return is_started_ =
               is_started_ && event_count_->load(std::memory_order_relaxed) == start_count_;
  }

 private:
  struct ThreadState {
    TimePoint next_check_time;
    // Unique in the process, or 0 before the first Start.
    uint32_t epoll_id;
  };

  static std::shared_ptr<const FileDescriptor> GetThreadEpoll();
  void CountEvents() const;

  static constinit inline thread_local ThreadState thread_state_{};

  // Several objects may share it.
  std::atomic<uint16_t>* const event_count_;
  uint32_t epoll_id_ = 0;
  uint16_t start_count_ = 0;
  bool is_started_ = false;
  // Of the last Start. Only watches own it, so no descriptor outlives the sockets.
  std::shared_ptr<const FileDescriptor> epoll_;
};

}  // namespace capsule::port
