#include "membership/witness.h"

#include <algorithm>

#include "base/check.h"

namespace capsule {

void Witness::SetSubjects(TimePoint now,
                          const google::protobuf::RepeatedPtrField<proto::Peer>& subjects) {
  const auto old_times = std::exchange(contact_times_, {});
  for (const proto::Peer& subject : subjects) {
    const std::pair key(subject.switch_id(), subject.incarnation());
    const auto old_time = old_times.find(key);
    contact_times_[key] = old_time == old_times.end() ? now : old_time->second;
  }
  TimePoint revoked_time = revoked_grant_time_.value_or(now);
  for (const auto& [key, contact_time] : old_times) {
    if (!contact_times_.contains(key)) revoked_time = std::max(revoked_time, contact_time);
  }
  revoked_grant_time_ = revoked_time;
}

std::optional<proto::LeaseGrant> Witness::HandleRequest(TimePoint now,
                                                        const proto::LeaseRequest& request) {
  const auto subject = contact_times_.find({request.switch_id(), request.incarnation()});
  if (subject == contact_times_.end()) return std::nullopt;
  CAPSULE_CHECK(subject->second <= now,
                "witness {} moves the last grant to switch {} back by {} ns", switch_id_,
                request.switch_id(), (subject->second - now).count());
  subject->second = now;
  proto::LeaseGrant grant;
  grant.set_witness_id(switch_id_);
  *grant.mutable_request() = request;
  return grant;
}

std::vector<SwitchId> Witness::ListSilentSubjects(TimePoint now, Duration timeout) const {
  std::vector<SwitchId> switch_ids;
  for (const auto& [key, contact_time] : contact_times_) {
    if (now - contact_time >= timeout) switch_ids.push_back(key.first);
  }
  return switch_ids;
}

std::optional<Duration> Witness::FindGrantAge(TimePoint now, SwitchId switch_id) const {
  const auto subject = contact_times_.lower_bound({switch_id, 0});
  if (subject == contact_times_.end() || subject->first.first != switch_id) return std::nullopt;
  return now - subject->second;
}

void Witness::ExcludeOwnPause(TimePoint now, Duration duration) {
  for (auto& [key, contact_time] : contact_times_) {
    CAPSULE_CHECK(contact_time <= now && duration >= Duration::zero(),
                  "a pause of {} ns moves the last grant to switch {} back", duration.count(),
                  key.first);
    contact_time = std::min(now, contact_time + duration);
  }
}

Duration Witness::GetRevokedGrantAge(TimePoint now) const {
  const Duration age = now - revoked_grant_time_.value_or(now);
  CAPSULE_CHECK(age >= Duration::zero(), "witness {} has revoked a grant {} ns in the future",
                switch_id_, -age.count());
  return age;
}

}  // namespace capsule
