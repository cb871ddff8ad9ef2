// Blocking calls that inspect and change an etcd cluster on behalf of one of its members.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "allocator_limits/limits.h"
#include "store/database_check.h"

namespace capsule::store {

// Followed by the peer URL of a former member. A host at that address replaces no other member.
inline constexpr char kReplacedKeyPrefix[] = "/capsule-replaced/";

class ClusterAdmin {
 public:
  // `etcd_client` reaches every member. The other parameters identify the own member.
  ClusterAdmin(std::unique_ptr<BlockingEtcdClient> etcd_client, size_t own_endpoint_index,
               std::string name, std::string peer_url, TlsFiles tls);

  // Commits a write through the other members. When the own member is stopped, success proves that
  // a majority without it holds every earlier write.
  absl::Status WriteBarrier(Duration timeout_per_member);

  // Makes the cluster expect the own member with an empty directory, and returns the value for
  // --initial-cluster. A member that has run before, or `needs_copy` of the database, is removed
  // and added again as a learner, which has no vote. It can be repeated after a failure at any
  // step. etcd allows one learner at a time.
  // ALREADY_EXISTS, unless `replaces_successor`: a member at another address has replaced the one
  // at this address.
  absl::StatusOr<std::string> PrepareEmptyJoin(bool removes_dead_learner, bool needs_copy,
                                               bool replaces_successor);
  // The same error from the first other member that answers, which needs no quorum. Otherwise OK.
  absl::Status CheckIsNotReplaced(Duration timeout_per_member);
  std::string FormatInitialCluster(const etcdserverpb::MemberListResponse& list) const;
  // ALREADY_EXISTS if `list` has the own name at another address.
  absl::Status CheckHasNoSuccessor(const etcdserverpb::MemberListResponse& list) const;

  // Both return no value for a key that does not exist. The own copy needs no quorum.
  absl::StatusOr<std::optional<std::string>> ReadFromPeers(const std::string& key);
  absl::StatusOr<std::optional<std::string>> ReadOwnCopy(const std::string& key);
  // ABORTED unless `key` has `expected_value`, or is absent like it.
  absl::Status CompareAndSwap(const std::string& key,
                              const std::optional<std::string>& expected_value,
                              const std::string& value);

  // Promotes the own member if it is a learner that has caught up. Succeeds once it serves
  // linearizable reads.
  absl::Status CompleteJoin();

  // Call it after WriteBarrier(), which brings the answering member up to date.
  absl::StatusOr<etcdserverpb::MemberListResponse> ListMembers();
  // Succeeds also if there is no such member, and leaves one that runs.
  absl::Status RemoveMember(const std::string& peer_url);

  // The IDs of the members that answer within `timeout_per_member`, in the order of the endpoints.
  std::vector<uint64_t> ListLiveMembers(std::optional<size_t> excluded_endpoint_index,
                                        Duration timeout_per_member);
  absl::StatusOr<etcdserverpb::StatusResponse> GetOwnStatus() {
    return CallOwnMember(kStatusMethod);
  }

  // A member whose database reaches its quota raises an alarm, and etcd refuses writes until it is
  // cleared. This discards the history, shrinks the own member's file if `free_disk_bytes` allow,
  // and clears the alarms. If the cause remains, the next write raises them again. Returns
  // RESOURCE_EXHAUSTED if there was an alarm, and UNAVAILABLE if the own member does not answer or
  // has no leader.
  absl::Status ClearSpaceAlarms(uintmax_t free_disk_bytes);

  // For one run of the member. It must not outlive this object.
  DatabaseCheck MakeDatabaseCheck(const std::filesystem::path& member_directory) {
    return {*etcd_client_, own_endpoint_index_, member_directory};
  }
  // Succeeds if a majority of the voters answers without the own member, and all that answer have
  // the same records. With `includes_own` the own member must have them too. DATA_LOSS if two
  // members differ.
  absl::Status CompareDatabases(bool includes_own);

 private:
  template <typename Request, typename Response>
  absl::StatusOr<Response> CallOwnMember(rpc::Method<Request, Response> method,
                                         const Request& request = {},
                                         Duration timeout = kAdminCallTimeout) {
    return etcd_client_->CallAndWait(own_endpoint_index_, method, request, timeout);
  }
  absl::Status ShrinkDatabase(int64_t revision, uintmax_t free_disk_bytes);
  // Tries each of the other members until one succeeds, starting with the one that last did.
  template <typename Request, typename Response>
  absl::StatusOr<Response> CallPeers(rpc::Method<Request, Response> method, const Request& request,
                                     Duration timeout = kAdminCallTimeout);
  // `member` has the own name and another address.
  absl::Status RecordReplacement(const etcdserverpb::Member& member, bool replaces_successor);
  bool HasOwnPeerUrl(const etcdserverpb::Member& member) const;

  std::unique_ptr<BlockingEtcdClient> etcd_client_;
  size_t own_endpoint_index_;
  size_t peer_endpoint_index_ = 0;
  // A promotion can take effect although its call fails.
  bool is_promotion_requested_ = false;
  std::string name_;
  std::string peer_url_;
  TlsFiles tls_;
};

}  // namespace capsule::store
