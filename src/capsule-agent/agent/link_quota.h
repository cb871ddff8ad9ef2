// Limits the links that a user makes the agent open to addresses where no switch is known. Such a
// link outlives its request, and slows the others down. It does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "relay/format.h"
#include "relay/limits.h"

namespace capsule::agent {

// Not thread-safe.
class LinkQuota {
 public:
  // For each user: a burst of this many addresses, and then one for each interval.
  static constexpr int kBurstCount = 512;
  static constexpr Duration kInterval = std::chrono::milliseconds(8);

  // `has_answered`: the tenant has fetched the agent's secret from `address`.
  bool AdmitRequest(uint32_t user_id, Word address, bool has_answered, TimePoint now) {
    if (now >= sweep_time_) {
      sweep_time_ = now + relay::kLinkTimeout;
      for (auto* times : {&free_end_times_, &user_times_})
        absl::erase_if(*times, [&](const auto& entry) { return entry.second <= now; });
    }
    if (has_answered) {
      free_end_times_[address] = now + kKnownSwitchDuration;
      return true;
    }
    const auto free_end = free_end_times_.find(address);
    if (free_end != free_end_times_.end() && now < free_end->second) return true;
    TimePoint& user_time = user_times_[user_id];
    if (user_time >= now + kBurstCount * kInterval) return false;
    user_time = std::max(user_time, now) + kInterval;
    free_end_times_[address] = now + relay::kLinkTimeout;
    return true;
  }

 private:
  static constexpr Duration kKnownSwitchDuration = std::chrono::minutes(1);

  // By packed address: until when its requests are not charged.
  absl::flat_hash_map<Word, TimePoint> free_end_times_;
  // By user ID: when its burst is restored.
  absl::flat_hash_map<Word, TimePoint> user_times_;
  TimePoint sweep_time_;
};

}  // namespace capsule::agent
