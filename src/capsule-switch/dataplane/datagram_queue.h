// First-in, first-out queues of copied datagrams, which share one pool. A queue packs them into
// blocks, so the pool holds more short datagrams than long ones.
#pragma once

#include <memory>

#include "base/prefetch.h"
#include "base/words.h"
#include "wire/reader.h"

namespace capsule::dataplane {

// Allocates nothing after construction, and touches pages as they are needed. Not thread-safe.
class DatagramPool {
 public:
  // In full datagrams: about as many as the largest receive queue of a socket holds.
  static constexpr uint32_t kCapacity = 8192;

  struct Queue {
    uint32_t size = 0;
    uint16_t block_count = 0;
    // These require size > 0.
    uint16_t first_index = 0;
    uint16_t last_index = 0;
  };

  bool HasRoom(const Queue& queue, size_t datagram_bytes) const {
    return used_count_ < kBlockCount || FitsLastBlock(queue, datagram_bytes);
  }

  // Requires HasRoom and at most kMaxDatagramBytes.
  void PushBack(Queue& queue, const wire::Datagram& datagram) {
    const uint32_t size = datagram.bytes.size();
    if (!FitsLastBlock(queue, size)) AppendBlock(queue);
    uint16_t& end = states_[queue.last_index].end_offset;
    auto* header = new (&blocks_[queue.last_index].bytes[end])
        Header{wire::PackAddress(datagram.peer), datagram.arrival_time_ns, size};
    CopyBytes(datagram.bytes, header + 1);
    end += GetStoredBytes(size);
    ++queue.size;
  }

  // These two require queue.size > 0. The result is valid until the next PushBack.
  wire::Datagram GetFront(const Queue& queue) const {
    const std::byte* start =
        &blocks_[queue.first_index].bytes[states_[queue.first_index].begin_offset];
    const auto& header = *reinterpret_cast<const Header*>(start);
    return {wire::UnpackAddress(header.peer),
            {start + sizeof(header), header.size},
            header.arrival_time_ns};
  }
  wire::Datagram PopFront(Queue& queue) {
    const wire::Datagram datagram = GetFront(queue);
    BlockState& state = states_[queue.first_index];
    if (state.begin_offset == 0 && queue.block_count > 1) PrefetchBlock(state.next_index);
    state.begin_offset += GetStoredBytes(datagram.bytes.size());
    --queue.size;
    if (state.begin_offset == state.end_offset) {
      queue.first_index =
          std::exchange(state.next_index, std::exchange(free_index_, queue.first_index));
      --queue.block_count;
      --used_count_;
    }
    return datagram;
  }

 private:
  struct Header {
    Word peer;
    uint32_t arrival_time_ns;
    uint32_t size;
  };

  static constexpr uint32_t kFullDatagramsPerBlock = 2;
  static constexpr uint32_t kBlockCount = kCapacity / kFullDatagramsPerBlock;

  struct alignas(64) Block {
    std::byte bytes[kFullDatagramsPerBlock * (sizeof(Header) + kMaxDatagramBytes)];
  };

  struct BlockState {
    uint16_t begin_offset;
    uint16_t end_offset;
    // In its queue, or in the free list.
    uint16_t next_index;
  };

  static size_t GetStoredBytes(size_t datagram_bytes) {
    return wire::GetRecordBytes<Header>(0, datagram_bytes);
  }

  bool FitsLastBlock(const Queue& queue, size_t datagram_bytes) const {
    return queue.size > 0 &&
           states_[queue.last_index].end_offset + GetStoredBytes(datagram_bytes) <=
               sizeof(Block::bytes);
  }

  void AppendBlock(Queue& queue) {
    const uint16_t index = used_count_++ == touched_count_
                               ? touched_count_++
                               : std::exchange(free_index_, states_[free_index_].next_index);
    states_[index] = {};
    (queue.block_count++ == 0 ? queue.first_index : states_[queue.last_index].next_index) = index;
    queue.last_index = index;
  }

  void PrefetchBlock(uint16_t index) const {
    for (size_t offset = 0; offset < states_[index].end_offset; offset += alignof(Block))
      Prefetch(&blocks_[index].bytes[offset]);
  }

  const std::unique_ptr<Block[]> blocks_ = std::make_unique_for_overwrite<Block[]>(kBlockCount);
  const std::unique_ptr<BlockState[]> states_ =
      std::make_unique_for_overwrite<BlockState[]>(kBlockCount);
  uint32_t used_count_ = 0;
  // The blocks from here on have never been used. The unused ones below form the free list.
  uint32_t touched_count_ = 0;
  uint16_t free_index_ = 0;
};

}  // namespace capsule::dataplane
