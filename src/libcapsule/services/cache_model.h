// A cache without values or I/O, which tells whether each read would hit.
#pragma once

#include <optional>
#include <vector>

#include "services/cache_row_planner.h"
#include "services/cache_samples.h"

namespace capsule::services {

// Follows the programs of cache_protocol.h and CacheFiller, with fills that take no time and values
// that never expire. Writes are left out, because the origin refills a written key at once.
class CacheModel {
 public:
  CacheModel(const CacheLayout& layout, uint32_t row_count) : layout_(layout), rows_(row_count) {}

  // Returns whether the read hits. `value_size` fits the layout.
  bool ReadKey(Word key_hash, size_t value_size, Admission admission);

 private:
  enum class RowState : uint8_t { kEmpty, kLeased, kHead, kChunk };
  struct Row {
    // With the seed, except in a chunk.
    Word key_hash = 0;
    RowState state = RowState::kEmpty;
    // Of a head.
    uint8_t chunk_count = 0;
    uint8_t placement = 0;
  };

  Word AddSeed(Word key_hash) const {
    return key_hash + (planner_ ? planner_->GetSeed(key_hash) : 0);
  }
  Row& GetRow(Word hash) { return rows_[GetLinearHashRow(hash, rows_.size())]; }
  bool HasChunks(Word key_hash, const Row& head);
  void FillRows(Word key_hash, size_t value_size);
  void PlanAdmission(Word key_hash, size_t value_size, bool has_lease, Word previous_key_hash);

  CacheLayout layout_;
  std::vector<Row> rows_;
  // Absent until a read has Admission::kByOrigin.
  std::optional<RowPlanner> planner_;
  Word previous_key_hash_ = 0;
  uint64_t seed_step_count_ = 0;
};

}  // namespace capsule::services
