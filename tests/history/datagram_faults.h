// Duplicates, delays and drops the UDP datagrams of the scenario's private network namespace, those
// between nodes included. It works on IP packets, and so knows nothing of the wire format.
#pragma once

#include <thread>

#include "history/recording.h"

namespace capsule::history {

// Injects Workload::datagram_faults until the returned thread stops. Requires
// EnterPrivateNetwork(). kUnimplemented means that the kernel refuses a socket or a rule.
absl::StatusOr<std::jthread> StartDatagramFaults(Recording& recording);

}  // namespace capsule::history
