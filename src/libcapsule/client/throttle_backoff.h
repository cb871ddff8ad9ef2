// When the capsules that the tenant's rate limit has throttled are sent again.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/timing.h"

namespace capsule::client {

// Capsules are resent in rounds. The delay doubles after a round that was mostly throttled, and
// otherwise halves. It stays far below the 100 ms of a burst, so it wastes no token, and the tokens
// that accumulate meanwhile are available to the tenant's endpoints.
class ThrottleBackoff {
 public:
  static constexpr Duration kMinDelay = std::chrono::microseconds(500);
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(32);

  void RecordCompletion(bool is_throttled) {
    // The limit keeps a long period without throttling from hiding the next round's result.
    balance_ = std::min(balance_ + (is_throttled ? -1 : 1), kMaxBalance);
  }

  // Returns the delay before the next round. Without its jitter, a client whose rounds follow those
  // of another would find the bucket empty in each of them.
  Duration EndRound(TimePoint now) {
    delay_ = std::clamp(balance_ < 0 ? delay_ * 2 : delay_ / 2, kMinDelay, kMaxDelay);
    balance_ = 0;
    const uint64_t random = now.time_since_epoch().count() * kHashMultiplier >> 32;
    return delay_ - Duration(random % (delay_ / 2).count());
  }

  bool IsAtMaxDelay() const { return delay_ == kMaxDelay; }

 private:
  static constexpr int64_t kMaxBalance = 256;
  static constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;

  Duration delay_{};
  // The admitted capsules of the round minus the throttled ones.
  int64_t balance_ = 0;
};

}  // namespace capsule::client
