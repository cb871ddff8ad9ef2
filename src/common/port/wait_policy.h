// Decides whether a thread that waits for datagrams yields its core or sleeps. It does no I/O.
//
// A sleep and its wake-up cost about 50 us of CPU time in a virtual machine. A yield costs at most
// one context switch, however long the other threads then run. So each wait may spend twice the
// cost of a sleep on yields. That is a short spin on an idle core, and milliseconds on a crowded
// one. A thread whose yields cost more than they save sleeps at once. See journal/waiting.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/timing.h"

namespace capsule::port {

// One for each thread. A wait is BeginWait, then a yield and a poll for as long as ShouldYield,
// then possibly a sleep, and EndWait.
class WaitPolicy {
 public:
  // In CPU time, with that of the waker.
  static constexpr Duration kSleepCost = std::chrono::microseconds(50);
  // The CPU time that one wait may spend on yields.
  static constexpr Duration kYieldBudget = std::chrono::microseconds(100);
  // The most that a yield and a poll cost the thread itself, with the cache misses after a context
  // switch. The rest is the time of other threads.
  static constexpr Duration kMaxYieldCost = std::chrono::microseconds(10);
  // By this much a sleep makes a wait appear longer than it would have been.
  static constexpr Duration kWakeupLatency = std::chrono::microseconds(80);
  // A yield this long has given a time slice to a thread that does not yield. A sleeper would have
  // preempted that thread.
  static constexpr Duration kSlowYieldDuration = std::chrono::microseconds(2000);
  static constexpr Duration kMinSuspension = std::chrono::milliseconds(10);
  static constexpr Duration kMaxSuspension = std::chrono::seconds(1);
  // But among many threads that yield, one busy sleeper makes the yields of all others slow, and if
  // they sleep too they overload the core. So slow yields are ignored for this long after a series
  // of yields that let other threads run briefly.
  static constexpr Duration kCooperationDuration = std::chrono::seconds(1);
  // For a wait with a near deadline. Its thread has work on a schedule, and a slow yield only makes
  // its batches larger.
  static constexpr Duration kScheduledCooperationDuration = std::chrono::seconds(30);
  // Such an overload ends only if all sleepers yield at the same time. So a thread that mostly
  // waits for its core during a suspension tries yields at the next multiple of this interval, on
  // the clock that all processes share.
  static constexpr Duration kTrialInterval = std::chrono::milliseconds(512);
  static constexpr Duration kTrialDuration = std::chrono::milliseconds(64);

  // `read_run_delay` returns the total time for which the thread has been runnable without running.
  constexpr explicit WaitPolicy(Duration (*read_run_delay)()) : read_run_delay_(read_run_delay) {}

  void BeginWait(TimePoint now, TimePoint deadline = TimePoint::max()) {
    has_near_deadline_ = deadline < now + kSlowYieldDuration;
    wait_start_ = now;
    yield_start_ = {};
    spent_duration_ = {};
    has_given_up_ = false;
    if (now >= trial_start_) [[unlikely]] {
      StartTrial();
    }
  }

  bool ShouldYield(TimePoint now) {
    RecordYield(now);
    // A thread that expects a long wait yields once in a while, to measure its core.
    const bool is_worthwhile = saving_ > Duration::zero()
                                   ? spent_duration_ < kYieldBudget
                                   : ++skipped_count_ % kWaitsPerMeasurement == 0;
    has_given_up_ = !is_worthwhile || now < suspension_end_;
    if (!has_given_up_) yield_start_ = now;
    return !has_given_up_;
  }

  void EndWait(TimePoint now) {
    RecordYield(now);
    if (now >= run_delay_time_ + kMinSuspension && run_delay_time_ < suspension_end_) [[unlikely]] {
      CheckRunDelay(now);
    }
    Duration cost = spent_duration_;
    if (has_given_up_) {
      // What yields instead of the sleep would have cost on this core.
      const double own_fraction = 1.0 * kMaxYieldCost / std::max(yield_duration_, kMaxYieldCost);
      cost = std::max(cost,
                      duration_cast<Duration>((now - wait_start_ - kWakeupLatency) * own_fraction));
    }
    const bool exceeds_budget = has_given_up_ && cost >= kYieldBudget;
    saving_ = std::clamp(saving_ + (exceeds_budget ? -kYieldBudget : kSleepCost - cost),
                         -kMaxSaving, kMaxSaving);
  }

 private:
  static constexpr Duration kMaxSaving = 3 * kYieldBudget;
  static constexpr uint32_t kWaitsPerMeasurement = 4;
  static constexpr Duration kMinCrowdedYieldDuration = std::chrono::microseconds(100);
  static constexpr uint32_t kMinCrowdedYieldCount = 16;
  static constexpr int kSlowYieldWeight = 4;
  static constexpr int kMaxSlowYieldScore = 3 * kSlowYieldWeight;

  void RecordYield(TimePoint now) {
    if (yield_start_ == TimePoint()) return;
    const Duration duration = now - std::exchange(yield_start_, {});
    spent_duration_ += std::min(duration, kMaxYieldCost);
    if (duration < kSlowYieldDuration) [[likely]] {
      yield_duration_ = std::min(duration, yield_duration_ + (duration - yield_duration_) / 4);
      slow_yield_score_ = std::max(slow_yield_score_ - 1, 0);
      if (slow_yield_score_ == 0) suspension_ = kMinSuspension;
      crowded_yield_count_ = duration < kMinCrowdedYieldDuration ? 0 : crowded_yield_count_ + 1;
      if (crowded_yield_count_ >= kMinCrowdedYieldCount) {
        cooperation_end_ = now + kCooperationDuration;
        scheduled_cooperation_end_ = now + kScheduledCooperationDuration;
      }
      return;
    }
    crowded_yield_count_ = 0;
    if (now < cooperation_end_ || (has_near_deadline_ && now < scheduled_cooperation_end_)) return;
    // One stall of the machine is no evidence of such a thread.
    slow_yield_score_ = std::min(slow_yield_score_ + kSlowYieldWeight, kMaxSlowYieldScore);
    if (slow_yield_score_ < kMaxSlowYieldScore) return;
    suspension_end_ = now + suspension_;
    suspension_ = std::min(2 * suspension_, kMaxSuspension);
    run_delay_ = read_run_delay_();
    run_delay_time_ = now;
  }

  void CheckRunDelay(TimePoint now) {
    const Duration previous_delay = std::exchange(run_delay_, read_run_delay_());
    if (run_delay_ - previous_delay < (now - std::exchange(run_delay_time_, now)) * 3 / 4) return;
    trial_start_ =
        std::min(trial_start_, now - now.time_since_epoch() % kTrialInterval + kTrialInterval);
  }

  void StartTrial() {
    const TimePoint start = std::exchange(trial_start_, TimePoint::max());
    cooperation_end_ = std::max(cooperation_end_, start + kTrialDuration);
    suspension_end_ = {};
    saving_ = kMaxSaving;
  }

  Duration (*const read_run_delay_)();
  TimePoint wait_start_;
  // Of the yield in progress, if there is one.
  TimePoint yield_start_;
  Duration spent_duration_{0};
  bool has_given_up_ = false;
  bool has_near_deadline_ = false;

  // The CPU time that yields have recently saved over sleeps, or would have.
  Duration saving_{1};
  uint32_t skipped_count_ = 0;
  // It rises slowly and falls at once.
  Duration yield_duration_{0};
  // Consecutive ones.
  uint32_t crowded_yield_count_ = 0;
  int slow_yield_score_ = 0;
  Duration suspension_ = kMinSuspension;
  TimePoint suspension_end_;
  TimePoint cooperation_end_;
  TimePoint scheduled_cooperation_end_;
  TimePoint trial_start_ = TimePoint::max();
  // As of `run_delay_time_`. It is read only during a suspension.
  Duration run_delay_{0};
  TimePoint run_delay_time_;
};

}  // namespace capsule::port
