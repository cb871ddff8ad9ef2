// Decides whether a store's queue serves its newest or its oldest call first.
#pragma once

#include <algorithm>

#include "base/timing.h"

namespace capsule::services {

// In an overload, a queue that serves the oldest call settles just below the timeout, and any delay
// that the origin cannot see makes every reply late. So after an overdue call the newest goes
// first. That order starves the oldest calls even if the overload has ended, because blocking
// clients refill the queue. It is therefore interrupted by probes of the other order, which last
// unless the queue grows. Reads no clock. Not thread-safe.
class OverloadOrder {
 public:
  void RecordOverdueCall(Duration timeout, TimePoint now) {
    EndExpiredState(now);
    timeout_ = timeout;
    overload_end_time_ = std::max(overload_end_time_, now + timeout);
    if (state_ == State::kProbing) ++overdue_count_;
    if (state_ == State::kOldestFirst) StartNewestFirst(1, now);
  }

  // For each call that is taken from a queue of `length`.
  bool SelectsNewest(size_t length, TimePoint now) {
    EndExpiredState(now);
    if (state_ == State::kNewestFirst) {
      if (now >= state_end_time_ - timeout_ / kLengthWindowDivisor)
        max_length_ = std::max(max_length_, length);
      if (now >= state_end_time_) StartProbe(now);
    } else if (state_ == State::kProbing &&
               length + overdue_count_ > max_length_ + max_length_ / kGrowthDivisor + kMinGrowth) {
      StartNewestFirst(std::min(2 * timeout_count_, kMaxTimeoutCount), now);
    }
    return state_ == State::kNewestFirst;
  }

 private:
  enum class State : uint8_t { kOldestFirst, kNewestFirst, kProbing };

  // Between probes. Each that fails makes some replies late, and doubles the interval.
  static constexpr int kMaxTimeoutCount = 16;
  // A longer probe detects a smaller overload, but takes more changes of the load for one.
  static constexpr int kProbeTimeoutCount = 2;
  // A probe compares the queue's length with its maximum in this fraction of a timeout before.
  static constexpr int kLengthWindowDivisor = 16;
  // What a probe tolerates, because the number of calls on their way varies.
  static constexpr size_t kGrowthDivisor = 16;
  static constexpr size_t kMinGrowth = 2;

  void EndExpiredState(TimePoint now) {
    if (now >= (state_ == State::kProbing ? state_end_time_ : overload_end_time_))
      state_ = State::kOldestFirst;
  }
  void StartNewestFirst(int timeout_count, TimePoint now) {
    state_ = State::kNewestFirst;
    timeout_count_ = timeout_count;
    state_end_time_ = now + timeout_count * timeout_;
    overload_end_time_ = std::max(overload_end_time_, now + timeout_);
    max_length_ = 0;
  }
  void StartProbe(TimePoint now) {
    state_ = State::kProbing;
    state_end_time_ = now + kProbeTimeoutCount * timeout_;
    overdue_count_ = 0;
  }

  State state_ = State::kOldestFirst;
  // Of the last overdue call.
  Duration timeout_{};
  // kNewestFirst ends then, unless another call is overdue first.
  TimePoint overload_end_time_;
  // When a probe begins or has succeeded.
  TimePoint state_end_time_;
  // These two are of the last kNewestFirst.
  int timeout_count_ = 0;
  size_t max_length_ = 0;
  // Of the current probe.
  size_t overdue_count_ = 0;
};

}  // namespace capsule::services
