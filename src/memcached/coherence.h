// What the connections of a front end share to keep the switch cache coherent with the origin.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "base/timing.h"
#include "capsule/limits.h"

namespace capsule::memcached {

// Every cached item records a generation, and only items of the current one are served. So the
// front end can discard the whole cache without reaching the switch. Thread-safe.
class Coherence {
 public:
  // Registers a write to the key with `key_hash`, which prevents fills of it until EndWrite.
  void BeginWrite(Word key_hash) { ++write_counts_[key_hash % write_counts_.size()]; }
  void EndWrite(Word key_hash) { --write_counts_[key_hash % write_counts_.size()]; }

  // The same for every key. BeginFlush also discards the cache.
  void BeginFlush();
  void EndFlush() { --flush_count_; }

  void DiscardCache() { ++generation_; }
  // Discards the cache and prevents fills before `deadline`, while the origin may change by itself.
  void SuspendFills(TimePoint deadline);

  // The generation for a fill from an origin read that starts after this call. Absent when the key
  // must not be filled.
  std::optional<uint32_t> GetFillGeneration(Word key_hash, TimePoint now) const;
  uint32_t GetGeneration() const { return generation_; }

 private:
  std::atomic<uint32_t> generation_ = 0;
  std::atomic<uint32_t> flush_count_ = 0;
  std::atomic<TimePoint> suspension_deadline_;
  // Keys that share a counter only delay each other's fills.
  std::array<std::atomic<uint32_t>, 16384> write_counts_{};
};

}  // namespace capsule::memcached
