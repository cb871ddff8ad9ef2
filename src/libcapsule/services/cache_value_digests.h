// Lets an origin notice that a write of an earlier origin has changed the store.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>
#include <utility>

#include "capsule/services/cache_origin.h"
#include "client_limits/limits.h"
#include "services/cache_key.h"

namespace capsule::services {

// For each key, the only unexpired value that has been filled since an invalidation. The switch
// holds no value of any other key, so evicting a digest takes an invalidation. Not thread-safe.
class ValueDigests {
 public:
  static constexpr size_t kMaxDigestCount = 200'000;
  static constexpr size_t kMaxEvictionCount = 64;

  // Returns false if there is no room, in which case the key must not be filled. The row
  // expires within `lifetime` on the switch's clock.
  bool Insert(const CacheKey& key, std::optional<std::string_view> value, TimePoint now,
              Duration lifetime = kMaxCacheAge) {
    if (entries_.size() == kMaxDigestCount && !entries_.contains(key.hash)) return false;
    Entry& entry = entries_[key.hash];
    entry = {ComputeItemDigest(key, value), key.tail,
             std::max(entry.expiry_time, now + lifetime * kLifetimePercent / 100)};
    for (Eviction& eviction : evictions_) eviction.is_refilled |= eviction.key_hash == key.hash;
    return true;
  }

  // Requires that the key has not been filled since an acknowledged invalidation was sent.
  void Erase(const CacheKey& key) { entries_.erase(key.hash); }

  // Requires that no switch serves any fill so far.
  void Clear() { entries_.clear(); }

  // Whether the switch may hold another value than `value`. Requires an Insert for every fill.
  bool MayDiffer(const CacheKey& key, std::optional<std::string_view> value, TimePoint now) const {
    const auto entry = entries_.find(key.hash);
    return entry != entries_.end() && entry->second.digest != ComputeItemDigest(key, value) &&
           now < entry->second.expiry_time;
  }

  // Does nothing unless the room is nearly used up. `submit_invalidation` takes a key without its
  // tag and the index for FinishEviction, and returns whether it has submitted the capsule.
  void StartEviction(absl::FunctionRef<bool(const CacheKey&, size_t)> submit_invalidation) {
    if (entries_.size() + kMaxEvictionCount < kMaxDigestCount) return;
    const size_t index =
        std::ranges::find(evictions_, false, &Eviction::is_pending) - evictions_.begin();
    if (index == kMaxEvictionCount) return;
    auto entry = entries_.upper_bound(last_evicted_hash_);
    if (entry == entries_.end()) entry = entries_.begin();
    last_evicted_hash_ = entry->first;
    if (submit_invalidation({entry->first, entry->second.key_tail}, index))
      evictions_[index] = {.key_hash = entry->first, .is_pending = true};
  }

  void FinishEviction(size_t index, bool is_acknowledged) {
    const Eviction eviction = std::exchange(evictions_[index], {});
    if (eviction.is_pending && is_acknowledged && !eviction.is_refilled)
      entries_.erase(eviction.key_hash);
  }

 private:
  // The same margin for the clock rates as a lease has.
  static constexpr int64_t kLifetimePercent = kLeaseExpiryDelay * 100 / kOriginLeaseDuration;

  using Digest = std::array<Word, 2>;

  struct Entry {
    Digest digest{};
    Word key_tail = 0;
    // Every fill of the key has expired by then.
    TimePoint expiry_time{};
  };
  struct Eviction {
    Word key_hash = 0;
    bool is_pending = false;
    // Since the invalidation was submitted.
    bool is_refilled = false;
  };

  static Digest ComputeItemDigest(const CacheKey& key, std::optional<std::string_view> value) {
    const Digest digest = ComputeDigest(value.value_or(""), key.hash);
    return {digest[0] + key.tag + Word{value.has_value()}, digest[1] + key.tail};
  }

  // By key hash.
  absl::btree_map<Word, Entry> entries_;
  Word last_evicted_hash_ = 0;
  std::array<Eviction, kMaxEvictionCount> evictions_;
};

}  // namespace capsule::services
