// The requests that an origin has received and not answered.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "base/check.h"
#include "services/cache_overload_policy.h"
#include "services/cache_protocol.h"

namespace capsule::services {

// A write, or a read that needs an invalidation first.
struct PendingOperation {
  // Writes are rare, so their state is not in the CPU cache. This overlaps the misses.
  [[gnu::always_inline]] void Prefetch() const {
    __builtin_prefetch(&target);
    __builtin_prefetch(&value);
    __builtin_prefetch(&next_free_index);
  }

  ReplyTarget target;
  CacheKey key;
  std::string key_text;
  std::string value;
  std::chrono::milliseconds ttl{};
  RequestTiming timing;
  // From the acknowledgement of the invalidation. The lease is 0 if the key has no row.
  Word lease = 0;
  Word switch_time_us = 0;
  // Of the store write.
  absl::Status status;
  std::optional<uint32_t> next_free_index;
  uint8_t slot_index = 0;
  // Since the store write.
  uint8_t invalidation_count = 0;
  bool has_value = false;
  bool is_read = false;
};

// Not thread-safe.
class PendingOperations {
 public:
  // Returns the index of an entry in which only `key` is set, unless `max_count` are in use.
  std::optional<uint32_t> Add(const CacheKey& key, size_t max_count) {
    if (!first_free_index_) {
      if (operations_.size() == max_count) return std::nullopt;
      first_free_index_ = operations_.size();
      operations_.emplace_back();
    }
    PendingOperation& operation = operations_[*first_free_index_];
    operation.Prefetch();
    ++counts_[key.hash];
    operation.key = key;
    return std::exchange(first_free_index_, operation.next_free_index);
  }

  // The entry stays intact until the next Add, except for a large value.
  const PendingOperation& Release(uint32_t index) {
    PendingOperation& operation = (*this)[index];
    const auto count = counts_.find(operation.key.hash);
    CAPSULE_CHECK(count != counts_.end(), "operation {} completed twice", index);
    if (--count->second == 0) counts_.erase(count);
    if (operation.value.size() > kMaxCapsuleValueBytes) std::string().swap(operation.value);
    operation.next_free_index = std::exchange(first_free_index_, index);
    return operation;
  }

  PendingOperation& operator[](uint32_t index) {
    CAPSULE_CHECK(index < operations_.size(), "operation {} is not the origin's", index);
    return operations_[index];
  }

  bool IsEmpty() const { return counts_.empty(); }
  bool ContainsKey(Word key_hash) const { return !counts_.empty() && counts_.contains(key_hash); }

 private:
  // By key hash.
  absl::flat_hash_map<Word, uint32_t> counts_;
  // Entries are reused, with the capacity of their strings.
  std::vector<PendingOperation> operations_;
  std::optional<uint32_t> first_free_index_;
};

}  // namespace capsule::services
