// Limits the pending capsules of a path that delivers too few of them within their timeout. See
// journal/bugs/B881-B901-backlog-outlasts-the-timeout.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/timing.h"

namespace capsule::client {

// Credits refuse no sender with a small or a constant backlog. This limit does, but only once that
// backlog has outlasted a timeout while its path carried answers. Does no I/O.
class BacklogLimit {
 public:
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Interval {
    Duration duration;
    uint32_t reply_count;
    // The least delay of a reply. Duration::max() if none was measured.
    Duration min_delay;
    // The capsules that wait for a credit at its end.
    uint32_t held_count;
    // That of the probes, which fewer capsules would not shorten.
    Duration round_trip;
    // ChannelOptions::timeout.
    Duration timeout;
  };

  uint32_t limit() const { return limit_; }

  // Whether a new capsule may join `pending_count` others.
  bool TryAdmit(uint32_t pending_count, Duration timeout, TimePoint now);
  void RecordInterval(const Interval& interval, TimePoint now);
  // One of `pending_count` capsules has got no reply within `timeout`. `is_queued` tells whether
  // its switch has not read it, and still answers earlier ones.
  void RecordTimeout(bool is_queued, uint32_t pending_count, Duration timeout, TimePoint now);

 private:
  // Consecutive intervals.
  struct Period {
    // What its rate delivers in `timeout`.
    double CountDeliveries(Duration timeout) const {
      return 1.0 * reply_count * timeout / duration;
    }

    Duration duration{};
    uint64_t reply_count = 0;
  };

  void RecordDelay(const Interval& interval, TimePoint now);
  void RaiseLimit(const Interval& interval);
  void RecordHold(const Interval& interval, TimePoint now);
  // To what the path delivers in its base delay and half of the rest of `timeout`.
  void SetLimit(double deliveries_per_timeout, Duration timeout, TimePoint now);

  uint32_t limit_ = kNone;
  // Of the last refusal or SetLimit.
  TimePoint use_time_;
  // The least delay of any reply, or the round trip of the probes if that is longer.
  Duration base_delay_ = Duration::max();
  // Of the intervals since the last one with a reply.
  Duration silence_duration_{};
  // While capsules have been held. It restarts after a timeout.
  Period hold_period_;
  // While all replies have been late, up to the last of them, and when that arrived.
  std::optional<Period> late_period_;
  TimePoint late_reply_time_;
  // Since when all timeouts have been of queued capsules, without a reply between them.
  std::optional<TimePoint> queued_start_time_;
};

}  // namespace capsule::client
