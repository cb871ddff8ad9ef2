// The side of the lease protocol that needs permission to serve. No I/O.
#pragma once

#include <cstdint>
#include <vector>

#include "base/timing.h"
#include "capsule/address.h"
#include "capsule/limits.h"
#include "capsule/node.pb.h"

namespace capsule {

// Computes until when one incarnation of a switch may serve, and when it must ask its grantors.
// proto::Membership states the rule.
//
// A lease is measured from the time at which its request was sent, on the holder's own clock, so a
// delayed grant cannot extend it. `now` must not decrease between calls.
class LeaseHolder {
 public:
  LeaseHolder(SwitchId switch_id, uint64_t incarnation)
      : switch_id_(switch_id), incarnation_(incarnation) {}

  // The current lease stays valid, but only the new grantors can extend it.
  void SetGrantors(TimePoint now, const proto::Membership& membership);

  // The request to send, no earlier than `now`.
  proto::LeaseRequest MakeRequest(TimePoint now) const;

  // These ignore a grant for another incarnation, from a `sender` that is not the node address of
  // its grantor, or with a time after `now`.
  void HandleGrant(TimePoint now, Address sender, const proto::LeaseGrant& grant);
  void HandleProbe(TimePoint now, const proto::Probe& probe);

  // When TakeDueGrantors has work. A leader that probes and grants keeps it in the future.
  TimePoint GetRequestTime() const;
  // The grantors to send a request to now: a few in rotation, so that the next leader can tell a
  // running switch from a silent one, and all that are needed once the lease is kLeaseRenewalAge
  // old. Of the latter, one that does not answer is asked at doubling intervals, so that a slow
  // network or host gets fewer requests instead of more.
  std::vector<const proto::Peer*> TakeDueGrantors(TimePoint now);

  // TimePoint::min() before the first lease.
  TimePoint expiry() const { return expiry_; }
  bool HoldsLease(TimePoint now) const { return now < expiry_; }
  uint64_t grantor_set_version() const { return grantor_set_version_; }

 private:
  struct Grant {
    proto::Peer grantor;
    TimePoint expiry = TimePoint::min();
    // A renewal omits the grantor until then.
    TimePoint retry_time = TimePoint::min();
    // The requests since the last grant that arrived within kLeaseRequestInterval.
    uint32_t attempt_count = 0;
  };

  Grant* FindGrant(SwitchId grantor_id);
  // TimePoint::min() unless this incarnation can have sent `request`.
  TimePoint GetGrantExpiry(TimePoint now, const proto::LeaseRequest& request) const;
  void ExtendExpiry(TimePoint now);
  // `grant` has answered within kLeaseRequestInterval.
  void EndBackoff(Grant& grant);

  const SwitchId switch_id_;
  const uint64_t incarnation_;
  // The newest of each grantor other than this switch.
  std::vector<Grant> grants_;
  // Those of `grants_`, and this switch if it is a grantor.
  std::vector<SwitchId> grantor_ids_;
  uint32_t quorum_ = 0;
  uint64_t grantor_set_version_ = 0;
  TimePoint expiry_ = TimePoint::min();
  // Of the newest grant of a leader.
  TimePoint leader_expiry_ = TimePoint::min();
  TimePoint probe_time_ = TimePoint::min();
  TimePoint request_time_ = TimePoint::min();
  // Starts at `switch_id_`, which spreads the requests of a cell over its grantors.
  size_t rotation_index_ = switch_id_;
};

}  // namespace capsule
