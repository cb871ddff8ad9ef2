// What the workers of a front end share to keep the switch cache coherent with the origin.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/timing.h"
#include "capsule/limits.h"

namespace capsule::memcached {

// Every cached item records the generation of its key, and is served only while that is current. So
// a write discards an item without a capsule, and a lost, late or repeated fill is only a miss.
// Thread-safe.
class Coherence {
 public:
  // Discards the item of the key with `key_hash`, and prevents fills of it until EndWrite.
  void BeginWrite(Word key_hash);
  void EndWrite(Word key_hash) { --stripes_[key_hash % kStripeCount].write_count; }

  // The same for every key.
  void BeginFlush();
  void EndFlush() { --flush_count_; }

  // Discards the cache and prevents fills before `deadline`, while the origin may change by itself.
  void SuspendFills(TimePoint deadline);

  // The origin may drop every item between `start` and `end`. This limits later fills only.
  void ScheduleFlush(TimePoint now, TimePoint start, TimePoint end);
  // An item whose origin read started after `read_time` must not be served from the result on.
  TimePoint GetDeadline(TimePoint read_time) const {
    return read_time < flush_end_.load() ? flush_start_.load() : TimePoint::max();
  }

  // The generation for a fill from an origin read that starts after this call. Absent when the key
  // must not be filled.
  std::optional<uint32_t> GetFillGeneration(Word key_hash, TimePoint now) const;
  uint32_t GetGeneration(Word key_hash) const {
    return generation_ + stripes_[key_hash % kStripeCount].generation;
  }
  void Prefetch(Word key_hash) const { __builtin_prefetch(&stripes_[key_hash % kStripeCount]); }

  // Records whether the item may be stale in the sense of `md KEY I`, with a recache token that no
  // client has taken. A fill would take it, so the key is not filled. An entry can be displaced.
  void SetRecachePending(Word key_hash, bool is_pending);

 private:
  // Keys that share a stripe only cost each other fills.
  struct Stripe {
    std::atomic<uint32_t> write_count;
    std::atomic<uint32_t> generation;
  };
  static constexpr size_t kStripeCount = size_t{1} << 17;

  std::atomic<uint32_t> generation_ = 0;
  std::atomic<uint32_t> flush_count_ = 0;
  std::atomic<TimePoint> suspension_deadline_;
  // Serializes ScheduleFlush. The interval covers every scheduled flush that has not ended.
  std::mutex mutex_;
  std::atomic<TimePoint> flush_start_;
  std::atomic<TimePoint> flush_end_;
  std::array<Stripe, kStripeCount> stripes_{};
  std::array<std::atomic<Word>, kStripeCount> recache_hashes_{};
};

}  // namespace capsule::memcached
