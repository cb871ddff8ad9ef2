// Bounds the retries of all calls of one process together, so that a stalled server gets a fixed
// rate of them however many calls wait. Answers earn retries, so a backlog clears quickly once the
// stall ends.
#pragma once

#include <algorithm>

#include "base/timing.h"

namespace capsule::requests {

class RetryBudget {
 public:
  static constexpr int kBurstCount = 100;
  static constexpr Duration kRefillInterval = std::chrono::milliseconds(10);
  static constexpr int kRetriesPerAnswer = 4;

  // Returns whether a retry may be sent now.
  bool TryWithdraw(TimePoint now) {
    empty_time_ = std::max(empty_time_, now - kBurstCount * kRefillInterval);
    if (earned_count_ > 0 && now < earned_expiry_) {
      --earned_count_;
      return true;
    }
    if (empty_time_ + kRefillInterval > now) {
      shortage_end_ = now + kEarnedLifetime;
      return false;
    }
    empty_time_ += kRefillInterval;
    return true;
  }

  // Answers earn nothing while the budget suffices, so that a long healthy period saves up no
  // storm.
  void RecordAnswer(TimePoint now) {
    if (now >= shortage_end_) return;
    earned_count_ = (now < earned_expiry_ ? earned_count_ : 0) + kRetriesPerAnswer;
    earned_expiry_ = now + kEarnedLifetime;
  }

 private:
  static constexpr Duration kEarnedLifetime = std::chrono::milliseconds(250);

  // The token bucket holds one retry for each kRefillInterval since this time.
  TimePoint empty_time_ = TimePoint::min();
  TimePoint shortage_end_ = TimePoint::min();
  int earned_count_ = 0;
  TimePoint earned_expiry_ = TimePoint::min();
};

}  // namespace capsule::requests
