#include "port/ring.h"

namespace capsule::port {

std::optional<uint32_t> RingWriter::FindFreeChunk() const {
  for (uint32_t index = 0; index < kChunkCount; ++index) {
    if (index != offset_ / kChunkBytes && IsConsumed(chunk_end_counts_[index])) {
      return index == 0 ? sizeof(RingControl) : index * kChunkBytes;
    }
  }
  return std::nullopt;
}

RingWriter::Result RingWriter::WriteToNextChunk(std::span<const std::byte> datagram,
                                                uint32_t send_time_ns) {
  const uint32_t frame_bytes = GetFrameBytes(datagram.size());
  const std::optional<uint32_t> offset = FindFreeChunk();
  if (!offset) return Result::kRefused;
  const Result first_result = PublishFrame({}, *offset, send_time_ns);
  if (first_result == Result::kRefused) return first_result;
  const Result result = PublishFrame(datagram, *offset + frame_bytes, send_time_ns);
  return result == Result::kWritten ? first_result : result;
}

void RingReader::Close() const {
  RingReader tail = *this;
  for (uint32_t count = 0;
       count < kRingBytes / kCacheLineBytes && !tail.LeaveMark(kClosedMark) && tail.HasFrame();
       ++count) {
    tail.header_ = tail.GetNextHeader();
    ++tail.next_stamp_;
  }
}

}  // namespace capsule::port
