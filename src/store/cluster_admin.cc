#include "store/cluster_admin.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace capsule::store {
namespace {

using etcdserverpb::Member;

// Outside the prefix that a backup copies.
constexpr char kBarrierKey[] = "/capsule-barrier";

etcdserverpb::MemberIdRequest MakeMemberIdRequest(const Member& member) {
  etcdserverpb::MemberIdRequest request;
  request.set_id(member.id());
  return request;
}

}  // namespace

ClusterAdmin::ClusterAdmin(std::unique_ptr<BlockingEtcdClient> etcd_client,
                           size_t own_endpoint_index, std::string name, std::string peer_url)
    : etcd_client_(std::move(etcd_client)),
      own_endpoint_index_(own_endpoint_index),
      name_(std::move(name)),
      peer_url_(std::move(peer_url)) {}

template <typename Request, typename Response>
absl::StatusOr<Response> ClusterAdmin::CallPeers(rpc::Method<Request, Response> method,
                                                 const Request& request, Duration timeout) {
  absl::StatusOr<Response> response = absl::UnavailableError("the cluster has no other member");
  for (size_t index = 0; index < etcd_client_->endpoint_count() && !response.ok(); ++index) {
    if (index != own_endpoint_index_) {
      response = etcd_client_->CallAndWait(index, method, request, timeout);
    }
  }
  return response;
}

absl::StatusOr<etcdserverpb::MemberListResponse> ClusterAdmin::ListMembers() {
  return CallPeers(kMemberListMethod, etcdserverpb::MemberListRequest());
}

bool ClusterAdmin::HasOwnPeerUrl(const Member& member) const {
  return std::ranges::count(member.peer_urls(), peer_url_) > 0;
}

absl::Status ClusterAdmin::WriteBarrier(Duration timeout_per_member) {
  etcdserverpb::PutRequest request;
  request.set_key(kBarrierKey);
  request.set_value(name_);
  return CallPeers(kPutMethod, request, timeout_per_member).status();
}

absl::StatusOr<std::string> ClusterAdmin::PrepareEmptyJoin() {
  CAPSULE_ASSIGN_OR_RETURN(const auto list, ListMembers());
  std::vector<std::string> entries = {fmt::format("{}={}", name_, peer_url_)};
  bool is_expected = false;
  for (const Member& member : list.members()) {
    if (HasOwnPeerUrl(member) && member.client_urls().empty()) {
      is_expected = true;
    } else if (HasOwnPeerUrl(member) || member.name() == name_) {
      spdlog::warn("store: removing etcd member {:x}, whose data is gone", member.id());
      CAPSULE_RETURN_IF_ERROR(CallPeers(kMemberRemoveMethod, MakeMemberIdRequest(member)).status());
    } else {
      entries.push_back(fmt::format("{:x}={}", member.id(), member.peer_urls(0)));
    }
  }
  if (!is_expected) {
    etcdserverpb::MemberAddRequest request;
    request.add_peer_urls(peer_url_);
    request.set_is_learner(true);
    CAPSULE_RETURN_IF_ERROR(CallPeers(kMemberAddMethod, request).status());
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

absl::Status ClusterAdmin::CompleteJoin() {
  // A learner answers Status but refuses linearizable reads.
  CAPSULE_ASSIGN_OR_RETURN(const auto status,
                           etcd_client_->CallAndWait(own_endpoint_index_, kStatusMethod,
                                                     etcdserverpb::StatusRequest(), kCallTimeout));
  if (status.is_learner()) {
    etcdserverpb::MemberIdRequest request;
    request.set_id(status.header().member_id());
    CAPSULE_RETURN_IF_ERROR(CallPeers(kMemberPromoteMethod, request).status());
    spdlog::info("store: the etcd member has caught up and now votes");
  }
  etcdserverpb::RangeRequest request;
  request.set_key(kBarrierKey);
  return etcd_client_->CallAndWait(own_endpoint_index_, kRangeMethod, request, kCallTimeout)
      .status();
}

}  // namespace capsule::store
