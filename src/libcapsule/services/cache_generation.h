// Decides which origin a cache has.
//
// One word of the switch holds the generation of the current origin. A new origin raises it by more
// than any value's lifetime, which expires every row at once. The switch passes the word along with
// each forward and each acknowledged invalidation, so an origin fills and writes only under its
// own.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>

#include "base/timing.h"
#include "capsule/allocation.h"
#include "capsule/channel.h"

namespace capsule::services {

// The switch cannot stop a store write whose invalidation it has acknowledged. So a new origin
// sends no fill for this long, which lets such a write of its predecessor end.
inline constexpr std::chrono::milliseconds kTakeoverDelay{1000};
// An origin does not start a store write later than this after it sent the invalidation. It
// invalidates again, and thus checks the generation again.
inline constexpr std::chrono::milliseconds kWriteStartLimit{300};
// After a store write that ends later than this, a successor may have filled the old value. The
// origin invalidates again before it replies.
inline constexpr std::chrono::milliseconds kWriteEndLimit{850};
static_assert(kWriteEndLimit * 112 / 100 < kTakeoverDelay, "clock rates may be 5% off");

// The generation of one origin. Not thread-safe.
class CacheGeneration {
 public:
  // Raises the generation in the switch, and waits for that.
  static absl::StatusOr<CacheGeneration> Claim(const Allocation& allocation, uint32_t local_ip);

  Word value() const { return value_; }
  // Final.
  bool is_replaced() const { return is_replaced_; }

  // Records that the switch held the generation `found` in `epoch`. Returns whether that makes a
  // capsule this origin's: it is its own, or 0 in an epoch that began after the claim.
  bool Observe(Word found, uint32_t epoch) {
    if (found != value_) [[unlikely]] {
      if (found == 0) return epoch > claim_epoch_ && !is_replaced_;
      is_replaced_ |= epoch > claim_epoch_ || (epoch == claim_epoch_ && found > value_);
      return false;
    }
    return !is_replaced_;
  }

  // Whether kTakeoverDelay has not passed yet.
  bool IsTakingOver() {
    if (takeover_end_time_ == TimePoint()) [[likely]] {
      return false;
    }
    if (Clock::now() < takeover_end_time_) return true;
    takeover_end_time_ = {};
    return false;
  }

  // Writes the generation into the zeroed memory of a new epoch, unless another origin was first.
  // Completes with Outcome::kSent.
  void SubmitRestoration(Channel& channel, const Allocation& allocation, uint64_t tag) const;

 private:
  Word value_ = 0;
  // The default value once it has passed.
  TimePoint takeover_end_time_;
  uint32_t claim_epoch_ = 0;
  bool is_replaced_ = false;
};

}  // namespace capsule::services
