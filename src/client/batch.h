// The capsules that wait to be sent to one switch.
#pragma once

#include <array>
#include <cstdint>

#include "base/timing.h"
#include "client/capsule_slot.h"

namespace capsule::client {

// A datagram repeats every program that its capsules use, so a batch is kept grouped by program.
// See journal/client-channel.md.
class Batch {
 public:
  void Add(CapsuleSlot& slot) {
    uint32_t index = 0;
    while (index < group_count_ && groups_[index].program != slot.program) ++index;
    slot.next = nullptr;
    ++size_;
    if (index == group_count_ && index < kMaxGroupCount) {
      groups_[group_count_++] = {slot.program, &slot, &slot};
      return;
    }
    // Further programs share the last group.
    Group& group = groups_[std::min(index, kMaxGroupCount - 1)];
    group.tail->next = &slot;
    group.tail = &slot;
  }

  // Empties the batch and returns its slots, linked by CapsuleSlot::next. Requires size() > 0.
  CapsuleSlot* TakeAll() {
    for (uint32_t i = 1; i < group_count_; ++i) groups_[i - 1].tail->next = groups_[i].head;
    group_count_ = size_ = 0;
    return groups_[0].head;
  }

  uint32_t size() const { return size_; }

  // When the batch is sent even if it is not full. Meaningless while it is empty.
  TimePoint deadline;
  // Whether the channel's list of open batches has this batch.
  bool is_listed = false;

 private:
  static constexpr uint32_t kMaxGroupCount = 12;

  struct Group {
    const Program* program;
    CapsuleSlot* head;
    CapsuleSlot* tail;
  };

  uint32_t size_ = 0;
  uint32_t group_count_ = 0;
  std::array<Group, kMaxGroupCount> groups_{};
};

}  // namespace capsule::client
