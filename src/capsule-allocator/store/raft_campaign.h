// Starts an etcd election without waiting for the election timeout.
//
// etcd's client API can move the leadership only away from a live leader, which then sends Raft's
// TimeoutNow message to its successor. This sends that message through the peer API instead. It is
// as safe as a timeout: the member still needs the newest log and a majority of the votes.
#pragma once

#include <absl/status/status.h>

#include "capsule/address.h"
#include "capsule/etcd.pb.h"
#include "security/secrets.h"

namespace capsule::store {

// Blocks until the member at `peer_address` has the message. `status` is that member's. It ignores
// the message if it is no follower, or if its term is above a `raft_term` that is not 0.
absl::Status StartRaftCampaign(Address peer_address, const TlsFiles& tls,
                               const etcdserverpb::StatusResponse& status);

}  // namespace capsule::store
