#include "history/packet_filter.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/status.h"
#include "fleet/child_process.h"
#include "launcher/local_fleet.h"

namespace capsule::history {

absl::StatusOr<std::string> RunNetworkCommand(std::vector<std::string> arguments) {
  if (!IsInPrivateNetwork()) {
    return absl::FailedPreconditionError("network faults need EnterPrivateNetwork()");
  }
  ProcessOptions options;
  options.arguments = std::move(arguments);
  CAPSULE_ASSIGN_OR_RETURN(const CommandResult result, RunCommand(options));
  if (result.exit_code == 0) return result.output;
  return MakeError(absl::StatusCode::kUnimplemented, "{} failed: {}", options.arguments[0],
                   result.output);
}

absl::Status AddRejectRules(const Fleet& fleet, const std::vector<NodeId>& targets,
                            bool connects_targets) {
  std::vector<std::string> address_pairs;
  const std::vector<NodeId> nodes = ListFleetNodes(fleet);
  for (const NodeId source : nodes) {
    for (const NodeId destination : nodes) {
      const auto target_count =
          std::ranges::count(targets, source) + std::ranges::count(targets, destination);
      if (source == destination || target_count == 0) continue;
      if (target_count == 2 && connects_targets) continue;
      address_pairs.push_back(fmt::format("{} . {}", GetNodeAddress(fleet, source).FormatIp(),
                                          GetNodeAddress(fleet, destination).FormatIp()));
    }
  }
  // The rejections themselves have the addresses of such a pair.
  const std::string rules = fmt::format(R"(table ip firewall {{
        chain reject_packets {{
          ip protocol icmp accept
          tcp flags rst accept
          counter
          reject with tcp reset
          reject
        }}
        chain filter_packets {{
          type filter hook prerouting priority 0
          ip saddr . ip daddr {{ {} }} jump reject_packets
        }}
      }})",
                                        absl::StrJoin(address_pairs, ", "));
  return RunNetworkCommand({"nft", rules}).status();
}

absl::Status AddInboundDropRules(const Fleet& fleet, const std::vector<NodeId>& targets) {
  std::vector<std::string> ips(targets.size());
  std::ranges::transform(targets, ips.begin(),
                         [&](NodeId node) { return GetNodeAddress(fleet, node).FormatIp(); });
  const std::string rules = fmt::format(R"(table ip firewall {{
        chain filter_packets {{
          type filter hook prerouting priority 0
          ip daddr {{ {0} }} ip saddr != {{ {0} }} counter drop
        }}
      }})",
                                        absl::StrJoin(ips, ", "));
  return RunNetworkCommand({"nft", rules}).status();
}

absl::Status RemoveFirewallRules() {
  CAPSULE_ASSIGN_OR_RETURN(const std::string rules,
                           RunNetworkCommand({"nft", "list table ip firewall"}));
  CAPSULE_RETURN_IF_ERROR(RunNetworkCommand({"nft", "delete table ip firewall"}).status());
  if (rules.find("counter packets 0 ") == std::string::npos) return absl::OkStatus();
  return absl::FailedPreconditionError("the firewall matched no packet");
}

absl::Status AddPacketLoss(uint32_t percent) {
  // Otherwise the filter would see up to 64 KiB of a stream as one packet.
  CAPSULE_RETURN_IF_ERROR(
      RunNetworkCommand({"ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"}).status());
  const std::string rules = fmt::format(R"(table ip packet_loss {{
        chain drop_packets {{
          type filter hook prerouting priority 0
          numgen random mod 100 < {} drop
        }}
      }})",
                                        percent);
  return RunNetworkCommand({"nft", rules}).status();
}

}  // namespace capsule::history
