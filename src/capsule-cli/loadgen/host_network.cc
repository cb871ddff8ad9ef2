#include "loadgen/host_network.h"

#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <fstream>
#include <future>

#include "base/check.h"
#include "base/status.h"
#include "capsule/address.h"
#include "fleet/cores.h"
#include "lane/socket_directory.h"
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

FileDescriptor OpenForReading(const char* path) {
  FileDescriptor file(open(path, O_RDONLY | O_CLOEXEC));
  CAPSULE_CHECK(file.is_open(), "cannot open {}: errno {}", path, errno);
  return file;
}

// A change of the mount namespace resets the working directory.
void SetThreadNamespaces(int network, int mounts, const FileDescriptor& directory) {
  CAPSULE_CHECK(setns(network, CLONE_NEWNET) == 0, "cannot enter a network namespace");
  CAPSULE_CHECK(mounts < 0 || (unshare(CLONE_FS) == 0 && setns(mounts, CLONE_NEWNS) == 0 &&
                               fchdir(directory.get()) == 0),
                "cannot enter a mount namespace: errno {}", errno);
}

absl::StatusOr<FileDescriptor> CreateMountNamespace(const std::filesystem::path& socket_directory) {
  // Only the temporary thread enters the new namespace.
  const auto create = [&]() -> absl::StatusOr<FileDescriptor> {
    const char* const target = lane::kDefaultSocketDirectory;
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
        chdir(socket_directory.c_str()) != 0 || mount("none", "/run", "tmpfs", 0, nullptr) != 0 ||
        mkdir(target, 0755) != 0 || mount(".", target, nullptr, MS_BIND, nullptr) != 0) {
      return MakeErrnoError("cannot mount {} for a host", socket_directory.string());
    }
    return OpenForReading("/proc/thread-self/ns/mnt");
  };
  return std::async(std::launch::async, create).get();
}

}  // namespace

HostScope::HostScope(const TenantHost& host) : is_unprivileged_(host.is_unprivileged) {
  if (host.network_namespace < 0) return;
  previous_network_ = OpenForReading("/proc/thread-self/ns/net");
  if (host.mount_namespace >= 0) {
    previous_mounts_ = OpenForReading("/proc/thread-self/ns/mnt");
    previous_directory_ = OpenForReading(".");
  }
  SetThreadNamespaces(host.network_namespace, host.mount_namespace, previous_directory_);
  if (is_unprivileged_) SetThreadUserId(kNobodyUserId);
}

HostScope::~HostScope() {
  if (is_unprivileged_) SetThreadUserId(0);
  if (previous_network_.is_open())
    SetThreadNamespaces(previous_network_.get(), previous_mounts_.get(), previous_directory_);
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
    const std::filesystem::path& program_directory, const std::filesystem::path& directory) {
  auto network = std::make_unique<HostNetwork>();
  for (uint32_t index = 0; index < host_count; ++index) {
    CAPSULE_ASSIGN_OR_RETURN(TenantHost host,
                             network->AddNamespace({}, kFirstHostIp + (index << 8)));
    const std::filesystem::path socket_directory = directory / fmt::format("sockets-{}", index);
    if (mkdir(socket_directory.c_str(), 0) != 0 || chmod(socket_directory.c_str(), 0755) != 0)
      return MakeErrnoError("cannot create {}", socket_directory.string());
    const size_t core_count = agent_cores.size() / host_count;
    network->agent_commands_.push_back(
        {.arguments = {program_directory / "capsule-agent",
                       fmt::format("--threads={}", std::max<size_t>(core_count, 1))},
         .log_path = directory / fmt::format("agent-{}.log", index),
         .environment = {"CAPSULE_SOCKET_DIRECTORY=" + socket_directory.string()},
         .network_namespace = host.network_namespace});
    network->agents_.emplace_back();
    CAPSULE_RETURN_IF_ERROR(network->RestartAgent(index));
    if (core_count > 0) {
      ConfineProcess(network->agents_.back()->pid(),
                     agent_cores.subspan(index * core_count, core_count));
    }
    if (has_containers) {
      CAPSULE_ASSIGN_OR_RETURN(host, network->AddContainer(host, kFirstContainerIp + (index << 8)));
    }
    CAPSULE_ASSIGN_OR_RETURN(FileDescriptor mounts, CreateMountNamespace(socket_directory));
    host.mount_namespace = network->namespaces_.emplace_back(std::move(mounts)).get();
    network->hosts_.push_back(host);
  }
  return network;
}

absl::Status HostNetwork::RestartAgent(size_t host_index) {
  agents_[host_index].reset();
  CAPSULE_ASSIGN_OR_RETURN(agents_[host_index], ChildProcess::Start(agent_commands_[host_index]));
  return absl::OkStatus();
}

}  // namespace capsule::loadgen
