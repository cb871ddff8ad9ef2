// A cache without values or I/O, which tells whether each read would hit.
#pragma once

#include <optional>
#include <vector>

#include "services/cache_row_planner.h"
#include "services/cache_samples.h"

namespace capsule::services {

// Follows the programs of cache_protocol.h and CacheFiller, with fills that take no time and values
// that never expire. The origin refills a written key at once, so only a write that changes the
// number of its rows matters.
class CacheModel {
 public:
  CacheModel(const CacheLayout& layout, uint32_t row_count) : layout_(layout), rows_(row_count) {}

  // Returns whether the read hits. `known_value_size` fits the layout.
  bool ReadKey(Word key_hash, std::optional<size_t> known_value_size, Admission admission);
  // Places the key again if it has a row, and `value_size` takes another number of rows.
  void UpdateValueSize(Word key_hash, size_t value_size);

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
  uint8_t CountChunks(size_t value_size) const;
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
