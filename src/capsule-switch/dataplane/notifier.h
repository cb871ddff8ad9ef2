// Wakes a thread that sleeps in poll, without a system call while that thread is awake.
#pragma once

#include <poll.h>

#include <atomic>
#include <optional>
#include <span>

#include "dataplane/event_descriptor.h"
#include "wire/udp_socket.h"

namespace capsule::dataplane {

// One thread waits, and any may notify.
class Notifier {
 public:
  // Makes the current or the next Wait return.
  void Notify() {
    if (state_.exchange(State::kNotified) == State::kWaiting) event_.Signal();
  }

  // Returns on a notification, after `timeout` or on an event in `requests`, the first of which it
  // overwrites.
  void Wait(std::span<pollfd> requests, std::optional<Duration> timeout = std::nullopt) {
    if (state_.exchange(State::kWaiting) != State::kNotified) {
      requests[0] = {event_.descriptor(), POLLIN, 0};
      if (timeout) {
        wire::WaitForEvents(requests, *timeout);
      } else {
        poll(requests.data(), requests.size(), /*timeout=*/-1);
      }
      if (requests[0].revents != 0) event_.Reset();
    }
    // Not a store, so that the caller sees the writes that preceded a notification.
    state_.exchange(State::kRunning);
  }

 private:
  enum class State : uint8_t { kRunning, kWaiting, kNotified };

  const EventDescriptor event_;
  std::atomic<State> state_ = State::kRunning;
};

}  // namespace capsule::dataplane
