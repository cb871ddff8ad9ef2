// The reads that wait while a CacheServer's thread is in a slow store.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "capsule/endpoint.h"
#include "client_limits/limits.h"

namespace capsule::services {

// A Forward that owns its contents.
class QueuedRead {
 public:
  QueuedRead(const Forward& forward, TimePoint now)
      : forward_(forward),
        arguments_(forward.arguments.begin(), forward.arguments.end()),
        words_(forward.words.begin(), forward.words.end()),
        payload_(forward.payload),
        deadline_(now + (forward.bypassed ? kMaxUnrepeatedReadWait : kMaxReadAttemptWait)) {}

  // The views point into this object.
  Forward GetForward() const {
    return {forward_.target, forward_.tag, arguments_, words_, payload_, forward_.bypassed};
  }
  TimePoint deadline() const { return deadline_; }

 private:
  // Its views are not used.
  Forward forward_;
  std::vector<Word> arguments_;
  std::vector<Word> words_;
  std::string payload_;
  TimePoint deadline_;
};

// A client that still waits executes its read anew, so an overdue read is dropped without an
// answer. A bypass is delivered only once, and gets an error instead. Not thread-safe.
class ReadQueue {
 public:
  bool IsEmpty() const { return reads_.empty(); }
  // Drops the oldest read if kMaxQueuedReadCount are queued.
  void AddRead(const Forward& forward, TimePoint now, Endpoint& endpoint);
  // The oldest read that is not overdue. Drops the older ones.
  std::optional<QueuedRead> TakeRead(TimePoint now, Endpoint& endpoint);

 private:
  void DropOldestRead(Endpoint& endpoint);

  std::deque<QueuedRead> reads_;
};

}  // namespace capsule::services
