#include "pipeline/address_lease.h"

namespace capsule::pipeline {

using lane::Statement;

AddressLease::AddressLease(const lane::OfferRequest& offer, const lane::Key& nonce_key)
    : lane_id_(offer.ticket.GetLaneId()),
      nonce_key_(nonce_key),
      forward_secret_(wire::DeriveForwardSecret(offer.shared_key)),
      proof_time_(offer.time),
      challenge_time_(offer.time) {}

void AddressLease::UpdateToken(const PublishedBounds& bounds, TimePoint now) {
  const std::optional<ReplacedToken> token = bounds.FindToken(forward_secret_);
  const TimePoint expiry = token ? token->expiry : std::min(token_expiry_, now);
  if (std::exchange(token_expiry_, expiry) > expiry) is_challenge_requested_ = true;
}

AddressLease::Need AddressLease::GetChallengeNeed(TimePoint now, bool is_in_doubt) const {
  const Duration interval = challenge_time_ == proof_time_ ? kRenewalInterval : kRetryInterval;
  // The random ID keeps the lanes of a switch from staying in phase.
  const Duration jitter(lane_id_ % (interval / 8).count());
  if (is_challenge_requested_ || now >= challenge_time_ + interval - jitter) return Need::kRegular;
  const bool is_urgent = is_in_doubt || now + kDuration / 2 >= GetEndTime();
  return is_urgent && now >= challenge_time_ + kUrgentInterval ? Need::kUrgent : Need::kNone;
}

lane::AddressChallenge AddressLease::MakeChallenge(AllocationId allocation_id, TimePoint now) {
  is_challenge_requested_ = false;
  challenge_time_ = now;
  const uint64_t time_ns = now.time_since_epoch() / std::chrono::nanoseconds(1);
  return {.allocation_id = allocation_id,
          .lane_id = lane_id_,
          .time_ns = time_ns,
          .nonce = SignStatement(nonce_key_, Statement::kNonce, time_ns)};
}

AddressLease::Verdict AddressLease::ApplyProof(const lane::AddressProof& proof,
                                               const PublishedBounds& bounds, TimePoint now) {
  const TimePoint time{std::chrono::nanoseconds(proof.time_ns)};
  if (time <= proof_time_ || time > challenge_time_) return Verdict::kIgnored;
  const std::optional<ReplacedToken> token = bounds.FindToken(proof.forward_secret);
  const uint64_t nonce = SignStatement(nonce_key_, Statement::kNonce, proof.time_ns);
  if (!token || now >= token->expiry ||
      proof.signature != SignStatement(token->token, proof.statement, nonce)) {
    return Verdict::kIgnored;
  }
  if (proof.statement != Statement::kAddressWithLane) return Verdict::kOtherHolder;
  proof_time_ = time;
  if (token->expiry >= token_expiry_) {
    forward_secret_ = proof.forward_secret;
    token_expiry_ = token->expiry;
  }
  return Verdict::kRenewed;
}

}  // namespace capsule::pipeline
