// The order in which requests that wait for memory are retried: first in, first out within a tenant
// and round robin between tenants, so that one tenant's backlog does not delay the others.
#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "allocator_limits/limits.h"

namespace capsule::allocator {

class AdmissionQueue {
 public:
  // The request needs at least `min_word_count` free words on one switch. Returns false when the
  // queue, or the tenant's share of it, is full. Both are twice as large for a request that
  // `was_queued` by an earlier leader, because new requests may have arrived before its repeat.
  bool Push(uint32_t tenant_id, std::string key, uint64_t min_word_count, bool was_queued);
  // Does nothing for an unknown key.
  void Remove(uint32_t tenant_id, const std::string& key);

  // Gives every tenant one more turn.
  void StartRound();
  // The oldest request of the next tenant in the round for which that needs at most
  // `max_word_count`. The tenants that it skips keep their turns. Absent if there is none.
  std::optional<std::string> TakeTurn(uint64_t max_word_count = UINT64_MAX);

  // Whether `key` is its tenant's oldest request, or would be after a Push.
  bool IsHead(uint32_t tenant_id, const std::string& key) const;
  size_t size() const { return size_; }

 private:
  struct Request {
    std::string key;
    uint64_t min_word_count = 0;
  };
  struct Turn {
    uint32_t tenant_id = 0;
    // Of its oldest request.
    uint64_t min_word_count = 0;
  };

  // No queue is empty.
  std::map<uint32_t, std::deque<Request>> requests_by_tenant_;
  // The first `remaining_turn_count_` are the rest of the round.
  std::list<Turn> turns_;
  size_t remaining_turn_count_ = 0;
  // None of those needs fewer words, so TakeTurn does not scan them again for less.
  uint64_t min_remaining_word_count_ = 0;
  size_t size_ = 0;
};

}  // namespace capsule::allocator
