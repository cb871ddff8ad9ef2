// The checks after the traffic. Each adds what it finds to RunState::violations.
#pragma once

#include "capsule/client.h"
#include "cli_limits/limits.h"
#include "launcher/local_cluster.h"
#include "loadgen/host_network.h"
#include "loadgen/report.h"

namespace capsule::loadgen {

// Returns false when `cluster`, which is null for a running fleet, has not recovered.
bool CheckFleet(RunState& state, const LocalCluster* cluster, Client& client);

// With an empty `tenant_prefix` it also checks the blocks of the whole fleet.
void CheckAllocations(RunState& state, Client& client, const std::string& tenant_prefix,
                      const std::map<AllocationId, std::vector<TableSpec>>& expected);

void CheckMeasurements(RunState& state, const Measurements& measurements, bool has_external_faults);
// `network` may be null.
void CheckAgents(RunState& state, const HostNetwork* network);

}  // namespace capsule::loadgen
