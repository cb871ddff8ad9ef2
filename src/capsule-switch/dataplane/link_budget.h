// Bounds the packet thread's work for the links of one peer. It does no I/O.
//
// The scheduler already limits the frames that a tenant's lanes carry, so each of those pays for
// its own share of a link's work. All other work comes out of small budgets. They count work and
// not time, because a measured time would include the thread's preemptions.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/timing.h"

namespace capsule::dataplane {

// A unit takes about 30 ns.
inline constexpr int64_t kRecordWork = 1;
inline constexpr int64_t kReceiveWork = 64;
inline constexpr int64_t kSecretWork = 64;
inline constexpr int64_t kConnectionWork = 500;

// A token bucket that can be overdrawn.
class WorkBudget {
 public:
  WorkBudget(int64_t balance, int64_t capacity, TimePoint now)
      : balance_(balance), capacity_(capacity), refill_time_(now) {}

  int64_t balance() const { return balance_; }
  bool is_full() const { return balance_ == capacity_; }
  // `work` is negative for a charge.
  void Add(int64_t work) { balance_ = std::min(balance_ + work, capacity_); }
  void Refill(int64_t work_per_ms, TimePoint now) {
    const int64_t elapsed_ms = (now - refill_time_) / std::chrono::milliseconds(1);
    if (elapsed_ms <= 0) return;
    refill_time_ += std::chrono::milliseconds(elapsed_ms);
    Add(elapsed_ms * work_per_ms);
  }

 private:
  int64_t balance_;
  const int64_t capacity_;
  TimePoint refill_time_;
};

// That of one link.
class LinkBudget : public WorkBudget {
 public:
  // For the heartbeats of an idle link that has a lane.
  static constexpr int64_t kWorkPerMs = 2;

  explicit LinkBudget(TimePoint now) : WorkBudget(kConnectionWork, /*capacity=*/1 << 16, now) {}

  void ChargeReceive(size_t record_count) {
    Add(-kReceiveWork - static_cast<int64_t>(record_count) * kRecordWork);
    unpaid_receive_count_ = std::min(unpaid_receive_count_ + 1, kMaxUnpaidReceiveCount);
  }
  // A frame pays for a few records, and for a receive only if there has been one.
  void CreditFrames(int64_t frame_count) {
    const int64_t receive_count = std::min(frame_count, unpaid_receive_count_);
    unpaid_receive_count_ -= receive_count;
    Add(kRecordsPerFrame * frame_count * kRecordWork + receive_count * kReceiveWork);
  }

 private:
  static constexpr int64_t kRecordsPerFrame = 4;
  static constexpr int64_t kMaxUnpaidReceiveCount = 1024;

  int64_t unpaid_receive_count_ = 0;
};

}  // namespace capsule::dataplane
