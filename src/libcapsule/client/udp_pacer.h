// Limits the time that a poller's thread spends on its members without a lane. It does no I/O.
//
// A turn of such a member costs the kernel about 10 us, fifteen times that of a member with a lane.
// When a switch dies, its tenants' traffic changes to UDP and would saturate the thread. Fewer
// turns carry the same capsules in larger datagrams. See journal/waiting.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/timing.h"

namespace capsule::client {

class UdpPacer {
 public:
  static constexpr Duration kTurnInterval = std::chrono::microseconds(80);
  static constexpr int kMaxSavedTurnCount = 8;
  // At most this fraction of the members wait for a turn, which bounds their delay.
  static constexpr size_t kWaitingMemberDivisor = 4;

  // Takes the ascending indexes of the members that have work and no lane, while other members have
  // work too. Returns those whose turn it is, which it moves to the front.
  std::span<const uint32_t> SelectMembers(std::span<uint32_t> indexes, size_t member_count,
                                          TimePoint now) {
    turn_time_ = std::max(turn_time_, now - kMaxSavedTurnCount * kTurnInterval);
    const size_t due_count = std::min<size_t>((now - turn_time_) / kTurnInterval, indexes.size());
    turn_time_ += due_count * kTurnInterval;
    const size_t waiting_count =
        std::min(indexes.size() - due_count, member_count / kWaitingMemberDivisor);
    std::ranges::rotate(indexes, std::ranges::upper_bound(indexes, last_index_));
    const std::span selected = indexes.first(indexes.size() - waiting_count);
    if (!selected.empty()) last_index_ = selected.back();
    return selected;
  }

 private:
  // The turns up to then have been used.
  TimePoint turn_time_;
  // Of the member with the last turn.
  uint32_t last_index_ = 0;
};

}  // namespace capsule::client
