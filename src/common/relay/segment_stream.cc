#include "relay/segment_stream.h"

#include <algorithm>
#include <utility>

#include "relay/limits.h"

namespace capsule::relay {
namespace {

uint32_t GetSegmentTimeUs(TimePoint now) {
  return now.time_since_epoch() / std::chrono::microseconds(1) | 1;
}

}  // namespace

void SegmentStream::Send(TimePoint now, Sender send) {
  const auto make_header = [&](uint32_t number) {
    return SegmentHeader{number, consumed_count_, received_mask_, GetSegmentTimeUs(now),
                         std::exchange(echoed_time_us_, 0)};
  };
  if (now >= retransmission_time_) {
    retransmission_time_ = TimePoint::max();
    timeout_count_ = std::min(timeout_count_ + 1, kMaxTunnelBackoffCount);
    window_ = kMinWindow;
    // The first timeout precedes any measurement, and shows no congestion.
    if (round_trip_time_) recovery_number_ = transmission_count_;
    // Also the received ones, because the acknowledgement of their consumption may be lost.
    for (Segment& segment : output_) segment = {std::move(segment.body)};
  }
  for (uint32_t index = 0; index < std::min<size_t>(output_.size(), GetWindow()); ++index) {
    Segment& segment = output_[index];
    if (segment.transmission_number != 0 || segment.is_received) continue;
    segment.transmission_number = ++transmission_count_;
    owes_acknowledgement_ = false;
    send(make_header(first_output_number_ + index), segment.body);
  }
  if (std::exchange(owes_acknowledgement_, false)) send(make_header(0), {});
  if (!HasOutput() || retransmission_time_ != TimePoint::max()) return;
  const Duration timeout = round_trip_time_.value_or(Duration()) +
                           std::max(4 * round_trip_variation_, kTunnelRetransmissionTimeout);
  retransmission_time_ = now + std::min(timeout * (1 << timeout_count_), kLinkTimeout / 2);
}

void SegmentStream::UpdateRoundTripTime(Duration sample) {
  if (!round_trip_time_) round_trip_time_ = sample;
  round_trip_variation_ +=
      (std::chrono::abs(sample - *round_trip_time_) - round_trip_variation_) / 4;
  *round_trip_time_ += (sample - *round_trip_time_) / 8;
}

void SegmentStream::ApplyAcknowledgement(const SegmentHeader& header) {
  const uint32_t consumed_count = header.consumed_count - first_output_number_;
  // A later acknowledgement has overtaken it.
  if (consumed_count > output_.size()) return;
  uint64_t latest_received_number = 0;
  for (uint32_t index = 0; index < output_.size(); ++index) {
    Segment& segment = output_[index];
    if (index >= consumed_count && (header.received_mask >> (index - consumed_count) & 1) == 0)
      continue;
    if (std::exchange(segment.is_received, true)) continue;
    latest_received_number = std::max(latest_received_number, segment.transmission_number);
    // It doubles in each round trip until the first loss.
    window_ = std::min<float>(window_ + (recovery_number_ == 0 ? 1 : 1 / window_), kMaxWindow);
  }
  for (Segment& segment : output_) {
    if (segment.is_received || segment.transmission_number >= latest_received_number) continue;
    if (std::exchange(segment.transmission_number, 0) <= recovery_number_) continue;
    recovery_number_ = transmission_count_;
    window_ = std::max(window_ / 2, kMinWindow);
  }
  if (consumed_count == 0) return;
  output_.erase(output_.begin(), output_.begin() + consumed_count);
  first_output_number_ = header.consumed_count;
  timeout_count_ = 0;
  retransmission_time_ = TimePoint::max();
}

void SegmentStream::Receive(const SegmentHeader& header, std::span<const std::byte> body,
                            TimePoint now) {
  const std::chrono::microseconds sample(GetSegmentTimeUs(now) - header.echoed_time_us);
  if (header.echoed_time_us != 0 && sample < kLinkTimeout) UpdateRoundTripTime(sample);
  ApplyAcknowledgement(header);
  if (body.empty()) return;
  echoed_time_us_ = header.time_us;
  owes_acknowledgement_ = true;
  const uint32_t offset = header.number - consumed_count_;
  if (offset >= kMaxWindow) return;
  input_[header.number % kMaxWindow].assign(body.begin(), body.end());
  received_mask_ |= uint64_t{1} << offset;
}

void SegmentStream::ConsumeInput() {
  input_[consumed_count_++ % kMaxWindow].clear();
  received_mask_ >>= 1;
  owes_acknowledgement_ = true;
}

}  // namespace capsule::relay
