// A queue of datagrams in shared memory, from one writer to one reader in another process.
//
// Neither side trusts the memory. Each keeps its position privately and bounds every value that it
// loads, so a corrupt ring yields wrong datagrams or none, and nothing worse.
//
// A ring consists of chunks. A frame lies in one chunk and names the offset of the next frame. The
// writer always continues in the lowest free chunk, so a ring without a backlog touches one page.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "base/prefetch.h"
#include "base/words.h"
#include "capsule/limits.h"

namespace capsule::port {

inline constexpr uint32_t kCacheLineBytes = 64;
inline constexpr uint32_t kChunkBytes = 2048;
inline constexpr uint32_t kChunkCount = 128;
inline constexpr uint32_t kRingBytes = kChunkCount * kChunkBytes;

// Starts a cache line, and is followed by the datagram. A frame of size 0 only leads to the next.
struct FrameHeader {
  // The ring's random first stamp plus the number of earlier frames. Written last. Older bytes at
  // this offset match it with a probability of 2^-64.
  std::atomic<uint64_t> stamp;
  // See wire::Datagram::arrival_time_ns.
  std::atomic<uint32_t> send_time_ns;
  std::atomic<uint16_t> size;
  // The offset of the next frame, in cache lines.
  std::atomic<uint16_t> next_line;
};

constexpr uint32_t GetFrameBytes(size_t datagram_bytes) {
  return (sizeof(FrameHeader) + datagram_bytes + kCacheLineBytes - 1) & ~(kCacheLineBytes - 1);
}
inline constexpr uint32_t kMaxFrameBytes = GetFrameBytes(kMaxDatagramBytes);

// The start of chunk 0. The writer reads it once for each chunk.
struct alignas(kCacheLineBytes) RingControl {
  // The frames that the reader has consumed.
  std::atomic<uint32_t> read_count;
  // Set by either side.
  std::atomic<uint32_t> is_closed;
};

// The reader leaves a mark in the stamp of the next frame: that stamp XOR one of these. The writer
// publishes with an exchange, so either it sees the mark or the reader sees the frame.
inline constexpr uint64_t kSleepingMark = uint64_t{1} << 63;
inline constexpr uint64_t kClosedMark = uint64_t{1} << 62;

static_assert(sizeof(FrameHeader) == 16 && sizeof(RingControl) + kMaxFrameBytes < kChunkBytes);

struct RingMemory {
  RingControl& control() const { return *reinterpret_cast<RingControl*>(data); }

  // Has kRingBytes, and kMaxFrameBytes after those are readable.
  std::byte* data;
  uint64_t first_stamp;
};

// Not thread-safe.
class RingWriter {
 public:
  explicit RingWriter(const RingMemory& memory) : memory_(memory) {}

  enum class Result : uint8_t { kRefused, kWritten, kNeedsDoorbell };

  // Refuses if the ring is full or closed. Requires at most kMaxDatagramBytes.
  Result Write(std::span<const std::byte> datagram, uint32_t send_time_ns) {
    const uint32_t frame_bytes = GetFrameBytes(datagram.size());
    if (!HasRoom(frame_bytes)) [[unlikely]] {
      return WriteToNextChunk(datagram, send_time_ns);
    }
    const std::optional<uint32_t> next_offset =
        HasRoomForNextFrame(frame_bytes) ? offset_ + frame_bytes : FindFreeChunk();
    return next_offset ? PublishFrame(datagram, *next_offset, send_time_ns) : Result::kRefused;
  }

  bool IsClosed() const { return memory_.control().is_closed.load(std::memory_order_relaxed) != 0; }
  // As the reader claims.
  uint32_t CountUnreadFrames() const {
    return write_count_ - memory_.control().read_count.load(std::memory_order_acquire);
  }
  bool IsConsumed(uint32_t frame_count) const {
    return CountUnreadFrames() <= static_cast<uint32_t>(write_count_ - frame_count);
  }
  uint64_t write_count() const { return write_count_; }

 private:
  bool HasRoom(uint32_t byte_count) const {
    return offset_ % kChunkBytes + byte_count <= kChunkBytes;
  }
  // After one of `frame_bytes`. A wrong guess costs an empty frame.
  bool HasRoomForNextFrame(uint32_t frame_bytes) const {
    constexpr uint32_t kMinExpectedFrameBytes = 320;
    return HasRoom(frame_bytes + std::max(frame_bytes, kMinExpectedFrameBytes));
  }
  // Returns the first offset of the lowest free chunk, if there is one.
  std::optional<uint32_t> FindFreeChunk() const;
  Result WriteToNextChunk(std::span<const std::byte> datagram, uint32_t send_time_ns);
  Result PublishFrame(std::span<const std::byte> datagram, uint32_t next_offset,
                      uint32_t send_time_ns) {
    auto* header = reinterpret_cast<FrameHeader*>(memory_.data + offset_);
    if (!datagram.empty()) CopyBytes(datagram, header + 1);
    header->send_time_ns.store(send_time_ns, std::memory_order_relaxed);
    header->size.store(datagram.size(), std::memory_order_relaxed);
    header->next_line.store(next_offset / kCacheLineBytes, std::memory_order_relaxed);
    const uint64_t stamp = memory_.first_stamp + write_count_++;
    if (next_offset / kChunkBytes != offset_ / kChunkBytes) {
      chunk_end_counts_[offset_ / kChunkBytes] = write_count_;
    }
    offset_ = next_offset;
    const uint64_t mark = header->stamp.exchange(stamp) ^ stamp;
    return mark == kSleepingMark ? Result::kNeedsDoorbell
           : mark == kClosedMark ? Result::kRefused
                                 : Result::kWritten;
  }

  RingMemory memory_;
  uint64_t write_count_ = 0;
  // Of the next frame.
  uint32_t offset_ = sizeof(RingControl);
  // By chunk: the write count after its last frame.
  std::array<uint32_t, kChunkCount> chunk_end_counts_ = {};
};

// Not thread-safe.
class RingReader {
 public:
  struct Frame {
    // The writer can change these bytes at any time. Copy them, and check IsFrameIntact, before
    // they are validated.
    std::span<const std::byte> bytes;
    uint32_t send_time_ns;
  };

  explicit RingReader(const RingMemory& memory)
      : header_(reinterpret_cast<FrameHeader*>(memory.data + sizeof(RingControl))),
        next_stamp_(memory.first_stamp),
        memory_(memory) {}

  bool HasFrame() const { return header_->stamp.load(std::memory_order_acquire) == next_stamp_; }
  void PrefetchHeader() const { Prefetch(header_); }

  // These require HasFrame().
  Frame GetFrame() const {
    const size_t size = header_->size.load(std::memory_order_relaxed);
    return {{reinterpret_cast<const std::byte*>(header_ + 1),
             std::min<size_t>(size, kMaxDatagramBytes)},
            header_->send_time_ns.load(std::memory_order_relaxed)};
  }
  // Whether what has been read of the frame is what was written. A peer that removes the link frees
  // its pages, which then read as zeros. A frame shares its page with its stamp.
  bool IsFrameIntact() const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return HasFrame();
  }
  // Also prefetches the next header.
  void PrefetchFrame() const {
    const uint32_t frame_bytes = GetFrameBytes(GetFrame().bytes.size());
    for (uint32_t offset = kCacheLineBytes; offset < frame_bytes; offset += kCacheLineBytes) {
      Prefetch(reinterpret_cast<const std::byte*>(header_) + offset);
    }
    Prefetch(GetNextHeader());
  }
  void ConsumeFrame() {
    header_ = GetNextHeader();
    ++next_stamp_;
    memory_.control().read_count.store(read_count(), std::memory_order_release);
  }

  // Asks for a doorbell with the next frame. Returns false if that has arrived.
  bool RequestDoorbell() const { return LeaveMark(kSleepingMark); }
  // Makes the writer refuse further frames. Those that it has written stay readable.
  void Close() const;

  uint64_t read_count() const { return next_stamp_ - memory_.first_stamp; }

 private:
  bool LeaveMark(uint64_t mark) const {
    uint64_t stamp = header_->stamp.load(std::memory_order_relaxed);
    const uint64_t present_mark = stamp ^ next_stamp_;
    return present_mark == mark || present_mark == kClosedMark ||
           (present_mark != 0 && header_->stamp.compare_exchange_strong(stamp, next_stamp_ ^ mark));
  }
  FrameHeader* GetNextHeader() const {
    const uint32_t line = header_->next_line.load(std::memory_order_relaxed);
    return reinterpret_cast<FrameHeader*>(memory_.data + line * kCacheLineBytes % kRingBytes);
  }

  FrameHeader* header_;
  uint64_t next_stamp_;
  RingMemory memory_;
};

}  // namespace capsule::port
