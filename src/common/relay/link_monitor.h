// Tells a broken link from a slow one, for its relay. It does no I/O.
//
// Silence proves nothing: the path or the switch may be slow, and another connection would then
// only add packets. A link is broken if the switch keeps answering probes by UDP while the link
// delivers nothing. That takes several round trips, however long those are, and it also holds
// behind a proxy.
#pragma once

#include <cstdint>
#include <optional>

#include "base/timing.h"

namespace capsule::relay {

// Not thread-safe.
class LinkMonitor {
 public:
  enum class Action : uint8_t {
    kNone,
    // With a request for its echo.
    kSendHeartbeat,
    // And a heartbeat, whose acknowledgement lets TCP notice a lost segment.
    kSendProbe,
    // The switch is reachable, but not through this link.
    kEndBrokenLink,
    // Nothing has arrived for kMaxLinkSilence.
    kEndSilentLink,
  };

  // The link has delivered bytes, and nothing shows that it is stuck in the other direction.
  void RecordInput() { state_ = State::kActive; }
  // The switch has answered a probe.
  void RecordProbeAnswer();

  // Requires that all input up to `now` has been recorded.
  Action Check(Duration round_trip_time, TimePoint now);
  // Whether a heartbeat's echo is overdue.
  bool is_overdue() const { return state_ >= State::kAwaitingProbeAnswer; }
  // When Check must be called next.
  TimePoint check_time() const { return check_time_; }

 private:
  enum class State : uint8_t {
    // With input since the last check.
    kActive,
    kSilent,
    kAwaitingEcho,
    kAwaitingProbeAnswer,
    kProbeAnswered,
  };

  State state_ = State::kActive;
  TimePoint check_time_;
  // Of the last heartbeat in State::kSilent.
  std::optional<TimePoint> heartbeat_time_;
  // These are set from State::kSilent on.
  TimePoint silence_time_;
  // Of the state's wait.
  TimePoint deadline_;
  Duration probe_timeout_{};
  int answer_count_ = 0;
};

}  // namespace capsule::relay
