// Decides whether a thread that waits for datagrams yields its core or sleeps. It does no I/O.
//
// A sleep and its wake-up cost about 40 us of CPU time in a virtual machine. A yield costs at most
// one context switch, however long the other threads then run. So each wait may spend about the
// cost of a sleep on yields. That is a short spin on an idle core, and milliseconds on a crowded
// one. A thread whose waits outlast that budget sleeps at once. See journal/waiting.md.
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
  // The CPU time that one wait may spend on yields.
  static constexpr Duration kYieldBudget = std::chrono::microseconds(100);
  // The most that a yield and a poll cost the thread itself. The rest is the time of other threads.
  static constexpr Duration kMaxYieldCost = std::chrono::microseconds(3);
  // By this much a sleep makes a wait appear longer than it would have been.
  static constexpr Duration kWakeupLatency = std::chrono::microseconds(80);
  // A yield this long has given a time slice to a thread that does not yield. A sleeper would have
  // preempted that thread.
  static constexpr Duration kSlowYieldDuration = std::chrono::microseconds(2000);
  // Unless sleepers wait for the core too. They then overload it, and only yields can end that.
  static constexpr Duration kLateWakeupDelay = std::chrono::microseconds(500);
  static constexpr Duration kMinSuspension = std::chrono::milliseconds(10);
  static constexpr Duration kMaxSuspension = std::chrono::seconds(1);

  void BeginWait(TimePoint now) {
    wait_start_ = now;
    yield_start_ = {};
    spent_duration_ = {};
    has_given_up_ = false;
  }

  bool ShouldYield(TimePoint now) {
    RecordYield(now);
    // A thread that expects a long wait yields once in a while, to measure its core.
    const bool is_worthwhile =
        score_ > 0 ? spent_duration_ < kYieldBudget : ++skipped_count_ % kWaitsPerMeasurement == 0;
    has_given_up_ = !is_worthwhile || now < suspension_end_;
    if (!has_given_up_) yield_start_ = now;
    return !has_given_up_;
  }

  // Whether data or `deadline` has ended the wait.
  void EndWait(TimePoint now, TimePoint deadline = TimePoint::max()) {
    RecordYield(now);
    if (has_given_up_ && now - kLateWakeupDelay > deadline) [[unlikely]] {
      suspension_end_ = {};
      suspension_ = kMinSuspension;
      slow_yield_score_ = 0;
      score_ = kMaxScore;
    }
    // How long the budget lasts on this core.
    const Duration horizon =
        std::max(yield_duration_, kMaxYieldCost) * (kYieldBudget / kMaxYieldCost);
    const bool was_short = !has_given_up_ || (spent_duration_ < kYieldBudget &&
                                              now - wait_start_ < horizon + kWakeupLatency);
    score_ = std::clamp(score_ + (was_short ? 1 : -kLongWaitPenalty), -kMaxScore, kMaxScore);
  }

 private:
  static constexpr int kMaxScore = 8;
  static constexpr int kLongWaitPenalty = 2;
  static constexpr uint32_t kWaitsPerMeasurement = 4;
  static constexpr int kSlowYieldWeight = 4;
  static constexpr int kMaxSlowYieldScore = 3 * kSlowYieldWeight;

  void RecordYield(TimePoint now) {
    if (yield_start_ == TimePoint()) return;
    const Duration duration = now - std::exchange(yield_start_, {});
    spent_duration_ += std::min(duration, kMaxYieldCost);
    if (duration < kSlowYieldDuration) [[likely]] {
      yield_duration_ += (duration - yield_duration_) / 4;
      slow_yield_score_ = std::max(slow_yield_score_ - 1, 0);
      if (slow_yield_score_ == 0) suspension_ = kMinSuspension;
      return;
    }
    // One stall of the machine is no evidence of such a thread.
    slow_yield_score_ = std::min(slow_yield_score_ + kSlowYieldWeight, kMaxSlowYieldScore);
    if (slow_yield_score_ < kMaxSlowYieldScore) return;
    suspension_end_ = now + suspension_;
    suspension_ = std::min(2 * suspension_, kMaxSuspension);
  }

  TimePoint wait_start_;
  // Of the yield in progress, if there is one.
  TimePoint yield_start_;
  Duration spent_duration_{0};
  bool has_given_up_ = false;

  // Positive while most waits end within the budget.
  int score_ = 1;
  uint32_t skipped_count_ = 0;
  // A moving average.
  Duration yield_duration_{0};
  int slow_yield_score_ = 0;
  Duration suspension_ = kMinSuspension;
  TimePoint suspension_end_;
};

}  // namespace capsule::port
