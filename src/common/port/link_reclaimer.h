// Destroys the removed links of an agent on a thread of its own. That takes about 30 us
// for each, and needs kernel locks that the link's peer can hold: of the memory file, and of the
// epoll instance that watches the doorbell. That thread also prepares the resources of new links.
#pragma once

#include <pthread.h>

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "port/link_offers.h"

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

  // Creates them on the calling thread if no spare ones are ready.
  LinkResources TakeResources() {
    if (spares_.empty() && !IsBusy()) {
      spares_.swap(next_spares_);
      needs_spares_ = true;
      SetState(State::kBusy);
    }
    if (spares_.empty()) return LinkResources::Create();
    LinkResources resources = std::move(spares_.back());
    spares_.pop_back();
    return resources;
  }

 private:
  // Enough for the sockets of one tenant that joins or moves.
  static constexpr size_t kSpareBatchSize = 8;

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
      while (needs_spares_ && next_spares_.size() < kSpareBatchSize) {
        next_spares_.push_back(LinkResources::Create());
        // At a limit of the kernel, a failure must not outlast its cause.
        if (next_spares_.back().mapping == nullptr ||
            !next_spares_.back().delivery_socket.is_open()) {
          next_spares_.clear();
          break;
        }
      }
      SetState(State::kIdle);
    }
  }

  std::atomic<State> state_ = State::kIdle;
  std::vector<LinkResources> spares_;
  // These belong to `thread_` in State::kBusy.
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<LinkResources> next_spares_;
  bool needs_spares_ = false;
  std::jthread thread_{[this] { Run(); }};
};

}  // namespace capsule::port
