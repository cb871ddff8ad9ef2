// Single gRPC calls to the members of an etcd cluster, without retries.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/status.h"
#include "capsule/etcd.pb.h"
#include "rpc/channel.h"

namespace capsule::store {

inline constexpr rpc::Method<etcdserverpb::RangeRequest, etcdserverpb::RangeResponse> kRangeMethod{
    "/etcdserverpb.KV/Range"};
inline constexpr rpc::Method<etcdserverpb::DeleteRangeRequest, etcdserverpb::HeaderResponse>
    kDeleteRangeMethod{"/etcdserverpb.KV/DeleteRange"};
inline constexpr rpc::Method<etcdserverpb::TxnRequest, etcdserverpb::TxnResponse> kTxnMethod{
    "/etcdserverpb.KV/Txn"};
inline constexpr rpc::Method<etcdserverpb::CompactionRequest, etcdserverpb::HeaderResponse>
    kCompactMethod{"/etcdserverpb.KV/Compact"};
inline constexpr rpc::Method<etcdserverpb::WatchRequest, etcdserverpb::WatchResponse> kWatchMethod{
    "/etcdserverpb.Watch/Watch"};
inline constexpr rpc::Method<etcdserverpb::MemberListRequest, etcdserverpb::MemberListResponse>
    kMemberListMethod{"/etcdserverpb.Cluster/MemberList"};
inline constexpr rpc::Method<etcdserverpb::MemberAddRequest, etcdserverpb::HeaderResponse>
    kMemberAddMethod{"/etcdserverpb.Cluster/MemberAdd"};
inline constexpr rpc::Method<etcdserverpb::MemberIdRequest, etcdserverpb::HeaderResponse>
    kMemberRemoveMethod{"/etcdserverpb.Cluster/MemberRemove"};
inline constexpr rpc::Method<etcdserverpb::MemberIdRequest, etcdserverpb::HeaderResponse>
    kMemberPromoteMethod{"/etcdserverpb.Cluster/MemberPromote"};
inline constexpr rpc::Method<etcdserverpb::StatusRequest, etcdserverpb::StatusResponse>
    kStatusMethod{"/etcdserverpb.Maintenance/Status"};
inline constexpr rpc::Method<etcdserverpb::AlarmRequest, etcdserverpb::AlarmResponse> kAlarmMethod{
    "/etcdserverpb.Maintenance/Alarm"};
inline constexpr rpc::Method<etcdserverpb::DefragmentRequest, etcdserverpb::HeaderResponse>
    kDefragmentMethod{"/etcdserverpb.Maintenance/Defragment"};
// Only the leader accepts it.
inline constexpr rpc::Method<etcdserverpb::MemberIdRequest, etcdserverpb::HeaderResponse>
    kMoveLeaderMethod{"/etcdserverpb.Maintenance/MoveLeader"};

// Followed by the allocator's ID in the name of its member.
inline constexpr char kMemberNamePrefix[] = "allocator-";

// The member that this process supervises.
struct LocalMember {
  size_t endpoint_index = 0;
  std::filesystem::path socket_path;
};

// A channel to each endpoint.
using EtcdChannels = std::vector<std::unique_ptr<rpc::Channel>>;

// Fails when a TLS file is unreadable. With `requires_leader`, a member that has no Raft leader
// refuses a call at once.
absl::StatusOr<EtcdChannels> CreateEtcdChannels(
    asio::io_context& io_context, const std::vector<Address>& endpoints, const TlsFiles& tls,
    const std::optional<LocalMember>& local_member = std::nullopt, bool requires_leader = true);

// For callers without an event loop. Thread-safe; calls run one at a time.
class BlockingEtcdClient {
 public:
  static absl::StatusOr<std::unique_ptr<BlockingEtcdClient>> Create(
      const std::vector<Address>& endpoints, const TlsFiles& tls);

  size_t endpoint_count() const { return channels_.size(); }

  template <typename Request, typename Response>
  absl::StatusOr<Response> CallAndWait(size_t endpoint_index, rpc::Method<Request, Response> method,
                                       const Request& request, Duration timeout) {
    const std::lock_guard lock(mutex_);
    // Notices the connections that were closed since the last call.
    io_context_.poll();
    std::optional<absl::StatusOr<Response>> result;
    bool is_local = std::is_same_v<Request, etcdserverpb::StatusRequest>;
    if constexpr (requires { request.serializable(); }) is_local = request.serializable();
    (is_local ? status_channels_ : channels_)[endpoint_index]->StartCall(
        method, request, timeout,
        [&result](absl::StatusOr<Response> response) { result = std::move(response); });
    while (!result) io_context_.run_one();
    return *std::move(result);
  }

 private:
  BlockingEtcdClient() = default;

  std::mutex mutex_;
  asio::io_context io_context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_context_.get_executor()};
  EtcdChannels channels_;
  // A member answers on these without a leader too.
  EtcdChannels status_channels_;
};

// Takes the status of a call of kCompactMethod, and fails if etcd has refused it. Not if another
// call has compacted as far, if the member has not answered, or if its leader is changing.
absl::Status CheckCompaction(const absl::Status& status);

}  // namespace capsule::store
