#include "launcher/partition_network.h"

#include <absl/strings/str_join.h>
#include <sched.h>

#include <future>

#include "base/temporary_directory.h"
#include "fleet/child_process.h"
#include "launcher/local_fleet.h"
#include "launcher/private_network.h"

namespace capsule {
namespace {

std::string FormatIp(uint32_t ip) { return Address{ip, 0}.FormatIp(); }

// Runs `arguments` followed by the path of a file that holds `script`.
absl::Status RunScript(std::vector<std::string> arguments, const std::string& script,
                       int network_namespace = -1) {
  if (!IsInPrivateNetwork()) {
    return absl::FailedPreconditionError(
        "a partitionable cluster needs a private network; call EnterPrivateNetwork() first");
  }
  const TemporaryDirectory directory;
  arguments.push_back(directory.path() / "script");
  CAPSULE_RETURN_IF_ERROR(WriteFileAtomically(arguments.back(), script));
  ProcessOptions options;
  options.arguments = arguments;
  options.network_namespace = network_namespace;
  CAPSULE_ASSIGN_OR_RETURN(const CommandResult result, RunCommand(options));
  if (result.exit_code == 0) return absl::OkStatus();
  return MakeError(absl::StatusCode::kInternal, "{} exited with code {}: {}", arguments[0],
                   result.exit_code, result.output);
}

}  // namespace

absl::Status RunIpScript(const std::string& script, int network_namespace) {
  return RunScript({"ip", "-force", "-batch"}, script, network_namespace);
}

absl::Status RunNftScript(const std::string& script, int network_namespace) {
  return RunScript({"nft", "--file"}, script, network_namespace);
}

absl::StatusOr<FileDescriptor> CreateNetworkNamespace() {
  // Only the temporary thread enters the new namespace.
  const auto create = []() -> absl::StatusOr<FileDescriptor> {
    if (unshare(CLONE_NEWNET) != 0) return MakeErrnoError("cannot create a network namespace");
    FileDescriptor file(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    if (!file.is_open()) return MakeErrnoError("cannot open a new network namespace");
    return file;
  };
  return std::async(std::launch::async, create).get();
}

absl::StatusOr<std::unique_ptr<PartitionNetwork>> PartitionNetwork::Create(const Fleet& fleet) {
  std::unique_ptr<PartitionNetwork> network(new PartitionNetwork(GetNodeSubnet(fleet)));
  const std::string route =
      fmt::format("local {}/{} dev lo\n", FormatIp(network->subnet_), kSubnetPrefixLength);
  CAPSULE_RETURN_IF_ERROR(RunIpScript("route add " + route));
  network->cleanup_script_ = "route delete " + route;
  for (const AllocatorConfig& allocator : fleet.allocators) {
    CAPSULE_RETURN_IF_ERROR(network->ConnectAllocator(allocator));
  }
  CAPSULE_RETURN_IF_ERROR(network->SetPartitions({}));
  return network;
}

PartitionNetwork::~PartitionNetwork() {
  if (cleanup_script_.empty()) return;
  SetPartitions({}).IgnoreError();
  RunIpScript(cleanup_script_).IgnoreError();
}

absl::Status PartitionNetwork::ConnectAllocator(const AllocatorConfig& allocator) {
  CAPSULE_ASSIGN_OR_RETURN(namespaces_[allocator.id], CreateNetworkNamespace());
  const int descriptor = GetAllocatorNamespace(allocator.id);
  const std::string link = fmt::format("cap{:x}", allocator.node_address.ip);
  const std::string ip = allocator.node_address.FormatIp();
  const std::string gateway = FormatIp(subnet_);
  cleanup_script_ += fmt::format("link delete {}\n", link);
  // The host route must be in the local table to override the subnet's route to lo.
  CAPSULE_RETURN_IF_ERROR(
      RunIpScript(fmt::format("link add {0} type veth peer name eth0 netns /proc/{1}/fd/{2}\n"
                              "address add {3}/32 dev {0}\n"
                              "link set {0} up\n"
                              "route add unicast {4}/32 dev {0} src {3} table local\n",
                              link, getpid(), descriptor, gateway, ip)));
  return RunIpScript(fmt::format("link set lo up\n"
                                 "address add {}/32 dev eth0\n"
                                 "link set eth0 up\n"
                                 "route add default via {} dev eth0 onlink\n",
                                 ip, gateway),
                     descriptor);
}

int PartitionNetwork::GetAllocatorNamespace(uint32_t allocator_id) const {
  return namespaces_.at(allocator_id).get();
}

absl::Status PartitionNetwork::SetPartitions(const std::vector<std::vector<uint32_t>>& groups) {
  // Declaring the table first lets the deletion succeed when there is none.
  const std::string table = fmt::format("table ip capsule_{:x}", subnet_);
  std::string script = fmt::format("{0}\ndelete {0}\n", table);
  const std::string nodes =
      fmt::format("{}-{}", FormatIp(subnet_ + 1), FormatIp(subnet_ + kSubnetSize - 1));
  std::string rules;
  for (const std::vector<uint32_t>& group : groups) {
    const std::string members =
        absl::StrJoin(group, ", ", [](std::string* text, uint32_t ip) { *text += FormatIp(ip); });
    rules += fmt::format(
        "ip saddr {{ {0} }} ip daddr {1} ip daddr != {{ {0} }} drop\n"
        "ip daddr {{ {0} }} ip saddr {1} ip saddr != {{ {0} }} drop\n",
        members, nodes);
  }
  if (!rules.empty()) {
    script += fmt::format(
        "{} {{\nchain partitions {{\ntype filter hook prerouting priority 0\n{}}}\n}}\n", table,
        rules);
  }
  return RunNftScript(script);
}

}  // namespace capsule
