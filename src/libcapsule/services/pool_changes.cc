// The methods of a LoadBalancer that read and change its pool.
#include <algorithm>
#include <thread>

#include "base/status.h"
#include "base/timing.h"
#include "capsule/services/load_balancer.h"
#include "client_limits/limits.h"
#include "services/pool_state.h"
#include "services/stored_pool.h"

namespace capsule::services {
namespace {

// `weights` and `endpoints` have equal sizes.
struct Backends : Pool {
  explicit Backends(const AllocationSpec& spec)
      : Pool(ParseStoredPool(spec.metadata).value_or(Pool())), endpoints(spec.endpoints) {
    weights.resize(endpoints.size());
  }

  // endpoints.size() if `address` is not an endpoint.
  uint32_t FindIndex(const std::string& address) const {
    return std::ranges::find(endpoints, address) - endpoints.begin();
  }

  std::vector<std::string> endpoints;
};

absl::Status MakeUnknownBackendError(Address address) {
  return MakeError(absl::StatusCode::kNotFound, "{} is not a backend", address.ToString());
}

// Applies `edit` to the latest backends atomically, and writes the result to the switch.
absl::Status EditBackends(const LoadBalancer& balancer,
                          const std::function<absl::Status(Backends&)>& edit) {
  const TimePoint deadline = Clock::now() + kConflictTimeout;
  while (true) {
    const AllocationSpec spec = balancer.GetAllocation().GetInfo().spec;
    Backends backends(spec);
    CAPSULE_RETURN_IF_ERROR(edit(backends));
    CAPSULE_ASSIGN_OR_RETURN(AllocationUpdate update, EncodePool(backends));
    update.expected_metadata_version = spec.metadata_version;
    if (backends.endpoints != spec.endpoints) update.endpoints = backends.endpoints;
    absl::Status status = UpdateAllocation(balancer.GetAllocation(), update);
    if (status.ok()) status = balancer.RestorePool();
    if (!absl::IsAborted(status) || Clock::now() >= deadline) return status;
    std::this_thread::sleep_for(kConflictRetryInterval);
  }
}

}  // namespace

absl::Status LoadBalancer::SetBackend(Address address, uint32_t weight) const {
  return EditBackends(*this, [&](Backends& backends) {
    uint32_t index = backends.FindIndex(address.ToString());
    if (index == backends.endpoints.size()) {
      if (weight == 0) return MakeUnknownBackendError(address);
      index = backends.FindIndex("");
    }
    backends.endpoints.resize(std::max<size_t>(backends.endpoints.size(), index + 1));
    backends.weights.resize(backends.endpoints.size());
    backends.endpoints[index] = address.ToString();
    backends.weights[index] = weight;
    std::erase(backends.removed_backends, index);
    return absl::OkStatus();
  });
}

absl::Status LoadBalancer::RemoveBackend(Address address) const {
  CAPSULE_RETURN_IF_ERROR(EditBackends(*this, [&](Backends& backends) {
    const uint32_t index = backends.FindIndex(address.ToString());
    if (index == backends.endpoints.size()) return MakeUnknownBackendError(address);
    backends.weights[index] = 0;
    backends.removed_backends.push_back(index);
    return absl::OkStatus();
  }));
  // Only now, because a packet of a flow that is pinned to an unused index faults.
  return EditBackends(*this, [&](Backends& backends) {
    const uint32_t index = backends.FindIndex(address.ToString());
    if (index < backends.endpoints.size() && std::erase(backends.removed_backends, index) > 0) {
      backends.endpoints[index].clear();
    }
    return absl::OkStatus();
  });
}

std::vector<Backend> LoadBalancer::ListBackends() const {
  const Backends backends(allocation_.GetInfo().spec);
  std::vector<Backend> list;
  for (uint32_t index = 0; index < backends.endpoints.size(); ++index) {
    const absl::StatusOr<Address> address = Address::Parse(backends.endpoints[index]);
    if (address.ok() && std::ranges::count(backends.removed_backends, index) == 0) {
      list.push_back({index, *address, backends.weights[index]});
    }
  }
  return list;
}

absl::Status LoadBalancer::SetPool(const Pool& pool) const {
  CAPSULE_ASSIGN_OR_RETURN(const AllocationUpdate update, EncodePool(pool));
  CAPSULE_RETURN_IF_ERROR(UpdateAllocation(allocation_, update));
  return RestorePool();
}

void LoadBalancer::StorePoolAsync(const Pool& pool, StatusCallback callback) const {
  const absl::StatusOr<AllocationUpdate> update = EncodePool(pool);
  if (!update.ok()) return callback(update.status());
  allocation_.RequestUpdate(*update, std::move(callback));
}

absl::Status LoadBalancer::RestorePool() const {
  const uint32_t epoch = allocation_.GetEpoch();
  CAPSULE_ASSIGN_OR_RETURN(const auto channel, Channel::Open());
  CAPSULE_ASSIGN_OR_RETURN(const auto update, PoolUpdate::Start(*this, *channel, 0));
  while (true) {
    bool is_throttled = false;
    for (const Completion& completion : channel->Poll(std::chrono::seconds(1))) {
      is_throttled |= completion.outcome == Outcome::kThrottled;
      const std::optional<absl::Status> status = update->HandleCompletion(completion, *channel);
      if (!status) continue;
      // An update is aborted only when every slot has a backend.
      if (status->ok() || absl::IsAborted(*status)) state_->ready_epoch = epoch;
      return *status;
    }
    // Leaves some of the tenant's packet rate to its traffic.
    if (is_throttled) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace capsule::services
