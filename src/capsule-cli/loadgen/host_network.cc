#include "loadgen/host_network.h"

#include <sched.h>
#include <sys/syscall.h>

#include <fstream>

#include "base/check.h"
#include "base/status.h"
#include "capsule/address.h"
#include "fleet/cores.h"
#include "launcher/node_process.h"
#include "launcher/partition_network.h"

namespace capsule::loadgen {
namespace {

// Host N is 172.16.N.2, and its container is 192.168.N.2. Their gateways end in 1.
constexpr uint32_t kFirstHostIp = 0xac100002;
constexpr uint32_t kFirstContainerIp = 0xc0a80002;
constexpr uid_t kNobodyUserId = 65534;

// The function of the C library would change every thread.
void SetThreadUserId(uid_t user_id) {
  CAPSULE_CHECK(syscall(SYS_setresuid, -1, user_id, -1) == 0, "cannot change the thread's user");
}

void SetThreadNamespace(int descriptor) {
  CAPSULE_CHECK(setns(descriptor, CLONE_NEWNET) == 0, "cannot enter a network namespace");
}

}  // namespace

HostScope::HostScope(const TenantHost& host) : is_unprivileged_(host.is_unprivileged) {
  if (host.network_namespace < 0) return;
  previous_namespace_ = FileDescriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  CAPSULE_CHECK(previous_namespace_.is_open(), "cannot open the thread's network namespace");
  SetThreadNamespace(host.network_namespace);
  if (is_unprivileged_) SetThreadUserId(kNobodyUserId);
}

HostScope::~HostScope() {
  if (is_unprivileged_) SetThreadUserId(0);
  if (previous_namespace_.is_open()) SetThreadNamespace(previous_namespace_.get());
}

absl::StatusOr<TenantHost> HostNetwork::AddNamespace(const TenantHost& parent, uint32_t ip) {
  CAPSULE_ASSIGN_OR_RETURN(FileDescriptor file, CreateNetworkNamespace());
  const int descriptor = namespaces_.emplace_back(std::move(file)).get();
  const std::string gateway = Address{ip - 1}.FormatIp();
  CAPSULE_RETURN_IF_ERROR(
      RunIpScript(fmt::format("link add host{0:x} mtu 1500 type veth peer name eth0 mtu 1500 netns "
                              "/proc/{1}/fd/{2}\n"
                              "address add {3}/24 dev host{0:x}\n"
                              "link set host{0:x} up\n",
                              ip, getpid(), descriptor, gateway),
                  parent.network_namespace));
  CAPSULE_RETURN_IF_ERROR(RunIpScript(fmt::format("link set lo up\n"
                                                  "address add {}/24 dev eth0\n"
                                                  "link set eth0 up\n"
                                                  "route add default via {}\n",
                                                  Address{ip}.FormatIp(), gateway),
                                      descriptor));
  return TenantHost{ip, ip, descriptor};
}

absl::StatusOr<TenantHost> HostNetwork::AddContainer(const TenantHost& host, uint32_t ip) {
  CAPSULE_ASSIGN_OR_RETURN(TenantHost container, AddNamespace(host, ip));
  // The container's endpoints are published at the same ports of the host.
  CAPSULE_RETURN_IF_ERROR(RunNftScript(fmt::format(R"(table ip nat {{
      chain inbound {{
        type nat hook prerouting priority -100
        iifname "eth0" udp dport >= 1024 dnat to {0}
      }}
      chain outbound {{
        type nat hook postrouting priority 100
        ip saddr {0} masquerade
      }}
    }}
    )",
                                                   Address{ip}.FormatIp()),
                                       host.network_namespace));
  const HostScope scope(host);
  if (!(std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1 << std::flush)) {
    return MakeErrnoError("cannot enable IP forwarding on a host");
  }
  container.public_ip = host.public_ip;
  container.is_unprivileged = true;
  return container;
}

absl::StatusOr<std::unique_ptr<HostNetwork>> HostNetwork::Create(
    uint32_t host_count, bool has_containers, std::span<const int> agent_cores,
    const std::filesystem::path& log_directory) {
  auto network = std::make_unique<HostNetwork>();
  for (uint32_t index = 0; index < host_count; ++index) {
    CAPSULE_ASSIGN_OR_RETURN(TenantHost host,
                             network->AddNamespace({}, kFirstHostIp + (index << 8)));
    ProcessOptions options;
    options.arguments = {GetProgramDirectory() / "capsule-agent"};
    options.log_path = log_directory / fmt::format("agent-{}.log", index);
    options.network_namespace = host.network_namespace;
    CAPSULE_ASSIGN_OR_RETURN(auto agent, ChildProcess::Start(options));
    if (!agent_cores.empty()) ConfineProcess(agent->pid(), agent_cores.subspan(index, 1));
    network->agents_.push_back(std::move(agent));
    if (has_containers) {
      CAPSULE_ASSIGN_OR_RETURN(host, network->AddContainer(host, kFirstContainerIp + (index << 8)));
    }
    network->hosts_.push_back(host);
  }
  return network;
}

}  // namespace capsule::loadgen
