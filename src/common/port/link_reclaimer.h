// Destroys the removed links of a switch or an agent on a thread of its own. That takes about 30 us
// for each, and needs kernel locks that the link's peer can hold: of the memory file, and of the
// epoll instance that watches the doorbell.
#pragma once

#include <pthread.h>

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "port/link.h"

namespace capsule::port {

// For one calling thread. Only the destructor blocks.
class LinkReclaimer {
 public:
  LinkReclaimer() { pthread_setname_np(thread_.native_handle(), "link-reclaimer"); }
  ~LinkReclaimer() {
    state_.wait(State::kBusy);
    SetState(State::kStopping);
  }

  bool IsBusy() const { return state_ == State::kBusy; }
  // Requires !IsBusy().
  void DestroyLinks(std::vector<std::unique_ptr<Link>> links) {
    links_ = std::move(links);
    SetState(State::kBusy);
  }

 private:
  // NOLINTNEXTLINE(performance-enum-size): a futex has 32 bits.
  enum class State : int32_t { kIdle, kBusy, kStopping };

  void SetState(State state) {
    state_ = state;
    state_.notify_all();
  }

  void Run() {
    for (state_.wait(State::kIdle); IsBusy(); state_.wait(State::kIdle)) {
      for (const std::unique_ptr<Link>& link : links_) link->DiscardFrames();
      links_.clear();
      SetState(State::kIdle);
    }
  }

  std::atomic<State> state_ = State::kIdle;
  // Belongs to `thread_` in State::kBusy.
  std::vector<std::unique_ptr<Link>> links_;
  std::jthread thread_{[this] { Run(); }};
};

}  // namespace capsule::port
