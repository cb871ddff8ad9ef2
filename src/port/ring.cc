#include "port/ring.h"

namespace capsule::port {

std::optional<uint32_t> RingWriter::SelectNextChunk() {
  const uint32_t current_index = offset_ / kChunkBytes;
  for (uint32_t index = 0; index < kChunkCount; ++index) {
    if (index == current_index || !IsConsumed(chunk_end_counts_[index])) continue;
    chunk_end_counts_[current_index] = write_count_ + 1;
    return index == 0 ? sizeof(RingControl) : index * kChunkBytes;
  }
  return std::nullopt;
}

}  // namespace capsule::port
