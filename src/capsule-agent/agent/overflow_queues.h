// Holds the frames for sockets whose rings are full, as the kernel's receive queue would. A ring
// has room for only a few milliseconds of a busy socket's traffic.
#pragma once

#include "agent/limits.h"
#include "agent/socket_registry.h"
#include "dataplane/datagram_queue.h"

namespace capsule::agent {

// Not thread-safe.
class OverflowQueues {
 public:
  // The arguments must outlive the queues.
  OverflowQueues(port::LinkTable& links, SocketRegistry& sockets)
      : links_(links), sockets_(sockets) {}

  // Keeps the order of a link's frames. A full pool drops the oldest of the longest queue.
  void WriteOrEnqueueFrame(port::Link& link, std::span<const std::byte> frame, TimePoint now);
  // Does a bounded amount of work.
  void WriteQueuedFrames(TimePoint now);

  bool empty() const { return queues_.empty(); }

 private:
  struct Queue {
    Address address;
    // Another socket may take the address, and must not get the frames.
    TimePoint link_creation_time;
    TimePoint progress_time;
    dataplane::DatagramPool::Queue frames = {};
  };

  // Returns whether `queue` is empty.
  bool ServeQueue(Queue& queue, TimePoint now);

  port::LinkTable& links_;
  SocketRegistry& sockets_;
  std::vector<Queue> queues_;
  // In round-robin order.
  size_t next_index_ = 0;
  dataplane::DatagramPool pool_;
};

}  // namespace capsule::agent
