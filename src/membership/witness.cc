#include "membership/witness.h"

namespace capsule {

void Witness::SetSubjects(const google::protobuf::RepeatedPtrField<proto::Peer>& subjects) {
  subjects_.clear();
  for (const proto::Peer& subject : subjects) {
    subjects_.emplace(subject.switch_id(), subject.incarnation());
  }
}

std::optional<proto::LeaseGrant> Witness::HandleRequest(const proto::LeaseRequest& request) const {
  if (!subjects_.contains({request.switch_id(), request.incarnation()})) return std::nullopt;
  proto::LeaseGrant grant;
  grant.set_witness_id(switch_id_);
  *grant.mutable_request() = request;
  return grant;
}

}  // namespace capsule
