// The capsules that wait to be sent to one switch.
#pragma once

#include <array>
#include <cstdint>

#include "base/timing.h"
#include "client/capsule_slot.h"

namespace capsule::client {

// A datagram repeats every program that its capsules use, so a batch is kept grouped by program.
// The program of the next capsule is unpredictable, so Add does not branch on it once it has a
// group. See journal/client-channel.md.
class Batch {
 public:
  Batch() {
    for (Group& group : groups_) group.end = &group.head;
  }
  Batch(const Batch&) = delete;
  Batch& operator=(const Batch&) = delete;

  void Add(CapsuleSlot& slot) {
    uint32_t index = kOverflowGroup;
#pragma GCC unroll 16
    for (uint32_t i = 0; i < kOverflowGroup; ++i) index = programs_[i] == slot.program ? i : index;
    if (index == kOverflowGroup && program_count_ < kOverflowGroup) [[unlikely]] {
      index = program_count_++;
      programs_[index] = slot.program;
    }
    *groups_[index].end = &slot;
    groups_[index].end = &slot.next;
    ++size_;
  }

  // Empties the batch and returns its slots, linked by CapsuleSlot::next.
  CapsuleSlot* TakeAll() {
    // The programs in use may have changed, so an overflow reassigns the groups.
    if (const Group& overflow = groups_[kOverflowGroup]; overflow.end != &overflow.head) {
      programs_ = {};
      program_count_ = 0;
    }
    CapsuleSlot* first = nullptr;
    for (auto group = groups_.rbegin(); group != groups_.rend(); ++group) {
      *group->end = first;
      first = group->head;
      group->end = &group->head;
    }
    size_ = 0;
    return first;
  }

  uint32_t size() const { return size_; }

  // When the batch is sent even if it is not full. Meaningless while it is empty.
  TimePoint deadline;
  // Whether the channel's list of open batches has this batch.
  bool is_listed = false;

 private:
  // Holds, in submission order, the capsules of programs that have no group of their own.
  static constexpr uint32_t kOverflowGroup = 12;

  struct Group {
    CapsuleSlot* head = nullptr;
    // The link that receives the next slot.
    CapsuleSlot** end = nullptr;
  };

  uint32_t size_ = 0;
  uint32_t program_count_ = 0;
  // Compared, never dereferenced: a program may have been destroyed since an earlier batch.
  std::array<const Program*, kOverflowGroup> programs_{};
  std::array<Group, kOverflowGroup + 1> groups_;
};

}  // namespace capsule::client
