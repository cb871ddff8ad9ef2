// A reliable, ordered stream of segments in both directions, over datagrams that may be lost,
// repeated or reordered. It does no I/O.
//
// Invariants:
// 1. A writer keeps a segment until the reader has consumed it and all earlier ones.
// 2. It sends only the first kMaxWindow of those, so the reader has a slot for each.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/timing.h"

namespace capsule::relay {

struct SegmentHeader {
  // Of the body. A datagram without a body is only an acknowledgement.
  uint32_t number = 0;
  // The segments that the datagram's sender has consumed, modulo 2^32.
  uint32_t consumed_count = 0;
  // Bit n: it holds the segment with the number consumed_count + n.
  uint64_t received_mask = 0;
  // The sender's clock in microseconds, modulo 2^32. Never 0 with a body.
  uint32_t time_us = 0;
  // That of the last segment that has arrived since the sender's previous datagram, or 0.
  uint32_t echoed_time_us = 0;
};

// Does not trust the peer. Not thread-safe.
class SegmentStream {
 public:
  static constexpr uint32_t kMaxWindow = 64;

  using Sender = absl::FunctionRef<void(const SegmentHeader&, std::span<const std::byte>)>;

  // ---- Output ----

  // Whether the congestion window allows another segment.
  bool HasRoom() const { return output_.size() < GetWindow(); }
  // Requires HasRoom, and at least one byte.
  void AddOutput(std::span<const std::byte> body) {
    output_.push_back({{body.begin(), body.end()}});
  }
  // Whether the peer has yet to consume a segment.
  bool HasOutput() const { return !output_.empty(); }
  // Sends the new and the lost segments, or else an acknowledgement if one is due.
  void Send(TimePoint now, Sender send);
  // When Send must be called next, unless a datagram arrives.
  TimePoint retransmission_time() const { return retransmission_time_; }

  // ---- Input ----

  void Receive(const SegmentHeader& header, std::span<const std::byte> body, TimePoint now);
  // Empty unless the next segment has arrived.
  std::span<const std::byte> PeekInput() const { return input_[consumed_count_ % kMaxWindow]; }
  void ConsumeInput();

 private:
  static constexpr float kMinWindow = 4;

  struct Segment {
    std::vector<std::byte> body;
    // Numbers its latest transmission among all. 0 if it has to be sent.
    uint64_t transmission_number = 0;
    bool is_received = false;
  };

  uint32_t GetWindow() const { return static_cast<uint32_t>(window_); }
  void ApplyAcknowledgement(const SegmentHeader& header);
  void UpdateRoundTripTime(Duration sample);

  std::deque<Segment> output_;
  // Of the first of those.
  uint32_t first_output_number_ = 0;
  uint64_t transmission_count_ = 0;
  // The loss of a transmission up to this one has reduced the window already.
  uint64_t recovery_number_ = 0;
  // In segments.
  float window_ = kMinWindow;
  // Since the peer last consumed a segment.
  int timeout_count_ = 0;
  TimePoint retransmission_time_ = TimePoint::max();
  // Smoothed, as in RFC 6298.
  std::optional<Duration> round_trip_time_;
  Duration round_trip_variation_{};

  // By number, modulo kMaxWindow.
  std::array<std::vector<std::byte>, kMaxWindow> input_;
  uint32_t consumed_count_ = 0;
  uint64_t received_mask_ = 0;
  uint32_t echoed_time_us_ = 0;
  bool owes_acknowledgement_ = false;
};

}  // namespace capsule::relay
