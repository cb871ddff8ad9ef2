// The capsules that wait to be sent to one switch.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/thread_instance.h"
#include "base/timing.h"
#include "client/capsule_slot.h"

namespace capsule::client {

// A datagram repeats every program that its capsules use, so a batch is sent grouped by program.
// The program of the next capsule is unpredictable, so nothing here branches on it.
class Batch {
 public:
  // The bucket of the program, then the slot index.
  using Entry = uint32_t;

  static Entry MakeEntry(uint32_t slot_index, const Program* program) {
    const uint64_t hash = reinterpret_cast<uintptr_t>(program) * 0x9e3779b97f4a7c15;
    return hash >> (64 - kBucketBits) << kSlotIndexBits | slot_index;
  }
  static uint32_t GetSlotIndex(Entry entry) { return entry & kSlotIndexMask; }

  void PushBack(Entry entry) { entries_.push_back(entry); }
  void PushFront(std::span<const Entry> entries) {
    if (first_index_ < entries.size()) {
      // With room for later calls, so that each takes constant time on average.
      const size_t added_count = entries.size() + size() / 4;
      entries_.insert(entries_.begin(), added_count, Entry());
      first_index_ += added_count;
    }
    first_index_ -= entries.size();
    std::ranges::copy(entries, entries_.begin() + first_index_);
  }

  // Requires count <= size().
  std::span<Entry> GetFront(size_t count) { return {entries_.data() + first_index_, count}; }
  void PopFront(size_t count) {
    if (count == size()) [[likely]] {
      first_index_ = 0;
      return entries_.clear();
    }
    first_index_ += count;
    if (first_index_ < size()) return;
    entries_.erase(entries_.begin(), entries_.begin() + std::exchange(first_index_, 0));
  }

  // Keeps the capsules of one program in submission order.
  static void GroupByProgram(std::span<Entry> entries) {
    // Fewer share one datagram, which holds each program once in any order.
    constexpr size_t kMinCount = 5;
    if (entries.size() >= kMinCount) SortByBucket(entries);
  }

  size_t size() const { return entries_.size() - first_index_; }

 private:
  // Programs that share a bucket stay interleaved, which costs only bytes.
  static constexpr uint32_t kBucketBits = 8;

  // A counting sort.
  [[gnu::noinline]] static void SortByBucket(std::span<Entry> entries) {
    struct UnsortedEntries : std::vector<Entry> {};
    std::vector<Entry>& unsorted = ThreadInstance<UnsortedEntries>::GetObject();
    unsorted.assign(entries.begin(), entries.end());
    std::array<uint32_t, 1 << kBucketBits> positions{};
    std::array<uint8_t, (1 << kBucketBits) + 1> buckets;
    size_t bucket_count = 0;
    for (const Entry entry : entries) {
      buckets[bucket_count] = entry >> kSlotIndexBits;
      bucket_count += positions[entry >> kSlotIndexBits]++ == 0 ? 1 : 0;
    }
    uint32_t count = 0;
    for (const uint8_t bucket : std::span(buckets).first(bucket_count)) {
      count += std::exchange(positions[bucket], count);
    }
    for (const Entry entry : unsorted) entries[positions[entry >> kSlotIndexBits]++] = entry;
  }

  std::vector<Entry> entries_;
  // The entries before it have been removed.
  size_t first_index_ = 0;
};

}  // namespace capsule::client
