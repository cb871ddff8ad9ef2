// Calls to an etcd cluster that survive the failure of a member.
//
// etcd drops a request that it forwarded to a dead leader, so a caller with a long deadline waits
// seconds for nothing, and a caller with a short one gives up on a slow disk. This client hedges:
// it repeats an unanswered request on the next member, leaves the earlier attempts running, and
// takes the first answer, which cancels the rest. A call makes at most 20 attempts.
// journal/store-failover.md has the measurements.
#pragma once

#include <cstdint>
#include <functional>
#include <list>

#include "store/etcd_transport.h"
#include "store/page_vote.h"

namespace capsule::store {

// Use it on the thread of the io_context only. Destroy it after the io_context has stopped.
class HedgingClient {
 public:
  // `was_repeated`: more than one attempt was started.
  template <typename Response>
  using Callback = std::function<void(absl::StatusOr<Response>, bool was_repeated)>;

  // The first attempts go to `local_endpoint_index`, later ones to the member that last
  // answered.
  HedgingClient(asio::io_context& io_context, EtcdChannels channels, size_t local_endpoint_index,
                bool confirms_reads = true);

  void RunTxn(etcdserverpb::TxnRequest request, Callback<etcdserverpb::TxnResponse> callback);
  // Tries the other members only if the local one fails or is slow.
  void RunTxnOnLocalMember(etcdserverpb::TxnRequest request,
                           Callback<etcdserverpb::TxnResponse> callback);
  // With `confirms_reads` and several endpoints, both succeed only with a result that two members
  // agree on.
  void ReadKeys(const etcdserverpb::TxnRequest& request,
                Callback<etcdserverpb::TxnResponse> callback);
  // For thousands of keys, so its timeouts are longer.
  void ReadPage(const etcdserverpb::RangeRequest& request,
                Callback<etcdserverpb::RangeResponse> callback);

  // For a call that is not hedged. `offset` counts from the local member.
  rpc::Channel& GetChannel(size_t offset) {
    return *channels_[(local_endpoint_index_ + offset) % channels_.size()];
  }

  // See StoreClient.
  void SetRevisionConfirmer(ConfirmRevision confirm_revision) {
    confirm_revision_ = std::move(confirm_revision);
  }
  void RepeatPendingCalls();
  void LocateLeader();
  void MoveLeaderToLocalMember();
  // `callback` gets the result of CheckCompaction(), unless there is nothing to compact yet.
  void CompactHistory(std::function<void(absl::Status)> callback);

 private:
  template <typename Request, typename Response>
  class Call;

  // `outvoted_count`: how often this read has been repeated because a damaged member answered it.
  template <typename Request, typename Response>
  void RunConfirmedRead(rpc::Method<Request, Response> method, const Request& request,
                        size_t outvoted_count, Callback<Response> callback);
  // Adds a channel for each allocator that was replaced at an address that the endpoints lack. Its
  // member may be the only one that can confirm a read.
  void AddMovedMembers(const etcdserverpb::MemberListResponse& list);
  // Calls `on_other` unless the member answers that it leads.
  void PreferIfLeader(size_t endpoint_index, std::function<void()> on_other);

  asio::io_context& io_context_;
  EtcdChannels channels_;
  const size_t local_endpoint_index_;
  const bool confirms_reads_;
  ConfirmRevision confirm_revision_;
  size_t preferred_endpoint_index_;
  // During the callback of a call that is not local: the member that has answered it.
  size_t answering_endpoint_index_ = 0;
  // The member that decided the last vote.
  size_t confirming_endpoint_index_ = local_endpoint_index_;
  // For each unfinished call, a function that starts an attempt on the local member.
  std::list<std::function<void()>> repeat_functions_;
  // Of the attempts that answered a call. Hedging waits longer while etcd is merely slow.
  Duration smoothed_latency_{};
  // Of the last response. It falls if the store is rolled back.
  int64_t newest_revision_ = 0;
  int64_t next_compaction_revision_ = 0;
};

}  // namespace capsule::store
