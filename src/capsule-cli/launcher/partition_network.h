// The routes and packet filter of a partitionable cluster, inside the private network.
//
// Switches and clients run in the private network itself. Each allocator runs with its etcd member
// in a namespace of its own behind a veth pair: etcd cannot choose the source address of its
// connections, so that is the only way to tell its packets from a client's. Every packet between
// two nodes passes the prerouting hook of the private network, where a partition drops it silently.
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <memory>
#include <vector>

#include "base/file.h"
#include "fleet/fleet_file.h"

namespace capsule {

// Runs `ip -batch`. A negative `network_namespace` is that of this process, which must be private.
absl::Status RunIpScript(const std::string& script, int network_namespace = -1);
// The same for `nft`.
absl::Status RunNftScript(const std::string& script, int network_namespace = -1);
absl::StatusOr<FileDescriptor> CreateNetworkNamespace();

class PartitionNetwork {
 public:
  // Requires IsPartitionable(fleet). Fails unless IsInPrivateNetwork().
  static absl::StatusOr<std::unique_ptr<PartitionNetwork>> Create(const Fleet& fleet);
  ~PartitionNetwork();

  // A descriptor that lives as long as this object.
  int GetAllocatorNamespace(uint32_t allocator_id) const;

  // Atomically replaces all partitions. The node addresses in a group reach only each other and
  // clients.
  absl::Status SetPartitions(const std::vector<std::vector<uint32_t>>& groups);

 private:
  explicit PartitionNetwork(uint32_t subnet) : subnet_(subnet) {}

  absl::Status ConnectAllocator(const AllocatorConfig& allocator);

  const uint32_t subnet_;
  std::map<uint32_t, FileDescriptor> namespaces_;
  // Commands for ip that undo Create().
  std::string cleanup_script_;
};

}  // namespace capsule
