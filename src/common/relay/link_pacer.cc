#include "relay/link_pacer.h"

#include <algorithm>

namespace capsule::relay {
namespace {

// Frames wait from this many sends without an echo, so a stalled path or peer gets no more packets.
constexpr size_t kMaxUnechoedSendCount = 16;
// Full sends and other records pass that limit. From this many, sends have no heartbeat.
constexpr size_t kMaxHeartbeatCount = 1024;
// Also an idle path gets only this many sends in a round trip.
constexpr int kMaxSendsPerRoundTrip = 8;
// The interval, as a multiple of the queueing delay. It stops a little above the round trip, where
// each echo releases the next send.
constexpr int kQueueingDelayFactor = 2;
// The switch serves a relay's send for this fraction of the interval before it answers.
constexpr int kAnswerDelayDivisor = 8;
// So that the path carries further sends while the first one's echo returns.
constexpr size_t kFullSendsPerWindow = 4;
// The most that one echo grows the window to, as a multiple of the bytes that were in flight.
constexpr double kMaxWindowGain = 4;

}  // namespace

Duration LinkPacer::GetInterval() const {
  const Duration queueing_delay =
      round_trip_time_ -
      std::min(round_trip_time_, route_delay_.GetRoundTrip(min_round_trip_time_));
  const Duration interval =
      std::clamp(kQueueingDelayFactor * (queueing_delay - kIgnoredQueueingDelay),
                 round_trip_time_ / kMaxSendsPerRoundTrip, round_trip_time_ * 5 / 4);
  return std::clamp(interval, kMinSendInterval, kMaxSendInterval);
}

size_t LinkPacer::GetFullSendBytes() const {
  return std::min(window_ / kFullSendsPerWindow, kMaxFullSendBytes);
}

size_t LinkPacer::GetAvailableBytes() const {
  const size_t in_flight_byte_count = GetInFlightBytes();
  // A send that the window cut short would wait for the interval although it has a backlog.
  const bool has_room =
      in_flight_byte_count + GetFullSendBytes() / 2 <= window_ &&
      unechoed_sends_.size() < kMaxUnechoedSendCount + in_flight_byte_count / kMaxFullSendBytes;
  return has_room ? GetFullSendBytes() : 0;
}

bool LinkPacer::NeedsHeartbeat() const {
  return unechoed_sends_.size() < kMaxHeartbeatCount &&
         (owes_echo_ || must_request_echo_ || (!has_requested_echo_ && GetAvailableBytes() == 0));
}

std::optional<Heartbeat> LinkPacer::RecordSend(size_t byte_count, TimePoint now) {
  const Duration interval = GetInterval() * (side_ == Side::kSwitch ? 2 : 1);
  token_time_ = std::clamp(token_time_, now - kMaxSendBurst * interval, now) + interval;
  const bool is_full = byte_count >= GetFullSendBytes();
  send_time_ = is_full ? std::min(token_time_, now + kMinSendInterval) : token_time_;
  sent_byte_count_ += byte_count;
  if (unechoed_sends_.size() >= kMaxHeartbeatCount) {
    has_requested_echo_ = false;
    return std::nullopt;
  }
  unechoed_sends_.push_back({now, sent_byte_count_, GetInFlightBytes(),
                             unechoed_sends_.empty() ? now : unechoed_sends_.front().time});
  has_requested_echo_ = std::exchange(must_request_echo_, false) ||
                        2 * GetInFlightBytes() >= window_ ||
                        unechoed_sends_.size() >= kMaxUnechoedSendCount * 3 / 4;
  owes_echo_ = false;
  const int64_t hold_us = (now - receive_time_) / std::chrono::microseconds(1);
  return Heartbeat{++sent_number_, received_number_,
                   static_cast<uint32_t>(std::clamp<int64_t>(hold_us, 0, Heartbeat::kMaxHoldUs)),
                   has_requested_echo_};
}

bool LinkPacer::RecordHeartbeat(Heartbeat heartbeat, TimePoint now) {
  const uint16_t remaining_count = sent_number_ - heartbeat.echoed_number;
  if (remaining_count > unechoed_sends_.size()) return false;
  const bool was_blocked = GetAvailableBytes() == 0;
  received_number_ = heartbeat.number;
  receive_time_ = now;
  owes_echo_ |= heartbeat.requests_echo != 0;
  is_echo_stale_ = remaining_count > 0 && remaining_count == unechoed_sends_.size();
  if (remaining_count < unechoed_sends_.size()) {
    const auto end = unechoed_sends_.end() - remaining_count;
    const UnechoedSend send = *std::prev(end);
    unechoed_sends_.erase(unechoed_sends_.begin(), end);
    echoed_byte_count_ = send.sent_byte_count;
    // The clocks of two hosts drift apart during a long hold.
    const Duration hold = std::chrono::microseconds(heartbeat.hold_us);
    if (const Duration sample = now - send.time - hold;
        hold < kMaxEchoHold && sample > Duration::zero()) {
      UpdateRoundTripTime(sample, now);
      UpdateWindow(send, sample, now);
    }
  }
  // Neither a single caller nor an end that its window has stopped waits for the interval too.
  if (side_ == Side::kSwitch || unechoed_sends_.empty() || owes_echo_ || was_blocked)
    send_time_ = std::min(send_time_, now + GetInterval() / kAnswerDelayDivisor);
  return true;
}

void LinkPacer::UpdateRoundTripTime(Duration sample, TimePoint now) {
  min_round_trip_time_ = std::min(min_round_trip_time_, sample);
  // A stalled thread or host gives one long sample, which says little about the path.
  round_trip_time_ += (std::min(sample, 2 * round_trip_time_) - round_trip_time_) / 4;
  round_trip_time_ = std::max(round_trip_time_, min_round_trip_time_);
  period_round_trip_time_ = std::min(period_round_trip_time_, sample);
  if (now < period_end_time_) return;
  period_end_time_ = now + std::max(kMinRouteDelayPeriod, round_trip_time_);
  const auto [low, high] = std::minmax(period_round_trip_time_, round_trip_time_);
  route_delay_.RecordPeriod(low, high, min_round_trip_time_);
  period_round_trip_time_ = Duration::max();
}

void LinkPacer::UpdateWindow(const UnechoedSend& send, Duration sample, TimePoint now) {
  base_round_trip_time_ = std::min(base_round_trip_time_, sample);
  const Duration allowed_time = 4 * base_round_trip_time_ + kMaxQueueingDelay;
  // What the path delivers in `allowed_time`, if the bytes in flight took `duration`.
  const auto estimate_window = [&](Duration duration) {
    const double gain = std::chrono::duration<double>(allowed_time) / duration;
    return static_cast<size_t>(static_cast<double>(send.in_flight_byte_count) *
                               std::min(gain, kMaxWindowGain));
  };
  if (sample <= allowed_time) {
    // Some of those bytes may have arrived before the send, so the time counts from the first.
    const size_t estimate = estimate_window(send.time - send.flight_start_time + sample);
    window_ = std::clamp(estimate, window_, kMaxWindowBytes);
    return starvation_time_.reset();
  }
  window_ = std::clamp(estimate_window(sample), std::max(window_ / 2, kMinWindowBytes), window_);
  if (window_ > kMinWindowBytes) return;
  // The delay is not this link's own: the route has changed, or other traffic fills a queue.
  if (!starvation_time_) {
    starvation_time_ = now;
    starved_round_trip_time_ = Duration::max();
  }
  // An earlier send may have waited behind a larger window.
  if (send.time < *starvation_time_) return;
  starved_round_trip_time_ = std::min(starved_round_trip_time_, sample);
  if (send.time < *starvation_time_ + kMaxStarvationDuration) return;
  base_round_trip_time_ = starved_round_trip_time_;
  starvation_time_.reset();
}

}  // namespace capsule::relay
