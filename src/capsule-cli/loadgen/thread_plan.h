// How a run divides the machine between the generator and its local cluster.
#pragma once

#include <cstdint>

#include "launcher/core_placement.h"
#include "loadgen/workload.h"

namespace capsule::loadgen {

struct ThreadPlan {
  // Without the threads of a flooding tenant.
  uint32_t worker_count = 1;
  // The options that `capsule up` would get. The launcher places the cluster's threads.
  CoreOptions cluster{};

  // The generator's cores. Threads whose count is 0 are not confined.
  // For its threads other than the workers.
  uint32_t client_core_count = 0;
  // For its workers, or for the tenant processes.
  uint32_t worker_core_count = 0;
  // 0, or one for each host.
  uint32_t agent_core_count = 0;
  // 0, or one for each thread of the flooding tenant.
  uint32_t flood_core_count = 0;
  // Each worker has a core that it uses alone and never lets go idle. Sleeping costs tens of
  // microseconds in a virtual machine. See journal/whole-machine-throughput.md.
  bool dedicates_cores = false;

  uint32_t GetGeneratorCoreCount() const {
    return client_core_count + worker_core_count + agent_core_count + flood_core_count;
  }
};

// Without `has_local_cluster`, the generator has the machine to itself.
ThreadPlan PlanThreads(const Workload& workload, uint32_t switch_count, uint32_t core_count,
                       bool has_local_cluster);

}  // namespace capsule::loadgen
