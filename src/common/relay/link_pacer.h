// Decides when one end of a link sends, and how much. It does no I/O.
//
// A network runs out of packets before it runs out of bytes. So the interval between sends follows
// the path's queueing delay, which leaves at most about one packet of each link in the path's
// queues, however many links share them. A window limits the bytes in those queues to what they
// deliver in a short time. Both come from heartbeats, which end each send and which the peer's next
// send echoes. journal/link-pacing.md has the measurements.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/route_delay.h"
#include "base/timing.h"
#include "relay/format.h"
#include "relay/limits.h"

namespace capsule::relay {

// Does not trust the peer. Not thread-safe.
class LinkPacer {
 public:
  // The relay sets the rhythm, and the switch sends after each of its sends. So replies do not wait
  // for a second interval, and they carry TCP's acknowledgements.
  explicit LinkPacer(Side side) : side_(side) {}

  // The earliest time of the next send.
  TimePoint send_time() const { return send_time_; }
  Duration GetInterval() const;
  // Smoothed, and without the time for which the peer holds an echo. 0 before the first echo.
  Duration round_trip_time() const { return round_trip_time_; }

  // Whether the peer's last heartbeat has left all unechoed sends so.
  bool is_echo_stale() const { return is_echo_stale_; }

  // After a send of this size, the next does not wait for the interval.
  size_t GetFullSendBytes() const;
  // How many bytes of frames the next send may add. It may exceed a positive result by one frame.
  size_t GetAvailableBytes() const;

  // Whether a send is due even without other output.
  bool NeedsHeartbeat() const;
  // The peer then answers the next send, even if it has no other output.
  void RequestEcho() { must_request_echo_ = true; }

  // For a send of `byte_count` bytes. Returns the heartbeat that ends it, unless too many lack
  // their echo.
  std::optional<Heartbeat> RecordSend(size_t byte_count, TimePoint now);
  // `now` must not precede the arrival. Returns false if `heartbeat` echoes one that was not sent.
  bool RecordHeartbeat(Heartbeat heartbeat, TimePoint now);

 private:
  struct UnechoedSend {
    TimePoint time;
    // Including its own.
    uint64_t sent_byte_count;
    // The bytes without an echo at that time, and when the first of them were sent.
    size_t in_flight_byte_count;
    TimePoint flight_start_time;
  };

  size_t GetInFlightBytes() const { return sent_byte_count_ - echoed_byte_count_; }
  void UpdateRoundTripTime(Duration sample, TimePoint now);
  void UpdateWindow(const UnechoedSend& send, Duration sample, TimePoint now);

  Side side_;
  TimePoint send_time_;
  // That of the token bucket alone.
  TimePoint token_time_;

  // The last has the number `sent_number_`.
  std::deque<UnechoedSend> unechoed_sends_;
  uint16_t sent_number_ = 0;
  uint64_t sent_byte_count_ = 0;
  uint64_t echoed_byte_count_ = 0;
  bool must_request_echo_ = false;
  // By the last heartbeat.
  bool has_requested_echo_ = false;

  // Of the peer's last heartbeat.
  uint16_t received_number_ = 0;
  TimePoint receive_time_;
  bool owes_echo_ = false;
  bool is_echo_stale_ = false;

  Duration round_trip_time_{};
  Duration min_round_trip_time_ = Duration::max();
  RouteDelayEstimator route_delay_;
  // Of its present period: the end, and the least sample.
  TimePoint period_end_time_;
  Duration period_round_trip_time_ = Duration::max();
  // In bytes.
  size_t window_ = kInitialWindowBytes;
  // As `min_round_trip_time_`, but it follows delay that a smaller window does not remove.
  Duration base_round_trip_time_ = Duration::max();
  // Since when the smallest window has had too much delay, and the least round trip since then.
  std::optional<TimePoint> starvation_time_;
  Duration starved_round_trip_time_{};
};

}  // namespace capsule::relay
