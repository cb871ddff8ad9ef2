// Orders the steps of TLS handshakes, which cost processor time before their client is known. The
// addresses take turns, so a flood from one delays another by one step. This file does no I/O.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "rpc/connection_table.h"

namespace capsule::rpc {

class HandshakeQueue {
 public:
  using Step = std::function<void()>;

  // A connection has at most one step here.
  void Add(uint32_t ip, ConnectionId id, Step step) { steps_[{ip, id}] = std::move(step); }
  void Remove(uint32_t ip, ConnectionId id) { steps_.erase({ip, id}); }

  // Returns the step of the next address's oldest connection, or null if the queue is empty.
  Step TakeNext() {
    if (steps_.empty()) return nullptr;
    const auto next = steps_.upper_bound({last_ip_, UINT64_MAX});
    auto node = steps_.extract(next == steps_.end() ? steps_.begin() : next);
    last_ip_ = node.key().first;
    return std::move(node.mapped());
  }

 private:
  std::map<std::pair<uint32_t, ConnectionId>, Step> steps_;
  uint32_t last_ip_ = 0;
};

}  // namespace capsule::rpc
