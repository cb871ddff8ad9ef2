// The network's delay between a client and a switch, and the times that follow from it. This file
// does no I/O. See journal/slow-paths.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>

#include "base/route_delay.h"
#include "base/timing.h"
#include "client_limits/limits.h"

namespace capsule::client {

// Zero for a switch on this host and for one without probes, which leaves each time at its minimum.
struct PathDelay {
  // How long an answer may take before the path counts as interrupted instead of slow. At least
  // `min_timeout`, and beyond that at most half of `capsule_timeout`.
  Duration ExtendTimeout(Duration min_timeout, Duration capsule_timeout = Duration::max()) const {
    return std::max(min_timeout, std::min(GetTimeout(), capsule_timeout / 2));
  }
  // The wait in a queue that credits accept. Fewer capsules of one channel would not remove the
  // jitter of a shared network.
  Duration GetTargetQueueDelay(Duration capsule_timeout) const {
    return std::max(kTargetQueueDelay,
                    std::min(GetTimeout() / 4, capsule_timeout / kQueueTimeoutDivisor));
  }
  // Between a channel's partial datagrams, so that a busier network gets fewer packets.
  Duration GetSendInterval() const { return std::min(GetQueueDelay(), kMaxSendInterval); }
  // Jitter alone causes no retransmission before this time.
  Duration GetMinRetransmissionTimeout() const {
    constexpr int kQueueDelayCount = 4;
    return std::min(kQueueDelayCount * GetQueueDelay(), kMaxPathTimeout);
  }

  bool IsRemote() const { return timeout_us > 0; }
  bool HasQueue() const { return GetQueueDelay() > kIgnoredQueueDelay; }
  Duration GetTimeout() const { return std::chrono::microseconds(timeout_us); }
  Duration GetQueueDelay() const { return std::chrono::microseconds(queue_delay_us); }
  Duration GetRoundTrip() const { return std::chrono::microseconds(round_trip_us); }
  bool operator==(const PathDelay&) const = default;

  // A healthy path answers within this time. At most kMaxPathTimeout.
  uint64_t timeout_us : 21 = 0;
  // The excess of the typical round trip over that of the route.
  uint64_t queue_delay_us : 21 = 0;
  // The shortest of the last few probes.
  uint64_t round_trip_us : 22 = 0;
};
static_assert(kMaxPathTimeout < std::chrono::microseconds(1 << 21));

// The least or the greatest of the last `kPeriod` to 2 * `kPeriod` samples.
template <typename Compare, uint32_t kPeriod>
class RecentExtreme {
 public:
  // Zero without a sample.
  Duration GetValue() const { return std::ranges::min(values_, Compare()); }

  void RecordSample(Duration sample) {
    if (sample_count_ % kPeriod == 0) values_ = {sample, sample_count_ == 0 ? sample : values_[0]};
    values_[0] = std::min(values_[0], sample, Compare());
    ++sample_count_;
  }

 private:
  uint64_t sample_count_ = 0;
  // Of the present period and of the previous one.
  std::array<Duration, 2> values_ = {};
};

// Takes one round trip for each round of probes.
class PathDelayEstimator {
 public:
  // `has_loss` tells whether the round has lost probes.
  void RecordRoundTrip(Duration round_trip, bool has_loss) {
    round_trip = std::clamp(round_trip, Duration::zero(), kMaxPathTimeout);
    if (sample_count_ == 0) samples_.fill(round_trip);
    samples_[sample_count_++ % samples_.size()] = round_trip;
    shortest_.RecordSample(round_trip);
    std::array sorted_samples = samples_;
    std::ranges::sort(sorted_samples, std::greater());
    typical_ = sorted_samples[kIgnoredSampleCount];
    // The delay of a full queue is as steady as that of a route.
    if (has_loss || typical_ == kMaxPathTimeout) {
      route_delay_ = {};
    } else {
      route_delay_.RecordPeriod(sorted_samples.back(), typical_, shortest_.GetValue());
    }
  }

  // `longest_round_trip` is that of any recent probe of the client.
  PathDelay GetDelay(Duration longest_round_trip) const {
    const Duration timeout = std::clamp(2 * longest_round_trip, kMinRoundTripsPerTimeout * typical_,
                                        kMaxRoundTripsPerTimeout * typical_);
    const auto to_microseconds = [](Duration duration) {
      return static_cast<uint32_t>(duration / std::chrono::microseconds(1));
    };
    return {to_microseconds(std::min(timeout, kMaxPathTimeout)),
            to_microseconds(typical_ -
                            std::min(typical_, route_delay_.GetRoundTrip(shortest_.GetValue()))),
            to_microseconds(std::ranges::min(samples_))};
  }

 private:
  // The longest ones, so that a pause of either side changes nothing.
  static constexpr size_t kIgnoredSampleCount = 2;
  static constexpr int kMinRoundTripsPerTimeout = 16;
  // On a fast network, an earlier stall does not delay the detection of a dead switch.
  static constexpr int kMaxRoundTripsPerTimeout = 200;

  Duration typical_{};
  uint64_t sample_count_ = 0;
  std::array<Duration, 8> samples_ = {};
  RecentExtreme<std::less<>, 600> shortest_;
  RouteDelayEstimator route_delay_;
};

}  // namespace capsule::client
