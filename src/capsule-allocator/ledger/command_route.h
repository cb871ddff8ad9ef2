// Chooses the replica, if any, that relays a second copy of the leader's commands to one switch.
//
// A switch that answers probes and confirms no command may be behind a fault of only the leader's
// connection. Trying the other paths costs no election, so it can begin early, and a switch that is
// merely slow moves no leadership. The direct copy keeps a dead relay from delaying that switch.
#pragma once

#include <cstdint>

#include "allocator_limits/limits.h"

namespace capsule::allocator {

class CommandRoute {
 public:
  // For a command that is sent now. Returns its OutgoingMessage::route_number.
  uint32_t TakeNumber() {
    has_sent_ = true;
    return number_;
  }

  // `lagging_count`: the heartbeats that have found the switch behind since its last progress.
  void HandleHeartbeat(TimePoint now, uint32_t lagging_count) {
    if (lagging_count == 0 && now >= change_time_ + kRelayDuration) number_ = 0;
    // A large command needs longer, so only the first paths are tried in quick succession.
    const uint32_t timeout_count = lagging_count <= kMaxLaggingHeartbeats
                                       ? kFirstRouteTimeoutHeartbeats
                                       : kLaterRouteTimeoutHeartbeats;
    if (lagging_count < failure_count_) failure_count_ = 0;
    if (!has_sent_ || lagging_count < failure_count_ + timeout_count) return;
    failure_count_ = lagging_count;
    ++number_;
    change_time_ = now;
    has_sent_ = false;
  }

 private:
  uint32_t number_ = 0;
  TimePoint change_time_;
  // The `lagging_count` at the last change of `number_`, while the same lag lasts.
  uint32_t failure_count_ = 0;
  // On the current path.
  bool has_sent_ = false;
};

}  // namespace capsule::allocator
