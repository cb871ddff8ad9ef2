// The lists of evicted keys that are too long for the ledger, for retries of their shrinks. They
// last for the leader's term, or until newer lists need the memory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>

#include "capsule/types.pb.h"

namespace capsule::allocator {

class EvictionCache {
 public:
  explicit EvictionCache(size_t max_key_count) : max_key_count_(max_key_count) {}

  void Add(const std::string& request_key, const proto::Evictions& evictions) {
    for (; key_count_ >= max_key_count_; request_keys_.pop_front()) {
      key_count_ -= lists_.extract(request_keys_.front()).mapped().key_hashes_size();
    }
    if (!lists_.try_emplace(request_key, evictions).second) return;
    request_keys_.push_back(request_key);
    key_count_ += evictions.key_hashes_size();
  }

  // Null if the list was never added or has been dropped. Valid until the next Add.
  const proto::Evictions* Find(const std::string& request_key) const {
    const auto list = lists_.find(request_key);
    return list == lists_.end() ? nullptr : &list->second;
  }

 private:
  // Positive. The newest list may exceed it.
  size_t max_key_count_;
  size_t key_count_ = 0;
  // Oldest first.
  std::deque<std::string> request_keys_;
  // Never iterated.
  absl::flat_hash_map<std::string, proto::Evictions> lists_;
};

}  // namespace capsule::allocator
