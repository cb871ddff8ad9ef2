#include "membership/lease_holder.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "base/check.h"

namespace capsule {
namespace {

std::optional<size_t> FindPeerIndex(const std::vector<proto::Peer>& peers, SwitchId switch_id) {
  const auto found = std::ranges::find(peers, switch_id, &proto::Peer::switch_id);
  if (found == peers.end()) return std::nullopt;
  return found - peers.begin();
}

}  // namespace

void LeaseHolder::SetWitnesses(TimePoint now,
                               const google::protobuf::RepeatedPtrField<proto::Peer>& peers) {
  std::vector<proto::Peer> witnesses;
  std::vector<TimePoint> grant_expiries;
  for (const proto::Peer& peer : peers) {
    if (FindPeerIndex(witnesses, peer.switch_id())) continue;
    const std::optional<size_t> old_index = FindPeerIndex(witnesses_, peer.switch_id());
    witnesses.push_back(peer);
    grant_expiries.push_back(old_index ? grant_expiries_[*old_index] : TimePoint::min());
  }
  witnesses_ = std::move(witnesses);
  grant_expiries_ = std::move(grant_expiries);
  if (witnesses_.empty()) {
    if (quorum_ == Quorum::kHalfIfAny) expiry_ = TimePoint::max();
    return;
  }
  expiry_ = std::min(expiry_, now + kLeaseDuration);
  ExtendExpiry(now);
}

proto::LeaseRequest LeaseHolder::MakeRequest(TimePoint now) const {
  proto::LeaseRequest request;
  request.set_switch_id(switch_id_);
  request.set_incarnation(incarnation_);
  request.set_sent_at_ns(std::chrono::nanoseconds(now.time_since_epoch()).count());
  return request;
}

void LeaseHolder::HandleGrant(TimePoint now, const proto::LeaseGrant& grant) {
  const std::optional<size_t> index = FindPeerIndex(witnesses_, grant.witness_id());
  if (!index) return;
  grant_expiries_[*index] = std::max(grant_expiries_[*index], GetGrantExpiry(now, grant.request()));
  ExtendExpiry(now);
}

void LeaseHolder::HandleLeaderGrant(TimePoint now, const proto::LeaseRequest& request) {
  expiry_ = std::max(expiry_, GetGrantExpiry(now, request));
}

TimePoint LeaseHolder::GetGrantExpiry(TimePoint now, const proto::LeaseRequest& request) const {
  const TimePoint sent_at{std::chrono::nanoseconds(request.sent_at_ns())};
  if (request.switch_id() != switch_id_ || request.incarnation() != incarnation_ || sent_at > now) {
    return TimePoint::min();
  }
  return sent_at + kLeaseDuration;
}

void LeaseHolder::ExtendExpiry(TimePoint now) {
  CAPSULE_CHECK(!witnesses_.empty() && grant_expiries_.size() == witnesses_.size(),
                "switch {} has {} witnesses and {} grants", switch_id_, witnesses_.size(),
                grant_expiries_.size());
  std::vector<TimePoint> newest_first = grant_expiries_;
  std::ranges::sort(newest_first, std::greater{});
  const size_t quorum_size = (newest_first.size() + 1) / 2;
  expiry_ = std::max(expiry_,
                     quorum_ == Quorum::kAll ? newest_first.back() : newest_first[quorum_size - 1]);
  CAPSULE_CHECK(expiry_ <= now + kLeaseDuration, "switch {} holds a lease for another {} ns",
                switch_id_, (expiry_ - now).count());
}

}  // namespace capsule
