// Starts the nodes of a fleet on this machine and injects faults into them.
//
// State directory: fleet.toml, profile.toml, secrets/, logs/<node>.log, data/<allocator>/.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/timing.h"
#include "capsule/client.h"
#include "fleet/fleet_file.h"
#include "launcher/core_placement.h"
#include "launcher/node_process.h"
#include "launcher/private_network.h"

namespace capsule {

enum class FaultKind {
  // SIGKILL, with an allocator's etcd member. A switch's exit is reported. Recovery restarts the
  // node.
  kKill,
  // kKill without an exit report, so that the allocators see only silence.
  kPowerOff,
  // SIGSTOP, with an allocator's etcd member. Recovery sends SIGCONT.
  kPause,
  // Drops packets between the targets and all other nodes. Clients still reach the targets.
  kPartition,
  // kKill, then deletes the data directory. A switch has none.
  kWipeDisk,
  // kKill, then replaces the data directory with the copy that SaveDisk() made.
  kRestoreDisk,
};

// "kill", "power_off", "pause", "partition", "wipe_disk" or "restore_disk".
absl::StatusOr<FaultKind> ParseFaultKind(std::string_view name);

struct LocalClusterOptions {
  // Empty: a temporary directory that is deleted with the cluster. When the directory already has a
  // fleet, that fleet restarts with its ledger and the counts below are ignored.
  std::filesystem::path state_directory{};
  // Switch and allocator IDs count from 1. A rack holds consecutive switches.
  uint32_t switch_count = 4;
  // 0: one for every four switches, but at least min(switch_count, 4).
  uint32_t rack_count = 0;
  uint32_t allocator_count = 3;
  // 0: one for every 64 switches. Rack r is in cell r % cell_count.
  uint32_t cell_count = 0;
  // Allows FaultKind::kPartition. The process must have called EnterPrivateNetwork().
  bool partitionable = false;
  // Requires `partitionable`. Other network namespaces can reach the first switches' data ports.
  bool routes_data_addresses = false;
  // Holds capsule-switch and capsule-allocator. Empty: the directory of this program.
  std::filesystem::path binary_directory{};
  // Appended to each command line.
  std::vector<std::string> switch_arguments{};
  std::vector<std::string> allocator_arguments{};
  CoreOptions cores{};
  Duration ready_timeout = std::chrono::seconds(60);
};

// Thread-safe. No node outlives this object or this process.
class LocalCluster {
 public:
  // Waits like WaitUntilReady(), except for a halted cell, which only its operator can resume.
  static absl::StatusOr<std::unique_ptr<LocalCluster>> Start(const LocalClusterOptions& options);
  ~LocalCluster();

  const std::filesystem::path& state_directory() const;
  // With the operator's credential, as in profile.toml.
  ClientOptions GetClientOptions() const;
  Fleet GetFleet() const;
  // Allocators, then switches.
  std::vector<NodeStatus> ListNodes() const;
  std::filesystem::path GetLogPath(NodeId node) const;

  // Waits until every cell has a leader and, of the nodes without a fault, every switch is up and
  // every etcd member has caught up.
  absl::Status WaitUntilReady(Duration timeout) const;

  // Accepts switch:ID, switch:any, switch:busiest, switch:all, rack:N, allocator:ID,
  // allocator:leader (of cell 0), allocator:follower, allocator:all and all. switch:any uses
  // `random_value` to choose among the switches without a fault, preferring those with allocations.
  absl::StatusOr<std::vector<NodeId>> ResolveTarget(std::string_view target,
                                                    uint64_t random_value = 0) const;

  // The fault is in force on return. Partitioned `nodes` still reach each other.
  absl::Status InjectFault(FaultKind kind, const std::vector<NodeId>& nodes);
  // Ends the fault, without waiting for readiness. Does nothing to a node that does not have it.
  absl::Status RecoverFromFault(FaultKind kind, const std::vector<NodeId>& nodes);
  // Copies an allocator's data directory for kRestoreDisk, pausing the allocator meanwhile.
  absl::Status SaveDisk(NodeId node);

  // Adds a switch to the fleet file, starts it and registers it.
  absl::StatusOr<SwitchConfig> AddSwitch(uint32_t rack);

 private:
  class Impl;
  explicit LocalCluster(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace capsule
