// Constant-time timers for capsules.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/timing.h"
#include "client/capsule_slot.h"

namespace capsule::client {

// Every timer of one list has the same duration, so appending keeps each list in deadline order.
class TimerLists {
 public:
  static constexpr uint32_t kListCount = 16;

  // `deadline` must not precede any other deadline in the list `index`.
  void Add(CapsuleSlot& slot, uint32_t index, TimePoint deadline) {
    List& list = lists_[index];
    slot.timer_index = index;
    slot.timer_deadline = deadline;
    slot.next = nullptr;
    slot.previous = list.tail;
    (list.tail != nullptr ? list.tail->next : list.head) = &slot;
    list.tail = &slot;
    occupied_mask_ |= 1U << index;
  }

  void Remove(CapsuleSlot& slot) {
    List& list = lists_[slot.timer_index];
    (slot.previous != nullptr ? slot.previous->next : list.head) = slot.next;
    (slot.next != nullptr ? slot.next->previous : list.tail) = slot.previous;
    if (list.head == nullptr) occupied_mask_ &= ~(1U << slot.timer_index);
  }

  // Returns null when there is no timer.
  CapsuleSlot* FindEarliest() const {
    CapsuleSlot* earliest = nullptr;
    for (uint32_t mask = occupied_mask_; mask != 0; mask &= mask - 1) {
      CapsuleSlot* head = lists_[std::countr_zero(mask)].head;
      if (earliest == nullptr || head->timer_deadline < earliest->timer_deadline) earliest = head;
    }
    return earliest;
  }

 private:
  struct List {
    CapsuleSlot* head = nullptr;
    CapsuleSlot* tail = nullptr;
  };

  uint32_t occupied_mask_ = 0;
  std::array<List, kListCount> lists_{};
};

}  // namespace capsule::client
