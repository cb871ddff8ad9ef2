// Decides whether the packet thread polls or sleeps when it has no work. It does no I/O.
//
// In a virtual machine a wake-up costs the sender 12 us and the capsules 50 us or more, but polling
// fills a core. So only a switch under load polls. See journal/adaptive-polling.md.
#pragma once

#include <cstdint>

#include "base/timing.h"

namespace capsule::dataplane {

// Not thread-safe.
class PollingPolicy {
 public:
  // Polling starts after an interval at this rate, a sixth of a switch's rating, and stops after
  // one below half of it.
  static constexpr uint32_t kMinCapsulesPerS = 50'000;
  static constexpr Duration kRateInterval = std::chrono::milliseconds(10);
  // A longer yield shows that the core is shared with a thread that does not yield in turn. A
  // sleeping switch would preempt that thread, but a polling one waits for it.
  static constexpr Duration kSlowYieldDuration = std::chrono::microseconds(500);
  // On top of that, this many other switches may take turns as long as this thread's own.
  static constexpr int kMaxOtherSwitchCount = 8;
  // Polling is suspended once slow yields have taken this much more than three quarters of the
  // time. Polling switches that share a core and a backlog must not reach that.
  static constexpr Duration kMaxSlowYieldExcess = std::chrono::milliseconds(50);
  static constexpr Duration kSuspensionDuration = std::chrono::seconds(1);

  // The thread polls for `poll_duration` after each batch. With 0 it never polls.
  explicit PollingPolicy(Duration poll_duration) : poll_duration_(poll_duration) {}

  // Takes the capsules of one turn of the loop, which may be none.
  void RecordTurn(TimePoint now, uint64_t capsule_count);
  void RecordYield(TimePoint start, TimePoint end);

  // Whether the next batch would be followed by polling.
  bool is_enabled() const { return is_enabled_; }
  bool ShouldPoll(TimePoint now) const { return is_enabled_ && now < batch_time_ + poll_duration_; }

 private:
  const Duration poll_duration_;
  bool is_enabled_ = false;
  TimePoint batch_time_;
  TimePoint interval_start_;
  uint64_t interval_capsule_count_ = 0;
  // A leaky bucket, as of `slow_yield_time_`. It leaks only while polling is enabled.
  Duration slow_yield_excess_{0};
  TimePoint slow_yield_time_;
  TimePoint yield_end_;
  TimePoint suspension_end_;
};

}  // namespace capsule::dataplane
