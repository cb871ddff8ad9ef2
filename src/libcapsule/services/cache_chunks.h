// Values that are wider than a row.
//
// The key's own row, the head, holds a fill ID and the start of the value. The rest is in chunks,
// which are entries under keys that contain the fill ID. An ID names one content, so a chunk never
// changes: a reader that finds all of them has the value that the head had when it was read, and a
// write only needs to invalidate the head.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "services/cache_protocol.h"

namespace capsule::services {

// `row_bytes` is CacheLayout::GetRowBytes(). A head has a word less of the value.
constexpr uint8_t CountItemRows(size_t value_size, size_t row_bytes) {
  return value_size <= row_bytes ? 1 : (value_size + sizeof(Word) + row_bytes - 1) / row_bytes;
}

constexpr size_t GetChunkOffset(uint32_t index, size_t row_bytes) {
  return (index + 1) * row_bytes - sizeof(Word);
}

// The low bits of a fill ID are its placement, which selects the rows of its chunks.
inline constexpr uint32_t kPlacementCount = 32;

// Chunks take adjacent rows, so two values of a and b rows overlap in a + b - 1 of all positions
// instead of a * b. Without a seed, those of placement 0 follow the head.
constexpr CacheKey MakeChunkKey(Word key_hash, Word fill_id, uint32_t index) {
  const Word offset = fill_id % kPlacementCount * (key_hash >> 24 | 1);
  return {key_hash + offset + 1 + index, fill_id, kChunkKeyTag};
}

// Collects the rows of one value.
class ChunkAssembler {
 public:
  // Requires head.IsHead().
  void Start(Word key_hash, const CacheRow& head) {
    key_hash_ = key_hash;
    std::memcpy(&fill_id_, head.bytes.data(), sizeof(Word));
    value_.assign(head.bytes.substr(sizeof(Word)));
    value_.resize(head.GetValueSize());
    missing_count_ = chunk_count_ = CountItemRows(value_.size(), head.bytes.size()) - 1;
  }

  uint32_t GetChunkCount() const { return chunk_count_; }
  CacheKey GetChunkKey(uint32_t index) const { return MakeChunkKey(key_hash_, fill_id_, index); }

  // Takes the completion of each chunk's lookup once, in any order.
  void AddChunk(const Completion& completion) {
    const std::optional<CacheRow> row = CacheRow::Parse(completion);
    if (!row || row->code >= GetChunkCount()) return;
    const size_t offset = GetChunkOffset(row->code, row->bytes.size());
    row->bytes.copy(value_.data() + offset, value_.size() - offset);
    --missing_count_;
  }

  bool IsComplete() const { return missing_count_ == 0; }
  std::string& value() { return value_; }

 private:
  Word key_hash_ = 0;
  Word fill_id_ = 0;
  uint32_t chunk_count_ = 0;
  uint32_t missing_count_ = 0;
  std::string value_;
};

}  // namespace capsule::services
