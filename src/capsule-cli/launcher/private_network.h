// A network namespace in which the launcher may filter packets without touching the host's rules.
#pragma once

#include <absl/status/status.h>
#include <sys/types.h>

namespace capsule {

// Moves this process to a new network namespace that has only a loopback interface, through a user
// namespace when it lacks the privilege. Call it before the first thread starts.
// Clients must run in this process or its children. A second call does nothing.
absl::Status EnterPrivateNetwork();

// Whether the calling thread is in the namespace that EnterPrivateNetwork() created.
bool IsInPrivateNetwork();

// Moves this process, which must have one thread, to the private network of process `pid`.
absl::Status JoinPrivateNetwork(pid_t pid);

}  // namespace capsule
