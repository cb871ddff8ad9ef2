// A receive queue for each heavy sender, so that its backlog neither delays nor displaces the
// datagrams of others. See journal/flood-isolation.md.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "dataplane/flood_filter.h"
#include "dataplane/io_threads.h"
#include "switch_limits/limits.h"
#include "wire/udp_socket.h"

namespace capsule::dataplane {

// Each queue is a socket on the data port, opened on first use.
class FloodQueues final : public DatagramSource {
 public:
  // A receive of this many messages shows a backlog.
  static constexpr size_t kMinBacklogMessageCount = 64;
  static constexpr uint32_t kMinMessagesPerS = 10'000;

  // `shared_socket` must outlive this object.
  explicit FloodQueues(wire::UdpSocket& shared_socket) : shared_socket_(shared_socket) {}

  // The next three are for the packet thread, because any other may wait many milliseconds for a
  // core during a flood. They allocate nothing, and take about 0.3 ms if they change the filter.

  // Steers the sender to a queue, or extends its class. Returns false if nothing changed, as
  // when kMaxFloodClassCount other classes have all the queues.
  bool AssignQueue(const FloodClass& flood_class, TimePoint now);
  void ReleaseQuietQueues(TimePoint now) {
    if (class_count_ > 0 && now >= release_check_time_ + kReleaseCheckInterval)
      ReleaseIdleClasses(now);
  }

  // The class of kUnknownTokensSenderId needs the list, and is released without one.
  void SetKnownTokens(const std::optional<KnownTokens>& known_tokens);

  // The classes that the kernel now steers to a queue. Thread-safe.
  uint32_t class_count() const { return class_count_; }

  // Takes the queues in turn.
  void Receive(wire::ReceiveBuffer& buffer) override;
  void Wait(Notifier& notifier) override;

 private:
  using Classes = std::array<FloodClass, kMaxFloodClassCount>;

  struct Queue {
    wire::UdpSocket socket;
    // Received during a backlog, since the last release check.
    std::atomic<uint64_t> message_count = 0;
    // With or without a backlog.
    std::atomic<uint64_t> datagram_count = 0;
  };

  void ReleaseIdleClasses(TimePoint now);
  // Returns false, and keeps the previous classes, if the kernel refuses the filter.
  bool SetClasses(const Classes& classes);

  wire::UdpSocket& shared_socket_;
  Classes classes_ = {};
  std::optional<KnownTokens> known_tokens_;
  TimePoint release_check_time_;
  std::atomic<uint32_t> class_count_ = 0;
  // The sockets of the first `open_count_` queues are open.
  std::atomic<uint32_t> open_count_ = 0;
  std::array<Queue, kMaxFloodClassCount> queues_;
  std::atomic<uint32_t> next_index_ = 0;
};

}  // namespace capsule::dataplane
