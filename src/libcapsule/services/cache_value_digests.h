// Lets an origin notice that an unregistered write has changed the store.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "services/cache_key.h"

namespace capsule::services {

// For recent keys, the only value that has been filled since an invalidation. Forgetting a key
// costs one more invalidation. Not thread-safe.
class ValueDigests {
 public:
  void Insert(const CacheKey& key, std::optional<std::string_view> value) {
    digests_.resize(kStageWords);
    digests_[key.hash % kStageWords] = ComputeItemDigest(key, value);
  }

  bool Contains(const CacheKey& key, std::optional<std::string_view> value) const {
    return !digests_.empty() && digests_[key.hash % kStageWords] == ComputeItemDigest(key, value);
  }

 private:
  using Digest = std::array<Word, 2>;

  static Digest ComputeItemDigest(const CacheKey& key, std::optional<std::string_view> value) {
    const Digest digest = ComputeDigest(value.value_or(""), key.hash);
    return {digest[0] + key.tag + Word{value.has_value()}, digest[1] + key.tail};
  }

  std::vector<Digest> digests_;
};

}  // namespace capsule::services
