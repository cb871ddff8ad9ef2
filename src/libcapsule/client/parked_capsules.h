// The capsules that wait until their allocation is served again.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <queue>
#include <vector>

#include "base/prefetch.h"
#include "base/timing.h"
#include "client/route.h"

namespace capsule::client {

// One queue for each allocation. While the allocation refuses capsules, only the oldest is resent,
// as a probe, so the cost of an outage does not grow with the number of capsules that wait, and
// probes can be frequent. Any other answer, or a change of the route, releases the whole queue.
// See journal/client-backlog.md.
class ParkedCapsules {
 public:
  struct Entry {
    TimePoint start_time;
    // When the capsule fails if it has not been resent.
    TimePoint deadline;
    uint32_t slot_index;
    uint32_t slot_generation;
  };

  // `may_resend_at_once` releases the queue of `route`, and false blocks it.
  void Add(const Route& route, const Entry& entry, bool may_resend_at_once, TimePoint now);
  // Lets every capsule of `route` be resent. Does nothing if none is parked.
  void Release(const Route& route);
  // Replaces `entries` by the next few that must be resent or have reached their deadline.
  // Requires GetNextDeadline() <= now.
  void TakeDue(TimePoint now, std::vector<Entry>& entries);

  bool IsEmpty() const { return schedule_.empty(); }
  void PrefetchFields() const { Prefetch(&schedule_); }
  // TimePoint::max() when no capsule is parked.
  TimePoint GetNextDeadline() const {
    return schedule_.empty() ? TimePoint::max() : schedule_.begin()->first;
  }

 private:
  struct HasLaterDeadline {
    bool operator()(const Entry& first, const Entry& second) const {
      return first.deadline > second.deadline;
    }
  };

  struct Queue {
    // Never empty.
    std::priority_queue<Entry, std::vector<Entry>, HasLaterDeadline> entries;
    // The key in schedule_.
    TimePoint due_time = TimePoint::max();
    // At the latest refusal.
    uint64_t route_sequence = 0;
    bool is_released = false;
  };

  static TimePoint GetProbeTime(const Queue& queue, TimePoint now);
  void Reschedule(const Route& route, Queue& queue, TimePoint due_time);

  absl::flat_hash_map<const Route*, Queue> queues_;
  absl::btree_set<std::pair<TimePoint, const Route*>> schedule_;
};

}  // namespace capsule::client
