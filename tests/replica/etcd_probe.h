// Direct calls to the etcd members of a local cluster, for tests and benchmarks.
#pragma once

#include "fleet/fleet_file.h"
#include "store/etcd_transport.h"

namespace capsule {

template <typename Request, typename Response>
absl::StatusOr<Response> CallEtcdMember(const Fleet& fleet, uint32_t allocator_id,
                                        rpc::Method<Request, Response> method,
                                        const Request& request) {
  CAPSULE_ASSIGN_OR_RETURN(const auto config, fleet.FindAllocator(allocator_id));
  CAPSULE_ASSIGN_OR_RETURN(const auto secrets, LoadAllocatorSecrets(fleet.secrets_directory));
  CAPSULE_ASSIGN_OR_RETURN(const auto etcd_client, store::BlockingEtcdClient::Create(
                                                       {config.etcd_client_address}, secrets.etcd));
  return etcd_client->CallAndWait(0, method, request, std::chrono::seconds(5));
}

inline absl::StatusOr<etcdserverpb::StatusResponse> GetEtcdStatus(const Fleet& fleet,
                                                                  uint32_t allocator_id) {
  return CallEtcdMember(fleet, allocator_id, store::kStatusMethod, etcdserverpb::StatusRequest());
}

// Makes the member of `allocator_id` the Raft leader.
inline absl::Status MoveEtcdLeader(const Fleet& fleet, uint32_t allocator_id) {
  CAPSULE_ASSIGN_OR_RETURN(const auto target, GetEtcdStatus(fleet, allocator_id));
  etcdserverpb::MemberIdRequest request;
  request.set_id(target.header().member_id());
  absl::Status status;
  // Only the leader accepts the call, and there is none during an election.
  const TimePoint deadline = Clock::now() + std::chrono::seconds(10);
  for (size_t index = 0; index == 0 || (!status.ok() && Clock::now() < deadline); ++index) {
    const uint32_t id = fleet.allocators[index % fleet.allocators.size()].id;
    status = CallEtcdMember(fleet, id, store::kMoveLeaderMethod, request).status();
  }
  return status;
}

}  // namespace capsule
