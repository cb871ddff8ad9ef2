// The durable copy of a load balancer's pool, in AllocationSpec::metadata.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string_view>

#include "capsule/client.h"
#include "capsule/services/load_balancer.h"

namespace capsule::services {

// Validates `pool` and returns the update that stores it, such as "pool1;1,0,3;1": the format, the
// weights and the removed backends.
absl::StatusOr<AllocationUpdate> EncodePool(const Pool& pool);

// Returns nothing unless `metadata` holds a valid pool.
std::optional<Pool> ParseStoredPool(std::string_view metadata);

// LoadBalancer::ListBackends, without the writes to the switch that LoadBalancer::Open makes.
std::vector<Backend> ListStoredBackends(const AllocationSpec& spec);

// A proxy pins a flow to another backend than the pool selects only while the metadata ends with
// this override mark. ParseStoredPool ignores it, also in version 0.2.0, and EncodePool drops it.
inline constexpr char kOverrideMark = ',';
// For this long after the start of a read that showed the mark, a proxy may rely on it.
inline constexpr std::chrono::milliseconds kOverrideLeaseDuration{250};

// Empty if the index `backend` is unused.
inline std::string_view GetEndpoint(const AllocationSpec& spec, uint32_t backend) {
  return backend < spec.endpoints.size() ? spec.endpoints[backend] : std::string_view();
}

// Calls `start` and waits until that has called its argument.
absl::Status WaitForStatus(const std::function<void(StatusCallback)>& start);

// The blocking form of Allocation::RequestUpdate.
absl::Status UpdateAllocation(const Allocation& allocation, const AllocationUpdate& update);

}  // namespace capsule::services
