// Chooses the allocator replica that a call goes to first. This file does no I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/timing.h"
#include "client_limits/limits.h"

namespace capsule::client {

// Any replica answers any call, but the leader does so without forwarding it.
// Replicas are indexes into the client's addresses.
class ReplicaChooser {
 public:
  explicit ReplicaChooser(size_t replica_count) : avoidance_ends_(replica_count) {}

  void SetReplicaCount(size_t replica_count) { avoidance_ends_.resize(replica_count); }

  void RecordLeader(size_t replica) { leader_ = replica; }

  // Another replica answered a call that `replica` got first.
  void RecordFailure(size_t replica, TimePoint now) {
    avoidance_ends_[replica] = now + kLeaderAvoidanceTime;
  }

  // Among `current` and the replicas that `is_connected` accepts. A silent replica is excluded: it
  // seems idle, because its attempts are cancelled.
  template <typename Predicate>
  size_t FindLeastBusy(size_t current, const std::vector<uint32_t>& attempt_counts,
                       Predicate is_connected, TimePoint now) const {
    for (size_t replica = 0; replica < attempt_counts.size(); ++replica) {
      if (is_connected(replica) && now >= avoidance_ends_[replica] &&
          attempt_counts[replica] < attempt_counts[current]) {
        current = replica;
      }
    }
    return current;
  }

  std::optional<size_t> FindLeader(TimePoint now) const {
    return leader_ && now >= avoidance_ends_[*leader_] ? leader_ : std::nullopt;
  }

 private:
  std::optional<size_t> leader_;
  std::vector<TimePoint> avoidance_ends_;
};

}  // namespace capsule::client
