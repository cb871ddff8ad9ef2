// A lock for critical sections that are much shorter than the sleep and wake-up of a mutex.
#pragma once

#include <atomic>
#include <thread>

namespace capsule {

class SpinLock {
 public:
  bool try_lock() { return !is_locked_.exchange(true, std::memory_order_acquire); }
  void lock() {
    while (!try_lock()) std::this_thread::yield();
  }
  void unlock() { is_locked_.store(false, std::memory_order_release); }

 private:
  std::atomic<bool> is_locked_ = false;
};

}  // namespace capsule
