// Runs the origins and backends of another shard's tenants, so that their replies cross the
// network. That shard still checks every answer, because its models know only what clients see.
//
// The shards meet only at the allocators: an allocation's name describes its servers, and the host
// answers by registering their endpoints.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "loadgen/population.h"

namespace capsule::loadgen {

// The name of an allocation whose servers a BackendHost is to run.
std::string DescribeServers(const TenantShape& shape, uint32_t rank, uint32_t tracked_key_count);
// Returns once they run.
absl::Status WaitForServers(const Allocation& allocation, const RunState& state);

class BackendHost {
 public:
  // Serves the tenants whose names start with `tenant_prefix`. Destroy it before the workers of
  // `population` stop.
  static absl::StatusOr<std::unique_ptr<BackendHost>> Start(RunState& state, Population& population,
                                                            const ClientOptions& options,
                                                            const std::string& tenant_prefix);
  ~BackendHost();

 private:
  BackendHost(RunState& state, Population& population) : state_(state), population_(population) {}

  void HandleAllocation(const AllocationInfo& info);
  // Returns when the allocation is deleted.
  absl::Status ServeAllocation(const AllocationInfo& info, const std::stop_token& stop_token);

  RunState& state_;
  Population& population_;
  std::mutex mutex_;
  bool is_stopping_ = false;
  // They only follow their allocations. The workers serve the sockets.
  std::map<AllocationId, std::jthread> threads_;
  // Last, so that its callbacks end first.
  std::unique_ptr<Client> client_;
};

}  // namespace capsule::loadgen
