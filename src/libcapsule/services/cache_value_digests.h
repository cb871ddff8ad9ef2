// Lets an origin notice that a write of an earlier origin has changed the store.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "services/cache_key.h"

namespace capsule::services {

// For each key, the only value that has been filled since an invalidation. Forgetting a key
// costs one more invalidation. Not thread-safe.
class ValueDigests {
 public:
  static constexpr size_t kMaxDigestCount = 200'000;

  void Insert(const CacheKey& key, std::optional<std::string_view> value) {
    if (digests_.size() == kMaxDigestCount) ForgetDigests();
    digests_[key.hash] = ComputeItemDigest(key, value);
  }

  // Requires that the key has not been filled since an acknowledged invalidation was sent.
  void Erase(const CacheKey& key) { digests_.erase(key.hash); }

  // Whether the switch may hold another value than `value`. Requires an Insert for every fill.
  bool MayDiffer(const CacheKey& key, std::optional<std::string_view> value) const {
    const auto entry = digests_.find(key.hash);
    if (entry != digests_.end()) return entry->second != ComputeItemDigest(key, value);
    return !forgotten_keys_.empty() && forgotten_keys_[key.hash % kFilterBitCount];
  }

 private:
  using Digest = std::array<Word, 2>;

  static constexpr size_t kFilterBitCount = size_t{1} << 24;

  static Digest ComputeItemDigest(const CacheKey& key, std::optional<std::string_view> value) {
    const Digest digest = ComputeDigest(value.value_or(""), key.hash);
    return {digest[0] + key.tag + Word{value.has_value()}, digest[1] + key.tail};
  }

  void ForgetDigests() {
    forgotten_keys_.resize(kFilterBitCount);
    for (const auto& [key_hash, digest] : digests_)
      forgotten_keys_[key_hash % kFilterBitCount] = true;
    digests_.clear();
  }

  // By key hash.
  absl::flat_hash_map<Word, Digest> digests_;
  // A Bloom filter with one hash function.
  std::vector<bool> forgotten_keys_;
};

}  // namespace capsule::services
