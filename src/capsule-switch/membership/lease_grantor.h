// The side of the lease protocol that permits peers to serve. No I/O.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/timing.h"
#include "capsule/limits.h"
#include "capsule/node.pb.h"

namespace capsule {

// Grants leases to the incarnations that the leader last named. Granting needs nothing durable: a
// restarted grantor has no subjects, and reports its uptime. `now` must not decrease between calls.
class LeaseGrantor {
 public:
  explicit LeaseGrantor(SwitchId switch_id) : switch_id_(switch_id) {}

  // Call this before confirming the Configure that `membership` came from.
  void SetSubjects(TimePoint now, const proto::Membership& membership);

  // Returns nothing unless the requesting incarnation is a subject.
  std::optional<proto::LeaseGrant> HandleRequest(TimePoint now, const proto::LeaseRequest& request);

  // Sets `grant_ages_ms` and `uptime_ms` for `heartbeat.probe()`.
  void AddGrantAges(TimePoint now, proto::Heartbeat& heartbeat);

 private:
  const SwitchId switch_id_;
  std::map<SwitchId, uint64_t> subject_incarnations_;
  // Of the last grant to any incarnation of each switch. Expired ones may be absent.
  std::map<SwitchId, TimePoint> grant_times_;
  // Of the first heartbeat. Every earlier process of this switch had ended by then.
  std::optional<TimePoint> start_time_;
};

}  // namespace capsule
