// First-in, first-out queues of copied datagrams, which share one pool.
#pragma once

#include <cstring>
#include <memory>

#include "wire/reader.h"

namespace capsule::dataplane {

// Allocates nothing after construction, and touches pages as they are needed. Not thread-safe.
class DatagramPool {
 public:
  // About as many as the largest receive queue of a socket holds.
  static constexpr uint32_t kCapacity = 8192;

  struct Queue {
    uint32_t size = 0;
    // These require size > 0.
    uint16_t first_index = 0;
    uint16_t last_index = 0;
  };

  bool IsFull() const { return used_count_ == kCapacity; }

  // Requires !IsFull() and at most kMaxDatagramBytes.
  void PushBack(Queue& queue, const wire::Datagram& datagram) {
    const uint16_t index = used_count_++ == touched_count_
                               ? touched_count_++
                               : std::exchange(free_index_, slots_[free_index_].next_index);
    Slot& slot = slots_[index];
    slot.peer = wire::PackAddress(datagram.peer);
    slot.arrival_time_ns = datagram.arrival_time_ns;
    slot.size = datagram.bytes.size();
    std::memcpy(slot.bytes, datagram.bytes.data(), slot.size);
    (queue.size++ == 0 ? queue.first_index : slots_[queue.last_index].next_index) = index;
    queue.last_index = index;
  }

  // Requires queue.size > 0. The result is valid until the next PushBack.
  wire::Datagram PopFront(Queue& queue) {
    const uint16_t index = queue.first_index;
    Slot& slot = slots_[index];
    queue.first_index = std::exchange(slot.next_index, std::exchange(free_index_, index));
    --queue.size;
    --used_count_;
    return {wire::UnpackAddress(slot.peer), {slot.bytes, slot.size}, slot.arrival_time_ns};
  }

 private:
  struct Slot {
    Word peer;
    uint32_t arrival_time_ns;
    uint16_t size;
    // In its queue, or in the free list.
    uint16_t next_index;
    std::byte bytes[kMaxDatagramBytes];
  };

  const std::unique_ptr<Slot[]> slots_ = std::make_unique_for_overwrite<Slot[]>(kCapacity);
  uint32_t used_count_ = 0;
  // The slots from here on have never been used. The unused ones below form the free list.
  uint32_t touched_count_ = 0;
  uint16_t free_index_ = 0;
};

}  // namespace capsule::dataplane
