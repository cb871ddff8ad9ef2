// How many forwards a channel may have in flight to one endpoint. See journal/K17-slow-endpoint.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/timing.h"

namespace capsule::client {

// A reply shows how many forwards the endpoint served in one round trip. The window holds as many
// as it serves, at that rate, in a round trip that is safely below the channel's timeout.
class EndpointWindow {
 public:
  static constexpr uint32_t kInitialSize = 64;

  // The state of the window when a forward entered it.
  struct Entry {
    // Includes that forward.
    uint32_t in_flight_count = 0;
    uint32_t reply_count = 0;
  };

  uint32_t size() const { return size_; }
  bool has_seen_queue() const { return has_seen_queue_; }
  // An endpoint that answers nothing has no limit, because waiting would only delay the timeouts.
  bool HasRoom() const { return in_flight_count_ < size_ || is_silent_; }

  Entry AddForward() { return {++in_flight_count_, reply_count_}; }
  void RemoveForward() { is_silent_ &= --in_flight_count_ > 0; }

  void RecordTimeout(const Entry& entry) { is_silent_ |= entry.reply_count == reply_count_; }

  // Also takes a reply that follows its timeout. `is_deferred` is its wire::kDeferredFlag.
  void RecordReply(const Entry& entry, Duration round_trip, bool is_deferred, Duration timeout) {
    constexpr double kMaxGrowthFactor = 8;
    constexpr double kMinGrowthFactorWithoutQueue = 2;
    ++reply_count_;
    is_silent_ = false;
    // The delay of the only forward is not this channel's queue: the endpoint's latency has risen.
    if (size_ == 1 && entry.in_flight_count == 1) {
      min_round_trip_ = round_trip;
      has_seen_queue_ = false;
    }
    min_round_trip_ = std::min(min_round_trip_, round_trip);
    // An endpoint that serves several forwards at once may be slow without having a queue.
    const Duration target = std::max(min_round_trip_ + (timeout - min_round_trip_) / 3,
                                     is_deferred ? timeout * 3 / 4 : Duration::zero());
    const bool was_queued = round_trip > min_round_trip_ * 9 / 8;
    has_seen_queue_ |= was_queued && round_trip > target;
    // Not in_flight_count, because a forward may overtake others.
    const double served_count = reply_count_ - entry.reply_count;
    const double factor =
        std::max(1.0 * target / std::max(round_trip, Duration(1)),
                 was_queued || has_seen_queue_ ? 0 : kMinGrowthFactorWithoutQueue);
    const double size =
        std::min(served_count * factor,
                 std::max<double>(kInitialSize, entry.in_flight_count * kMaxGrowthFactor));
    size_ = factor < 1 ? std::max<uint32_t>(size, 1) : std::max<uint32_t>(std::ceil(size), size_);
  }

 private:
  uint32_t size_ = kInitialSize;
  uint32_t in_flight_count_ = 0;
  uint32_t reply_count_ = 0;
  bool is_silent_ = false;
  bool has_seen_queue_ = false;
  Duration min_round_trip_ = Duration::max();
};

}  // namespace capsule::client
