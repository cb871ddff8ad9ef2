// Finds the witnesses that do not answer a switch, so that the leader can replace them. No I/O.
#pragma once

#include <map>
#include <vector>

#include "base/timing.h"
#include "capsule/limits.h"
#include "switch_limits/limits.h"

namespace capsule {

class UnansweredRequests {
 public:
  void RecordRequest(TimePoint now, SwitchId peer_id) {
    ++entries_.try_emplace(peer_id, Entry{now}).first->second.request_count;
  }
  void RecordGrant(SwitchId peer_id) { entries_.erase(peer_id); }

  template <typename Predicate>
  void RetainPeers(const Predicate& is_retained) {
    std::erase_if(entries_, [&](const auto& entry) { return !is_retained(entry.first); });
  }

  bool HasPeer(SwitchId peer_id) const { return entries_.contains(peer_id); }

  // In ascending order. Counts requests as well as time, so that a pause of this switch makes no
  // peer unreachable.
  std::vector<SwitchId> ListUnreachablePeers(TimePoint now) const {
    std::vector<SwitchId> peer_ids;
    for (const auto& [peer_id, entry] : entries_) {
      if (entry.request_count >= control::kMinUnansweredLeaseRequests &&
          now - entry.first_request_time >= control::kUnreachablePeerTimeout) {
        peer_ids.push_back(peer_id);
      }
    }
    return peer_ids;
  }

 private:
  // Since the peer's last grant.
  struct Entry {
    TimePoint first_request_time;
    uint64_t request_count = 0;
  };

  std::map<SwitchId, Entry> entries_;
};

}  // namespace capsule
