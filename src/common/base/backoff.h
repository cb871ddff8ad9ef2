// The delays between retries.
#pragma once

#include <algorithm>
#include <random>

#include "base/timing.h"

namespace capsule {

// Between half of `delay` and `delay`, so that processes that failed together retry apart.
inline Duration ApplyJitter(Duration delay) {
  thread_local std::minstd_rand generator(std::random_device{}());
  return Duration(
      std::uniform_int_distribution<Duration::rep>(delay.count() / 2, delay.count())(generator));
}

// Exponential backoff with jitter.
class Backoff {
 public:
  Backoff(Duration first_delay, Duration max_delay)
      : first_delay_(first_delay), max_delay_(max_delay) {}

  Duration TakeDelay() {
    delay_ = std::clamp(2 * delay_, first_delay_, max_delay_);
    return ApplyJitter(delay_);
  }

  void Reset() { delay_ = {}; }

 private:
  Duration first_delay_;
  Duration max_delay_;
  Duration delay_{};
};

}  // namespace capsule
