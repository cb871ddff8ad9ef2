// Relates the clock of a move's destination to that of its source, so that the allocation's `time`
// continues on the destination: it never runs backward, and gains at most kMaxMoveTimeGain.
// kMinStayPerMoveTimeGain bounds the sum of those gains.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/timing.h"
#include "switch_limits/limits.h"

namespace capsule::control {

// Keeps an interval that contains the offset, which is the source's clock minus the destination's.
// The destination takes the upper end, so `time` gains at most the width of the interval.
class MoveClock {
 public:
  // An acknowledgement that was sent after `remote_time` has arrived before `now`.
  void AddAck(TimePoint remote_time, TimePoint now) {
    max_offset_ = std::min(max_offset_, now - remote_time);
  }

  // Follows AddAck for each chunk that the acknowledgement covers. The chunk was sent after
  // `send_time`, with `sent_max_offset`.
  void AddAcknowledgedChunk(TimePoint remote_time, TimePoint send_time, Duration sent_max_offset) {
    min_offset_ = std::max(min_offset_, send_time - remote_time);
    confirmed_max_offset_ = std::min(confirmed_max_offset_, sent_max_offset);
    if (first_max_offset_ == Duration::max()) first_max_offset_ = sent_max_offset;
  }

  // The destination has the source's clock ID. Clones of a virtual machine can share an ID without
  // sharing the clock, so the samples must agree.
  void ShareClock() {
    if (min_offset_ == Duration::min() || min_offset_ > Duration() || max_offset_ < Duration()) {
      return;
    }
    min_offset_ = max_offset_ = Duration();
    is_shared_ = true;
  }

  // Whether the destination has an offset that is accurate enough to take over with.
  bool IsAccurate() const {
    return confirmed_max_offset_ != Duration::max() &&
           confirmed_max_offset_ - min_offset_ + kMinMoveTimeCorrection <= tolerance_;
  }

  // How long the allocation must have been on the source. Requires IsAccurate().
  Duration GetMinStay() const {
    if (is_shared_) return {};
    // The destination takes its first offset, and later ones that are enough of a correction.
    const Duration offset =
        std::min(first_max_offset_, confirmed_max_offset_ + kMinMoveTimeCorrection);
    return (offset - min_offset_) * kMinStayPerMoveTimeGain;
  }

  // Precedes a further sample. A round trip that stays long is the network's, and is accepted.
  void RaiseTolerance() {
    if (confirmed_max_offset_ == Duration::max()) return;
    tolerance_ = std::min(2 * tolerance_, kMaxMoveTimeGain);
  }

  // Duration::max() before the first acknowledgement.
  Duration max_offset() const { return max_offset_; }

 private:
  Duration min_offset_ = Duration::min();
  Duration max_offset_ = Duration::max();
  // The lowest max_offset_ that the destination has acknowledged.
  Duration confirmed_max_offset_ = Duration::max();
  // The first that it has acknowledged.
  Duration first_max_offset_ = Duration::max();
  bool is_shared_ = false;
  Duration tolerance_ = kInitialMoveTimeTolerance;
};

}  // namespace capsule::control
