// The side of the lease protocol that needs permission to serve. No I/O.
#pragma once

#include <cstdint>
#include <vector>

#include "base/timing.h"
#include "capsule/limits.h"
#include "capsule/node.pb.h"

namespace capsule {

// Computes until when one incarnation of a switch may serve.
//
// A lease is measured from the time at which its request was sent, on the holder's own clock, so a
// delayed grant cannot extend it. ceil(n / 2) of n witnesses must grant; that quorum intersects the
// floor(n / 2) + 1 witnesses that the allocator uses to fence the incarnation. `now` must not
// decrease between calls.
class LeaseHolder {
 public:
  // With kHalfIfAny, an empty witness set grants forever. With the others it grants nothing.
  enum class Quorum : uint8_t { kHalfIfAny, kHalf, kAll };

  LeaseHolder(SwitchId switch_id, uint64_t incarnation, Quorum quorum = Quorum::kHalfIfAny)
      : switch_id_(switch_id), incarnation_(incarnation), quorum_(quorum) {}

  // Replaces the witness set. The current lease stays valid, but for at most kLeaseDuration after
  // `now`; only the new set can extend it.
  void SetWitnesses(TimePoint now, const google::protobuf::RepeatedPtrField<proto::Peer>& peers);

  // The request to send to every witness, no earlier than `now`.
  proto::LeaseRequest MakeRequest(TimePoint now) const;

  // Ignores a grant for another incarnation, from a non-witness, or with a time after `now`.
  void HandleGrant(TimePoint now, const proto::LeaseGrant& grant);
  // For a CellLease only: counts as the grants of a quorum.
  void HandleLeaderGrant(TimePoint now, const proto::LeaseRequest& request);

  const std::vector<proto::Peer>& witnesses() const { return witnesses_; }

  // Whether witnesses()[index] has granted a request that was sent at `request_time` or later.
  bool HasGranted(size_t index, TimePoint request_time) const {
    return grant_expiries_[index] >= request_time + kLeaseDuration;
  }

  // TimePoint::min() before the first lease, and TimePoint::max() when none is needed.
  TimePoint expiry() const { return expiry_; }
  bool HoldsLease(TimePoint now) const { return now < expiry_; }

 private:
  // TimePoint::min() unless this incarnation can have sent `request`.
  TimePoint GetGrantExpiry(TimePoint now, const proto::LeaseRequest& request) const;
  void ExtendExpiry(TimePoint now);

  const SwitchId switch_id_;
  const uint64_t incarnation_;
  const Quorum quorum_;
  std::vector<proto::Peer> witnesses_;
  // The end of the newest grant of witnesses_[i].
  std::vector<TimePoint> grant_expiries_;
  TimePoint expiry_ = TimePoint::min();
};

}  // namespace capsule
