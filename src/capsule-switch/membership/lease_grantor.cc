#include "membership/lease_grantor.h"

namespace capsule {

void LeaseGrantor::SetSubjects(TimePoint now, const proto::Membership& membership) {
  subject_incarnations_.clear();
  for (const proto::Peer& subject : membership.subjects()) {
    subject_incarnations_[subject.switch_id()] = subject.incarnation();
  }
  std::erase_if(grant_times_,
                [now](const auto& entry) { return now - entry.second >= kFenceDelay; });
}

std::optional<proto::LeaseGrant> LeaseGrantor::HandleRequest(TimePoint now,
                                                             const proto::LeaseRequest& request) {
  const auto subject = subject_incarnations_.find(request.switch_id());
  if (subject == subject_incarnations_.end() || subject->second != request.incarnation()) {
    return std::nullopt;
  }
  grant_times_[request.switch_id()] = now;
  proto::LeaseGrant grant;
  grant.set_grantor_id(switch_id_);
  *grant.mutable_request() = request;
  return grant;
}

void LeaseGrantor::AddGrantAges(TimePoint now, proto::Heartbeat& heartbeat) {
  if (!start_time_) start_time_ = now;
  heartbeat.set_uptime_ms(EncodeGrantAgeMs(now - *start_time_));
  for (const SwitchId switch_id : heartbeat.probe().suspected_switch_ids()) {
    const auto time = grant_times_.find(switch_id);
    heartbeat.add_grant_ages_ms(
        EncodeGrantAgeMs(time == grant_times_.end() ? kFenceDelay : now - time->second));
  }
}

}  // namespace capsule
