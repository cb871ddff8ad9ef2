// How many datagrams a channel may have in flight to one switch. See journal/congestion-control.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/timing.h"
#include "client_limits/limits.h"

namespace capsule::client {

// The window shrinks by one datagram for each that is lost, which is what exceeded the path's
// capacity, and grows by one in each round trip. Random loss at the rate p therefore leaves 1 / p
// datagrams. A loss on a path with a queue also drains part of that queue, so that retransmissions
// find room. Until the first loss, the window doubles in each round trip.
class CongestionWindow {
 public:
  static constexpr float kInitialSize = 64;
  static constexpr float kMinSize = 1;
  static constexpr float kMaxSize = 2048;
  // Beyond both, growth would only lengthen a queue. See journal/udp-overload.md.
  static constexpr float kMaxSizeWithQueue = 256;
  // A delay may be an endpoint's or the caller's own, so it shrinks the window no further.
  static constexpr float kMinSizeAfterDelay = 16;

  uint32_t size() const { return static_cast<uint32_t>(size_); }
  bool has_seen_loss() const { return has_seen_loss_; }

  // `is_limiting`: capsules wait for the window. One that is not in use does not grow.
  void RecordDelivery(bool is_limiting, Duration queueing_delay = {}) {
    // Many channels with small windows would otherwise lose most of what they send.
    constexpr float kMinDeliveriesPerIncrease = 12;
    undrained_count_ = std::max(undrained_count_ - 1, 0.0F);
    if (!is_limiting && size_ >= kInitialSize) return;
    if (queueing_delay > kMaxDelayForGrowth && size_ >= kMaxSizeWithQueue) return;
    size_ = std::min(
        kMaxSize, size_ + (!has_seen_loss_ ? 1 : 1 / std::max(size_, kMinDeliveriesPerIncrease)));
  }

  // The losses until the next call take at most half of the window. A burst shows an interruption
  // rather than the path's capacity.
  void StartLossEpisode() { min_size_after_loss_ = size_ / 2; }

  // `queued_fraction` is the part of a round trip that this channel's backlog spends in queues.
  void RecordLoss(float queued_fraction) {
    constexpr float kDrainedFraction = 0.25F;
    has_seen_loss_ = true;
    float excess = 1;
    if (undrained_count_ == 0) {
      excess = std::max(excess, size_ * queued_fraction * kDrainedFraction);
      undrained_count_ = size_;
    }
    size_ = std::max({kMinSize, std::min(size_, min_size_after_loss_), size_ - excess});
    // After a collapse, the earlier size says nothing about the path.
    undrained_count_ = std::min(undrained_count_, 2 * size_);
  }

  // A datagram has waited in a long queue. Halves the window in each round trip.
  void RecordDelay() { size_ = std::max(std::min(size_, kMinSizeAfterDelay), size_ - 0.5F); }

 private:
  float size_ = kInitialSize;
  // The deliveries until the last draining shows in the round trips.
  float undrained_count_ = 0;
  float min_size_after_loss_ = 0;
  bool has_seen_loss_ = false;
};

}  // namespace capsule::client
