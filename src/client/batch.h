// The capsules that wait to be sent to one switch.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/timing.h"
#include "client/capsule_slot.h"

namespace capsule::client {

// A datagram repeats every program that its capsules use, so a batch is sent grouped by program.
// The program of the next capsule is unpredictable, so nothing here branches on it.
class Batch {
 public:
  void Add(uint32_t slot_index, const Program* program) {
    const uint64_t hash = reinterpret_cast<uintptr_t>(program) * 0x9e3779b97f4a7c15;
    entries_.push_back(hash >> (64 - kBucketBits) << kSlotIndexBits | slot_index);
  }

  // Empties the batch and returns its slot indexes, which point into `storage`. A counting sort
  // keeps the capsules of one program in submission order.
  std::span<const uint32_t> TakeAll(std::vector<uint32_t>& storage) {
    storage.resize(std::max(storage.size(), entries_.size()));
    std::array<uint32_t, 1 << kBucketBits> positions{};
    std::array<uint8_t, (1 << kBucketBits) + 1> buckets;
    size_t bucket_count = 0;
    for (const uint32_t entry : entries_) {
      buckets[bucket_count] = entry >> kSlotIndexBits;
      bucket_count += positions[entry >> kSlotIndexBits]++ == 0 ? 1 : 0;
    }
    uint32_t count = 0;
    for (const uint8_t bucket : std::span(buckets).first(bucket_count)) {
      count += std::exchange(positions[bucket], count);
    }
    for (const uint32_t entry : entries_) {
      storage[positions[entry >> kSlotIndexBits]++] = entry & kSlotIndexMask;
    }
    entries_.clear();
    return std::span(storage).first(count);
  }

  size_t size() const { return entries_.size(); }

  // When the batch is sent even if it is not full. Meaningless while it is empty.
  TimePoint deadline;
  // Whether the channel's list of open batches has this batch.
  bool is_listed = false;

 private:
  // Programs that share a bucket stay interleaved, which costs only bytes.
  static constexpr uint32_t kBucketBits = 8;

  // The bucket of the program, then the slot index.
  std::vector<uint32_t> entries_;
};

}  // namespace capsule::client
