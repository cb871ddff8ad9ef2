#include "membership/lease_holder.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/lease_quorum.h"
#include "switch_limits/limits.h"

namespace capsule {
namespace {

// So many requests to a grantor follow each other without a backoff, which covers a lost datagram.
constexpr uint32_t kMaxPromptAttemptCount = 2;

Duration GetRetryDelay(uint32_t attempt_count) {
  if (attempt_count < kMaxPromptAttemptCount) return Duration::zero();
  return control::kLeaseRequestInterval * (1 << std::min(attempt_count - 1, 3U));
}

}  // namespace

void LeaseHolder::SetGrantors(TimePoint now, const proto::Membership& membership) {
  std::vector<Grant> old_grants = std::exchange(grants_, {});
  grantor_ids_.clear();
  for (const proto::Peer& grantor : membership.grantors()) {
    if (std::ranges::count(grantor_ids_, grantor.switch_id()) > 0) continue;
    grantor_ids_.push_back(grantor.switch_id());
    if (grantor.switch_id() != switch_id_) grants_.push_back({grantor});
  }
  for (const Grant& old_grant : old_grants) {
    if (Grant* grant = FindGrant(old_grant.grantor.switch_id())) grant->expiry = old_grant.expiry;
  }
  quorum_ = membership.quorum();
  grantor_set_version_ = membership.grantor_set_version();
  ExtendExpiry(now);
}

proto::LeaseRequest LeaseHolder::MakeRequest(TimePoint now) const {
  proto::LeaseRequest request;
  request.set_switch_id(switch_id_);
  request.set_incarnation(incarnation_);
  request.set_sent_at_ns(std::chrono::nanoseconds(now.time_since_epoch()).count());
  return request;
}

void LeaseHolder::HandleGrant(TimePoint now, Address sender, const proto::LeaseGrant& grant) {
  const TimePoint expiry = GetGrantExpiry(now, grant.request());
  if (grant.is_from_leader()) {
    leader_expiry_ = std::max(leader_expiry_, expiry);
    expiry_ = std::max(expiry_, expiry);
  } else if (Grant* newest = FindGrant(grant.grantor_id());
             newest != nullptr &&
             Address::Parse(newest->grantor.node_address()) == absl::StatusOr<Address>(sender)) {
    newest->expiry = std::max(newest->expiry, expiry);
    ExtendExpiry(now);
    if (expiry > now + kLeaseDuration - control::kLeaseRequestInterval) EndBackoff(*newest);
  }
}

void LeaseHolder::EndBackoff(Grant& grant) {
  grant.retry_time = TimePoint::min();
  if (std::exchange(grant.attempt_count, 0) <= kMaxPromptAttemptCount) return;
  // The fault that has ended may have affected the other grantors too. They keep their counts.
  for (Grant& other : grants_) other.retry_time = std::min(other.retry_time, request_time_);
}

void LeaseHolder::HandleProbe(TimePoint now, const proto::Probe& probe) {
  probe_time_ = now;
  leader_expiry_ = std::max(leader_expiry_, GetGrantExpiry(now, probe.granted_request()));
  expiry_ = std::max(expiry_, leader_expiry_);
}

TimePoint LeaseHolder::GetRequestTime() const {
  if (grants_.empty()) return TimePoint::max();
  const TimePoint grant_time =
      std::max(leader_expiry_, TimePoint::min() + kLeaseDuration) - kLeaseDuration;
  const TimePoint leaderless_time =
      std::min(probe_time_ + control::kMaxProbeAge, grant_time + control::kMaxLeaderGrantAge);
  return std::max(leaderless_time, request_time_ + control::kLeaseRequestInterval);
}

std::vector<const proto::Peer*> LeaseHolder::TakeDueGrantors(TimePoint now) {
  std::vector<const proto::Peer*> grantors;
  if (now < GetRequestTime()) return grantors;
  request_time_ = now;
  const TimePoint full_expiry = now + kLeaseDuration;
  const bool is_renewal_due = expiry_ <= full_expiry - control::kLeaseRenewalAge;
  // `grants_` is in rack order, so the few are far apart in it and rarely fail together.
  const size_t stride = (grants_.size() - 1) / control::kSampledGrantorCount + 1;
  ++rotation_index_;
  for (size_t index = 0; index < grants_.size(); ++index) {
    Grant& grant = grants_[index];
    const bool is_recent = grant.expiry > full_expiry - control::kLeaseRenewalAge / 2;
    if (index % stride == rotation_index_ % stride ||
        (is_renewal_due && !is_recent && now >= grant.retry_time)) {
      grantors.push_back(&grant.grantor);
      grant.retry_time = now + GetRetryDelay(++grant.attempt_count);
    }
  }
  return grantors;
}

LeaseHolder::Grant* LeaseHolder::FindGrant(SwitchId grantor_id) {
  const auto grant = std::ranges::find(
      grants_, grantor_id, [](const Grant& entry) { return entry.grantor.switch_id(); });
  return grant == grants_.end() ? nullptr : &*grant;
}

TimePoint LeaseHolder::GetGrantExpiry(TimePoint now, const proto::LeaseRequest& request) const {
  const TimePoint sent_at{std::chrono::nanoseconds(request.sent_at_ns())};
  if (request.switch_id() != switch_id_ || request.incarnation() != incarnation_ || sent_at > now) {
    return TimePoint::min();
  }
  return sent_at + kLeaseDuration;
}

void LeaseHolder::ExtendExpiry(TimePoint now) {
  const auto get_expiry = [this](SwitchId grantor_id) { return FindGrant(grantor_id)->expiry; };
  expiry_ = std::max(expiry_, FindQuorumTime(switch_id_, grantor_ids_, quorum_, get_expiry));
  CAPSULE_CHECK(expiry_ <= now + kLeaseDuration, "switch {} holds a lease for another {} ns",
                switch_id_, (expiry_ - now).count());
}

}  // namespace capsule
