// Decides which items a cache of wide values holds, and in which rows. See
// journal/cache-admission.md.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "capsule/services/cache.h"

namespace capsule::services {

// Counts the reads of each key and records the rows of each item. An item is admitted if it is read
// more often than the items that it would evict. A wrong record costs hits, never a wrong answer.
// Not thread-safe.
class RowPlanner {
 public:
  explicit RowPlanner(uint32_t row_bytes = kMaxCacheRowBytes) : row_bytes_(row_bytes) {}

  // Of the cache. Call it before any other method, and after a resize.
  void SetRowCount(uint32_t row_count);

  // The switch does not hold the key's value. With `has_lease`, a fill may be on its way.
  void RecordMiss(Word key_hash, bool has_lease);
  // One of a random sample of all reads, hits included. The top bit of `key_hash` is ignored.
  void RecordSample(Word key_hash);
  // Returns false, and does nothing, unless the key has been placed.
  bool RecordHits(Word key_hash, uint32_t hit_count);
  uint32_t GetReadCount(Word key_hash) const;
  // 0 unless the key has been placed.
  uint32_t CountPlacedRows(Word key_hash) const;
  bool ShouldAdmit(Word key_hash, size_t value_size) const;
  // Records a fill, and returns the placement of its chunks (cache_chunks.h).
  uint32_t PlaceItem(Word key_hash, size_t value_size);

  // For a cache with seeds (cache_protocol.h). Each bucket starts with the seed 0.
  Word GetSeed(Word key_hash) const { return GetBucket(key_hash).seed; }
  // Forgets the items of the key's bucket, unless it has `seed` or a higher one already.
  void RaiseSeed(Word key_hash, Word seed);
  // Raises the seed by about `step` if that lets the key be admitted at a clearly lower cost.
  // Returns whether it has.
  bool ImproveSeed(Word key_hash, size_t value_size, Word step);

 private:
  struct Item {
    Word key_hash = 0;
    // Selects its first row, with the hash.
    uint32_t seed = 0;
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
  // There are as many as rows.
  struct Bucket {
    std::array<ReadCounter, 4> counters;
    Word seed = 0;
    // The low bits of the hashes of some keys that have been placed.
    std::array<uint32_t, 4> members{};
  };
  struct Row {
    Item item;
    Bucket bucket;
  };

  uint32_t GetBucketIndex(Word key_hash) const;
  const Bucket& GetBucket(Word key_hash) const { return rows_[GetBucketIndex(key_hash)].bucket; }
  Bucket& GetBucket(Word key_hash) { return rows_[GetBucketIndex(key_hash)].bucket; }
  // Under the seed of its bucket.
  uint32_t GetHeadIndex(Word key_hash) const;
  // Null unless a key with the low hash bits `member` is placed.
  const Item* FindMember(const Bucket& bucket, uint32_t member) const;
  uint32_t GetRowIndex(const Item& item, uint32_t position) const;
  // The placement that evicts the least weight, which is then the item's `weight`.
  Item FindPlacement(Word key_hash, size_t value_size, Word seed) const;
  void AddReads(Word key_hash, uint32_t read_count);
  void AddMember(Word key_hash);
  // Sets its weight.
  void InsertItem(Item item);
  void EvictItem(uint32_t row_index);

  const uint32_t row_bytes_;
  std::vector<Row> rows_;
  uint64_t miss_count_ = 0;
  // A moving average over the samples. Each miss brings one, so this is also their rate.
  float miss_ratio_ = 1;
};

}  // namespace capsule::services
