// Limits the consolidation moves that a tenant causes with requests that are not granted. A plan
// that is no longer than the rest of its last one continues that, and is always within the budget.
#pragma once

#include <algorithm>
#include <map>

#include "base/timing.h"

namespace capsule::allocator {

class MoveBudget {
 public:
  // From when the tenant may begin a plan of `move_count` moves. At most one interval from now.
  TimePoint GetAvailableTime(uint32_t tenant_id, size_t move_count) const {
    const auto account = accounts_.find(tenant_id);
    if (account == accounts_.end() || move_count <= account->second.remaining_count) return {};
    return account->second.refill_time - (kBurstMoveCount - 1) * kRefillInterval;
  }

  // The move leaves `remaining_count` more in its plan.
  void ChargeMove(uint32_t tenant_id, size_t remaining_count, TimePoint now) {
    std::erase_if(accounts_, [&](const auto& entry) { return entry.second.refill_time <= now; });
    Account& account = accounts_.try_emplace(tenant_id, Account{now}).first->second;
    account = {
        std::min(account.refill_time + kRefillInterval, now + kBurstMoveCount * kRefillInterval),
        remaining_count};
  }

  // The moves have led to a grant.
  void RefundMoves(uint32_t tenant_id, uint32_t move_count) {
    if (const auto account = accounts_.find(tenant_id); account != accounts_.end())
      account->second.refill_time -= move_count * kRefillInterval;
  }

 private:
  static constexpr int64_t kBurstMoveCount = 16;
  static constexpr Duration kRefillInterval = std::chrono::seconds(10);

  struct Account {
    // When the budget is full again.
    TimePoint refill_time;
    size_t remaining_count = 0;
  };

  std::map<uint32_t, Account> accounts_;
};

}  // namespace capsule::allocator
