// The side of the lease protocol that permits peers to serve. No I/O.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/timing.h"
#include "capsule/limits.h"
#include "capsule/node.pb.h"

namespace capsule {

// Shorter than kSilenceTimeout, so that a leader has this evidence when its own timeout ends.
inline constexpr Duration kSubjectSilenceTimeout = std::chrono::milliseconds(500);

// Grants leases to the incarnations that the allocator last named. Granting needs no clock and
// nothing durable: the allocator waits out old grants, and a restarted witness has no subjects.
class Witness {
 public:
  explicit Witness(SwitchId switch_id) : switch_id_(switch_id) {}

  // Call this before confirming the Configure that `subjects` came from.
  void SetSubjects(TimePoint now, const google::protobuf::RepeatedPtrField<proto::Peer>& subjects);

  // Returns nothing unless the requesting incarnation is a subject.
  std::optional<proto::LeaseGrant> HandleRequest(TimePoint now, const proto::LeaseRequest& request);

  // The subjects without a request for `timeout`, in ascending order.
  std::vector<SwitchId> ListSilentSubjects(TimePoint now,
                                           Duration timeout = kSubjectSilenceTimeout) const;

 private:
  const SwitchId switch_id_;
  // By switch ID and incarnation: the latest request, or else when it became a subject.
  std::map<std::pair<SwitchId, uint64_t>, TimePoint> contact_times_;
};

}  // namespace capsule
