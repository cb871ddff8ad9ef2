// Blocking calls that inspect and change an etcd cluster on behalf of one of its members.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "store/etcd_transport.h"

namespace capsule::store {

class ClusterAdmin {
 public:
  // `etcd_client` reaches every member. The other parameters identify the own member.
  ClusterAdmin(std::unique_ptr<BlockingEtcdClient> etcd_client, size_t own_endpoint_index,
               std::string name, std::string peer_url);

  // Commits a write through the other members. When the own member is stopped, success proves that
  // a majority without it holds every earlier write.
  absl::Status WriteBarrier(Duration timeout_per_member);

  // Makes the cluster expect the own member with an empty directory, and returns the value for
  // --initial-cluster. A member that has run before is removed and added again as a learner, which
  // has no vote. It can be repeated after a failure at any step.
  absl::StatusOr<std::string> PrepareEmptyJoin();

  // Promotes the own member if it is a learner that has caught up. Succeeds once it serves
  // linearizable reads.
  absl::Status CompleteJoin();

 private:
  static constexpr Duration kCallTimeout = std::chrono::seconds(2);

  // Tries each of the other members until one succeeds.
  template <typename Request, typename Response>
  absl::StatusOr<Response> CallPeers(rpc::Method<Request, Response> method, const Request& request,
                                     Duration timeout = kCallTimeout);
  absl::StatusOr<etcdserverpb::MemberListResponse> ListMembers();
  bool HasOwnPeerUrl(const etcdserverpb::Member& member) const;

  std::unique_ptr<BlockingEtcdClient> etcd_client_;
  size_t own_endpoint_index_;
  std::string name_;
  std::string peer_url_;
};

}  // namespace capsule::store
