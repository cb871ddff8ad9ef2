#include "membership/witness.h"

namespace capsule {

void Witness::SetSubjects(TimePoint now,
                          const google::protobuf::RepeatedPtrField<proto::Peer>& subjects) {
  const auto old_times = std::exchange(contact_times_, {});
  for (const proto::Peer& subject : subjects) {
    const std::pair key(subject.switch_id(), subject.incarnation());
    const auto old_time = old_times.find(key);
    contact_times_[key] = old_time == old_times.end() ? now : old_time->second;
  }
}

std::optional<proto::LeaseGrant> Witness::HandleRequest(TimePoint now,
                                                        const proto::LeaseRequest& request) {
  const auto subject = contact_times_.find({request.switch_id(), request.incarnation()});
  if (subject == contact_times_.end()) return std::nullopt;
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

}  // namespace capsule
