// Constant-time reply timers. The capsules of one send share a timer.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/indexed_pool.h"
#include "base/timing.h"
#include "client/destination.h"

namespace capsule::client {

// One send to a switch.
struct SendRecord {
  Destination* destination = nullptr;
  TimePoint time;

  bool operator==(const SendRecord&) const = default;
};

struct alignas(64) TimerGroup {
  // Includes the slots that have been removed since, which may even be in use again.
  std::span<const uint32_t> GetSlotIndexes() const { return std::span(slot_indexes).first(size); }

  TimerGroup* next = nullptr;
  TimerGroup* previous = nullptr;
  TimePoint deadline;
  SendRecord send;
  // In the pool of groups.
  uint32_t index = 0;
  uint32_t list_index = 0;
  uint32_t size = 0;
  uint32_t waiting_count = 0;
  std::array<uint32_t, 50> slot_indexes;
};

// Every timer of one list has the same duration, so appending keeps each list in deadline order.
class TimerLists {
 public:
  static constexpr uint32_t kListCount = 4;

  // Returns the index of the group. `deadline` must not precede any other deadline in the list.
  uint32_t Add(uint32_t slot_index, uint32_t list_index, TimePoint deadline, SendRecord send) {
    TimerGroup* group = lists_[list_index].tail;
    if (group == nullptr || group->deadline != deadline || group->send != send ||
        group->size == group->slot_indexes.size()) [[unlikely]] {
      group = &AppendGroup(list_index, deadline, send);
    }
    group->slot_indexes[group->size++] = slot_index;
    ++group->waiting_count;
    return group->index;
  }

  // The reference is valid until the last slot of the group is removed.
  TimerGroup& GetGroup(uint32_t group_index) const { return groups_[group_index]; }

  // Takes one slot out of `group`.
  void Remove(TimerGroup& group) {
    if (--group.waiting_count > 0) [[likely]] {
      return;
    }
    List& list = lists_[group.list_index];
    (group.previous != nullptr ? group.previous->next : list.head) = group.next;
    (group.next != nullptr ? group.next->previous : list.tail) = group.previous;
    groups_.Release(group.index);
  }

  // Returns null when there is no timer.
  TimerGroup* FindEarliest() const {
    TimerGroup* earliest = nullptr;
    for (const List& list : lists_) {
      if (list.head != nullptr && (!earliest || list.head->deadline < earliest->deadline)) {
        earliest = list.head;
      }
    }
    return earliest;
  }

 private:
  struct List {
    TimerGroup* head = nullptr;
    TimerGroup* tail = nullptr;
  };

  TimerGroup& AppendGroup(uint32_t list_index, TimePoint deadline, SendRecord send) {
    const uint32_t index = groups_.Acquire();
    TimerGroup& group = groups_[index];
    List& list = lists_[list_index];
    group.next = nullptr;
    group.previous = list.tail;
    group.deadline = deadline;
    group.send = send;
    group.index = index;
    group.list_index = list_index;
    group.size = 0;
    (list.tail != nullptr ? list.tail->next : list.head) = &group;
    list.tail = &group;
    return group;
  }

  std::array<List, kListCount> lists_{};
  IndexedPool<TimerGroup> groups_;
};

}  // namespace capsule::client
