#include "store/cluster_admin.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "store/peer_client.h"
#include "store/store_client.h"

namespace capsule::store {
namespace {

using etcdserverpb::Member;

constexpr char kBarrierKey[] = "/capsule-barrier";

absl::Status MakeReplacedError(const Member& successor) {
  return MakeError(
      absl::StatusCode::kAlreadyExists,
      "{} was replaced by the host at {}. To move it back here, stop that allocator and "
      "start this one once on an empty data directory with --replace-successor",
      successor.name(), successor.peer_urls(0));
}

absl::StatusOr<std::optional<std::string>> ExtractValue(
    const absl::StatusOr<etcdserverpb::RangeResponse>& response) {
  CAPSULE_RETURN_IF_ERROR(response.status());
  if (response->kvs().empty()) return std::nullopt;
  return response->kvs(0).value();
}

etcdserverpb::MemberIdRequest MakeMemberIdRequest(const Member& member) {
  etcdserverpb::MemberIdRequest request;
  request.set_id(member.id());
  return request;
}

}  // namespace

ClusterAdmin::ClusterAdmin(std::unique_ptr<BlockingEtcdClient> etcd_client,
                           size_t own_endpoint_index, std::string name, std::string peer_url,
                           TlsFiles tls)
    : etcd_client_(std::move(etcd_client)),
      own_endpoint_index_(own_endpoint_index),
      name_(std::move(name)),
      peer_url_(std::move(peer_url)),
      tls_(std::move(tls)) {}

template <typename Request, typename Response>
absl::StatusOr<Response> ClusterAdmin::CallPeers(rpc::Method<Request, Response> method,
                                                 const Request& request, Duration timeout) {
  absl::StatusOr<Response> response = absl::UnavailableError("the cluster has no other member");
  const size_t endpoint_count = etcd_client_->endpoint_count();
  for (size_t attempt = 0; attempt < endpoint_count; ++attempt) {
    if (peer_endpoint_index_ != own_endpoint_index_) {
      response = etcd_client_->CallAndWait(peer_endpoint_index_, method, request, timeout);
      if (response.ok()) break;
    }
    peer_endpoint_index_ = (peer_endpoint_index_ + 1) % endpoint_count;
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
  // A deletion passes through the log like a put, and a space alarm does not refuse it.
  etcdserverpb::DeleteRangeRequest request;
  request.set_key(kBarrierKey);
  return CallPeers(kDeleteRangeMethod, request, timeout_per_member).status();
}

absl::StatusOr<std::string> ClusterAdmin::PrepareEmptyJoin(bool removes_dead_learner,
                                                           bool needs_copy,
                                                           bool replaces_successor) {
  CAPSULE_ASSIGN_OR_RETURN(const auto list, ListMembers());
  etcdserverpb::MemberListResponse remaining;
  bool is_expected = false;
  for (const Member& member : list.members()) {
    const char* cause = nullptr;
    if (HasOwnPeerUrl(member)) {
      is_expected = member.client_urls().empty() && (member.is_learner() || !needs_copy);
      if (!is_expected) cause = "its data is gone";
    } else if (member.name() == name_) {
      CAPSULE_RETURN_IF_ERROR(RecordReplacement(member, replaces_successor));
      cause = "this allocator replaces it";
    } else if (member.is_learner() && removes_dead_learner &&
               !FetchMembers(member.peer_urls(0), tls_).ok()) {
      cause = "it is a learner that does not run";
    }
    if (cause == nullptr) {
      *remaining.add_members() = member;
      continue;
    }
    spdlog::warn("store: removing etcd member {:x}: {}", member.id(), cause);
    CAPSULE_RETURN_IF_ERROR(CallPeers(kMemberRemoveMethod, MakeMemberIdRequest(member)).status());
  }
  if (!is_expected) {
    etcdserverpb::MemberAddRequest request;
    request.add_peer_urls(peer_url_);
    request.set_is_learner(true);
    CAPSULE_RETURN_IF_ERROR(CallPeers(kMemberAddMethod, request).status());
    remaining.add_members()->add_peer_urls(peer_url_);
  }
  return FormatInitialCluster(remaining);
}

std::string ClusterAdmin::FormatInitialCluster(const etcdserverpb::MemberListResponse& list) const {
  std::vector<std::string> entries;
  for (const Member& member : list.members()) {
    entries.push_back((HasOwnPeerUrl(member) ? name_ : fmt::format("{:x}", member.id())) + "=" +
                      member.peer_urls(0));
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

absl::Status ClusterAdmin::CheckHasNoSuccessor(const etcdserverpb::MemberListResponse& list) const {
  for (const Member& member : list.members()) {
    if (member.name() == name_ && !HasOwnPeerUrl(member)) return MakeReplacedError(member);
  }
  return absl::OkStatus();
}

absl::Status ClusterAdmin::CheckIsNotReplaced(Duration timeout_per_member) {
  etcdserverpb::RangeRequest request;
  request.set_key(kReplacedKeyPrefix + peer_url_);
  request.set_serializable(true);
  const auto marker = CallPeers(kRangeMethod, request, timeout_per_member);
  if (!marker.ok() || marker->kvs().empty()) return absl::OkStatus();
  const auto list =
      CallPeers(kMemberListMethod, etcdserverpb::MemberListRequest(), timeout_per_member);
  return list.ok() ? CheckHasNoSuccessor(*list) : absl::OkStatus();
}

absl::Status ClusterAdmin::RecordReplacement(const Member& member, bool replaces_successor) {
  // A replaced host that boots with an empty disk looks like a replacement.
  CAPSULE_ASSIGN_OR_RETURN(const auto marker, ReadFromPeers(kReplacedKeyPrefix + peer_url_));
  if (marker && !replaces_successor) return MakeReplacedError(member);
  etcdserverpb::TxnRequest request;
  request.add_success()->mutable_request_put()->set_key(kReplacedKeyPrefix + member.peer_urls(0));
  return CallPeers(kTxnMethod, request).status();
}

absl::StatusOr<std::optional<std::string>> ClusterAdmin::ReadFromPeers(const std::string& key) {
  etcdserverpb::RangeRequest request;
  request.set_key(key);
  return ExtractValue(CallPeers(kRangeMethod, request));
}

absl::StatusOr<std::optional<std::string>> ClusterAdmin::ReadOwnCopy(const std::string& key) {
  etcdserverpb::RangeRequest request;
  request.set_key(key);
  request.set_serializable(true);
  return ExtractValue(CallOwnMember(kRangeMethod, request));
}

absl::Status ClusterAdmin::CompareAndSwap(const std::string& key,
                                          const std::optional<std::string>& expected_value,
                                          const std::string& value) {
  CAPSULE_ASSIGN_OR_RETURN(
      const auto response,
      CallOwnMember(kTxnMethod, MakeTxnRequest({key, expected_value, {{key, value}}, {}})));
  if (response.succeeded()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kAborted, "another member has changed {}", key);
}

absl::Status ClusterAdmin::CompareDatabases(bool includes_own) {
  CAPSULE_ASSIGN_OR_RETURN(const auto list, ListMembers());
  const size_t quorum_size = std::ranges::count(list.members(), false, &Member::is_learner) / 2 + 1;
  return CheckDatabasesAgree(*etcd_client_, own_endpoint_index_, quorum_size, includes_own);
}

absl::Status ClusterAdmin::CompleteJoin() {
  // A learner answers Status but refuses linearizable reads.
  CAPSULE_ASSIGN_OR_RETURN(const auto status, CallOwnMember(kStatusMethod));
  if (status.is_learner()) {
    etcdserverpb::MemberIdRequest request;
    request.set_id(status.header().member_id());
    is_promotion_requested_ = true;
    CAPSULE_RETURN_IF_ERROR(CallPeers(kMemberPromoteMethod, request).status());
  }
  if (std::exchange(is_promotion_requested_, false)) {
    spdlog::info("store: the etcd member has caught up and now votes");
  }
  etcdserverpb::RangeRequest request;
  request.set_key(kBarrierKey);
  return CallOwnMember(kRangeMethod, request).status();
}

absl::Status ClusterAdmin::RemoveMember(const std::string& peer_url) {
  CAPSULE_ASSIGN_OR_RETURN(const auto list, CallOwnMember(kMemberListMethod));
  for (const Member& member : list.members()) {
    if (std::ranges::count(member.peer_urls(), peer_url) == 0) continue;
    // It has returned since, through the checks of its own supervisor.
    if (FetchMembers(peer_url, tls_).ok()) continue;
    spdlog::warn("store: removing the absent etcd member {:x} at {}", member.id(), peer_url);
    CAPSULE_RETURN_IF_ERROR(
        CallOwnMember(kMemberRemoveMethod, MakeMemberIdRequest(member)).status());
  }
  return absl::OkStatus();
}

std::vector<uint64_t> ClusterAdmin::ListLiveMembers(std::optional<size_t> excluded_endpoint_index,
                                                    Duration timeout_per_member) {
  std::vector<uint64_t> member_ids;
  for (size_t index = 0; index < etcd_client_->endpoint_count(); ++index) {
    if (index == excluded_endpoint_index) continue;
    const auto status = etcd_client_->CallAndWait(index, kStatusMethod, {}, timeout_per_member);
    if (status.ok()) member_ids.push_back(status->header().member_id());
  }
  return member_ids;
}

absl::Status ClusterAdmin::ClearSpaceAlarms(uintmax_t free_disk_bytes) {
  // Listing the alarms costs a write, and the status does not.
  const auto status = CallOwnMember(kStatusMethod);
  if (!status.ok()) {
    return MakeError(absl::StatusCode::kUnavailable, "the etcd member does not answer ({})",
                     GetMessage(status.status()));
  }
  if (status->leader() == 0) {
    return absl::UnavailableError(
        "the etcd member has no leader; a majority of the members must run and reach each other");
  }
  if (status->errors().empty()) return absl::OkStatus();
  const auto list = CallOwnMember(kAlarmMethod).value_or(etcdserverpb::AlarmResponse());
  const auto is_space_alarm = [](const auto& alarm) {
    return alarm.type() == etcdserverpb::ALARM_TYPE_NO_SPACE;
  };
  if (std::ranges::none_of(list.alarms(), is_space_alarm)) return absl::OkStatus();

  absl::Status result = ShrinkDatabase(status->header().revision(), free_disk_bytes);
  etcdserverpb::AlarmRequest request;
  request.set_action(etcdserverpb::AlarmRequest::ACTION_DEACTIVATE);
  request.set_type(etcdserverpb::ALARM_TYPE_NO_SPACE);
  for (const auto& alarm : list.alarms()) {
    request.set_member_id(alarm.member_id());
    result.Update(CallOwnMember(kAlarmMethod, request).status());
  }
  if (!result.ok()) spdlog::warn("store: cannot clear etcd's space alarm: {}", GetMessage(result));
  return MakeError(
      absl::StatusCode::kResourceExhausted,
      "etcd refuses writes because a database has reached its space quota (this one has "
      "{} MiB). If that lasts, restart each allocator with a higher --store-quota-mib",
      status->db_size() >> 20);
}

absl::Status ClusterAdmin::ShrinkDatabase(int64_t revision, uintmax_t free_disk_bytes) {
  etcdserverpb::CompactionRequest compaction;
  compaction.set_revision(revision);
  compaction.set_physical(true);
  CAPSULE_RETURN_IF_ERROR(
      CheckCompaction(CallOwnMember(kCompactMethod, compaction, kShrinkTimeout).status()));
  CAPSULE_ASSIGN_OR_RETURN(const auto status, CallOwnMember(kStatusMethod));
  // Defragmenting stops the member while it copies the pages in use to a new file.
  const int64_t used_bytes = status.db_size_in_use();
  if (used_bytes > status.db_size() * 95 / 100 ||
      std::cmp_greater(2 * used_bytes, free_disk_bytes)) {
    return absl::OkStatus();
  }
  return CallOwnMember(kDefragmentMethod, {}, kShrinkTimeout).status();
}

}  // namespace capsule::store
