#include "dataplane/polling_policy.h"

#include <algorithm>
#include <utility>

namespace capsule::dataplane {

void PollingPolicy::RecordTurn(TimePoint now, uint64_t capsule_count) {
  if (capsule_count > 0) batch_time_ = now;
  interval_capsule_count_ += capsule_count;
  const std::chrono::duration<double> elapsed = now - interval_start_;
  if (elapsed < kRateInterval) return;
  if (!is_enabled_) slow_yield_time_ = now;
  const double min_rate_per_s = is_enabled_ ? kMinCapsulesPerS / 2 : kMinCapsulesPerS;
  is_enabled_ = poll_duration_ > Duration::zero() && now >= suspension_end_ &&
                interval_capsule_count_ >= min_rate_per_s * elapsed.count();
  interval_start_ = now;
  interval_capsule_count_ = 0;
}

void PollingPolicy::RecordYield(TimePoint start, TimePoint end) {
  const Duration own_duration =
      std::min(start - std::exchange(yield_end_, end), kSlowYieldDuration / 2);
  if (end - start < kSlowYieldDuration + kMaxOtherSwitchCount * own_duration) return;
  // One stall of the machine is no evidence of a competing thread, however long it is.
  const Duration slow_duration = std::min(end - start, kMaxSlowYieldExcess / 10);
  const Duration leak = (start - slow_yield_time_ + slow_duration) * 3 / 4;
  slow_yield_excess_ = std::max(slow_yield_excess_ + slow_duration - leak, Duration::zero());
  slow_yield_time_ = end;
  if (slow_yield_excess_ <= kMaxSlowYieldExcess) return;
  is_enabled_ = false;
  // The bucket stays full, so that a thread that still competes is detected in one or two yields.
  slow_yield_excess_ = kMaxSlowYieldExcess;
  suspension_end_ = end + kSuspensionDuration;
}

}  // namespace capsule::dataplane
