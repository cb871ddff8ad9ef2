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
  // Returns false when the queue, or the tenant's share of it, is full.
  bool Push(uint32_t tenant_id, std::string key);
  // Does nothing for an unknown key.
  void Remove(uint32_t tenant_id, const std::string& key);

  // Gives every tenant one more turn.
  void StartRound() { remaining_turn_count_ = tenant_order_.size(); }
  // The oldest request of the tenant whose turn it is. Absent when the round is over.
  std::optional<std::string> TakeTurn();

  // Whether `key` is its tenant's oldest request, or would be after a Push.
  bool IsHead(uint32_t tenant_id, const std::string& key) const;
  size_t size() const { return size_; }

 private:
  // No queue is empty.
  std::map<uint32_t, std::deque<std::string>> keys_by_tenant_;
  std::list<uint32_t> tenant_order_;
  size_t remaining_turn_count_ = 0;
  size_t size_ = 0;
};

}  // namespace capsule::allocator
