// The capsules that wait for the decision between their switch and a bypass: those with
// Bypass::kIfLost or a Request::bypass_revision. None of them has been sent.
#pragma once

#include <vector>

#include "client/bypass_transport.h"
#include "client/dispatcher.h"

namespace capsule::client {

class BypassGate {
 public:
  // The references must outlive this object.
  BypassGate(PendingCapsules& capsules, Dispatcher& dispatcher, BypassTransport& bypass)
      : capsules_(capsules), dispatcher_(dispatcher), bypass_(bypass) {}

  // `bypass` is kAlways or kIfLost.
  void Add(uint32_t slot_index, Bypass bypass);
  // Passes on or completes the capsules whose wait has ended.
  void RunTimers(TimePoint now);
  TimePoint GetNextDeadline() const { return check_time_; }
  // Until when Flush waits for the read of a record, because a capsule that expects no reply needs
  // it. TimePoint() without one.
  TimePoint flush_deadline() const { return flush_deadline_; }

 private:
  struct Entry {
    uint32_t slot_index;
    // Otherwise it bypasses only after a loss.
    bool prefers_bypass;
    TimePoint submit_time;
  };

  // Returns whether the wait has ended. Reads of `unconfirmed_route`'s record are too old.
  bool Decide(Entry& entry, const Route*& unconfirmed_route, TimePoint now);

  PendingCapsules& capsules_;
  Dispatcher& dispatcher_;
  BypassTransport& bypass_;
  // Oldest first.
  std::vector<Entry> entries_;
  TimePoint check_time_ = TimePoint::max();
  TimePoint flush_deadline_;
};

}  // namespace capsule::client
