// Recognizes credits that a silent endpoint holds while other capsules of its allocation get
// replies. See journal/bugs/B1227-dead-endpoint-holds-the-credits.md.
#pragma once

#include <cstdint>

#include "base/timing.h"

namespace capsule::client {

// Follows a cohort: the capsules in flight at the end of one interval. An endpoint is silent if
// most of them stay unanswered for several round trips, although a later capsule has been answered.
// A queue cannot cause that, because it answers its oldest capsules first. Does no I/O.
class SilentEndpointDetector {
 public:
  struct Interval {
    TimePoint start_time;
    uint32_t reply_count;
    // Of those replies.
    Duration max_round_trip;
    // Whether they have waited in a queue.
    bool has_queue;
    // At its end.
    uint32_t in_flight_count;
    // ChannelOptions::timeout.
    Duration timeout;
  };

  // True from a detection until a late reply, or until the capsules that preceded its last reply
  // have timed out.
  bool HasSilentEndpoint(TimePoint now) const { return now < detection_deadline_; }

  // Returns the unanswered capsules of the cohort if `interval` completes a detection, or else 0.
  uint32_t RecordInterval(const Interval& interval, TimePoint now);

 private:
  struct Cohort {
    TimePoint start_time;
    uint32_t initial_count = 0;
    // A lower bound: each reply that may belong to the cohort reduces it.
    uint32_t unanswered_count = 0;
    // The end of the last interval with such a reply, or `start_time`.
    TimePoint reply_time;
    // Of all replies since the start of the interval that ended at `start_time`.
    Duration max_round_trip{};
    // Whether a capsule that was sent after `start_time` has been answered.
    bool is_overtaken = false;
  };

  void RecordReplies(const Interval& interval, TimePoint now);
  void StartCohort(const Interval& interval, TimePoint now);

  Cohort cohort_;
  // The end of the last interval with replies.
  TimePoint reply_time_;
  TimePoint detection_deadline_;
  // The silence that the last detection required. A reply with a longer round trip is late.
  Duration detection_duration_{};
};

}  // namespace capsule::client
