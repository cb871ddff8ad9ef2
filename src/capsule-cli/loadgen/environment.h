// The fleet that a run drives: a local cluster that it starts, or a share of a running fleet.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>
#include <optional>

#include "capsule/client.h"
#include "launcher/local_cluster.h"
#include "loadgen/population.h"
#include "loadgen/report.h"
#include "loadgen/resource_usage.h"
#include "loadgen/thread_plan.h"
#include "loadgen/workload.h"

namespace capsule::loadgen {

struct EnvironmentOptions {
  // Present: drive this fleet, and ignore the workload's [fleet] table.
  std::optional<ClientOptions> running_fleet;
  // Of a running fleet, drive the racks whose position modulo shard_count is shard_index.
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  // The shard has the load of those racks, but its tenants may be in any rack.
  bool uses_all_racks = false;
  // Present, and the same in all shards, if each runs the origins and backends of the previous one.
  std::optional<uint32_t> remote_backend_run_id;
  // Empty: a temporary directory.
  std::filesystem::path state_directory;
  // Present in a tenant process, which drives some tenants of the shard.
  std::optional<uint32_t> process_index;
};

// The time, summed over all cores since boot, for which a hypervisor ran other work instead.
double ReadStolenCpuSeconds();
// The part of the machine's CPU time that was stolen since that call, `duration_s` ago.
double GetStealRatio(double earlier_stolen_s, double duration_s);

struct Environment {
  // With a partition fault, call it before the process starts a thread.
  static absl::StatusOr<Environment> Prepare(const Workload& workload,
                                             const EnvironmentOptions& options);

  // `tenant_pids` count as part of the generator.
  ResourceSample SampleResources(std::span<const pid_t> tenant_pids = {}) const;
  uint32_t CountTenants(const Workload& workload) const {
    return std::max(std::lround(workload.tenants.count * share_fraction), 1L);
  }

  // Null for a running fleet.
  std::unique_ptr<LocalCluster> cluster;
  // Null without generator.hosts.
  std::unique_ptr<HostNetwork> host_network;
  // Null for a local cluster, and in a tenant process.
  std::unique_ptr<FleetUsage> fleet_usage;
  ClientOptions client_options;
  ThreadPlan threads;
  // For the generator: those of its client, of its workers, of the agents and of a flood, in that
  // order.
  std::shared_ptr<const CoreReservation> reservation;
  // Why the run does not have the cores that it planned for. Usually empty.
  std::string core_warning;
  FleetShare share;
  // The share's part of the fleet's switches, and so of its tenants and churn.
  double share_fraction = 1;
};

}  // namespace capsule::loadgen
