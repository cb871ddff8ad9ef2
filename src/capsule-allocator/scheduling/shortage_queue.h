// The requests that have just found no room, for which the Consolidator makes some.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "base/timing.h"
#include "placement/planner.h"

namespace capsule::allocator {

struct Shortage {
  uint32_t tenant_id = 0;
  // The allocation that grows. 0 for a create.
  AllocationId allocation_id = 0;
  placement::Demand demand;
  TimePoint time;
};

// First in, first out, with the newest shortage of each tenant in the position of its oldest.
class ShortageQueue {
 public:
  void Push(Shortage shortage) {
    const auto found = std::ranges::find(shortages_, shortage.tenant_id, &Shortage::tenant_id);
    if (found != shortages_.end()) {
      *found = std::move(shortage);
    } else if (shortages_.size() < kMaxSize) {
      shortages_.push_back(std::move(shortage));
    }
  }

  std::optional<Shortage> Take(TimePoint now) {
    std::erase_if(shortages_, [&](const Shortage& entry) { return now - entry.time > kMaxAge; });
    if (shortages_.empty()) return std::nullopt;
    Shortage shortage = std::move(shortages_.front());
    shortages_.pop_front();
    return shortage;
  }

  bool empty() const { return shortages_.empty(); }

 private:
  static constexpr size_t kMaxSize = 32;
  // Outlasts the longest delay after a failed move.
  static constexpr Duration kMaxAge = std::chrono::seconds(10);

  std::deque<Shortage> shortages_;
};

}  // namespace capsule::allocator
