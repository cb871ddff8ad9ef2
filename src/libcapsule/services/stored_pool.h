// The durable copy of a load balancer's pool, in AllocationSpec::metadata.
#pragma once

#include <absl/status/statusor.h>

#include <bitset>
#include <optional>
#include <string_view>

#include "capsule/client.h"
#include "capsule/services/load_balancer.h"
#include "services/load_balancer_layout.h"

namespace capsule::services {

using BackendSet = std::bitset<kMaxEndpoints>;

// `weights` is empty until the first pool is stored.
struct StoredPool : Pool {
  // What the switch follows: a backend that is down counts as removed.
  Pool GetEffectivePool() const;
  Word GetGeneration() const { return GetPoolGeneration(version); }
  void MarkUp(uint32_t backend) { down_backends[backend] = false; }

  std::optional<std::chrono::milliseconds> idle_timeout{};
  // Of the last UDP proxy that started with health checks. Empty: none. It is omitted from metadata
  // that has no room for it.
  std::string health_request{};
  // No UDP proxy reaches these.
  BackendSet down_backends{};
  // How often each backend has been removed or down, modulo 4,096. They tell a process that has
  // missed some pools whose flows were unpinned.
  std::array<uint16_t, kMaxEndpoints> removal_counts{};
  // The metadata_version of the last change that the switch must follow.
  uint64_t version = 0;
};

absl::Status ValidatePool(const Pool& pool);

// Returns the update that replaces the pool of `spec`, and conflicts with any other change since.
// It counts the removals, and raises the version if the effective pool changes. If every backend
// with a weight is down, it marks those up.
absl::StatusOr<AllocationUpdate> MakePoolUpdate(const AllocationSpec& spec, StoredPool pool);

// Returns the metadata for a record with `metadata_version`.
std::string EncodePool(const StoredPool& pool, uint64_t metadata_version);
// Metadata of any other format counts as no pool.
StoredPool ParseStoredPool(const AllocationSpec& spec);

// LoadBalancer::ListBackends, without the writes to the switch that LoadBalancer::Open makes.
std::vector<Backend> ListStoredBackends(const AllocationSpec& spec);

// Empty if the index `backend` is unused.
inline std::string_view GetEndpoint(const AllocationSpec& spec, uint32_t backend) {
  return backend < spec.endpoints.size() ? spec.endpoints[backend] : std::string_view();
}

// Repeats `operation` while it fails with kAborted.
absl::Status RetryConflicts(const std::function<absl::Status()>& operation);

// Calls `start` and waits until that has called its argument.
absl::Status WaitForStatus(const std::function<void(StatusCallback)>& start);

// The blocking form of Allocation::RequestUpdate.
absl::Status UpdateAllocation(const Allocation& allocation, const AllocationUpdate& update);

}  // namespace capsule::services
