// Measures the processes that the benchmark did not start as a local cluster.
#pragma once

#include "capsule/client.h"
#include "loadgen/report.h"

namespace capsule::loadgen {

// All zero for a process that does not exist.
ResourceUsage ReadResourceUsage(pid_t pid);

// The CPU time of some switches of a running fleet, and of this host's agent. Not thread-safe.
class FleetUsage {
 public:
  FleetUsage(std::unique_ptr<Client> client, std::vector<SwitchRegistration> switches)
      : client_(std::move(client)), switches_(std::move(switches)) {}

  // A process that has ended counts as of its last sample.
  ResourceSample TakeSample();

 private:
  const std::unique_ptr<Client> client_;
  const std::vector<SwitchRegistration> switches_;
  // By kind, and by incarnation or process ID.
  std::map<std::pair<std::string, uint64_t>, double> cpu_seconds_;
};

}  // namespace capsule::loadgen
