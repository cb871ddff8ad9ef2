// The side of the lease protocol that permits peers to serve. No I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <utility>

#include "capsule/limits.h"
#include "capsule/node.pb.h"

namespace capsule {

// Grants leases to the incarnations that the allocator last named. It keeps no timers and nothing
// durable: the allocator waits out old grants, and a restarted witness has no subjects.
class Witness {
 public:
  explicit Witness(SwitchId switch_id) : switch_id_(switch_id) {}

  // Call this before confirming the Configure that `subjects` came from.
  void SetSubjects(const google::protobuf::RepeatedPtrField<proto::Peer>& subjects);

  // Returns nothing unless the requesting incarnation is a subject.
  std::optional<proto::LeaseGrant> HandleRequest(const proto::LeaseRequest& request) const;

 private:
  const SwitchId switch_id_;
  // Pairs of switch ID and incarnation.
  std::set<std::pair<SwitchId, uint64_t>> subjects_;
};

}  // namespace capsule
