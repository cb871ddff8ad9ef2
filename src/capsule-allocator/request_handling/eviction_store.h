// The lists of evicted keys that are too long for a result page. Each has its own key in the ledger
// for the retry window, so that a retry of its shrink gets it from the next leader too.
#pragma once

#include <absl/status/status.h>

#include <deque>
#include <vector>

#include "ledger/ledger.h"
#include "request_handling/eviction_cache.h"

namespace capsule::allocator {

class EvictionStore {
 public:
  EvictionStore(Context& context, Ledger& ledger);

  // Takes the stored lists, and restarts their retry window. DATA_LOSS if one is damaged.
  absl::Status Load(const std::vector<proto::RequestResult>& lists);

  // Adds the write of the list to `mutation`.
  void Add(const std::string& request_key, const proto::Evictions& evictions, Mutation& mutation);

  // Deletes the lists that have expired, and the oldest of too many.
  void Tick();

  // As EvictionCache::Find.
  const proto::Evictions* Find(const std::string& request_key) const {
    return cache_.Find(request_key);
  }

 private:
  struct StoredList {
    std::string store_key;
    size_t key_count = 0;
    TimePoint expiry_time;
  };

  void IndexList(const std::string& request_key, const proto::Evictions& evictions);

  Context& context_;
  Ledger& ledger_;
  EvictionCache cache_;
  // Oldest first.
  std::deque<StoredList> stored_lists_;
  size_t stored_key_count_ = 0;
};

}  // namespace capsule::allocator
