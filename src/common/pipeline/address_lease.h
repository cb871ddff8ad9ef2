// The evidence that the tenant of an endpoint's lane still holds the endpoint's address and a valid
// token. The switch sends challenges to the address by UDP, and the lane gets forwards only while
// the last one that was answered is recent. It does no I/O. docs/lanes.md has the protocol.
#pragma once

#include "base/timing.h"
#include "lane/proof.h"
#include "pipeline/published_bounds.h"

namespace capsule::pipeline {

class AddressLease {
 public:
  // Counts from the time of the offer, or of the latest challenge that has been answered.
  static constexpr Duration kDuration = std::chrono::seconds(10);
  // Between challenges, after an answer and without one.
  static constexpr Duration kRenewalInterval = std::chrono::seconds(2);
  static constexpr Duration kRetryInterval = std::chrono::seconds(1);
  // In the second half of the lease and after it, as far as the switch's budget allows.
  static constexpr Duration kUrgentInterval = std::chrono::milliseconds(50);

  enum class Need : uint8_t { kNone, kUrgent, kRegular };
  enum class Verdict : uint8_t { kIgnored, kRenewed, kOtherHolder };

  // For a channel's lane.
  AddressLease() = default;
  // `offer` has the secret of its ticket. `nonce_key` is random, and never leaves the switch.
  AddressLease(const lane::OfferRequest& offer, const lane::Key& nonce_key);

  uint64_t lane_id() const { return lane_id_; }
  TimePoint proof_time() const { return proof_time_; }
  // Of the token of the latest proof.
  TimePoint token_expiry() const { return token_expiry_; }
  // It moves back only in UpdateToken and Suspend.
  TimePoint GetEndTime() const {
    return proof_time_ < suspension_time_ ? TimePoint()
                                          : std::min(proof_time_ + kDuration, token_expiry_);
  }

  // Required before the first use, and whenever the allocation's tokens may have changed.
  void UpdateToken(const PublishedBounds& bounds, TimePoint now);

  // Ends the lease until a challenge from `now` on has been answered.
  void Suspend(TimePoint now) {
    suspension_time_ = now;
    is_challenge_requested_ = true;
  }

  // With `is_in_doubt`, challenges are urgent in the first half of the lease too.
  Need GetChallengeNeed(TimePoint now, bool is_in_doubt) const;
  lane::AddressChallenge MakeChallenge(AllocationId allocation_id, TimePoint now);
  // Takes the answer to any challenge that is later than `proof_time()`.
  Verdict ApplyProof(const lane::AddressProof& proof, const PublishedBounds& bounds, TimePoint now);

 private:
  uint64_t lane_id_ = 0;
  lane::Key nonce_key_ = {};
  // Identifies the token of the latest proof.
  uint64_t forward_secret_ = 0;
  TimePoint token_expiry_ = TimePoint::max();
  TimePoint proof_time_;
  TimePoint challenge_time_;
  TimePoint suspension_time_;
  bool is_challenge_requested_ = false;
};

}  // namespace capsule::pipeline
