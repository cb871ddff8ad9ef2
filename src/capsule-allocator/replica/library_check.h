// Refuses the libraries and commands of earlier releases at the control API.
#pragma once

#include "base/release.h"
#include "base/status.h"
#include "rpc/server.h"

namespace capsule::replica {

// They state no version. They differ from other gRPC clients in sending neither a user agent nor a
// TLS server name.
inline absl::Status CheckLibraryRelease(const rpc::ServerCall& call) {
  if (call.FindHeader("user-agent") || call.has_server_name()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "this program uses a Capsule library or command of an earlier release than the "
                   "fleet; install the fleet's release and rebuild the program. See {}. Any other "
                   "gRPC client must send a user-agent or the TLS server name",
                   kUpgradeDocument);
}

}  // namespace capsule::replica
