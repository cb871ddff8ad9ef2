// Decides whether a host has enough traffic to merge. Below that, passing through the agent would
// only add its wake-ups to each round trip. It does no I/O.
#pragma once

#include <cstdint>

#include "agent/limits.h"
#include "base/timing.h"

namespace capsule::agent {

class MergePolicy {
 public:
  // Merging starts as soon as an interval has the datagrams of `min_rate_per_s`, and ends
  // kMergeHoldDuration after the last interval with half of them.
  explicit MergePolicy(uint32_t min_rate_per_s)
      : min_count_(min_rate_per_s * kMergeRateInterval / std::chrono::seconds(1)) {}

  // Returns whether to merge.
  bool RecordDatagrams(uint32_t count, TimePoint now) {
    if (now >= interval_end_) {
      interval_end_ = now + kMergeRateInterval;
      count_ = 0;
    }
    count_ += count;
    if (count_ >= (now < merge_end_ ? min_count_ / 2 : min_count_))
      merge_end_ = now + kMergeHoldDuration;
    return now < merge_end_;
  }

 private:
  const uint64_t min_count_;
  uint64_t count_ = 0;
  TimePoint interval_end_;
  TimePoint merge_end_;
};

}  // namespace capsule::agent
