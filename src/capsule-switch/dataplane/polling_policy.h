// Decides whether the packet thread polls or sleeps when it has no work. It does no I/O.
//
// In a virtual machine a wake-up costs the sender 12 us and the capsules 50 us or more, but polling
// fills a core. So only a switch under load polls. See journal/adaptive-polling.md, and
// journal/sleeping-tenants.md for the rules that concern rings.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/timing.h"
#include "dataplane/core_conditions.h"
#include "switch_limits/limits.h"

namespace capsule::dataplane {

// Not thread-safe.
class PollingPolicy {
 public:
  // Polling starts after an interval at this rate, a sixth of a switch's rating, and stops after
  // one below half of it.
  static constexpr uint32_t kMinCapsulesPerS = 50'000;
  // On top of that, this many other switches may take turns as long as this thread's own.
  static constexpr int kMaxOtherSwitchCount = 8;

  // A ring's writer pays for each doorbell. So from this rate on, a switch with rings asks for none
  // if it is pinned, where it polls, or if it has many rings and often waits for a core. There it
  // reads them after each kTimedSleepDuration, and leaves the cores to its tenants at any rate.
  static constexpr uint32_t kMinRingCapsulesPerS = 5'000;
  static constexpr size_t kMinRingCountForTimedSleep = 8;
  static constexpr double kMinRunDelayFraction = 0.1;

  static constexpr int kSpinTimeDivisor = 200;

  // The thread polls for `poll_duration` after each batch. With 0 it always sleeps until woken.
  PollingPolicy(Duration poll_duration, std::function<CoreConditions()> read_conditions)
      : poll_duration_(poll_duration), read_conditions_(std::move(read_conditions)) {}

  // Takes the capsules of one turn of the loop, which may be none, and the number of rings in use.
  void RecordTurn(TimePoint now, uint64_t capsule_count, size_t ring_count);
  void RecordYield(TimePoint start, TimePoint end);

  // Whether the next batch would be followed by polling.
  bool is_enabled() const { return is_enabled_; }
  bool ShouldPoll(TimePoint now) const { return is_enabled_ && now < batch_time_ + poll_duration_; }

  enum class IdleAction : uint8_t { kSpin, kTimedSleep, kSleepUntilWoken };
  // For a thread that has no work and should not poll.
  IdleAction SelectIdleAction(TimePoint now);

 private:
  void EndRateInterval(TimePoint now, size_t ring_count);
  void UpdateConditions(TimePoint now);
  void EndSpin(Duration budget_change);

  const Duration poll_duration_;
  bool is_enabled_ = false;
  bool has_rings_ = false;
  std::optional<TimePoint> spin_start_;
  TimePoint batch_time_;
  TimePoint interval_start_;
  uint64_t interval_capsule_count_ = 0;
  // A leaky bucket, as of `slow_yield_time_`. It leaks only while polling is enabled.
  Duration slow_yield_excess_{0};
  TimePoint slow_yield_time_;
  TimePoint yield_end_;
  TimePoint suspension_end_;

  bool has_ring_load_ = false;
  bool is_pinned_ = false;
  bool is_contended_ = false;
  bool uses_timed_sleep_ = false;
  const std::function<CoreConditions()> read_conditions_;
  // As of `conditions_time_`.
  Duration run_delay_{0};
  TimePoint conditions_time_;
  Duration spin_budget_{0};
};

}  // namespace capsule::dataplane
