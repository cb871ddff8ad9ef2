// Wakes a tenant's socket through an eventfd, at a fraction of the cost of a datagram.
//
// The eventfd is a semaphore with a practically unlimited count. The writer of the link signals by
// reading from it, which is an edge for an epoll instance that waits for EPOLLOUT. The peer shares
// the file's flags and count, so it could make a write block, but not a read with RWF_NOWAIT. The
// reader has nothing to drain, and closes its descriptor once its epoll instance watches the file.
#pragma once

#include "base/file.h"

namespace capsule::port {

// The writer's side. The destructor withdraws a signal that the reader has not seen, and takes a
// lock of the reader's epoll instance. No other method blocks.
class EventDoorbell {
 public:
  // The doorbells of a process hold at most this fraction of its limit of descriptors.
  static constexpr int kDescriptorLimitDivisor = 8;

  EventDoorbell() = default;
  EventDoorbell(const EventDoorbell&) = delete;
  EventDoorbell& operator=(const EventDoorbell&) = delete;
  ~EventDoorbell();

  // Stays closed at the limit of descriptors.
  void Open();
  // Returns false if the doorbell is closed, or the peer has taken the count.
  bool Signal() const;

  // -1 if closed.
  int descriptor() const { return event_.get(); }

 private:
  FileDescriptor event_;
};

}  // namespace capsule::port
