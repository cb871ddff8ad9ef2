// Which messages of an earlier release a node accepts.
#pragma once

#include "base/release.h"
#include "base/status.h"
#include "capsule/node.pb.h"

namespace capsule::net {

// FAILED_PRECONDITION, with the upgrade step, unless the sender is current or a switch of 0.2.1.
inline absl::Status CheckSenderRelease(const proto::NodeMessage& message, bool is_from_allocator) {
  if (message.protocol_version() >= kProtocolVersion) return absl::OkStatus();
  if (is_from_allocator) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "the allocator at {} runs an earlier release and is refused; stop every "
                     "allocator of that release, and start it with this one. See {}",
                     message.sender(), kUpgradeDocument);
  }
  const proto::Heartbeat& heartbeat = message.heartbeat();
  if (heartbeat.incarnation() != 0 && heartbeat.data_address().empty()) {
    return MakeError(
        absl::StatusCode::kFailedPrecondition,
        "switch {} runs release 0.2.0 or earlier and is refused; upgrade the whole "
        "fleet to 0.2.1 first, or restart the switch, which loses its contents. See {}",
        heartbeat.switch_id(), kUpgradeDocument);
  }
  return absl::OkStatus();
}

}  // namespace capsule::net
