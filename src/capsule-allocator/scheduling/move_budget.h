// Limits the consolidation moves that a tenant causes with requests that are not granted.
#pragma once

#include <algorithm>
#include <map>

#include "base/timing.h"

namespace capsule::allocator {

class MoveBudget {
 public:
  // From when the tenant may cause another move.
  TimePoint GetAvailableTime(uint32_t tenant_id) const {
    const auto found = refill_times_.find(tenant_id);
    return found == refill_times_.end() ? TimePoint()
                                        : found->second - (kBurstMoveCount - 1) * kRefillInterval;
  }

  // A series may overdraw the budget, by at most a second burst.
  void ChargeMove(uint32_t tenant_id, TimePoint now) {
    std::erase_if(refill_times_, [&](const auto& entry) { return entry.second <= now; });
    TimePoint& refill_time = refill_times_.try_emplace(tenant_id, now).first->second;
    refill_time =
        std::min(refill_time + kRefillInterval, now + 2 * kBurstMoveCount * kRefillInterval);
  }

  // The moves have led to a grant.
  void RefundMoves(uint32_t tenant_id, uint32_t move_count) {
    if (const auto found = refill_times_.find(tenant_id); found != refill_times_.end())
      found->second -= move_count * kRefillInterval;
  }

 private:
  static constexpr int64_t kBurstMoveCount = 32;
  static constexpr Duration kRefillInterval = std::chrono::seconds(10);

  // When each tenant's budget is full again.
  std::map<uint32_t, TimePoint> refill_times_;
};

}  // namespace capsule::allocator
