// Decides which forwards an endpoint delivers: each at most once, also across its own restarts.
//
// A forward belongs to a stream, which is one client's conversation with one switch. The filter
// remembers the forwards of the streams that it knows. Of any other stream, a forward may have gone
// to an earlier socket on this address, or have been forgotten with its stream. So the filter asks
// the switch for its clock, and admits only what the switch executed since the filter's memory
// begins. It compares durations only, so the clocks need not be synchronized.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "wire/format.h"
#include "wire/replay_cache.h"

namespace capsule::client {

// The execution time of a bypass that is idempotent and sent once. Its sender may never read a
// clock query, so it needs none.
inline constexpr uint64_t kAnyExecutionTime = UINT64_MAX;

// Does no I/O and reads no clock. Not thread-safe.
class ForwardFilter {
 public:
  // The socket was bound before `start_time`.
  explicit ForwardFilter(TimePoint start_time, const wire::ReplayCache::Limits& limits = {})
      : cache_(AdaptLimits(limits)), start_time_(start_time) {}

  enum class Verdict : uint8_t {
    kNew,
    kDuplicate,
    kTooOld,
    // RecordClock may change this verdict.
    kNeedsClock,
  };

  struct Admission {
    Verdict verdict;
    // For kNew and kDuplicate: where the reply is stored.
    wire::ReplayCache::Handle answer{};
  };

  // Requires an authentic forward, and a `now` that was read after it was received.
  Admission AdmitForward(const wire::ForwardHeader& header, TimePoint now);

  // The switch of a stream read `clock_ns` in answer to a query that was sent after `query_time`.
  void RecordClock(uint64_t stream_id, uint32_t tenant_id, uint64_t clock_ns, TimePoint query_time,
                   TimePoint now);

  // Until a RecordClock, a new stream admits only kAnyExecutionTime.
  void OpenStream(uint64_t stream_id, uint32_t tenant_id, TimePoint now);

  wire::ReplayCache& cache() { return cache_; }

 private:
  // A stream's other datagrams go to other endpoints or to none, so shorter gaps are normal.
  static wire::ReplayCache::Limits AdaptLimits(wire::ReplayCache::Limits limits) {
    limits.min_skipped_count = 32 << wire::kForwardPositionBits;
    return limits;
  }

  // Returns null unless the stream has an open window.
  const uint32_t* FindWindow(uint64_t stream_id) const;

  // By stream ID. The cache may have closed the window since.
  absl::flat_hash_map<uint64_t, uint32_t> window_indexes_;
  // A window's label has its stream ID, and the earliest execution time that it admits.
  wire::ReplayCache cache_;
  // By window: its key in window_indexes_.
  std::vector<uint64_t> stream_ids_;
  const TimePoint start_time_;
};

}  // namespace capsule::client
