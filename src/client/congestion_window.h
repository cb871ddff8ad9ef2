// How many datagrams a channel may have in flight to one switch. See journal/congestion-control.md.
#pragma once

#include <algorithm>
#include <cstdint>

namespace capsule::client {

// The window shrinks by one datagram for each that is lost, which is what exceeded the path's
// capacity, and grows by one in each round trip. Random loss at the rate p therefore leaves 1 / p
// datagrams. A loss on a path with a queue also drains part of that queue, so that retransmissions
// find room. A window that has outgrown the size of its last loss doubles in each round trip.
class CongestionWindow {
 public:
  static constexpr float kInitialSize = 64;
  static constexpr float kMinSize = 1;
  static constexpr float kMaxSize = 2048;
  // A delay may be an endpoint's or the caller's own, so it shrinks the window no further.
  static constexpr float kMinSizeAfterDelay = 16;

  uint32_t size() const { return static_cast<uint32_t>(size_); }

  // `is_limiting`: capsules wait for the window. One that is not in use does not grow.
  void RecordDelivery(bool is_limiting) {
    // Many channels with small windows would otherwise lose most of what they send.
    constexpr float kMinDeliveriesPerIncrease = 12;
    undrained_count_ = std::max(undrained_count_ - 1, 0.0F);
    if (!is_limiting && size_ >= kInitialSize) return;
    const bool is_doubling = size_ >= doubling_threshold_;
    size_ = std::min(kMaxSize,
                     size_ + (is_doubling ? 1 : 1 / std::max(size_, kMinDeliveriesPerIncrease)));
  }

  // `queued_fraction` is the part of a round trip that this channel's backlog spends in queues.
  void RecordLoss(float queued_fraction) {
    constexpr float kDrainedFraction = 0.25F;
    float excess = 1;
    if (undrained_count_ == 0) {
      excess = std::max(excess, size_ * queued_fraction * kDrainedFraction);
      undrained_count_ = size_;
      doubling_threshold_ = size_ + kGrowthBeforeDoubling;
    }
    size_ = std::max(kMinSize, size_ - excess);
    // After a collapse, the earlier size says nothing about the path.
    undrained_count_ = std::min(undrained_count_, 2 * size_);
    doubling_threshold_ =
        std::min(doubling_threshold_, size_ / (1 - kDrainedFraction) + kGrowthBeforeDoubling);
  }

  // A datagram has waited in a long queue. Halves the window in each round trip.
  void RecordDelay() {
    doubling_threshold_ = size_ + kGrowthBeforeDoubling;
    size_ = std::max(std::min(size_, kMinSizeAfterDelay), size_ - 0.5F);
  }

 private:
  static constexpr float kGrowthBeforeDoubling = 8;

  float size_ = kInitialSize;
  float doubling_threshold_ = 0;
  // The deliveries until the last draining shows in the round trips.
  float undrained_count_ = 0;
};

}  // namespace capsule::client
