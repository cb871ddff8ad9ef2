// How long request datagrams and frames stay in a switch: from their arrival at a port to the first
// send after their execution.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <span>

#include "wire/receive_buffer.h"

namespace capsule::port {

// One thread records, and any may read.
class ResidenceHistogram {
 public:
  // Four buckets for each power of two, from 1 us to 2 s.
  static constexpr uint32_t kBucketCount = 80;
  using Counts = std::array<uint64_t, kBucketCount>;

  // The values of a bucket are below this.
  static constexpr uint64_t GetUpperBoundNs(uint32_t index) {
    const uint64_t units = index < 4 ? index + 1 : uint64_t{index % 4 + 5} << (index / 4 - 1);
    return units * kUnitNs;
  }
  static constexpr uint32_t GetBucketIndex(uint32_t residence_ns) {
    const uint32_t units = residence_ns / kUnitNs;
    const uint32_t shift = std::bit_width(units | 4) - 3;
    return 4 * shift + (units >> shift);
  }

  void Record(std::span<const wire::Datagram> datagrams, TimePoint now) {
    for (const wire::Datagram& datagram : datagrams) {
      const auto age_ns = static_cast<int32_t>(wire::TruncateTime(now) - datagram.arrival_time_ns);
      Record(std::chrono::nanoseconds(age_ns), 1);
    }
  }
  void Record(std::chrono::nanoseconds residence, uint32_t request_count) {
    std::atomic<uint64_t>& count =
        counts_[GetBucketIndex(std::clamp<int64_t>(residence.count(), 0, INT32_MAX))];
    count.store(count.load(std::memory_order_relaxed) + request_count, std::memory_order_relaxed);
  }

  // Since the switch started.
  Counts GetCounts() const {
    Counts counts;
    std::ranges::copy(counts_, counts.begin());
    return counts;
  }

 private:
  static constexpr uint32_t kUnitNs = 1024;

  std::array<std::atomic<uint64_t>, kBucketCount> counts_ = {};
};

static_assert(ResidenceHistogram::GetBucketIndex(INT32_MAX) + 1 ==
              ResidenceHistogram::kBucketCount);

}  // namespace capsule::port
