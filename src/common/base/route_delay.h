// Tells a longer route from a queue. See journal/bugs/B968-longer-route-counts-as-a-queue.md.
#pragma once

#include <algorithm>

#include "base/timing.h"

namespace capsule {

// Both raise the round trip above its least value, but only a queue varies and responds to more
// packets. So a steady excess counts as the route's, step by step, and each change of the round
// trip halves that share. Does no I/O.
class RouteDelayEstimator {
 public:
  // The round trip without a queue, at least `least_round_trip`.
  Duration GetRoundTrip(Duration least_round_trip) const {
    return std::max(route_round_trip_, least_round_trip);
  }

  // The round trips of a period were from `low` to `high`. It must be long enough to show the
  // effect of the previous call.
  void RecordPeriod(Duration low, Duration high, Duration least_round_trip) {
    low_ = std::min(low_, low);
    high_ = std::max(high_, high);
    const Duration step = (low_ - least_round_trip) / kStepCount;
    if (high_ - low_ > step) {
      route_round_trip_ = std::min((GetRoundTrip(least_round_trip) + least_round_trip) / 2, low);
      low_ = low;
      high_ = high;
      steady_period_count_ = 0;
    } else if (steady_period_count_ < kMinSteadyPeriodCount) {
      ++steady_period_count_;
    } else {
      route_round_trip_ = std::min(GetRoundTrip(least_round_trip) + step, low_);
    }
  }

 private:
  static constexpr int kStepCount = 8;
  static constexpr int kMinSteadyPeriodCount = 8;

  Duration route_round_trip_{};
  // Of the steady periods and the one before them.
  Duration low_ = Duration::max();
  Duration high_{};
  int steady_period_count_ = 0;
};

}  // namespace capsule
