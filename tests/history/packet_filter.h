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
// Drops each packet to one of `targets` that does not come from one, so that they can only send.
absl::Status AddInboundDropRules(const Fleet& fleet, const std::vector<NodeId>& targets);
// Removes the rules of either function. Fails if they have matched no packet.
absl::Status RemoveFirewallRules();

// Drops `percent` of all packets from now on, at an MTU of 1,500.
absl::Status AddPacketLoss(uint32_t percent);

}  // namespace capsule::history
