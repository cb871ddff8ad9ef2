#include "port/ring.h"

namespace capsule::port {

bool RingWriter::SelectNextChunk(uint32_t& next_offset) {
  const uint32_t current_index = offset_ / kChunkBytes;
  for (uint32_t index = 0; index < kChunkCount; ++index) {
    if (index == current_index || !IsConsumed(chunk_end_counts_[index])) continue;
    chunk_end_counts_[current_index] = write_count_ + 1;
    next_offset = index * kChunkBytes;
    return true;
  }
  return false;
}

}  // namespace capsule::port
