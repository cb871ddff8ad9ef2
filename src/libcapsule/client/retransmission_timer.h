// How long a channel waits for a switch's reply before it sends a datagram again.
#pragma once

#include <algorithm>

#include "base/timing.h"
#include "client_limits/limits.h"

namespace capsule::client {

// The estimator of RFC 6298, under a floor that follows the evidence: a needless retransmission
// raises it, and a confirmed loss removes it. So a path whose peer is sometimes descheduled stops
// causing retransmissions, and a lossy path recovers in two round trips.
class RetransmissionTimer {
 public:
  Duration timeout() const { return timeout_; }
  Duration min_round_trip() const { return min_round_trip_; }
  Duration mean_round_trip() const { return mean_; }
  // The part of the mean round trip that exceeds the shortest.
  float GetQueuedFraction() const {
    return mean_ > min_round_trip_ ? 1 - 1.0F * min_round_trip_ / mean_ : 0;
  }

  // Requires a reply to the first copy of a datagram.
  void RecordRoundTrip(Duration sample) {
    if (min_round_trip_ == Duration::max()) {
      mean_ = sample;
      deviation_ = sample / 2;
    }
    deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / 4;
    mean_ += (sample - mean_) / 8;
    min_round_trip_ = std::min(min_round_trip_, sample);
    UpdateTimeout();
  }

  // The first copy was answered, although the last had been sent `delay` after it.
  void RecordNeedlessRetransmission(Duration delay) {
    floor_ = std::clamp(2 * delay, floor_, kMaxRetransmissionFloor);
    UpdateTimeout();
  }

  void RecordLoss() {
    floor_ = {};
    UpdateTimeout();
  }

 private:
  void UpdateTimeout() {
    if (min_round_trip_ == Duration::max()) return;
    timeout_ =
        std::max(floor_, mean_ + std::max({4 * deviation_, mean_ / 2, kMinRetransmissionMargin}));
  }

  Duration timeout_ = kInitialRetransmissionTimeout;
  Duration mean_{};
  Duration deviation_{};
  Duration min_round_trip_ = Duration::max();
  Duration floor_{};
};

}  // namespace capsule::client
