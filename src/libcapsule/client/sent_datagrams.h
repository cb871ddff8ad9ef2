// The datagrams of a channel that await a reply.
#pragma once

#include <array>
#include <cstdint>
#include <queue>
#include <span>
#include <vector>

#include "base/indexed_pool.h"
#include "base/timing.h"
#include "client/destination.h"

namespace capsule::client {

// With up to three capsules, only its first cache line is used.
struct alignas(64) SentDatagram {
  static constexpr size_t kMaxCapsuleCount = 50;
  static_assert((kMaxDatagramBytes - sizeof(wire::SenderRecord) - sizeof(wire::Target)) /
                    wire::kMinRequestBytes <=
                kMaxCapsuleCount);

  // Includes the slots that have stopped waiting, which may even be in use again.
  std::span<const uint32_t> GetSlotIndexes() const { return std::span(slot_indexes).first(size); }

  // Null while the record is free.
  Destination* destination = nullptr;
  uint64_t sender_id = 0;
  uint64_t sequence = 0;
  TimePoint first_send_time;
  TimePoint last_send_time;
  // In the destination's list.
  uint32_t next = kNoDatagram;
  uint32_t previous = kNoDatagram;
  uint8_t size = 0;
  uint8_t waiting_count = 0;
  // Up to 255.
  uint8_t retransmission_count = 0;
  // The union of the flags of its replies.
  uint8_t reply_flags = 0;
  // Whether it counts against the window. False once the switch has it, or cannot execute it.
  bool is_in_flight = false;
  std::array<uint32_t, kMaxCapsuleCount> slot_indexes;
};
static_assert(sizeof(SentDatagram) == 256);

class SentDatagrams {
 public:
  // Appends a datagram without capsules to the list of `destination`. Invalidates references.
  uint32_t Add(Destination& destination, uint64_t sequence, TimePoint now) {
    const uint32_t index = pool_.Acquire();
    SentDatagram& datagram = pool_[index];
    datagram.destination = &destination;
    datagram.sender_id = destination.sender_id;
    datagram.sequence = sequence;
    datagram.first_send_time = datagram.last_send_time = now;
    datagram.next = kNoDatagram;
    datagram.previous = std::exchange(destination.newest, index);
    datagram.size = datagram.waiting_count = datagram.retransmission_count = 0;
    datagram.reply_flags = 0;
    datagram.is_in_flight = true;
    (datagram.previous != kNoDatagram ? pool_[datagram.previous].next : destination.oldest) = index;
    if (destination.first_on_time == kNoDatagram) destination.first_on_time = index;
    if (destination.in_flight_count++ == 0) destination.silence_start_time = now;
    return index;
  }

  // Requires that the datagram is not in flight.
  void Remove(uint32_t index) {
    SentDatagram& datagram = pool_[index];
    Destination& destination = *std::exchange(datagram.destination, nullptr);
    const uint32_t next = datagram.next;
    const uint32_t previous = datagram.previous;
    (previous != kNoDatagram ? pool_[previous].next : destination.oldest) = next;
    (next != kNoDatagram ? pool_[next].previous : destination.newest) = previous;
    if (destination.first_on_time == index) destination.first_on_time = next;
    pool_.Release(index);
  }

  SentDatagram& operator[](uint32_t index) { return pool_[index]; }
  size_t size() const { return pool_.used_count(); }
  bool empty() const { return pool_.used_count() == 0; }

  // The timers of overdue datagrams. Removing a datagram cancels its timer.

  void ScheduleCheck(uint32_t index, TimePoint deadline) {
    checks_.push({deadline, pool_[index].destination, pool_[index].sequence, index});
  }
  // May be that of a cancelled timer. TimePoint::max() when there is none.
  TimePoint GetNextCheckTime() const {
    return checks_.empty() ? TimePoint::max() : checks_.top().deadline;
  }
  // Ends the earliest timer and returns its datagram, or kNoDatagram if it was cancelled.
  uint32_t TakeNextCheck() {
    const Check check = checks_.top();
    checks_.pop();
    const SentDatagram& datagram = pool_[check.index];
    const bool is_current =
        datagram.destination == check.destination && datagram.sequence == check.sequence;
    return is_current ? check.index : kNoDatagram;
  }

 private:
  struct Check {
    TimePoint deadline;
    const Destination* destination;
    uint64_t sequence;
    uint32_t index;

    bool operator>(const Check& other) const {
      return std::pair(deadline, sequence) > std::pair(other.deadline, other.sequence);
    }
  };

  IndexedPool<SentDatagram> pool_;
  std::priority_queue<Check, std::vector<Check>, std::greater<>> checks_;
};

}  // namespace capsule::client
