#include "dataplane/polling_policy.h"

#include <algorithm>
#include <utility>

namespace capsule::dataplane {
namespace {

// With hysteresis: once reached, a threshold is halved.
bool ReachesThreshold(double value, double threshold, bool was_reached) {
  return value >= (was_reached ? threshold / 2 : threshold);
}

}  // namespace

void PollingPolicy::RecordTurn(TimePoint now, uint64_t capsule_count, size_t ring_count) {
  has_rings_ = ring_count > 0 && poll_duration_ > Duration::zero();
  if (capsule_count > 0) {
    batch_time_ = now;
    if (spin_start_) EndSpin(kWakeupCost - std::min(now - *spin_start_, kMaxSpinDuration));
  }
  interval_capsule_count_ += capsule_count;
  if (now - interval_start_ >= kPollingRateInterval) EndRateInterval(now, ring_count);
}

void PollingPolicy::EndRateInterval(TimePoint now, size_t ring_count) {
  const Duration elapsed = now - std::exchange(interval_start_, now);
  const double rate_per_s =
      std::exchange(interval_capsule_count_, 0) / std::chrono::duration<double>(elapsed).count();
  spin_budget_ = std::min(spin_budget_ + elapsed / kSpinTimeDivisor, kMaxSpinBudget);
  has_ring_load_ = has_rings_ && ReachesThreshold(rate_per_s, kMinRingCapsulesPerS, has_ring_load_);
  if (has_ring_load_ && now >= conditions_time_ + kConditionsInterval) UpdateConditions(now);
  uses_timed_sleep_ =
      has_ring_load_ && !is_pinned_ && is_contended_ && ring_count >= kMinRingCountForTimedSleep;
  if (!is_enabled_) slow_yield_time_ = now;
  is_enabled_ = poll_duration_ > Duration::zero() && now >= suspension_end_ && !uses_timed_sleep_ &&
                ((has_ring_load_ && is_pinned_) ||
                 ReachesThreshold(rate_per_s, kMinCapsulesPerS, is_enabled_));
}

void PollingPolicy::UpdateConditions(TimePoint now) {
  const CoreConditions conditions = read_conditions_();
  is_pinned_ = conditions.is_pinned;
  const double fraction = 1.0 *
                          (conditions.run_delay - std::exchange(run_delay_, conditions.run_delay)) /
                          (now - std::exchange(conditions_time_, now));
  is_contended_ = ReachesThreshold(fraction, kMinRunDelayFraction, is_contended_);
}

PollingPolicy::IdleAction PollingPolicy::SelectIdleAction(TimePoint now) {
  if (spin_start_) {
    if (now < *spin_start_ + kMaxSpinDuration) return IdleAction::kSpin;
    EndSpin(-kMaxSpinDuration);
  }
  if (uses_timed_sleep_ && now < batch_time_ + poll_duration_) return IdleAction::kTimedSleep;
  if (!has_rings_ || now != batch_time_ || spin_budget_ < kMaxSpinDuration ||
      now < suspension_end_) {
    return IdleAction::kSleepUntilWoken;
  }
  spin_start_ = now;
  return IdleAction::kSpin;
}

void PollingPolicy::EndSpin(Duration budget_change) {
  spin_start_.reset();
  spin_budget_ = std::min(spin_budget_ + budget_change, kMaxSpinBudget);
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
  suspension_end_ = end + kPollingSuspensionDuration;
}

}  // namespace capsule::dataplane
