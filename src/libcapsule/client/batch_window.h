// How many operations of a batch may be in progress at once.
#pragma once

#include <algorithm>

#include "base/timing.h"
#include "capsule/channel.h"

namespace capsule::client {

// A channel follows the capacity of the path to a switch, but not that of an endpoint. This window
// doubles in each round trip, and shrinks before the queue at an endpoint causes timeouts.
class BatchWindow {
 public:
  explicit BatchWindow(Duration timeout) : timeout_(timeout) {}

  size_t size() const { return size_; }
  void LimitSize(size_t max_size) { size_ = std::clamp<size_t>(max_size, 1, size_); }

  void RecordCompletion(Outcome outcome, TimePoint submit_time, TimePoint now) {
    const bool was_alone = size_ == 1 && submit_time >= last_completion_time_;
    last_completion_time_ = now;
    if (outcome == Outcome::kTimeout) unloaded_latency_ = {};
    if (outcome == Outcome::kEndpointReplied) {
      const Duration latency = now - submit_time;
      endpoint_idle_time_ = now + timeout_;
      min_latency_ = std::min(min_latency_, latency);
      if (was_alone) unloaded_latency_ = latency;
      const Duration base_latency = std::max(min_latency_, unloaded_latency_);
      if (latency - base_latency > (timeout_ - base_latency) / kQueueingDivisor) {
        size_ = std::max<size_t>(size_ - 1, 1);
        return;
      }
    } else if (now < endpoint_idle_time_ && outcome != Outcome::kTimeout) {
      // The switch's own answers say nothing about an endpoint. A timeout is that of a dead one,
      // which must not hold up the batch.
      return;
    }
    size_ = std::min(size_ + 1, kMaxSize);
  }

 private:
  static constexpr size_t kInitialSize = 32;
  // Enough to keep a switch busy, and few enough for a socket buffer of the default size.
  static constexpr size_t kMaxSize = 256;
  // The queue can double once more before a reply shows its length.
  static constexpr int kQueueingDivisor = 4;

  Duration timeout_;
  size_t size_ = kInitialSize;
  // Of the replies of endpoints.
  Duration min_latency_ = Duration::max();
  // Of the last capsule that was pending alone, which the batch cannot have delayed.
  Duration unloaded_latency_{};
  TimePoint last_completion_time_;
  // From then on no endpoint has replied for a whole timeout.
  TimePoint endpoint_idle_time_;
};

}  // namespace capsule::client
