// A mutex that does not starve a waiter beside a thread that takes it in a loop.
#pragma once

#include <atomic>
#include <cstdint>

namespace capsule {

// A ticket lock. Unlike absl::Mutex it uses no global lock, which a forked child could inherit.
class FairMutex {
 public:
  void lock() {
    const uint32_t ticket = next_ticket_++;
    for (uint32_t owner = owner_ticket_; owner != ticket; owner = owner_ticket_) {
      owner_ticket_.wait(owner);
    }
  }

  void unlock() {
    ++owner_ticket_;
    owner_ticket_.notify_all();
  }

 private:
  std::atomic<uint32_t> next_ticket_ = 0;
  std::atomic<uint32_t> owner_ticket_ = 0;
};

}  // namespace capsule
