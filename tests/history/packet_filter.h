// Packet filter rules in the recorder's private network.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

#include "launcher/local_cluster.h"

namespace capsule::history {

// Runs `ip` or `nft` and returns its output. Fails outside the private network, and with
// UNIMPLEMENTED if the command fails.
absl::StatusOr<std::string> RunNetworkCommand(std::vector<std::string> arguments);

// Answers each packet between one of `targets` and another node with a TCP reset or an ICMP port
// unreachable, as the host of a crashed process would. Clients still reach every node, and with
// `connects_targets` the targets reach each other.
absl::Status AddRejectRules(const Fleet& fleet, const std::vector<NodeId>& targets,
                            bool connects_targets);
// Fails if the rules have rejected no packet.
absl::Status RemoveRejectRules();

}  // namespace capsule::history
