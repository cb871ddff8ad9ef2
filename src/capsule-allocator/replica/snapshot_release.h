// Releases a held snapshot for a caller that does not do so itself, once its answer has arrived.
#pragma once

#include "replica/allocation_api.h"
#include "rpc/server.h"

namespace capsule::replica {

// Absent unless `request` is a memory call without hold_snapshot.
template <typename Request>
std::optional<AllocationId> FindUnheldAllocation(const Request& request) {
  if constexpr (std::is_same_v<Request, proto::AccessMemoryRequest>) {
    if (!request.hold_snapshot()) return request.allocation_id();
  }
  return std::nullopt;
}

// As the operator, because the tenant may have been suspended since.
inline Task<void> ReleaseSnapshot(AllocationApi& api, proto::AccessMemoryRequest release) {
  // A snapshot that stays held can get later clears refused, so its release outlasts an outage.
  constexpr Duration kTimeout = std::chrono::minutes(10);
  Caller caller = MakeOperatorCaller();
  caller.deadline = Clock::now() + kTimeout;
  const auto result = co_await api.AccessMemory(caller, std::move(release));
  result.IgnoreError();
}

// `result` is about to answer `call`. `id` is from FindUnheldAllocation.
inline void ReleaseSnapshotOnDelivery(asio::io_context& io_context, AllocationApi& api,
                                      rpc::ServerCall& call, std::optional<AllocationId> id,
                                      const proto::AccessMemoryResult& result) {
  if (!id || result.hold_id() == 0) return;
  proto::AccessMemoryRequest release;
  release.set_allocation_id(*id);
  release.set_epoch(result.epoch());
  release.set_released_hold_id(result.hold_id());
  call.SetDeliveryCallback(
      [&io_context, &api, release] { SpawnTask(io_context, ReleaseSnapshot(api, release)); });
}

}  // namespace capsule::replica
