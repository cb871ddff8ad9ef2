// How many datagrams a channel may have in flight to one switch. See journal/congestion-control.md.
#pragma once

#include <algorithm>
#include <cstdint>

namespace capsule::client {

// The window shrinks by one datagram for each that is lost, which is what exceeded the path's
// capacity, and grows by one in each round trip. Random loss at the rate p therefore leaves 1 / p
// datagrams. After several round trips without a sign of congestion, it doubles in each.
class CongestionWindow {
 public:
  static constexpr float kInitialSize = 64;
  static constexpr float kMinSize = 2;
  static constexpr float kMaxSize = 2048;
  // A delay may be an endpoint's or the caller's own, so it shrinks the window no further.
  static constexpr float kMinSizeAfterDelay = 16;

  uint32_t size() const { return static_cast<uint32_t>(size_); }

  // `is_limiting`: capsules wait for the window. One that is not in use does not grow.
  void RecordDelivery(bool is_limiting) {
    constexpr float kRoundTripsBeforeDoubling = 4;
    ++clean_count_;
    if (!is_limiting && size_ >= kInitialSize) return;
    const bool is_doubling = clean_count_ >= kRoundTripsBeforeDoubling * size_ + kInitialSize;
    size_ = std::min(kMaxSize, size_ + (is_doubling ? 1 : 1 / size_));
  }

  void RecordLoss() {
    clean_count_ = 0;
    size_ = std::max(kMinSize, size_ - 1);
  }

  // A datagram has waited in a long queue. Halves the window in each round trip.
  void RecordDelay() {
    clean_count_ = 0;
    size_ = std::max(std::min(size_, kMinSizeAfterDelay), size_ - 0.5F);
  }

 private:
  float size_ = kInitialSize;
  // Deliveries since the last loss or delay. It saturates at 2^24.
  float clean_count_ = 1 << 24;
};

}  // namespace capsule::client
