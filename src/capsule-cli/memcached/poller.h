// Waits for events on descriptors, with epoll.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>

#include "base/file.h"

namespace capsule::memcached {

// The owner of a stream of a worker.
class EventHandler {
 public:
  virtual ~EventHandler() = default;
  virtual void HandleEvents(uint32_t events) = 0;
};

// Closing a descriptor removes it. Each event has the descriptor's `owner` in data.ptr.
class Poller {
 public:
  // Edge-triggered, for TcpStream::RecordEvents.
  absl::Status AddStream(int descriptor, void* owner) {
    return Add(descriptor, owner, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET);
  }
  // Reported for as long as it is readable.
  absl::Status AddReadable(int descriptor, void* owner) { return Add(descriptor, owner, EPOLLIN); }

  // A negative `timeout_ms` never expires. The result is valid until the next call.
  std::span<const epoll_event> Wait(int timeout_ms) {
    const int event_count =
        epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), timeout_ms);
    return std::span(events_).first(std::max(event_count, 0));
  }

 private:
  absl::Status Add(int descriptor, void* owner, uint32_t events) {
    epoll_event event = {.events = events, .data = {.ptr = owner}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return absl::OkStatus();
    return MakeErrnoError("cannot poll descriptor {}", descriptor);
  }

  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::array<epoll_event, 256> events_{};
};

}  // namespace capsule::memcached
