// The socket of a channel or an endpoint: UDP, and lanes to its switches. It tells its owner which
// of them has input, and waits for any.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <vector>

#include "base/hot_memory.h"
#include "base/polling_clock.h"
#include "port/event_loop_policy.h"
#include "port/kernel_watch.h"
#include "port/lane_set.h"
#include "port/limits.h"
#include "wire/udp_socket.h"

namespace capsule::port {

// Not thread-safe. Only WaitUntilReadable blocks.
class Socket final : public wire::DatagramSink, public HotObject {
 public:
  // A poll that finds no datagram reads only so much of the object.
  static constexpr size_t kLanePollBytes = 2 * kCacheLineBytes;

  struct ReceivedOffer {
    Address source;
    lane::Offer offer;
  };

  // With CAPSULE_TRANSPORT=udp in the environment, the socket uses no lanes. With `agent`, all its
  // lanes pass through the host agent.
  static absl::StatusOr<std::unique_ptr<Socket>> Open(Address address);

  void Send(std::span<const wire::SendBuffer> buffers) override;

  // Returns false if Receive would do nothing.
  bool NeedsReceive(TimePoint now) {
    return needs_receive_ || event_loop_.NeedsEventRead() || !kernel_watch_.IsQuiet(now);
  }
  // Returns the queued datagrams, or none. They stay valid until `buffer` is used again. Also reads
  // the offers and the events of lanes, but not their frames.
  std::span<const wire::Datagram> Receive(wire::ReceiveBuffer& buffer, TimePoint now);
  // Those of the last Receive. They are not authenticated.
  std::span<const ReceivedOffer> lane_offers() const { return lane_offers_; }

  // Returns false if neither Receive nor the lanes have anything for the owner.
  bool HasInput(TimePoint now) {
    return lanes_.HasFrame() || NeedsReceive(now) || lanes_.has_changes() ||
           event_loop_.is_enabled();
  }

  LaneSet& lanes() { return lanes_; }
  // Follows the reading of the lanes, so that an event loop learns of their next frames.
  void FinishReceive() {
    if (event_loop_.NeedsDoorbells() && !lanes_.RequestDoorbells()) lanes_.SignalSelf();
  }
  // Returns whether an event loop is sure to see the next datagram without another Receive.
  bool PrepareToSkipReceive() const { return lanes_.lanes().empty(); }

  // A request has been written to a lane.
  void RecordLaneSend(TimePoint now) { lane_send_time_ = now; }

  // Returns false if nothing arrived within `timeout`. After true there may still be no input.
  bool WaitUntilReadable(Duration timeout);

  // Returns false if lanes are disabled, or if the process lacks a descriptor.
  bool ReserveWakeupTimer(TimePoint now);
  // Makes the socket readable once at `time`, instead of at the time of an earlier call. Requires
  // a successful ReserveWakeupTimer.
  void ScheduleWakeup(TimePoint time);

  // Returns a descriptor that is readable while there is input. From the first call on, peers send
  // a doorbell for the first frame after each receive, unless event_loop() decides otherwise.
  int GetDescriptor();
  EventLoopPolicy& event_loop() { return event_loop_; }
  bool WasLastSendByRing() const { return lane_send_time_ > udp_send_time_; }

  // For a thread that watches many sockets by itself.

  // Readable with a datagram, and with a frame after RequestDoorbells. ExpectEvents must follow.
  int GetInputDescriptor() const {
    return epoll_.is_open() ? epoll_.get() : udp_socket_->descriptor();
  }
  // Makes the next Receive ask the kernel.
  void ExpectEvents() {
    needs_receive_ = true;
    kernel_watch_.Stop();
  }
  // Whether Receive has nothing to do unless the descriptor is readable.
  bool HasOnlyLaneInput() const { return !needs_receive_ && !event_loop_.is_enabled(); }
  bool HasFrame() const { return lanes_.HasFrame(); }
  // Returns false if a frame has arrived, so that the caller must not sleep.
  bool RequestDoorbells() { return lanes_.RequestDoorbells(); }

  wire::UdpSocket& udp_socket() const { return *udp_socket_; }
  Address local_address() const { return udp_socket_->local_address(); }
  // Of the last send that no ring took.
  TimePoint udp_send_time() const { return udp_send_time_; }
  TimePoint GetUdpActivityTime() const { return std::max(udp_receive_time_, udp_send_time()); }

 private:
  Socket(std::unique_ptr<wire::UdpSocket> udp_socket, FileDescriptor epoll, bool requires_agent);

  // Whether any input can arrive in shared memory, or by a descriptor other than the UDP socket.
  bool UsesEpoll() const {
    return !lanes_.lanes().empty() || lanes_.is_connecting() || timer_.is_open();
  }
  // Consumes the signals of doorbells, and records which descriptors are readable. Returns whether
  // there was any event.
  bool ReadEvents();
  void ReceiveUdp(wire::ReceiveBuffer& buffer, TimePoint now);
  // Returns whether there is input.
  bool Sleep(TimePoint deadline);

  // A poll that finds no datagram reads only the fields up to `lane_send_time_`.
  EventLoopPolicy event_loop_;
  // Whatever the kernel watch says.
  bool needs_receive_ = true;
  bool is_udp_readable_ = false;
  KernelWatch kernel_watch_;
  LaneSet lanes_;
  TimePoint lane_send_time_;

  const std::unique_ptr<wire::UdpSocket> udp_socket_;
  // Watches the sockets and the doorbells. Closed with CAPSULE_TRANSPORT=udp.
  const FileDescriptor epoll_;
  // Of the last ones.
  TimePoint udp_send_time_;
  TimePoint udp_receive_time_;
  TimePoint sleep_end_time_;
  std::vector<ReceivedOffer> lane_offers_;
  // Opened by ReserveWakeupTimer.
  FileDescriptor timer_;
};

}  // namespace capsule::port
