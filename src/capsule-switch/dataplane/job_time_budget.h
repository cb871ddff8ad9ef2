// Decides for how long the packet thread runs jobs between two batches. It does no I/O.
//
// Short rounds spare the traffic, but leave a large resize a small part of a busy core. So rounds
// are long only for a fraction of the time that is too small to move the traffic's p99. See
// journal/bystanders.md.
#pragma once

#include <algorithm>

#include "base/timing.h"

namespace capsule::dataplane {

// Not thread-safe.
class JobTimeBudget {
 public:
  // A round is kGrowthFactor times as long as the one before, while a job needs more time.
  static constexpr Duration kFirstRound = std::chrono::microseconds(30);
  static constexpr int kGrowthFactor = 4;
  // The time above kMaxShortRound comes from a token bucket.
  static constexpr Duration kMaxShortRound = std::chrono::microseconds(60);
  static constexpr Duration kMaxRound = std::chrono::microseconds(480);
  static constexpr Duration kMaxCredit = std::chrono::milliseconds(3);
  static constexpr int kElapsedTimePerCredit = 2000;

  // The round that starts at `now` should start no slice after the returned time.
  TimePoint StartRound(TimePoint now) {
    credit_ = std::min(credit_ + (now - round_start_) / kElapsedTimePerCredit, kMaxCredit);
    round_start_ = now;
    return now + std::min(round_duration_, kMaxShortRound + credit_);
  }

  void EndRound(TimePoint now, bool needs_more_time) {
    credit_ -= std::clamp(now - round_start_ - kMaxShortRound, Duration::zero(), credit_);
    round_duration_ =
        needs_more_time ? std::min(kGrowthFactor * round_duration_, kMaxRound) : kFirstRound;
  }

 private:
  Duration round_duration_ = kFirstRound;
  Duration credit_ = kMaxCredit;
  TimePoint round_start_;
};

}  // namespace capsule::dataplane
