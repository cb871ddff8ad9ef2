// What the connections of a front end share to keep the switch cache coherent with the origin.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "base/timing.h"
#include "capsule/limits.h"

namespace capsule::memcached {

// Every cached item records the generation of its key, and is served only while that is current. So
// the front end can discard items without reaching the switch. Thread-safe.
class Coherence {
 public:
  // Registers a write to the key with `key_hash`, which prevents fills of it until EndWrite.
  void BeginWrite(Word key_hash) { ++stripes_[key_hash % kStripeCount].write_count; }
  void EndWrite(Word key_hash) { --stripes_[key_hash % kStripeCount].write_count; }
  // For a registered write whose invalidation was not acknowledged.
  void DiscardItem(Word key_hash) { ++stripes_[key_hash % kStripeCount].generation; }

  // The same for every key. BeginFlush also discards the cache.
  void BeginFlush();
  void EndFlush() { --flush_count_; }

  // Discards the cache and prevents fills before `deadline`, while the origin may change by itself.
  void SuspendFills(TimePoint deadline);

  // The generation for a fill from an origin read that starts after this call. Absent when the key
  // must not be filled.
  std::optional<uint32_t> GetFillGeneration(Word key_hash, TimePoint now) const;
  uint32_t GetGeneration(Word key_hash) const {
    return generation_ + stripes_[key_hash % kStripeCount].generation;
  }

 private:
  // Keys that share a stripe only cost each other fills.
  struct Stripe {
    std::atomic<uint32_t> write_count;
    std::atomic<uint32_t> generation;
  };
  static constexpr size_t kStripeCount = 16384;

  std::atomic<uint32_t> generation_ = 0;
  std::atomic<uint32_t> flush_count_ = 0;
  std::atomic<TimePoint> suspension_deadline_;
  std::array<Stripe, kStripeCount> stripes_{};
};

}  // namespace capsule::memcached
