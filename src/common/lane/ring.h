// A reliable, ordered queue of frames in shared memory, from one writer to one reader.
//
// Neither side trusts the memory. Each keeps its position privately and bounds every value that it
// loads, so a corrupt ring yields wrong frames or none, and nothing worse.
//
// A ring consists of chunks. A frame lies in one chunk and names the line of the next frame, where
// a frame of any size has room. The writer continues in the lowest free chunk, so a ring without a
// backlog uses two chunks.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <utility>

#include "base/prefetch.h"
#include "lane/format.h"

namespace capsule::lane {

struct RingMemory {
  Word* words;
  RingControl* control;
};

// Separates the Publish or RequestDoorbell calls of a batch from the loads that follow them. One
// call serves any number of rings.
inline void FenceRings() { std::atomic_thread_fence(std::memory_order_seq_cst); }

// Makes a frame visible to the reader, once the frames before it are.
inline void StoreHeader(Word* frame, Word header) {
  std::atomic_ref(*frame).store(header, std::memory_order_release);
}

inline FrameHeader LoadHeader(const Word* frame) {
  return FrameHeader(__atomic_load_n(frame, __ATOMIC_ACQUIRE));
}
// Prefetches the rest of `frame`, and the header of the frame after it.
inline void PrefetchFrames(const Word* frame, const Word* next) {
  Prefetch(next);
  if (static_cast<size_t>(next - frame) > kMaxFrameWords + kLineWords) return;
  for (const Word* line = frame + kLineWords; line < next; line += kLineWords) Prefetch(line);
}

// Not thread-safe.
class RingWriter {
 public:
  RingWriter() = default;
  // Requires an unused ring.
  explicit RingWriter(const RingMemory& memory);

  // Whether that many frames of any size fit. Once true, it stays so until they are published.
  bool HasRoom(uint32_t frame_count = 1) {
    return free_chunk_count_ >= frame_count || ReclaimChunks() >= frame_count;
  }
  // Has room for kMaxFrameWords. The caller fills all words but the first.
  Word* GetFrame() const { return memory_.words + line_ * kLineWords; }
  template <typename Frame>
  Frame& GetFrameAs() const {
    return *reinterpret_cast<Frame*>(GetFrame());
  }
  // Lets the cache misses of writes to several rings overlap.
  void PrefetchFrame(uint32_t word_count) const {
    uint32_t word = 0;
    do {
      PrefetchForWrite(GetFrame() + word);
    } while ((word += kLineWords) < word_count);
    Prefetch(GetFrame() + word);
    Prefetch(memory_.control);
  }

  void PrefetchControl() const { Prefetch(memory_.control); }

  // `word_count` includes the header. Requires HasRoom().
  void Publish(FrameHeader header, uint32_t word_count) {
    Word* const frame = GetFrame();
    StoreHeader(frame, Advance(header, word_count));
  }
  // The first half of Publish. Returns the word for StoreHeader.
  Word Advance(FrameHeader header, uint32_t word_count) {
    const uint8_t stamp = FrameHeader::GetStamp(write_count_++);
    line_ += CountLines(word_count);
    if (line_ % kChunkLines > kChunkLines - CountLines(kMaxFrameWords) || line_ % kChunkLines == 0)
        [[unlikely]] {
      ChangeChunk();
    }
    // The reader looks there next, and must not take older bytes for a frame.
    const std::atomic_ref next_header(*GetFrame());
    if (FrameHeader(next_header.load(std::memory_order_relaxed)).stamp() ==
        static_cast<uint8_t>(stamp + 2)) [[unlikely]] {
      next_header.store(0, std::memory_order_relaxed);
    }
    return header.word() | stamp | Word{line_} << FrameHeader::kNextLineShift;
  }

  // True if frames have been published since the last TakeDoorbellRequest.
  bool HasUnsignaledFrames() const { return write_count_ != signaled_count_; }
  // Returns whether the reader has asked for a doorbell with one of those frames. Requires
  // FenceRings after the last Publish.
  bool TakeDoorbellRequest() {
    const uint32_t first = std::exchange(signaled_count_, write_count_);
    return memory_.control->doorbell_number.load(std::memory_order_relaxed) - first <
           write_count_ - first;
  }
  // For a tenant. If this is false after FenceRings, the switch reads every published frame.
  bool IsClosing() const { return memory_.control->is_closing.load(std::memory_order_relaxed); }

  uint32_t write_count() const { return write_count_; }
  // As the reader claims. It lags by up to a chunk.
  uint32_t GetReleasedCount() const {
    return memory_.control->released_count.load(std::memory_order_acquire);
  }
  // The start of a chunk at or before the first frame that the reader has not released. The frames
  // from there on are intact.
  RingPosition GetFirstRetainedPosition() const;

 private:
  struct Chunks {
    struct Filled {
      // The write count after the chunk's last frame.
      uint32_t end_count;
      uint32_t index;
    };

    std::array<uint64_t, kChunkCount / 64> free_masks;
    // The chunks that wait for the reader are filled[first_number % kChunkCount] and those after.
    uint32_t first_number = 0;
    uint32_t end_number = 0;
    // The frames before those of the first of them.
    uint32_t reclaimed_count = 0;
    std::array<Filled, kChunkCount> filled;
  };

  // Returns the number of free chunks.
  uint32_t ReclaimChunks();
  void ChangeChunk();

  RingMemory memory_ = {};
  uint32_t write_count_ = 0;
  uint32_t signaled_count_ = 0;
  // Of the next frame.
  uint32_t line_ = 0;
  uint32_t free_chunk_count_ = 0;
  std::unique_ptr<Chunks> chunks_;
};

// A small value, so that a poller can keep those of all its rings in one array. Not thread-safe.
class RingReader {
 public:
  explicit RingReader(const RingMemory& memory, RingPosition position = {})
      : frame_(memory.words + position.line % kRingLines * kLineWords),
        read_count_(position.frame_number),
        stamp_(FrameHeader::GetStamp(position.frame_number)),
        memory_(memory) {}

  // The header is that of a frame only if IsFrame returns true for it.
  FrameHeader LoadHeader() const { return lane::LoadHeader(frame_); }
  bool IsFrame(FrameHeader header) const { return header.stamp() == stamp_; }
  bool HasFrame() const { return IsFrame(LoadHeader()); }
  // The writer can change these words at any time. Those that any header implies are readable.
  const Word* frame() const { return frame_; }
  const Word* GetNextFrame(FrameHeader header) const {
    return memory_.words + header.next_line() * kLineWords;
  }
  void PrefetchFrame(FrameHeader header) const { PrefetchFrames(frame_, GetNextFrame(header)); }

  // Moves to the next frame. The consumed one stays intact until Release.
  void Consume(FrameHeader header) {
    frame_ = GetNextFrame(header);
    ++read_count_;
    stamp_ += 2;
    has_left_chunk_ |= header.next_line() % kChunkLines == 0;
  }
  // Lets the writer reuse the chunks whose frames have all been consumed.
  void Release() {
    if (has_left_chunk_) ReleaseAll();
  }
  // Also tells the writer of the frames in the present chunk, which costs it a cache miss.
  void ReleaseAll() {
    has_left_chunk_ = false;
    memory_.control->released_count.store(read_count_, std::memory_order_release);
  }

  // Asks for a doorbell with the next frame. The caller may sleep if HasFrame is false after
  // FenceRings.
  void RequestDoorbell() const {
    std::atomic<uint32_t>& number = memory_.control->doorbell_number;
    if (number.load(std::memory_order_relaxed) != read_count_) {
      number.store(read_count_, std::memory_order_relaxed);
    }
  }

  RingPosition GetPosition() const {
    return {read_count_, static_cast<uint32_t>((frame_ - memory_.words) / kLineWords)};
  }
  // Of the next frame.
  uint8_t stamp() const { return stamp_; }
  uint32_t read_count() const { return read_count_; }

 private:
  const Word* frame_;
  uint32_t read_count_;
  uint8_t stamp_;
  bool has_left_chunk_ = false;
  RingMemory memory_;
};

static_assert(sizeof(RingReader) == 32);

}  // namespace capsule::lane
