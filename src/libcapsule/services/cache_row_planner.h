// Decides which items a cache of wide values holds, and in which rows. See
// journal/cache-admission.md.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "capsule/limits.h"

namespace capsule::services {

// Counts the reads of each key and records the rows of each item. An item is admitted if it is read
// more often than the items that it would evict. A wrong record costs hits, never a wrong answer.
// Not thread-safe.
class RowPlanner {
 public:
  // Of the cache. Call it before any other method, and after a resize.
  void SetRowCount(uint32_t row_count);

  // The switch does not hold the key's value. With `has_lease`, a fill may be on its way.
  void RecordMiss(Word key_hash, bool has_lease);
  // One of a random sample of all reads, hits included. The top bit of `key_hash` is ignored.
  void RecordSample(Word key_hash);
  // Returns false, and does nothing, unless the key has been placed.
  bool RecordHits(Word key_hash, uint32_t hit_count);
  uint32_t GetReadCount(Word key_hash) const;
  bool ShouldAdmit(Word key_hash, size_t value_size) const;
  // Records a fill, and returns the placement of its chunks (cache_chunks.h).
  uint32_t PlaceItem(Word key_hash, size_t value_size);

 private:
  struct Item {
    Word key_hash = 0;
    // 0: no item.
    uint8_t row_count = 0;
    uint8_t placement = 0;
    // Its read count for each of its rows.
    float weight = 0;
  };
  struct ReadCounter {
    uint16_t fingerprint = 0;
    uint16_t count = 0;
  };
  struct Row {
    Item item;
    // Of the keys whose first row this is.
    std::array<ReadCounter, 4> counters;
  };

  uint32_t GetRowIndex(const Item& item, uint32_t position) const;
  // The placement that evicts the least weight, which is then the item's `weight`.
  Item FindPlacement(Word key_hash, size_t value_size) const;
  void AddReads(Word key_hash, uint32_t read_count);
  // Sets its weight.
  void InsertItem(Item item);
  void EvictItem(uint32_t row_index);

  std::vector<Row> rows_;
  uint64_t miss_count_ = 0;
  // A moving average over the samples. Each miss brings one, so this is also their rate.
  float miss_ratio_ = 1;
};

}  // namespace capsule::services
