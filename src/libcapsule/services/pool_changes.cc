// The methods of a LoadBalancer that read and change its pool.
#include <algorithm>
#include <thread>

#include "base/status.h"
#include "base/timing.h"
#include "capsule/services/load_balancer.h"
#include "client/program_callback.h"
#include "client_limits/limits.h"
#include "services/pool_state.h"
#include "services/stored_pool.h"

namespace capsule::services {
namespace {

// `weights` and `endpoints` have equal sizes.
struct Backends : StoredPool {
  explicit Backends(const AllocationSpec& spec)
      : StoredPool(ParseStoredPool(spec)), endpoints(spec.endpoints) {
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

// Applies `edit` to the latest backends atomically, and stores the result.
absl::Status EditBackends(const Allocation& allocation,
                          const std::function<absl::Status(Backends&)>& edit) {
  return RetryConflicts([&] {
    const AllocationSpec spec = allocation.GetInfo().spec;
    Backends backends(spec);
    absl::Status refusal = edit(backends);
    refusal.Update(ValidatePool(backends));
    backends.version = spec.metadata_version + 1;
    const absl::StatusOr<AllocationUpdate> encoded = MakePoolUpdate(spec, backends);
    refusal.Update(encoded.status());
    // `spec` may be outdated, so a refusal stands only if an empty update finds the same version.
    AllocationUpdate update = refusal.ok() ? *encoded : AllocationUpdate();
    update.expected_metadata_version = spec.metadata_version;
    if (refusal.ok() && backends.endpoints != spec.endpoints) update.endpoints = backends.endpoints;
    const absl::Status status = UpdateAllocation(allocation, update);
    return status.ok() ? refusal : status;
  });
}

// Replaces the weights and removed backends. Repeats that after a conflict, until `deadline`.
void ReplacePool(const Allocation& allocation, const Pool& pool, TimePoint deadline,
                 const StatusCallback& callback) {
  if (const absl::Status status = ValidatePool(pool); !status.ok()) return callback(status);
  const AllocationSpec spec = allocation.GetInfo().spec;
  StoredPool stored_pool = ParseStoredPool(spec);
  static_cast<Pool&>(stored_pool) = pool;
  stored_pool.down_backends = {};
  stored_pool.version = spec.metadata_version + 1;
  const absl::StatusOr<AllocationUpdate> update = MakePoolUpdate(spec, stored_pool);
  if (!update.ok()) return callback(update.status());
  const auto handle_result = [=](const absl::Status& status) {
    if (!absl::IsAborted(status) || Clock::now() >= deadline) return callback(status);
    // Fetches the conflicting record, in case the watch is late.
    allocation.ConfirmRecord(Clock::now());
    ReplacePool(allocation, pool, deadline, callback);
  };
  allocation.RequestUpdate(*update, client::LibraryCallback<absl::Status>{handle_result});
}

}  // namespace

absl::Status LoadBalancer::ApplyStoredPool(std::span<const uint32_t> removed_backends) const {
  const PendingRemovals removals = state_->AddRemovals(removed_backends, allocation_.GetInfo());
  absl::Status status = RetryConflicts([this] { return RestorePool(); });
  // After a failure the caller repeats the call. No other call must take these over.
  state_->FinishRemovals(removals);
  return status;
}

absl::Status LoadBalancer::SetBackend(Address address, uint32_t weight) const {
  CAPSULE_RETURN_IF_ERROR(EditBackends(allocation_, [&](Backends& backends) {
    uint32_t index = backends.FindIndex(address.ToString());
    if (index == backends.endpoints.size()) {
      if (weight == 0) return MakeUnknownBackendError(address);
      index = backends.FindIndex("");
    }
    backends.endpoints.resize(std::max<size_t>(backends.endpoints.size(), index + 1));
    backends.weights.resize(backends.endpoints.size());
    backends.endpoints[index] = address.ToString();
    backends.weights[index] = weight;
    if (weight > 0) backends.MarkUp(index);
    std::erase(backends.removed_backends, index);
    return absl::OkStatus();
  }));
  return ApplyStoredPool({});
}

absl::Status LoadBalancer::RemoveBackend(Address address) const {
  // The index whose flows this call has unpinned.
  std::optional<uint32_t> unpinned_index;
  // Each pass stores the next step, and then unpins flows if that step needs it.
  for (uint32_t pass = 0; pass <= kMaxScanRestarts; ++pass) {
    std::optional<uint32_t> index_to_unpin;
    bool is_index_free = false;
    CAPSULE_RETURN_IF_ERROR(EditBackends(allocation_, [&](Backends& backends) {
      const uint32_t index = backends.FindIndex(address.ToString());
      index_to_unpin.reset();
      is_index_free = index == backends.endpoints.size();
      if (is_index_free)
        return unpinned_index ? absl::OkStatus() : MakeUnknownBackendError(address);
      // Only after unpinning, because a packet of a flow that is pinned to an unused index faults.
      is_index_free = index == unpinned_index && backends.weights[index] == 0;
      // Otherwise another pool was stored meanwhile, which may have given the backend new flows.
      const bool was_listed = std::erase(backends.removed_backends, index) > 0;
      if (!is_index_free || !was_listed) index_to_unpin = index;
      backends.weights[index] = 0;
      backends.MarkUp(index);
      if (is_index_free) {
        backends.endpoints[index].clear();
      } else {
        backends.removed_backends.push_back(index);
      }
      return absl::OkStatus();
    }));
    CAPSULE_RETURN_IF_ERROR(index_to_unpin ? ApplyStoredPool({&*index_to_unpin, 1})
                                           : ApplyStoredPool({}));
    if (is_index_free) return absl::OkStatus();
    unpinned_index = index_to_unpin;
  }
  return MakeError(absl::StatusCode::kAborted, "other pool changes kept giving {} a weight",
                   address.ToString());
}

std::vector<Backend> LoadBalancer::ListBackends() const {
  return ListStoredBackends(allocation_.GetInfo().spec);
}

std::vector<Backend> ListStoredBackends(const AllocationSpec& spec) {
  const Backends backends(spec);
  std::vector<Backend> list;
  for (uint32_t index = 0; index < backends.endpoints.size(); ++index) {
    const absl::StatusOr<Address> address = Address::Parse(backends.endpoints[index]);
    if (address.ok() && std::ranges::count(backends.removed_backends, index) == 0) {
      list.push_back({index, *address, backends.weights[index], backends.down_backends[index]});
    }
  }
  return list;
}

absl::Status LoadBalancer::SetPool(const Pool& pool) const {
  CAPSULE_RETURN_IF_ERROR(WaitForStatus([&](const StatusCallback& callback) {
    ReplacePool(allocation_, pool, Clock::now() + kConflictTimeout, callback);
  }));
  return ApplyStoredPool(pool.removed_backends);
}

void LoadBalancer::StorePoolAsync(const Pool& pool, StatusCallback callback) const {
  ReplacePool(allocation_, pool, Clock::now() + kConflictTimeout,
              [balancer = *this, backends = pool.removed_backends,
               callback = client::WrapProgramCallback(std::move(callback))](absl::Status status) {
                if (status.ok())
                  balancer.state_->AddRemovals(backends, balancer.allocation_.GetInfo());
                callback(std::move(status));
              });
}

absl::StatusOr<std::unique_ptr<PoolUpdate>> PoolUpdate::Start(const LoadBalancer& balancer,
                                                              const Pool& pool, Channel& channel,
                                                              uint64_t tag) {
  CAPSULE_RETURN_IF_ERROR(WaitForStatus(
      [&](StatusCallback callback) { balancer.StorePoolAsync(pool, std::move(callback)); }));
  return Start(balancer, channel, tag);
}

absl::Status LoadBalancer::RestorePool() const {
  const uint32_t epoch = allocation_.GetEpoch();
  CAPSULE_ASSIGN_OR_RETURN(const auto channel, Channel::Open());
  CAPSULE_ASSIGN_OR_RETURN(const auto update, PoolUpdate::Start(*this, *channel, 0));
  // A requested pool does not wait for the scan of `update`. This update writes only its slots, and
  // the background thread scans for it afterwards.
  std::unique_ptr<PoolUpdate> slot_update;
  uint64_t slot_update_tag = 0;
  Word generation = update->GetGeneration();
  while (true) {
    bool is_throttled = false;
    for (const Completion& completion : channel->Poll(std::chrono::seconds(1))) {
      is_throttled |= completion.outcome == Outcome::kThrottled;
      if (completion.tag != 0) {
        if (slot_update != nullptr && completion.tag == slot_update_tag &&
            (slot_update->HandleCompletion(completion, *channel) ||
             slot_update->HasWrittenSlots())) {
          slot_update.reset();
        }
        continue;
      }
      const std::optional<absl::Status> status = update->HandleCompletion(completion, *channel);
      if (update->HasWrittenSlots()) state_->MarkReady(epoch);
      if (!status) continue;
      // An update is aborted only when every slot has a backend.
      if (status->ok() || absl::IsAborted(*status)) state_->MarkRestored(epoch);
      return *status;
    }
    if (state_->has_restore_request && slot_update == nullptr && update->HasWrittenSlots() &&
        ParseStoredPool(allocation_.GetInfo().spec).GetGeneration() > generation) {
      slot_update = PoolUpdate::Start(*this, *channel, ++slot_update_tag).value_or(nullptr);
      if (slot_update != nullptr) generation = slot_update->GetGeneration();
    }
    if (is_throttled) std::this_thread::sleep_for(kThrottledUpdateDelay);
  }
}

}  // namespace capsule::services
