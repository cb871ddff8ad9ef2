// Decides for how long the packet thread runs jobs between two batches. It does no I/O.
//
// A round delays every capsule on its core, so it is short. It grows with the time between rounds,
// so that a job gets a share of a busy core too. See journal/bystanders.md.
#pragma once

#include <algorithm>

#include "base/timing.h"
#include "switch_limits/limits.h"

namespace capsule::dataplane {

// Not thread-safe.
class JobTimeBudget {
 public:
  static constexpr int kGapPerRound = 3;

  // The round that starts at `now` should start no slice after the returned time.
  TimePoint StartRound(TimePoint now) const {
    const Duration gap = now - std::min(unfinished_round_end_, now);
    return now + std::clamp(gap / kGapPerRound, kMinRound, kMaxJobRound);
  }

  void EndRound(TimePoint now, bool has_unfinished_job) {
    unfinished_round_end_ = has_unfinished_job ? now : TimePoint::max();
  }

 private:
  TimePoint unfinished_round_end_ = TimePoint::max();
};

}  // namespace capsule::dataplane
