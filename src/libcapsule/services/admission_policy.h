// Decides which reads take the row of another key on a miss. See journal/cache-admission.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/hot_memory.h"
#include "capsule/services/cache.h"
#include "hashing/key_hash.h"

namespace capsule::services {

// Whether a RowPlanner admits keys, instead of an AdmissionPolicy.
inline bool UsesRowPlanner(const CacheShape& shape, const CacheOptions& options) {
  return shape.value_bytes > kMaxCacheRowBytes && !options.repeat_window &&
         options.admission_probability == 0;
}

// Admitting only keys that were read twice in a short time makes a key's share of its row grow with
// the square of its frequency. Thread-safe.
class AdmissionPolicy {
 public:
  // `rows` is the cache's table of rows.
  explicit AdmissionPolicy(const CacheOptions& options, const TableSpec& rows = {})
      : probability_(options.admission_probability),
        fingerprints_(options.repeat_window.value_or(
            std::max(kMinDefaultWindow, rows.row_count * rows.array_count / kWordsPerRecentKey))) {}

  // Records the read. `random_state` belongs to the calling thread.
  bool ShouldAdmit(Word key_hash, uint64_t& random_state) {
    // Unpredictable, so the default options do not branch on it.
    const bool is_repeated = !fingerprints_.empty() && RecordKey(key_hash);
    if (probability_ == 0) return is_repeated;
    random_state += kHashIncrement;
    return is_repeated || static_cast<double>(MixWord(random_state) >> 11) * 0x1p-53 < probability_;
  }

  void Prefetch(Word key_hash) const {
    if (!fingerprints_.empty()) __builtin_prefetch(&fingerprints_[GetSlotIndex(key_hash)]);
  }

 private:
  static constexpr uint32_t kMinDefaultWindow = 4096;
  static constexpr uint32_t kWordsPerRecentKey = 64;

  size_t GetSlotIndex(Word key_hash) const {
    const uint64_t fraction = static_cast<uint32_t>(key_hash >> 24);
    return fraction * fingerprints_.size() >> 32;
  }

  // Returns whether the key's slot held its fingerprint. False positives admit any key 1 in 256
  // times, so every key that is read often enough is admitted.
  bool RecordKey(Word key_hash) {
    const auto fingerprint = static_cast<uint8_t>(key_hash >> 56);
    std::atomic<uint8_t>& slot = fingerprints_[GetSlotIndex(key_hash)];
    const bool is_repeated = slot.load(std::memory_order_relaxed) == fingerprint;
    slot.store(fingerprint, std::memory_order_relaxed);
    return is_repeated;
  }

  const double probability_;
  HotVector<std::atomic<uint8_t>> fingerprints_;
};

}  // namespace capsule::services
