// The hosts of a run's tenants: this machine's own network, or network namespaces that stand for
// other machines. A socket belongs to the namespace of the thread that opens it, so one process
// runs the tenants of every host, and one model still checks all clients and servers of a tenant.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <span>
#include <vector>

#include "base/file.h"
#include "fleet/child_process.h"

namespace capsule::loadgen {

struct TenantHost {
  // The address that sockets bind, and the one at which switches reach them.
  uint32_t local_ip = 0;
  uint32_t public_ip = 0;
  // Negative: the namespace of the process.
  int network_namespace = -1;
  // In it, the default socket directory is that of the host's agent.
  int mount_namespace = -1;
  bool is_unprivileged = false;
};

// Runs the calling thread on a host. The threads that it starts meanwhile stay there.
class HostScope {
 public:
  explicit HostScope(const TenantHost& host);
  ~HostScope();

 private:
  FileDescriptor previous_network_;
  FileDescriptor previous_mounts_;
  FileDescriptor previous_directory_;
  const bool is_unprivileged_;
};

// Each host has an agent, and a veth pair to the private network, in which the fleet runs.
class HostNetwork {
 public:
  // Covers the hosts and the fleet's own network, from which the control client probes.
  static std::vector<std::string> ListAllowedNetworks() { return {"172.16.0.0/16", "10.0.0.0/8"}; }

  // Requires IsInPrivateNetwork(). The agents divide `agent_cores`, unless that is empty, and have
  // a thread for each. Their logs and sockets are in `directory`.
  static absl::StatusOr<std::unique_ptr<HostNetwork>> Create(
      uint32_t host_count, bool has_containers, std::span<const int> agent_cores,
      const std::filesystem::path& program_directory, const std::filesystem::path& directory);

  // Kills the host's present agent first.
  absl::Status RestartAgent(size_t host_index);

  const std::vector<TenantHost>& GetHosts() const { return hosts_; }
  const std::vector<std::unique_ptr<ChildProcess>>& GetAgents() const { return agents_; }

 private:
  // Joins a new namespace to `parent` by the subnet of `ip`, and gives it that address.
  absl::StatusOr<TenantHost> AddNamespace(const TenantHost& parent, uint32_t ip);
  absl::StatusOr<TenantHost> AddContainer(const TenantHost& host, uint32_t ip);

  std::vector<FileDescriptor> namespaces_;
  std::vector<TenantHost> hosts_;
  std::vector<ProcessOptions> agent_commands_;
  std::vector<std::unique_ptr<ChildProcess>> agents_;
};

}  // namespace capsule::loadgen
