// The side of the lease protocol that permits peers to serve. No I/O.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/timing.h"
#include "capsule/limits.h"
#include "capsule/node.pb.h"

namespace capsule {

// Grants leases to the incarnations that the allocator last named. Granting needs nothing durable:
// the allocator waits out old grants, and a restarted witness has no subjects. `now` must not
// decrease between calls.
class Witness {
 public:
  explicit Witness(SwitchId switch_id) : switch_id_(switch_id) {}

  // Call this before confirming the Configure that `subjects` came from.
  void SetSubjects(TimePoint now, const google::protobuf::RepeatedPtrField<proto::Peer>& subjects);

  // Returns nothing unless the requesting incarnation is a subject.
  std::optional<proto::LeaseGrant> HandleRequest(TimePoint now, const proto::LeaseRequest& request);

  // The subjects without a request for `timeout`, in ascending order.
  std::vector<SwitchId> ListSilentSubjects(TimePoint now, Duration timeout) const;

  // How long the switch has had no grant. Returns nothing unless it is a subject.
  std::optional<Duration> FindGrantAge(TimePoint now, SwitchId switch_id) const;

  // The witness did not run for `duration` before `now`, so that time is no evidence of silence.
  void ExcludeOwnPause(TimePoint now, Duration duration);

  // No incarnation that is not a subject has had a grant for this long, from this witness or an
  // earlier process of its switch.
  Duration GetRevokedGrantAge(TimePoint now) const;

 private:
  const SwitchId switch_id_;
  // By switch ID and incarnation: the latest request, or else when it became a subject.
  std::map<std::pair<SwitchId, uint64_t>, TimePoint> contact_times_;
  // No earlier than the last grant to an incarnation that is not a subject. Absent before the first
  // SetSubjects, whose time bounds the grants of earlier processes.
  std::optional<TimePoint> revoked_grant_time_;
};

}  // namespace capsule
