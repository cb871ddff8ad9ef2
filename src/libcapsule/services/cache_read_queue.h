// The reads that wait while a CacheServer's thread is in a slow store.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <string>
#include <tuple>
#include <vector>

#include "services/cache_overload_policy.h"
#include "services/cache_protocol.h"

namespace capsule::services {

// A Forward that owns its contents.
class QueuedRead {
 public:
  QueuedRead(const Forward& forward, const RequestTiming& timing)
      : forward_(forward),
        arguments_(forward.arguments.begin(), forward.arguments.end()),
        words_(forward.words.begin(), forward.words.end()),
        payload_(forward.payload),
        timing_(timing) {}

  // The views point into this object.
  Forward GetForward() const {
    return {forward_.target, forward_.tag, arguments_, words_, payload_, forward_.bypassed};
  }
  const RequestTiming& timing() const { return timing_; }

 private:
  // Its views are not used.
  Forward forward_;
  std::vector<Word> arguments_;
  std::vector<Word> words_;
  std::string payload_;
  RequestTiming timing_;
};

// In the order of each read's first attempt. Not thread-safe.
class ReadQueue {
 public:
  bool IsEmpty() const { return reads_.empty(); }
  // Ignores a further attempt of a queued read. Refuses a read if kMaxQueuedReadCount are queued.
  void AddRead(const Forward& forward, const RequestTiming& timing, Endpoint& endpoint);
  // Calls `answer_read` for the oldest read that policy_ admits, if any, and refuses older ones.
  void AnswerNextRead(absl::FunctionRef<void(const Forward&)> answer_read, Endpoint& endpoint);

 private:
  using ReadKey = std::tuple<uint32_t, uint16_t, uint64_t, bool>;

  static ReadKey MakeKey(const Forward& forward);

  std::deque<QueuedRead> reads_;
  absl::flat_hash_set<ReadKey> keys_;
  OverloadPolicy policy_;
};

}  // namespace capsule::services
