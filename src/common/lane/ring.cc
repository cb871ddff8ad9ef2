#include "lane/ring.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace capsule::lane {

RingWriter::RingWriter(const RingMemory& memory)
    : memory_(memory), free_chunk_count_(kChunkCount - 1), chunks_(std::make_unique<Chunks>()) {
  chunks_->free_masks.fill(UINT64_MAX);
  chunks_->free_masks[0] -= 1;
}

uint32_t RingWriter::ReclaimChunks() {
  Chunks& chunks = *chunks_;
  const uint32_t released_count = GetReleasedCount();
  for (; chunks.first_number != chunks.end_number; ++chunks.first_number, ++free_chunk_count_) {
    const auto [end_count, index] = chunks.filled[chunks.first_number % kChunkCount];
    if (static_cast<int32_t>(released_count - end_count) < 0) break;
    chunks.free_masks[index / 64] |= uint64_t{1} << index % 64;
    chunks.reclaimed_count = end_count;
  }
  return free_chunk_count_;
}

void RingWriter::ChangeChunk() {
  CAPSULE_CHECK(ReclaimChunks() > 0, "the ring has no room for frame {}", write_count_);
  Chunks& chunks = *chunks_;
  // An empty queue restarts, so that it stays in one cache line.
  if (chunks.first_number == chunks.end_number) chunks.first_number = chunks.end_number = 0;
  chunks.filled[chunks.end_number++ % kChunkCount] = {write_count_, (line_ - 1) / kChunkLines};
  auto* const mask = std::ranges::find_if(chunks.free_masks, std::identity());
  line_ = ((mask - chunks.free_masks.data()) * 64 + std::countr_zero(*mask)) * kChunkLines;
  *mask &= *mask - 1;
  --free_chunk_count_;
}

RingPosition RingWriter::GetFirstRetainedPosition() const {
  const Chunks& chunks = *chunks_;
  const uint32_t index = chunks.first_number == chunks.end_number
                             ? line_ / kChunkLines
                             : chunks.filled[chunks.first_number % kChunkCount].index;
  return {chunks.reclaimed_count, index * kChunkLines};
}

}  // namespace capsule::lane
