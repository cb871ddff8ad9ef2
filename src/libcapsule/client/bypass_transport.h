// Sends capsules straight to their endpoints.
//
// The channel takes the switch's part: it numbers its forwards in streams of its own and answers
// clock queries, so an endpoint delivers each at most once. See journal/switch-bypass.md.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "client/dispatcher.h"
#include "client_limits/limits.h"
#include "port/socket.h"

namespace capsule::client {

class BypassTransport {
 public:
  // The references must outlive this object.
  BypassTransport(PendingCapsules& capsules, Dispatcher& dispatcher, port::Socket& socket)
      : capsules_(capsules), dispatcher_(dispatcher), socket_(socket) {}

  // Queues the capsule for its endpoint, or completes it. Sends nothing.
  void StartBypass(uint32_t slot_index);
  // Does the first sends, and the retransmissions and timeouts that are due.
  void RunTimers(TimePoint now);
  // The same, but the first sends do not wait for the path's send interval.
  void Flush(TimePoint now) {
    if (queue_ != nullptr) queue_->first_send_time = {};
    RunTimers(now);
  }
  // Returns whether it consumed the next record of `reader`.
  bool AnswerClockQuery(wire::RecordReader& reader, Address source);

  bool AwaitsReply() const;
  bool HasUnsentCapsules() const { return queue_ != nullptr && queue_->unsent_count > 0; }
  TimePoint GetNextDeadline() const {
    if (queue_ == nullptr) return TimePoint::max();
    return std::min(queue_->check_time,
                    queue_->unsent_count > 0 ? queue_->first_send_time : TimePoint::max());
  }
  // Until when Flush waits for the clock queries of endpoints.
  TimePoint GetFlushDeadline() const {
    return queue_ == nullptr ? TimePoint() : queue_->query_deadline;
  }

 private:
  struct Entry {
    uint32_t slot_index;
    uint32_t slot_generation;
    Address endpoint;
    uint64_t sequence;
    // The Window::added_count of `endpoint` before this entry.
    uint64_t window_position;
    TimePoint first_send_time;
    TimePoint deadline;
    // TimePoint() until the first send.
    TimePoint next_send_time{};
    TimePoint last_send_time{};
  };

  // An endpoint that answers nothing is dead, or behind a queue that copies would only lengthen.
  struct Silence {
    // It has answered a capsule that was last sent at this time.
    TimePoint answered_send_time;
    // Until then, capsules that were sent later are not retransmitted.
    TimePoint next_probe_time;
  };

  // On a remote path, how many entries for an endpoint may have been sent. It grows with each
  // answer, so that a path that only seemed dead is not flooded.
  struct Window {
    bool Contains(const Entry& entry) const { return entry.window_position < removed_count + size; }

    size_t size = kInitialCredits;
    uint64_t added_count = 0;
    uint64_t removed_count = 0;
  };

  struct Queue {
    // A clock query names its stream. Its source does not identify an endpoint that listens on
    // every interface or is behind a NAT.
    std::map<Address, uint64_t> stream_ids;
    uint64_t next_sequence = 1;
    // In order of sequence. The last `unsent_count` are new. Some may have completed.
    std::deque<Entry> entries;
    size_t unsent_count = 0;
    // Of each endpoint that has an entry, so that a dead one delays no other.
    std::map<Address, Window> windows;
    // When those are due, and when the last ones were sent.
    TimePoint first_send_time;
    TimePoint last_send_time;
    std::map<Address, Silence> silences;
    // When the sent entries are next checked for retransmissions and timeouts.
    TimePoint check_time = TimePoint::max();
    // Those that have sent their clock query, or have had a capsule's timeout to do so.
    std::set<Address> known_endpoints;
    // Those whose clock query is outstanding.
    std::set<Address> awaited_endpoints;
    TimePoint query_deadline;
  };

  bool HasCompleted(const Entry& entry) const;
  // Forgets the completed entries, and notes which of them were answered.
  void RemoveCompletedEntries(bool visits_all, TimePoint now);
  // Requires now >= entry.next_send_time. Returns false if the entry waits for another interval.
  bool ScheduleSend(Entry& entry, PathDelay delay, TimePoint now);
  uint64_t GetStreamId(Address endpoint);
  // Returns false if `buffer` is full.
  bool AppendForward(const Entry& entry, wire::SendBuffer& buffer);

  // Null until a capsule bypasses its switch.
  std::unique_ptr<Queue> queue_;
  PendingCapsules& capsules_;
  Dispatcher& dispatcher_;
  port::Socket& socket_;
};

}  // namespace capsule::client
