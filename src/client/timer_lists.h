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
};

inline constexpr uint32_t kNoTimerGroup = UINT32_MAX;

struct alignas(64) TimerGroup {
  // Includes the slots that have been removed since, which may even be in use again.
  std::span<const uint32_t> GetSlotIndexes() const { return std::span(slot_indexes).first(size); }

  TimePoint deadline;
  SendRecord send;
  // Indexes of groups, or kNoTimerGroup.
  uint32_t next = kNoTimerGroup;
  uint32_t previous = kNoTimerGroup;
  uint32_t list_index = 0;
  uint32_t size = 0;
  uint32_t waiting_count = 0;
  std::array<uint32_t, 53> slot_indexes;
};

// Every timer of one list has the same duration, so appending keeps each list in deadline order.
class TimerLists {
 public:
  static constexpr uint32_t kListCount = 4;

  explicit TimerLists(const std::array<Duration, kListCount>& durations) : durations_(durations) {}

  // The timers that are added next belong to `send` and start at `now`, which must not decrease.
  void BeginSend(SendRecord send, TimePoint now) {
    send_ = send;
    now_ = now;
    open_groups_.fill(kNoTimerGroup);
  }

  // Returns the index of the group. Requires that no slot was removed since BeginSend.
  uint32_t Add(uint32_t slot_index, uint32_t list_index) {
    if (open_groups_[list_index] == kNoTimerGroup) [[unlikely]] {
      AppendGroup(list_index);
    }
    const uint32_t group_index = open_groups_[list_index];
    TimerGroup& group = groups_[group_index];
    ++group.waiting_count;
    group.slot_indexes[group.size++] = slot_index;
    if (group.size == group.slot_indexes.size()) [[unlikely]] {
      open_groups_[list_index] = kNoTimerGroup;
    }
    return group_index;
  }

  // The reference is valid until the next Add.
  const TimerGroup& GetGroup(uint32_t group_index) const { return groups_[group_index]; }

  // Takes one slot out of a group.
  void Remove(uint32_t group_index) {
    TimerGroup& group = groups_[group_index];
    if (--group.waiting_count > 0) [[likely]] {
      return;
    }
    List& list = lists_[group.list_index];
    (group.previous != kNoTimerGroup ? groups_[group.previous].next : list.head) = group.next;
    (group.next != kNoTimerGroup ? groups_[group.next].previous : list.tail) = group.previous;
    groups_.Release(group_index);
  }

  // Returns kNoTimerGroup when there is no timer.
  uint32_t FindEarliest() const {
    uint32_t earliest = kNoTimerGroup;
    for (const List& list : lists_) {
      if (GetDeadline(list.head) < GetDeadline(earliest)) earliest = list.head;
    }
    return earliest;
  }

  // TimePoint::max() for kNoTimerGroup.
  TimePoint GetDeadline(uint32_t group_index) const {
    return group_index == kNoTimerGroup ? TimePoint::max() : groups_[group_index].deadline;
  }

 private:
  struct List {
    uint32_t head = kNoTimerGroup;
    uint32_t tail = kNoTimerGroup;
  };

  [[gnu::noinline]] void AppendGroup(uint32_t list_index) {
    const uint32_t group_index = groups_.Acquire();
    TimerGroup& group = groups_[group_index];
    List& list = lists_[list_index];
    group.deadline = now_ + durations_[list_index];
    group.send = send_;
    group.next = kNoTimerGroup;
    group.previous = list.tail;
    group.list_index = list_index;
    group.size = 0;
    (list.tail != kNoTimerGroup ? groups_[list.tail].next : list.head) = group_index;
    list.tail = open_groups_[list_index] = group_index;
  }

  const std::array<Duration, kListCount> durations_;
  std::array<List, kListCount> lists_{};
  IndexedPool<TimerGroup> groups_;
  // Since BeginSend.
  SendRecord send_;
  TimePoint now_;
  std::array<uint32_t, kListCount> open_groups_{};
};

}  // namespace capsule::client
