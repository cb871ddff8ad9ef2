// How many large writes of an allocation may wait for the endpoint's store at once.
#pragma once

#include <algorithm>

#include "base/timing.h"

namespace capsule::client {

// The endpoint holds each value until its store has it, and the store can slow down at any time. So
// the window grows only for a slow store that takes further writes without a queue.
class UploadWindow {
 public:
  size_t size() const { return size_; }

  // `timeout` is that of the channel.
  void RecordLatency(Duration latency, Duration timeout) {
    min_latency_ = std::min(min_latency_, latency);
    // A standing queue of other clients' writes is part of min_latency_.
    const bool grows =
        min_latency_ >= kSlowStoreLatency && latency <= std::min(min_latency_ * 5 / 4, timeout / 4);
    size_ = std::clamp(grows ? size_ + 1 : size_ - 1, kMinSize, kMaxSize);
  }

 private:
  // As many of the largest values as may be in transfer.
  static constexpr size_t kMinSize = 4;
  static constexpr size_t kMaxSize = 32;
  // With a faster store, the transfers take longer than the writes.
  static constexpr Duration kSlowStoreLatency = std::chrono::milliseconds(10);

  size_t size_ = kMinSize;
  Duration min_latency_ = Duration::max();
};

}  // namespace capsule::client
